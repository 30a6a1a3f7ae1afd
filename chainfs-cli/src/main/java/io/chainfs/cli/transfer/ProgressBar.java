package io.chainfs.cli.transfer;

import static io.chainfs.config.Units.formatSize;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.LongSupplier;

/** One terminal line with the progress and mean rate of a transfer. Thread-safe. */
final class ProgressBar {
  /** The length of a stream that is not a regular file. */
  static final long UNKNOWN_LENGTH = -1;

  private static final int BAR_WIDTH = 24;
  private static final long REDRAW_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter terminal;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private long drawNanos;
  private long totalBytes;
  private long transferredBytes;
  private boolean totalKnown = true;

  ProgressBar(PrintWriter terminal, LongSupplier nanoClock) {
    this.terminal = terminal;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    drawNanos = startNanos;
  }

  synchronized void addFile(long length) {
    totalKnown &= length != UNKNOWN_LENGTH;
    totalBytes += length;
  }

  synchronized void addTransferredBytes(long byteCount) {
    transferredBytes += byteCount;
    if (nanoClock.getAsLong() - drawNanos >= REDRAW_INTERVAL_NANOS) {
      drawLine();
    }
  }

  /** Erases the bar, so that {@code printer} starts on an empty line. */
  synchronized void printMessage(Runnable printer) {
    terminal.print(ERASE_LINE);
    printer.run();
  }

  synchronized void finish() {
    if (transferredBytes > 0) {
      drawLine();
      terminal.println();
    }
  }

  private void drawLine() {
    drawNanos = nanoClock.getAsLong();
    String amount = formatSize(transferredBytes);
    if (totalKnown && totalBytes > 0) {
      double fraction = Math.min(1, (double) transferredBytes / totalBytes);
      int filledWidth = (int) (fraction * BAR_WIDTH);
      amount =
          "[%s%s] %3d%%  %s / %s"
              .formatted(
                  "#".repeat(filledWidth),
                  "-".repeat(BAR_WIDTH - filledWidth),
                  (int) (fraction * 100),
                  amount,
                  formatSize(totalBytes));
    }
    long bytesPerSecond = (long) (transferredBytes * 1e9 / Math.max(1, drawNanos - startNanos));
    terminal.print(ERASE_LINE + amount + "  " + formatSize(bytesPerSecond) + "/s");
    terminal.flush();
  }
}
