package io.chainfs.bench.wal;

import java.time.Duration;

/**
 * The due time and size of each record of one writer, as pure functions of the record index. A
 * backlog therefore needs no memory, and followers can compute due times too. Immutable.
 */
final class RecordSchedule {
  private final RecordSizes sizes;
  private final long sizeKey;
  private final long intervalNanos;
  private final long phaseNanos;
  private final int burstFactor;
  private final long burstNanos;
  private final long periodNanos;

  /**
   * The length of a burst period on a clock that runs {@code burstFactor} times faster in bursts.
   */
  private final long scaledPeriodNanos;

  /** The first writers are the busy ones and the last writers are the idle ones. */
  RecordSchedule(WalOptions options, int writerIndex) {
    sizes = options.recordSizes;
    sizeKey = (long) writerIndex << 40;
    int firstIdleIndex = options.writerCount - options.idleWriterCount;
    // The phases of each kind of writer are uniformly distributed over its interval.
    double phase;
    if (writerIndex < options.busyWriterCount) {
      intervalNanos = Math.max(1, options.interval.toNanos() / options.busyFactor);
      phase = (double) writerIndex / options.busyWriterCount;
    } else if (writerIndex < firstIdleIndex) {
      intervalNanos = options.interval.toNanos();
      phase =
          (double) (writerIndex - options.busyWriterCount)
              / (firstIdleIndex - options.busyWriterCount);
    } else {
      intervalNanos = options.idleInterval.toNanos();
      phase = (double) (writerIndex - firstIdleIndex) / options.idleWriterCount;
    }
    phaseNanos = (long) (phase * intervalNanos);
    burstFactor = options.burstFactor;
    burstNanos = options.burstDuration.toNanos();
    periodNanos = options.burstPeriod.toNanos();
    scaledPeriodNanos = periodNanos + burstNanos * (burstFactor - 1);
  }

  /** Returns the time from the start of the load until the record is due, in nanoseconds. */
  long getDueOffset(long recordIndex) {
    long scaledTime = phaseNanos + recordIndex * intervalNanos;
    if (burstFactor == 1) {
      return scaledTime;
    }
    long remainder = scaledTime % scaledPeriodNanos;
    long burstPart = Math.min(remainder, burstNanos * burstFactor);
    return scaledTime / scaledPeriodNanos * periodNanos
        + burstPart / burstFactor
        + (remainder - burstPart);
  }

  int getSize(long recordIndex) {
    return sizes.selectSize(sizeKey + recordIndex);
  }

  double getRecordsPerSecond() {
    return 1e9 / intervalNanos * scaledPeriodNanos / periodNanos;
  }

  long estimateBytes(Duration duration) {
    return (long) (getRecordsPerSecond() * sizes.getMeanSize() * duration.toNanos() / 1e9);
  }
}
