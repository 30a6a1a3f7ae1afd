package io.chainfs.cli.transfer;

import static io.chainfs.config.Units.formatSize;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/** One terminal line with the progress and mean rate of a transfer. Thread-safe. */
public final class ProgressBar {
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

  /** Returns a bar that is visible only if {@code enabled} and standard error is a terminal. */
  public static ProgressBar createOnTerminal(PrintWriter errorWriter, boolean enabled)
      throws IOException {
    return new ProgressBar(
        enabled && isErrorOutputTerminal() ? errorWriter : new PrintWriter(Writer.nullWriter()),
        System::nanoTime);
  }

  /** {@link System#console} describes only standard input and output. */
  static boolean isErrorOutputTerminal() throws IOException {
    Path link = Path.of("/proc/self/fd/2");
    return Files.isSymbolicLink(link)
        && Files.readSymbolicLink(link).toString().matches("/dev/(pts/|tty).*");
  }

  public synchronized void addFile(long length) {
    totalKnown &= length != UNKNOWN_LENGTH;
    totalBytes += length;
  }

  public synchronized void addTransferredBytes(long byteCount) {
    transferredBytes += byteCount;
    if (nanoClock.getAsLong() - drawNanos >= REDRAW_INTERVAL_NANOS) {
      drawLine();
    }
  }

  /** Erases the bar, so that {@code printer} starts on an empty line. */
  public synchronized void printMessage(Runnable printer) {
    terminal.print(ERASE_LINE);
    terminal.flush();
    printer.run();
  }

  public synchronized void finish() {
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
