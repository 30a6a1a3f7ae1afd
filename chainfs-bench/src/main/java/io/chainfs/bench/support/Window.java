package io.chainfs.bench.support;

import java.time.Duration;
import java.time.Instant;

/**
 * The phases of a run as {@link System#nanoTime} values: the warm-up lasts from {@code loadStart}
 * to {@code start}, and the measurement from {@code start} to {@code end}.
 */
public record Window(long loadStart, long start, long end) {
  public static Window startAt(Instant startTime, Duration warmup, Duration duration) {
    Instant wallClockTime = Instant.now();
    long loadStart = System.nanoTime() + Duration.between(wallClockTime, startTime).toNanos();
    long start = loadStart + warmup.toNanos();
    return new Window(loadStart, start, start + duration.toNanos());
  }

  public boolean contains(long time) {
    return time >= start && time < end;
  }

  public boolean hasEnded() {
    return System.nanoTime() >= end;
  }

  public double getSeconds() {
    return (end - start) / 1e9;
  }
}
