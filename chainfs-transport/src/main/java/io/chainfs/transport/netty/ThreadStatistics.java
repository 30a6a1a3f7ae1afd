package io.chainfs.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * The scheduler's counters of the calling thread. See sched-stats in the kernel's documentation.
 */
final class ThreadStatistics {
  /**
   * Totals since the start of the thread.
   *
   * @param waitNanos the time in a run queue
   * @param activationCount how often the thread got a core
   */
  record Sample(long waitNanos, long activationCount) {}

  private static final String PATH = "/proc/thread-self/schedstat";

  private final byte[] buffer = new byte[64];
  private Sample sample = new Sample(0, 0);

  /** The totals stand still while the file is unreadable, as on other systems than Linux. */
  Sample readSample() {
    // Unlike a channel, this stream ignores interrupts.
    try (InputStream input = new FileInputStream(PATH)) {
      String[] fields = new String(buffer, 0, input.read(buffer), US_ASCII).strip().split(" ", -1);
      sample = new Sample(Long.parseLong(fields[1]), Long.parseLong(fields[2]));
      return sample;
    } catch (IOException e) {
      return sample;
    }
  }
}
