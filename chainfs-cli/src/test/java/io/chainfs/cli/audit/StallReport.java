package io.chainfs.cli.audit;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds the periods in which log writers waited, for comparison with the times of the faults. */
final class StallReport {
  static final long THRESHOLD_NANOS = 100_000_000;

  /** A maximal set of overlapping flushes that each took at least {@link #THRESHOLD_NANOS}. */
  record Stall(long startNanos, long endNanos, int flushCount, long maxDurationNanos) {
    Stall addFlush(Call flush) {
      return new Stall(
          startNanos,
          Math.max(endNanos, flush.endNanos()),
          flushCount + 1,
          Math.max(maxDurationNanos, flush.getDurationNanos()));
    }

    @Override
    public String toString() {
      return "stall start=%s millis=%d flushCount=%d maxFlushMillis=%d"
          .formatted(
              Instant.ofEpochMilli(startNanos / 1_000_000),
              (endNanos - startNanos) / 1_000_000,
              flushCount,
              maxDurationNanos / 1_000_000);
    }
  }

  private StallReport() {}

  static List<Stall> findStalls(List<Call> history) {
    List<Call> slowFlushes =
        history.stream()
            .filter(call -> call.operation() == Operation.FLUSH && call.subject().contains("/log-"))
            .filter(call -> call.getDurationNanos() >= THRESHOLD_NANOS)
            .sorted(Comparator.comparingLong(Call::startNanos))
            .toList();
    List<Stall> stalls = new ArrayList<>();
    for (Call flush : slowFlushes) {
      if (stalls.isEmpty() || stalls.get(stalls.size() - 1).endNanos < flush.startNanos()) {
        stalls.add(new Stall(flush.startNanos(), 0, 0, 0));
      }
      stalls.add(stalls.remove(stalls.size() - 1).addFlush(flush));
    }
    return stalls;
  }
}
