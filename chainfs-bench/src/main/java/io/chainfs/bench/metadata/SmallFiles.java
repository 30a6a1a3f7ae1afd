package io.chainfs.bench.metadata;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.ContentFiles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Verified operations on consecutively numbered files. Creation precedes the others. Thread-safe.
 */
final class SmallFiles {
  private final List<BackendClient> clients;
  private final String directory;
  private final long fileSize;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();

  SmallFiles(List<BackendClient> clients, String directory, long fileSize) {
    this.clients = clients;
    this.directory = directory;
    this.fileSize = fileSize;
  }

  void createFile(int threadIndex) throws IOException {
    String path = getPath(fileCount.getAndIncrement());
    ContentFiles.writeFile(
        clients.get(threadIndex), path, BackendClient.DEFAULT_BLOCK_SIZE, fileSize, length -> true);
  }

  void statRandomFile(int threadIndex) throws IOException {
    String path = getPath(ThreadLocalRandom.current().nextLong(fileCount.get()));
    ContentFiles.checkLength(path, clients.get(threadIndex).getLength(path), fileSize, fileSize);
  }

  void readNextFile(int threadIndex) throws IOException {
    String path = getPath(readCount.getAndIncrement() % fileCount.get());
    ContentFiles.verifyFile(clients.get(threadIndex), path, fileSize);
  }

  /** Reads until every file has been verified at least once. */
  void readRemainingFiles(int threadIndex) throws IOException {
    while (readCount.get() < fileCount.get()) {
      readNextFile(threadIndex);
    }
  }

  private String getPath(long index) {
    return directory + "/file-" + index;
  }
}
