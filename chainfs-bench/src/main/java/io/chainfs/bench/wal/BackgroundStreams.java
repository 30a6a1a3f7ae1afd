package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.ClientPool;
import io.chainfs.bench.support.ContentFiles;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/** Writes and reads large files at full speed beside the log writers, until the window ends. */
final class BackgroundStreams {
  private final WalOptions options;
  private final String directory;
  private final ErrorLog errors;
  private final List<BackendClient> writerClients;
  private final List<BackendClient> readerClients;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder writtenBytes = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder verifiedBytes = new LongAdder();

  BackgroundStreams(WalOptions options, ClientPool clients, String directory, ErrorLog errors)
      throws IOException {
    this.options = options;
    this.directory = directory;
    this.errors = errors;
    writerClients = clients.connect(options.streamWriterCount);
    readerClients = clients.connect(options.streamReaderCount);
  }

  /** Writes the files that the readers read. */
  void prepare() throws IOException, InterruptedException {
    Tasks.runSetup(
        readerClients.size(),
        readerClients.size(),
        index -> writeFile(readerClients.get(index), getReaderPath(index), length -> true));
  }

  void start(Window window) {
    startThreads("stream-write", writerClients.size(), window, index -> runWriter(index, window));
    startThreads("stream-read", readerClients.size(), window, index -> runReader(index, window));
  }

  /** Waits until all files are verified and deleted. Returns the number of verified bytes. */
  long awaitVerification() throws InterruptedException {
    Tasks.joinThreads(threads, System.nanoTime() + options.drainTimeout.toNanos(), errors);
    return verifiedBytes.sum();
  }

  void addRatesTo(Report report, Window window) {
    if (!threads.isEmpty()) {
      report
          .put("stream_write_mb_per_s", writtenBytes.sum() / 1e6 / window.getSeconds())
          .put("stream_read_mb_per_s", readBytes.sum() / 1e6 / window.getSeconds());
    }
  }

  private void startThreads(String name, int count, Window window, Tasks.IndexedTask task) {
    for (int index = 0; index < count; index++) {
      int streamIndex = index;
      threads.add(
          Tasks.startTask(
              name,
              errors,
              () -> {
                Tasks.sleepUntil(window.loadStart());
                task.run(streamIndex);
              }));
    }
  }

  /** Verifies each file while the next one is written, so that the write load is continuous. */
  private void runWriter(int index, Window window) throws IOException, InterruptedException {
    BackendClient client = writerClients.get(index);
    Thread verifier = null;
    for (int generation = 0; !window.hasEnded(); generation++) {
      String path = directory + "/stream-" + index + "-" + generation;
      long length = writeFile(client, path, createCounter(writtenBytes, window));
      if (verifier != null) {
        verifier.join();
      }
      verifier =
          Tasks.startTask(
              "stream-verify",
              errors,
              () -> {
                ContentFiles.verifyFile(client, path, length);
                verifiedBytes.add(length);
                client.delete(path);
              });
    }
    if (verifier != null) {
      verifier.join();
    }
  }

  private void runReader(int index, Window window) throws IOException {
    BackendClient client = readerClients.get(index);
    String path = getReaderPath(index);
    IntPredicate counter = createCounter(readBytes, window);
    while (!window.hasEnded()) {
      verifiedBytes.add(
          ContentFiles.verifyFile(client, path, options.streamSize, options.streamSize, counter));
    }
    client.delete(path);
  }

  private long writeFile(BackendClient client, String path, IntPredicate progress)
      throws IOException {
    return ContentFiles.writeFile(
        client, path, options.getBlockSize(), options.streamSize, progress);
  }

  private String getReaderPath(int index) {
    return directory + "/stream-input-" + index;
  }

  /** Counts the bytes transferred in the window and stops the transfer at its end. */
  private static IntPredicate createCounter(LongAdder byteCount, Window window) {
    return length -> {
      if (window.contains(System.nanoTime())) {
        byteCount.add(length);
      }
      return !window.hasEnded();
    };
  }
}
