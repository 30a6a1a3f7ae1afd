package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.message.FlushSummary;
import io.chainfs.protocol.message.NodeLoad;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;

/** Sums the flush counts and latencies of the recent heartbeats. */
final class FlushMeter implements NodeRegistry.Listener {
  private static final long WINDOW_MILLIS = 4000;
  private static final long MIN_WINDOW_MILLIS = 1000;

  /** The first heartbeats also cover the election, and would inflate the rate. */
  private static final long START_DELAY_MILLIS = 1000;

  private record Sample(long timeMillis, long flushCount, long p50Micros, long p99Micros) {}

  private final LeaderRuntime runtime;
  private final long startMillis;
  private final Queue<Sample> samples = new ArrayDeque<>();

  FlushMeter(LeaderRuntime runtime) {
    this.runtime = runtime;
    startMillis = runtime.getTimeMillis() + START_DELAY_MILLIS;
  }

  @Override
  public void onLoadReported(NodeLoad load) {
    removeOldSamples();
    if (load.getFlushCount() > 0 && runtime.getTimeMillis() >= startMillis) {
      samples.add(
          new Sample(
              runtime.getTimeMillis(),
              load.getFlushCount(),
              load.getFlushP50Micros(),
              load.getFlushP99Micros()));
    }
  }

  /** Returns nothing just after the election. */
  Optional<FlushSummary> summarizeFlushes() {
    if (runtime.getTimeMillis() - startMillis < MIN_WINDOW_MILLIS) {
      return Optional.empty();
    }
    removeOldSamples();
    long flushCount = samples.stream().mapToLong(Sample::flushCount).sum();
    long windowMillis = Math.min(WINDOW_MILLIS, runtime.getTimeMillis() - startMillis);
    FlushSummary.Builder summary =
        FlushSummary.newBuilder()
            .setFlushesPerSecond(1000.0 * flushCount / windowMillis)
            .setWorstP99Micros(samples.stream().mapToLong(Sample::p99Micros).max().orElse(0));
    long fasterCount = 0;
    for (Sample sample :
        samples.stream().sorted(Comparator.comparingLong(Sample::p50Micros)).toList()) {
      if (2 * fasterCount < flushCount) {
        summary.setP50Micros(sample.p50Micros());
      }
      fasterCount += sample.flushCount();
    }
    return Optional.of(summary.build());
  }

  private void removeOldSamples() {
    while (!samples.isEmpty()
        && runtime.getTimeMillis() - samples.element().timeMillis() >= WINDOW_MILLIS) {
      samples.remove();
    }
  }
}
