package io.chainfs.storage.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkReadPacerTest {
  private final Simulation simulation = new Simulation(1);
  private long packetCount;
  private final BulkReadPacer pacer =
      new BulkReadPacer(simulation.startProcess("node").getEventLoop(), () -> packetCount);

  @Test
  void onlyBulkReadsWaitAndOnlyWhilePacketsArrive() {
    simulation.runFor(Duration.ofSeconds(1));
    packetCount = 40_000;
    assertThat(pacer.reserveDelay(1_000_000)).isZero();
    assertThat(pacer.reserveDelay(1_000_000))
        .isCloseTo(Duration.ofMillis(10), Duration.ofMillis(1));
    assertThat(pacer.reserveDelay(4096)).isZero();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(pacer.reserveDelay(1_000_000)).isZero();
    assertThat(pacer.reserveDelay(1_000_000)).isZero();
  }
}
