package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VolumeSelectorTest {
  private final StoreFixture fixture = new StoreFixture(1, 2).startStore();
  private long nextReplicaId = 1;

  @Test
  void slowDiskIsAvoidedUntilItHasRecovered() throws ChainFsException {
    fixture.getDataDisk().setAddedLatency(Duration.ofMillis(300));
    assertThat(countNewReplicasOnFirstDisk()).isEqualTo(1);

    fixture.getDataDisk().setAddedLatency(Duration.ZERO);
    fixture.simulation.runFor(Duration.ofSeconds(30));
    assertThat(countNewReplicasOnFirstDisk()).isBetween(10, 30);
  }

  @Test
  void equallySlowDisksAreAllUsed() throws ChainFsException {
    fixture.dataDisks.forEach(disk -> disk.setAddedLatency(Duration.ofMillis(300)));
    assertThat(countNewReplicasOnFirstDisk()).isBetween(10, 30);
  }

  private int countNewReplicasOnFirstDisk() throws ChainFsException {
    int initialCount = StoreFixture.listReplicaFiles(fixture.getDataDisk()).size();
    for (int count = 0; count < 40; count++) {
      fixture.createReplica(nextReplicaId++, 8192, /* unlogged= */ true);
    }
    return StoreFixture.listReplicaFiles(fixture.getDataDisk()).size() - initialCount;
  }
}
