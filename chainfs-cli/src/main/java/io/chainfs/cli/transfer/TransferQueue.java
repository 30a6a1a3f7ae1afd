package io.chainfs.cli.transfer;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.message.ErrorCode;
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
  private static final int PERMIT_COUNT = 64;

  /** Small files wait for round trips, whereas a few large ones use all bandwidth. */
  private static final int PERMITS_PER_LARGE_FILE = 8;

  private static final long MAX_SMALL_FILE_BYTES = 256 << 10;

  /** The transfer of one file. */
  interface Transfer {
    void copyFile(IoConsumer<Integer> progressListener) throws IOException;
  }

  private final ProgressBar progress;
  private final Consumer<IOException> errorReporter;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Semaphore permits = new Semaphore(PERMIT_COUNT);
  private final CompletableFuture<Void> fatalFailure = new CompletableFuture<>();

  TransferQueue(ProgressBar progress, Consumer<IOException> errorReporter) {
    this.progress = progress;
    this.errorReporter = errorReporter;
  }

  /**
   * Blocks until a transfer of {@code expectedBytes} may start.
   *
   * @throws IOException if an earlier transfer timed out, because this one would too
   */
  void submit(long expectedBytes, Transfer transfer) throws IOException {
    throwFatalFailure();
    int permitCount = expectedBytes <= MAX_SMALL_FILE_BYTES ? 1 : PERMITS_PER_LARGE_FILE;
    permits.acquireUninterruptibly(permitCount);
    executor.execute(() -> runTransfer(transfer, permitCount));
  }

  /** Reports an error that affects only one file or directory. */
  void reportError(IOException error) {
    progress.printMessage(() -> errorReporter.accept(error));
  }

  /** Waits for the running transfers. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    permits.acquireUninterruptibly(PERMIT_COUNT);
    progress.finish();
    throwFatalFailure();
  }

  private void runTransfer(Transfer transfer, int permitCount) {
    try {
      if (!fatalFailure.isDone()) {
        transfer.copyFile(progress::addTransferredBytes);
      }
    } catch (UnavailableException e) {
      if (e.getCode() == ErrorCode.BLOCK_UNAVAILABLE) {
        reportError(e);
      } else {
        fatalFailure.completeExceptionally(e);
      }
    } catch (InterruptedIOException | RuntimeException | Error e) {
      fatalFailure.completeExceptionally(e);
    } catch (IOException e) {
      reportError(e);
    } finally {
      permits.release(permitCount);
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
