package io.chainfs.storage.volume;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Times the write tasks of one volume, including those that have not finished. Thread-safe. */
public final class WriteLatencyMeter {
  /** A volume that is avoided gets no new samples, so it is tried again after this time. */
  private static final Duration SAMPLE_RETENTION = Duration.ofSeconds(30);

  /** Each expiry can cost a writer on another slow volume one refusal, so it is much rarer. */
  private static final Duration SLOW_VOLUME_RETENTION = Duration.ofMinutes(10);

  /** One running task. */
  public static final class Sample {
    private final long startNanos;
    private final int fileCount;
    private long progressNanos;

    private Sample(long startNanos, int fileCount) {
      this.startNanos = startNanos;
      this.fileCount = fileCount;
      progressNanos = startNanos;
    }

    public long startNanos() {
      return startNanos;
    }
  }

  private final LongSupplier clock;
  private final ArrayDeque<Sample> runningSamples = new ArrayDeque<>();
  private long meanNanos;
  private long lastSampleNanos;
  private long lastDurationNanos;

  public WriteLatencyMeter(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized Sample startSample(int fileCount) {
    runningSamples.add(new Sample(clock.getAsLong(), fileCount));
    return runningSamples.getLast();
  }

  /** Records that the task has finished one of its files. */
  public synchronized void recordProgress(Sample sample) {
    sample.progressNanos = clock.getAsLong();
  }

  public synchronized void finishSample(Sample sample) {
    runningSamples.remove(sample);
    lastDurationNanos = getNanosPerFile(sample);
    meanNanos = (getRecentMeanNanos() + lastDurationNanos) / 2;
    lastSampleNanos = clock.getAsLong();
  }

  /** Ends a task whose duration does not predict that of a replica's write. */
  synchronized void discardSample(Sample sample) {
    runningSamples.remove(sample);
  }

  /** Returns the longest time per file of a running task, or 0. */
  public synchronized long getRunningNanos() {
    return runningSamples.stream().mapToLong(this::getNanosPerFile).max().orElse(0);
  }

  /** Returns the time per file of the last finished task if it is recent, or 0. */
  synchronized long getLastDurationNanos() {
    return hasSampleWithin(SLOW_VOLUME_RETENTION) ? lastDurationNanos : 0;
  }

  /** Returns the age of the oldest running task, or 0. */
  synchronized long getOldestTaskNanos() {
    return runningSamples.isEmpty() ? 0 : clock.getAsLong() - runningSamples.getFirst().startNanos;
  }

  /** Returns the longest time since a running task has finished a file, or 0. */
  synchronized long getStalledNanos() {
    long nowNanos = clock.getAsLong();
    return runningSamples.stream()
        .mapToLong(sample -> nowNanos - sample.progressNanos)
        .max()
        .orElse(0);
  }

  /** Returns the expected duration of one file's write and sync. */
  public synchronized long estimateLatencyNanos() {
    return Math.max(getRecentMeanNanos(), getRunningNanos());
  }

  private long getNanosPerFile(Sample sample) {
    return (clock.getAsLong() - sample.startNanos) / sample.fileCount;
  }

  private long getRecentMeanNanos() {
    return hasSampleWithin(SAMPLE_RETENTION) ? meanNanos : 0;
  }

  private boolean hasSampleWithin(Duration age) {
    return clock.getAsLong() - lastSampleNanos < age.toNanos();
  }
}
