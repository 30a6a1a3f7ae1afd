package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardedStoreTest {
  private final StoreFixture fixture = new StoreFixture(1, 2);

  @BeforeEach
  void startStores() {
    fixture.shardCount = 3;
    fixture.settings.put("storage.journal.size", "1MiB");
    fixture.startStore();
  }

  @Test
  void shardCountIsFixedAtFormatAndEachShardOwnsItsBlocks() throws Exception {
    for (long replicaId = 1; replicaId <= 9; replicaId++) {
      fixture.createFinalizedReplica(replicaId, 9000);
    }
    fixture.shardCount = 2;
    fixture.restartAfterPowerLoss();

    assertThat(fixture.stores).hasSize(3);
    for (ReplicaStore store : fixture.stores) {
      assertThat(store.listReplicas(0, 100))
          .isNotEmpty()
          .allMatch(
              replica ->
                  Shards.getShardIndex(replica.getBlockId(), 3) == fixture.stores.indexOf(store));
    }
    ReplicaStore other = fixture.stores.get((Shards.getShardIndex(10, 3) + 1) % 3);
    assertThrows(ChainFsException.class, () -> other.createReplica(10, 10, 1));
  }

  @Test
  @ExpectedFailure("replicaId=2 is available")
  void openReplicaOutlastsTheLostCheckpointOfAnotherShard() throws Exception {
    assertThat(Shards.getShardIndex(2, 3)).isNotEqualTo(1);
    fixture.createReplica(2, 300, false);
    fixture.losePower();
    fixture.journalDisk.flipBit("checkpoint-1", 0);
    fixture.openStore();

    fixture.assertIntact(2, 300);
  }

  @Test
  void firstShardRevealsTheLossOfAnotherShardsLastBatch() throws Exception {
    assertThat(Shards.getShardIndex(1, 3)).isOne();
    fixture.appendDurably(fixture.createReplica(1, 300, false), 300, false);
    fixture.runBackgroundWork();
    fixture.losePower();
    fixture.flipBitOfLoggedBytes(1, 300);

    fixture.openStore();
    assertThat(fixture.store.isJournalLost()).isTrue();
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
  }
}
