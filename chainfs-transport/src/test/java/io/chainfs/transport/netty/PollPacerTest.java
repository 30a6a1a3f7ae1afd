package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PollPacerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private ThreadStatistics.Sample totals = new ThreadStatistics.Sample(0, 0);
  private final PollPacer pacer = new PollPacer(() -> totals, 0);
  private long nowNanos;

  @Test
  void loopWithAFreeCoreNeverSleeps() {
    assertThat(addSamples(20, 1000, 10_000)).isZero();
  }

  @Test
  void intervalFollowsTheWaitAndEndsWithIt() {
    long expectedNanos = PollPacer.WAIT_FACTOR * MILLISECOND_NANOS;
    assertThat(addSamples(20, 100, MILLISECOND_NANOS))
        .isBetween(expectedNanos * 9 / 10, expectedNanos);
    assertThat(addSamples(10, 1000, 0)).isZero();
  }

  @Test
  void pollAfterAQuietIntervalIsNotDelayed() {
    long intervalNanos = addSamples(20, 100, MILLISECOND_NANOS);
    assertThat(pacer.computeDelayNanos(nowNanos + 2 * intervalNanos)).isZero();
  }

  @Test
  void intervalIsBounded() {
    assertThat(addSamples(20, 10, 1000 * MILLISECOND_NANOS))
        .isEqualTo(PollPacer.MAX_INTERVAL_NANOS);
  }

  @Test
  void kernelCountsEachWakeUp() {
    ThreadStatistics statistics = new ThreadStatistics();
    long activationCount = statistics.readSample().activationCount();
    for (int index = 0; index < 5; index++) {
      LockSupport.parkNanos(MILLISECOND_NANOS);
    }
    assertThat(statistics.readSample().activationCount()).isGreaterThan(activationCount);
  }

  /** Returns the delay of a poll that directly follows another. */
  private long addSamples(int sampleCount, int activationCount, long meanWaitNanos) {
    for (int index = 0; index < sampleCount; index++) {
      totals =
          new ThreadStatistics.Sample(
              totals.waitNanos() + activationCount * meanWaitNanos,
              totals.activationCount() + activationCount);
      nowNanos += PollPacer.SAMPLE_INTERVAL_NANOS;
      pacer.computeDelayNanos(nowNanos);
    }
    return pacer.computeDelayNanos(nowNanos);
  }
}
