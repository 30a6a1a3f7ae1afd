package io.chainfs.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandbyPacerTest {
  private static final int ROUND_BYTES = 64 << 10;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.startProcess("node").getEventLoop();
  private double congestion;
  private final StandbyPacer pacer = new StandbyPacer(loop, () -> congestion);
  private final int[] roundCounts = new int[4];

  @BeforeEach
  void startBackloggedFollowers() {
    for (int index = 0; index < roundCounts.length; index++) {
      submitRound(index);
    }
  }

  @Test
  void congestionLeavesTheLeastRateInEqualShares() {
    congestion = 2;
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(measureBytes(Duration.ofSeconds(10)) / 10)
        .isBetween(
            StandbyPacer.MIN_BYTES_PER_SECOND * 9 / 10,
            StandbyPacer.MIN_BYTES_PER_SECOND * 11 / 10);
    assertThat(Arrays.stream(roundCounts).min().orElseThrow()).isGreaterThanOrEqualTo(18);
    assertThat(pacer.isUnlimited()).isFalse();
  }

  @Test
  void severeCongestionStopsRoundsOnlyForALimitedTime() {
    congestion = 2 * StandbyPacer.MAX_CONGESTION;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(measureBytes(StandbyPacer.MAX_PAUSE.minusSeconds(2))).isZero();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(measureBytes(Duration.ofSeconds(10)) / 10)
        .isBetween(
            StandbyPacer.MIN_BYTES_PER_SECOND * 4 / 10, StandbyPacer.MIN_BYTES_PER_SECOND * 6 / 10);
  }

  @Test
  void overloadStopsAllRoundsUntilItEnds() {
    congestion = Double.POSITIVE_INFINITY;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(measureBytes(Duration.ofSeconds(10))).isZero();

    congestion = 0.5;
    assertThat(measureBytes(Duration.ofMillis(200))).isBetween(1L, 1L << 20);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(pacer.isUnlimited()).isTrue();
  }

  private long measureBytes(Duration duration) {
    Arrays.fill(roundCounts, 0);
    simulation.runFor(duration);
    return (long) ROUND_BYTES * Arrays.stream(roundCounts).sum();
  }

  private void submitRound(int index) {
    loop.execute(
        () ->
            pacer.submitRound(
                () -> {
                  roundCounts[index]++;
                  submitRound(index);
                  return ROUND_BYTES;
                }));
  }
}
