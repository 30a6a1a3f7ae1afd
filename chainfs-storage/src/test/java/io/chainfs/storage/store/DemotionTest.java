package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DemotionTest {
  private static final int LENGTH = 50_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void demotedReplicaKeepsItsBytesThroughRestartsPromotionAndFinalization(boolean unlogged)
      throws ChainFsException {
    StoreFixture fixture = new StoreFixture(1, 1).startStore();
    Replica replica = fixture.createReplica(1, LENGTH, unlogged);
    replica.demote(2);
    fixture.simulation.await(replica.sync());

    // The first start replays the record, and the second one reads its checkpoint.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      fixture.restartAfterPowerLoss();
      assertThat(fixture.getReplica(1)).isNull();
      assertThat(fixture.getReplica(2).getStamp()).isZero();
      fixture.assertIntact(2, LENGTH);
    }
    fixture.getReplica(2).demote(3);
    fixture.getReplica(3).adoptStamp(7);
    fixture.appendDurably(fixture.getReplica(3), LENGTH, unlogged);
    fixture.restartAfterPowerLoss();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.getReplica(3).getStamp()).isEqualTo(7);

    fixture.simulation.await(fixture.getReplica(3).seal(2 * LENGTH));
    fixture.simulation.runFor(Duration.ofMinutes(20));
    assertThat(StoreFixture.listReplicaFiles(fixture.getDataDisk()))
        .singleElement()
        .matches(name -> name.startsWith("3_") && name.endsWith(".sealed"));
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(3, 2 * LENGTH);
  }

  @Test
  void deletionOfADemotedReplicaRemovesItsFile() throws ChainFsException {
    StoreFixture fixture = new StoreFixture(1, 1).startStore();
    fixture.createReplica(1, LENGTH, /* unlogged= */ true).demote(2);
    fixture.simulation.await(fixture.store.deleteReplica(1));
    fixture.runBackgroundWork();
    fixture.assertIntact(2, LENGTH);

    fixture.simulation.await(fixture.store.deleteReplica(2));
    fixture.runBackgroundWork();
    assertThat(StoreFixture.listReplicaFiles(fixture.getDataDisk())).isEmpty();
  }

  @Test
  void powerLossLeavesTheOldIdWithItsStampOrTheNewIdWithStampZero() throws ChainFsException {
    Set<Long> recoveredIds = new HashSet<>();
    for (int seed = 0; seed < 40; seed++) {
      StoreFixture fixture = new StoreFixture(seed, 1).startStore();
      Replica replica = fixture.createReplica(1, LENGTH, seed % 2 == 0);
      // The demotion meets a running file write.
      StoreFixture.appendContent(replica, LENGTH, /* unlogged= */ true);
      fixture.simulation.runFor(Duration.ofNanos(1000));
      replica.demote(2);
      fixture.simulation.runFor(Duration.ofNanos(5000L * seed * seed));
      fixture.restartAfterPowerLoss();

      assertThat(fixture.store.listOpenReplicas()).hasSize(1);
      Replica recovered = fixture.store.listOpenReplicas().get(0);
      assertThat(recovered.getStamp()).isEqualTo(recovered.getReplicaId() == 1 ? 1 : 0);
      assertThat(recovered.getLength()).isGreaterThanOrEqualTo(LENGTH);
      fixture.assertIntact(recovered.getReplicaId(), recovered.getLength());
      recoveredIds.add(recovered.getReplicaId());
    }
    assertThat(recoveredIds).containsExactlyInAnyOrder(1L, 2L);
  }
}
