package io.chainfs.storage.active;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicaTableTest {
  private final Simulation simulation = new Simulation(1);

  @Test
  void delayedRequestCreatesNoDeletedReplicaAfterItsTombstoneIsEvicted() throws Exception {
    ReplicaTable table = new ReplicaTable(openStore());
    Replica existing = table.getOrCreate(1, 1, 0);
    long lastDeletedId = 2L * ReplicaTable.MAX_TOMBSTONE_COUNT;
    List<Long> deletedIds = LongStream.rangeClosed(2, lastDeletedId).boxed().toList();
    simulation.await(table.applyUpdates(deletedIds, List.of()));

    for (long replicaId : deletedIds) {
      assertThat(
              assertThrows(ChainFsException.class, () -> table.getOrCreate(replicaId, 2, 0))
                  .getCode())
          .isEqualTo(ErrorCode.STALE_STAMP);
    }
    assertThat(table.getOrCreate(1, 1, 0)).isSameAs(existing);
    assertThat(table.getOrCreate(lastDeletedId + 1, 3, 0).getBlockId()).isEqualTo(3);
  }

  private ReplicaStore openStore() {
    SimulatedProcess process = simulation.startProcess("node");
    ReplicaStore store =
        simulation
            .await(
                ReplicaStores.openShards(
                    1,
                    index -> process.getEventLoop(),
                    process.getAllocator(),
                    new SimulatedDisk("journal", 1),
                    List.of(new SimulatedDisk("data", 2)),
                    Settings.of(SimulatedDisk.SMALL_STORE_SETTINGS),
                    new SimpleMeterRegistry()))
            .get(0);
    simulation.await(store.completeRegistration("cluster", store.getDurableSequence() + 1));
    return store;
  }
}
