package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FileWriteQueueTest {
  private static final int BULK_REPLICA_COUNT = 12;
  private static final int REPLICA_BYTES = 256 << 10;
  private static final long PRIORITY_REPLICA_ID = 100;
  private static final Duration DISK_LATENCY = Duration.ofMillis(20);

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();

  @Test
  void expeditedAppendOvertakesBulkWrites() throws ChainFsException {
    queueBulkWrites();
    Replica copy = fixture.store.createReplica(PRIORITY_REPLICA_ID, PRIORITY_REPLICA_ID, 1);
    StoreFixture.appendContent(copy, REPLICA_BYTES, /* unlogged= */ true);
    copy.expediteWrites();
    fixture.simulation.await(copy.sync());
    assertThat(countDurableBulkReplicas()).as("only the two running writes").isLessThanOrEqualTo(2);
    assertAllWritesBecomeDurable(REPLICA_BYTES);
  }

  private void queueBulkWrites() throws ChainFsException {
    fixture.getDataDisk().setAddedLatency(DISK_LATENCY);
    for (int replicaId = 1; replicaId <= BULK_REPLICA_COUNT; replicaId++) {
      Replica replica = fixture.store.createReplica(replicaId, replicaId, 1);
      StoreFixture.appendContent(replica, REPLICA_BYTES, /* unlogged= */ true);
    }
  }

  private long countDurableBulkReplicas() {
    return fixture.store.listReplicas(0, BULK_REPLICA_COUNT).stream()
        .filter(replica -> replica.getDurableLength() == REPLICA_BYTES)
        .count();
  }

  private void assertAllWritesBecomeDurable(int priorityBytes) {
    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(PRIORITY_REPLICA_ID, priorityBytes);
    for (int replicaId = 1; replicaId <= BULK_REPLICA_COUNT; replicaId++) {
      fixture.assertIntact(replicaId, REPLICA_BYTES);
    }
  }
}
