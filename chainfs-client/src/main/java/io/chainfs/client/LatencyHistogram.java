package io.chainfs.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** An immutable distribution of latencies, in buckets whose bounds are at most 12.5% apart. */
public final class LatencyHistogram {
  private final SortedMap<Duration, Long> buckets;

  /** {@code buckets} has the number of samples by the upper bound of their bucket. */
  public LatencyHistogram(Map<Duration, Long> buckets) {
    SortedMap<Duration, Long> usedBuckets = new TreeMap<>(buckets);
    usedBuckets.values().removeIf(count -> count == 0);
    this.buckets = Collections.unmodifiableSortedMap(usedBuckets);
  }

  /** Returns the number of samples by the upper bound of their bucket, without empty buckets. */
  public SortedMap<Duration, Long> getBuckets() {
    return buckets;
  }

  public long getCount() {
    return buckets.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns an upper bound of {@code percentile}, from 0 to 100, or zero without samples. */
  public Duration getPercentile(double percentile) {
    if (!(percentile >= 0 && percentile <= 100)) {
      throw new IllegalArgumentException("percentile=" + percentile + " is outside [0, 100]");
    }
    long remainingCount = (long) Math.ceil(getCount() * percentile / 100);
    for (Map.Entry<Duration, Long> bucket : buckets.entrySet()) {
      remainingCount -= bucket.getValue();
      if (remainingCount <= 0) {
        return bucket.getKey();
      }
    }
    return Duration.ZERO;
  }

  public LatencyHistogram minus(LatencyHistogram earlier) {
    Map<Duration, Long> difference = new TreeMap<>(buckets);
    earlier.buckets.forEach((bound, count) -> difference.merge(bound, -count, Long::sum));
    return new LatencyHistogram(difference);
  }

  @Override
  public String toString() {
    return "count=%d p50=%s p99=%s max=%s"
        .formatted(getCount(), getPercentile(50), getPercentile(99), getPercentile(100));
  }
}
