package io.chainfs.cli.file;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.error.UnavailableException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Runs a bounded number of file transfers at once, so that their round trips overlap. */
final class TransferQueue implements Closeable {
  private static final int THREAD_COUNT = 8;

  /** The transfer of one file. */
  interface Transfer {
    void copyFile(IoConsumer<Integer> progressListener) throws IOException;
  }

  private final ProgressBar progress;
  private final Consumer<IOException> errorReporter;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Semaphore idleThreads = new Semaphore(THREAD_COUNT);
  private final CompletableFuture<Void> fatalFailure = new CompletableFuture<>();

  TransferQueue(ProgressBar progress, Consumer<IOException> errorReporter) {
    this.progress = progress;
    this.errorReporter = errorReporter;
  }

  /**
   * Blocks until a thread is idle.
   *
   * @throws IOException if an earlier transfer timed out, because this one would too
   */
  void submit(Transfer transfer) throws IOException {
    throwFatalFailure();
    idleThreads.acquireUninterruptibly();
    executor.execute(() -> runTransfer(transfer));
  }

  /** Reports an error that affects only one file or directory. */
  void reportError(IOException error) {
    progress.printMessage(() -> errorReporter.accept(error));
  }

  /** Waits for the running transfers. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    idleThreads.acquireUninterruptibly(THREAD_COUNT);
    progress.finish();
    throwFatalFailure();
  }

  private void runTransfer(Transfer transfer) {
    try {
      if (!fatalFailure.isDone()) {
        transfer.copyFile(progress::addTransferredBytes);
      }
    } catch (UnavailableException | InterruptedIOException | RuntimeException | Error e) {
      fatalFailure.completeExceptionally(e);
    } catch (IOException e) {
      reportError(e);
    } finally {
      idleThreads.release();
    }
  }

  private void throwFatalFailure() throws IOException {
    try {
      fatalFailure.getNow(null);
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw new IOException(cause.getMessage(), cause);
      }
      throw e;
    }
  }
}
