package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.DecoratedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuffixVerificationTest {
  private static final int REPLICA_BYTES = 2_500_000;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();

  @ParameterizedTest
  @ValueSource(ints = {5000, 1_500_000, 2_400_000})
  void wholeReplicaIsReadOnlyOnRequest(int damagedPosition) throws ChainFsException {
    fixture.createFinalizedReplica(1, REPLICA_BYTES);
    assertThat(verifyReplica(REPLICA_BYTES)).isTrue();

    fixture.getDataDisk().flipBit(fixture.getFileName(1), damagedPosition);
    assertThat(verifyReplica(4096)).isTrue();
    assertThat(verifyReplica(REPLICA_BYTES)).isFalse();
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 200_000})
  void damageBelowThePageCacheIsDetected(int suffixBytes) throws Exception {
    fixture.diskDecorator = DecoratedDisk::damageBelowPageCache;
    fixture.restartAfterPowerLoss();
    fixture.createFinalizedReplica(1, 200_000);

    assertThat(verifyReplica(suffixBytes)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 200_000})
  void logsCopyOfANewCachedReplicaIsRead(int suffixBytes) throws ChainFsException {
    fixture.createReplica(1, 300, false);
    assertThat(verifyReplica(suffixBytes)).isTrue();
    fixture.flipBitOfLoggedBytes(1, 0);

    assertThat(verifyReplica(suffixBytes)).isFalse();
  }

  private boolean verifyReplica(long suffixBytes) {
    return fixture.simulation.await(fixture.store.verifyReplica(1, suffixBytes));
  }
}
