package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.cache.PagePool;
import io.chainfs.storage.replica.Replica;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheMemoryTest {
  private static final int CACHE_BYTES = 8 << 20;

  private final StoreFixture fixture = new StoreFixture(1, 1);

  @Test
  void openReplicasAreLimitedToThePagesOfTheCache() throws ChainFsException {
    int pageCount = 2500;
    fixture.settings.put("storage.cache.size", pageCount * PagePool.PAGE_BYTES + "B");
    fixture.settings.put("storage.journal.max.size", "1GiB");
    fixture.startStore();
    for (long replicaId = 1; replicaId <= pageCount; replicaId++) {
      fixture.createReplica(replicaId, 300, false);
    }

    assertThatThrownBy(() -> fixture.createReplica(pageCount + 1, 300, false))
        .isInstanceOfSatisfying(
            ChainFsException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NO_SPACE))
        .hasMessageContaining("storage.cache.size");
    assertThat(fixture.collectLoad().getOpenReplicaLimitReached()).isTrue();

    fixture.simulation.await(fixture.store.deleteReplica(1));
    assertThat(fixture.collectLoad().getOpenReplicaLimitReached()).isFalse();
    fixture.createReplica(pageCount + 1, 300, false);
    fixture.assertIntact(pageCount + 1, 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {8200, 16_400, 24_600})
  void smallLogsReuseTheMemoryOfLargeOnes(int logBytes) throws ChainFsException {
    fixture.settings.putAll(
        Map.of(
            "storage.cache.size",
            CACHE_BYTES + "B",
            "storage.journal.max.size",
            "1GiB",
            "storage.rewrite.delay",
            "300s"));
    fixture.startStore();
    Replica large = fixture.createReplica(1, 0, false);
    while (large.getLength() < 2 * CACHE_BYTES) {
      fixture.appendDurably(large, 32_000, false);
    }
    fixture.simulation.await(fixture.store.deleteReplica(1));
    assertThat(fixture.journalDisk.getAllocatedBufferBytes()).isGreaterThan(CACHE_BYTES / 8 * 7);

    for (long replicaId = 2; replicaId < 1000; replicaId++) {
      fixture.createReplica(replicaId, logBytes, false);
      assertThat(fixture.process.getAllocator().getLiveBufferCount())
          .as("buffers outside the page pool")
          .isZero();
    }
    assertThat(fixture.journalDisk.getAllocatedBufferBytes()).isLessThan(CACHE_BYTES / 8 * 9);
    for (long replicaId = 2; replicaId < 1000; replicaId++) {
      fixture.assertIntact(replicaId, logBytes);
    }
  }
}
