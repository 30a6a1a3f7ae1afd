package io.chainfs.simulation.scenario;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.simulation.cluster.ClientHost;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Tasks that each write one file after another, as fast as the cluster accepts them. */
final class FileJob {
  private final ClientHost client;
  private final String directory;
  private final byte[] content;
  private final boolean flushing;
  private final Queue<String> closedPaths = new ArrayDeque<>();
  private final List<Throwable> errors = new ArrayList<>();
  private int createdCount;
  private int closedCount;
  private int retainedCount = Integer.MAX_VALUE;
  private int runningTaskCount;
  private boolean stopped;

  /** With {@code flushing}, each file is flushed before its close, and so looks like a log. */
  FileJob(ClientHost client, String directory, int fileBytes, boolean flushing, int taskCount) {
    this.client = client;
    this.directory = directory;
    this.flushing = flushing;
    content = new byte[fileBytes];
    runningTaskCount = taskCount;
    for (int index = 0; index < taskCount; index++) {
      writeNextFile();
    }
  }

  /** Makes the job delete all but its latest {@code count} files. */
  void setRetainedCount(int count) {
    retainedCount = count;
  }

  int getClosedCount() {
    return closedCount;
  }

  List<Throwable> getErrors() {
    return errors;
  }

  void stop() {
    stopped = true;
  }

  boolean hasEnded() {
    return runningTaskCount == 0;
  }

  private void writeNextFile() {
    if (stopped) {
      runningTaskCount--;
      return;
    }
    String path = directory + "/" + createdCount++;
    client
        .create(path, 0)
        .thenCompose(opened -> writeFile(opened.writer()))
        .thenCompose(length -> retainFile(path))
        .whenComplete(
            (unused, error) -> {
              if (error == null) {
                closedCount++;
              } else {
                errors.add(error);
                stopped = true;
              }
              writeNextFile();
            });
  }

  private CompletableFuture<?> retainFile(String path) {
    closedPaths.add(path);
    return closedPaths.size() > retainedCount
        ? client.getClient().delete(closedPaths.remove(), /* recursive= */ false)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Long> writeFile(FileWriter writer) {
    return ClientHost.writeAll(writer, ByteBuffer.wrap(content))
        .thenCompose(written -> flushing ? writer.flush() : CompletableFuture.completedFuture(0L))
        .thenCompose(length -> writer.close());
  }
}
