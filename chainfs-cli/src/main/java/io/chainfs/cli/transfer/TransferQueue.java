package io.chainfs.cli.transfer;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.TaskQueue;
import io.chainfs.client.error.QuotaExceededException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/** Runs file transfers concurrently, and shows their progress. */
final class TransferQueue implements Closeable {
  private static final int PERMIT_COUNT = 256;

  /** Small files wait for round trips, whereas a few large ones use all bandwidth. */
  private static final int PERMITS_PER_LARGE_FILE = 32;

  private static final long MAX_SMALL_FILE_BYTES = 256 << 10;

  /** The transfer of one file. */
  interface Transfer {
    void copyFile(IoConsumer<Integer> progressListener) throws IOException;
  }

  private final ProgressBar progress;
  private final Consumer<IOException> errorReporter;
  private final TaskQueue tasks = new TaskQueue(PERMIT_COUNT, this::reportError);

  /** A transfer that holds the write lock runs alone. */
  private final ReentrantReadWriteLock concurrencyLock = new ReentrantReadWriteLock();

  private final AtomicLong submittedCount = new AtomicLong();
  private volatile boolean quotaExhausted;

  TransferQueue(ProgressBar progress, Consumer<IOException> errorReporter) {
    this.progress = progress;
    this.errorReporter = errorReporter;
  }

  /**
   * Blocks until a transfer of {@code expectedBytes} may start.
   *
   * @param repeatable the transfer can start again after the destination's quota has refused it
   * @throws IOException if an earlier transfer timed out, because this one would too
   */
  void submit(long expectedBytes, boolean repeatable, Transfer transfer) throws IOException {
    submittedCount.incrementAndGet();
    int permitCount = expectedBytes <= MAX_SMALL_FILE_BYTES ? 1 : PERMITS_PER_LARGE_FILE;
    tasks.submit(permitCount, () -> runTransfer(transfer, repeatable));
  }

  /** Concurrent uploads reserve more quota than they use, so a refused one is repeated alone. */
  private void runTransfer(Transfer transfer, boolean repeatable) throws IOException {
    QuotaExceededException refusal;
    concurrencyLock.readLock().lock();
    try {
      transfer.copyFile(progress::addTransferredBytes);
      return;
    } catch (QuotaExceededException e) {
      refusal = e;
    } finally {
      concurrencyLock.readLock().unlock();
    }
    concurrencyLock.writeLock().lock();
    try {
      if (!repeatable || quotaExhausted || submittedCount.get() == 1) {
        throw refusal;
      }
      transfer.copyFile(progress::addTransferredBytes);
    } catch (QuotaExceededException e) {
      quotaExhausted = true;
      throw e;
    } finally {
      concurrencyLock.writeLock().unlock();
    }
  }

  /** Reports an error that affects only one file or directory. */
  void reportError(IOException error) {
    progress.printMessage(() -> errorReporter.accept(error));
  }

  /** Waits for the running transfers. */
  @Override
  public void close() throws IOException {
    try {
      tasks.close();
    } finally {
      progress.finish();
    }
  }
}
