package io.chainfs.cli.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.support.Polling;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps flushing to several logs, whose content depends only on the log and the offset. */
final class LogWriters implements AutoCloseable {
  static final int LOG_COUNT = 12;
  private static final int RECORD_BYTES = 100;

  private final List<ChainFsOutputStream> outputs = new ArrayList<>();
  private final CompletableFuture<Void> writer;
  private volatile boolean stopped;

  /** Creates the logs, or continues them at their lengths. */
  LogWriters(ChainFsClient client, String directory) throws IOException {
    for (int index = 0; index < LOG_COUNT; index++) {
      outputs.add(client.openResumable(getPath(directory, index), null));
    }
    writer = CompletableFuture.runAsync(this::writeRecords, task -> new Thread(task).start());
  }

  static String getPath(String directory, int index) {
    return directory + "/log-" + index;
  }

  /** Asserts that each log is a prefix of its content, and returns their lengths. */
  static List<Long> verifyLogs(ChainFsClient client, String directory) throws IOException {
    List<Long> lengths = new ArrayList<>();
    for (int index = 0; index < LOG_COUNT; index++) {
      try (InputStream input = client.open(getPath(directory, index))) {
        byte[] content = input.readAllBytes();
        assertThat(content).isEqualTo(createContent(index, 0, content.length));
        lengths.add((long) content.length);
      }
    }
    return lengths;
  }

  /** Returns whether each log is longer than in {@code lengths}, after {@link #verifyLogs}. */
  static boolean haveGrown(ChainFsClient client, String directory, List<Long> lengths)
      throws IOException {
    List<Long> current = verifyLogs(client, directory);
    for (int index = 0; index < LOG_COUNT; index++) {
      if (current.get(index) <= lengths.get(index)) {
        return false;
      }
    }
    return true;
  }

  void abortLogs() {
    stopped = true;
    outputs.forEach(ChainFsOutputStream::abort);
  }

  @Override
  public void close() throws IOException {
    if (!stopped) {
      stopped = true;
      writer.join();
      for (ChainFsOutputStream output : outputs) {
        output.close();
      }
    }
  }

  private void writeRecords() {
    try {
      while (!stopped) {
        List<CompletableFuture<Long>> flushes = new ArrayList<>();
        for (int index = 0; index < LOG_COUNT; index++) {
          ChainFsOutputStream output = outputs.get(index);
          output.write(createContent(index, output.getLength(), RECORD_BYTES));
          flushes.add(output.flushAsync());
        }
        flushes.forEach(CompletableFuture::join);
        Polling.sleep(Duration.ofMillis(20));
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static byte[] createContent(int logIndex, long offset, int length) {
    byte[] content = new byte[length];
    for (int index = 0; index < length; index++) {
      content[index] = (byte) ((offset + index + logIndex) % 251);
    }
    return content;
  }
}
