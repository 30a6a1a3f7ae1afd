package io.chainfs.bench.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A uniform sample of one file's slow flushes, and their exact totals. Not thread-safe. */
public final class SlowFlushes {
  private static final int MAX_SAMPLE_COUNT = 256;

  /**
   * @param readyNanos when a record was due and the previous flush had returned
   * @param startNanos when the writer's thread began the batch
   * @param first whether this is the first flush after a roll
   */
  public record Flush(
      long readyNanos,
      long startNanos,
      long endNanos,
      long startOffset,
      long endOffset,
      boolean first) {
    long getDurationNanos() {
      return endNanos - readyNanos;
    }
  }

  final List<Flush> samples = new ArrayList<>();
  long flushCount;
  long totalNanos;

  public void addFlush(Flush flush) {
    totalNanos += flush.getDurationNanos();
    if (++flushCount <= MAX_SAMPLE_COUNT) {
      samples.add(flush);
      return;
    }
    long index = ThreadLocalRandom.current().nextLong(flushCount);
    if (index < MAX_SAMPLE_COUNT) {
      samples.set((int) index, flush);
    }
  }
}
