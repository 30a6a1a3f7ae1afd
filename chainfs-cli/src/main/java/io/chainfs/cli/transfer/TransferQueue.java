package io.chainfs.cli.transfer;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.TaskQueue;
import java.io.Closeable;
import java.io.IOException;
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
    int permitCount = expectedBytes <= MAX_SMALL_FILE_BYTES ? 1 : PERMITS_PER_LARGE_FILE;
    tasks.submit(permitCount, () -> transfer.copyFile(progress::addTransferredBytes));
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
