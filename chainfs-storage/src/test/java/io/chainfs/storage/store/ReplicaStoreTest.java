package io.chainfs.storage.store;

import static io.chainfs.storage.store.StoreFixture.appendContent;
import static io.chainfs.storage.store.StoreFixture.listReplicaFiles;
import static io.chainfs.storage.store.StoreFixture.verifyChunks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStoreTest {
  private static final int MIB = 1 << 20;

  private final StoreFixture fixture = new StoreFixture(1, 1).startStore();
  private final Simulation simulation = fixture.simulation;

  @AfterEach
  void closeStore() {
    fixture.closeStore();
  }

  @Test
  void closeWaitsForQueuedReads() throws Exception {
    StoreFixture shared = new StoreFixture(1, 0).startStore();
    Replica replica = shared.createFinalizedReplica(1, 1000);
    // Frequent flushes make the volume's queue delay the reads while its disk is idle.
    Replica log = shared.createReplica(2, 10, false);
    for (int index = 0; index < 100; index++) {
      shared.appendDurably(log, 10, false);
    }
    List<CompletableFuture<Boolean>> reads =
        Stream.generate(() -> replica.read(0, 1000).thenApply(chunks -> chunks.data().release()))
            .limit(500)
            .toList();

    shared.closeStore();

    assertThat(reads).allMatch(CompletableFuture::isDone);
  }

  @Test
  void creationsAndAppendsOfOneLoopIterationShareOneSync() throws Exception {
    long syncCount = fixture.journalDisk.getSyncCount();
    for (long replicaId = 1; replicaId <= 10; replicaId++) {
      appendContent(fixture.store.createReplica(replicaId, replicaId, 1), 300, false);
    }
    assertThat(fixture.store.getReplica(10).getDurableLength()).isZero();
    fixture.runBackgroundWork();

    fixture.assertIntact(10, 300);
    assertThat(fixture.journalDisk.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(listReplicaFiles(fixture.getDataDisk())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 3196, 4095, 4096, 4097, 8191})
  void appendsAcrossPartialChunkKeepValidChecksums(int firstLength) throws Exception {
    fixture.createReplica(1, firstLength, true);
    fixture.appendDurably(fixture.store.getReplica(1), 900, false);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, firstLength + 900);

    fixture.appendDurably(fixture.store.getReplica(1), 5000, true);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, firstLength + 5900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossKeepsFirstFlushStampAndSeal(boolean unlogged) throws Exception {
    fixture.createReplica(1, 50_000, unlogged);
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 50_000);

    fixture.store.getReplica(1).adoptStamp(7);
    simulation.await(fixture.store.getReplica(1).sync());
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.getReplica(1).getStamp()).isEqualTo(7);

    simulation.await(fixture.store.getReplica(1).seal(41_000));
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.listOpenReplicas()).isEmpty();
    fixture.assertIntact(1, 41_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4 * MIB - 1, 4 * MIB, 4 * MIB + 1, 4 * MIB + 4096, 8 * MIB, 9 * MIB + 5})
  void readsSpanChecksumGroupsBeforeAndAfterFinalization(int length) throws Exception {
    fixture.appendDurably(fixture.createReplica(1, 10_000, true), length - 10_000, true);
    for (int pass = 0; pass < 2; pass++) {
      fixture.restartAfterPowerLoss();
      fixture.assertIntact(1, length);
      Replica replica = fixture.store.getReplica(1);
      int offset = length - 3 * MIB;
      verifyChunks(1, offset, 3 * MIB, simulation.await(replica.read(offset, 3 * MIB)));
      simulation.await(replica.seal(length));
      fixture.runBackgroundWork();
    }
    assertThat(fixture.getFileName(1)).endsWith(".sealed");
    assertThat(fixture.getCount("chainfs.storage.journal.written.bytes"))
        .as("unlogged bytes bypass the log")
        .isLessThan(128 << 10);
  }

  @Test
  void delayedScanIsUnaffectedByAppendAndFinalization() throws Exception {
    Replica replica = fixture.createReplica(1, 10_700, true);
    fixture.getDataDisk().setAddedLatency(Duration.ofSeconds(1));
    CompletableFuture<Replica.Chunks> read = replica.read(0, 10_700);
    fixture.store.scrubReplica(1);
    simulation.runFor(Duration.ofMillis(1));
    fixture.getDataDisk().setAddedLatency(Duration.ZERO);

    fixture.appendDurably(replica, 9000, true);
    simulation.await(replica.seal(19_700));
    simulation.runUntil(() -> fixture.getFileName(1).endsWith(".sealed"));
    assertThat(read).isNotDone();
    fixture.runBackgroundWork();

    verifyChunks(1, 0, 10_700, read.join());
    assertThat(fixture.meters.counter("chainfs.storage.scrubbed.bytes").count()).isEqualTo(10_700);
    assertThat(fixture.unavailableReplicaIds).isEmpty();
  }

  @Test
  void replicaDeletedBeforeWriteBackIsNeverWritten() throws Exception {
    long syncCount = fixture.getDataDisk().getSyncCount();
    simulation.await(fixture.createReplica(1, 6000, false).seal(6000));
    simulation.await(fixture.store.deleteReplica(1));
    fixture.runBackgroundWork();

    assertThat(fixture.getDataDisk().getSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void deletionDoesNotAffectLaterReplicaWithSameId() throws Exception {
    fixture.createFinalizedReplica(1, 50_000);
    fixture.store.deleteReplica(1);
    fixture.createReplica(1, 9000, true);
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();

    fixture.assertIntact(1, 9000);
    assertThat(listReplicaFiles(fixture.getDataDisk())).hasSize(1);
  }

  @Test
  void blockedDataDiskSaturatesOnlyAtTheLimitOfTheLog() throws Exception {
    fixture.getDataDisk().setWritesBlocked(true);
    Replica replica = fixture.createReplica(1, 0, false);
    for (int index = 0; index < 200; index++) {
      fixture.appendDurably(replica, 4000, false);
      assertThat(index < 100 && replica.isSaturated(false)).isFalse();
    }
    assertThat(replica.isSaturated(false)).isTrue();
    fixture.runBackgroundWork();
    fixture.createReplica(2, 300, false);
    assertThat(fixture.saturationEndCount).isZero();
    fixture.assertIntact(1, 800_000);

    fixture.getDataDisk().setWritesBlocked(false);
    fixture.runBackgroundWork();
    assertThat(fixture.saturationEndCount).isOne();
    assertThat(replica.isSaturated(false)).isFalse();
  }

  @Test
  void partialChunksOfIdleReplicasDoNotSaturate() throws Exception {
    for (long replicaId = 1; replicaId <= 200; replicaId++) {
      fixture.createReplica(replicaId, 4000, false);
    }

    assertThat(fixture.getReplica(1).isSaturated(false)).isFalse();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, 4000);
  }

  @Test
  void fullDiskRefusesWritesLosesNothingAndRecoversAfterDeletion() throws Exception {
    fixture.getDataDisk().setCapacityBytes(MIB);
    fixture.createFinalizedReplica(1, 400_000);
    Replica replica = fixture.createReplica(2, 0, false);
    ChainFsException refusal =
        assertThrows(
            ChainFsException.class,
            () -> {
              while (replica.getLength() < MIB) {
                fixture.appendDurably(replica, 3000, false);
              }
            });
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_SPACE);
    long acceptedLength = replica.getLength();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(2, acceptedLength);

    simulation.await(fixture.store.deleteReplica(1));
    fixture.runBackgroundWork();
    fixture.appendDurably(fixture.store.getReplica(2), 300_000, true);
    assertThat(fixture.collectLoad().getUsedBytes()).isEqualTo(acceptedLength + 300_000);
  }

  @Test
  void directoriesOnOneFileSystemCountOnce() {
    long capacityBytes = fixture.collectLoad().getCapacityBytes();
    fixture.dataDisks.add(new SimulatedDisk(fixture.getDataDisk().getName(), 2));
    fixture.restartAfterPowerLoss();

    assertThat(fixture.collectLoad().getCapacityBytes()).isEqualTo(capacityBytes);
  }

  @Test
  void nodeStateSurvivesPowerLoss() {
    long storageId = fixture.store.getStorageId();
    simulation.await(fixture.store.completeRegistration("other", 1L << 32));
    simulation.await(fixture.store.recordWitnessedLogIndex(42, 3));
    simulation.await(fixture.store.recordWitnessedLogIndex(41, 4));
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.getStorageId()).isPositive().isEqualTo(storageId);
    assertThat(fixture.store.getClusterId()).isEqualTo("other");
    assertThat(fixture.store.getWitnessedLogIndex()).isEqualTo(42);
    assertThat(fixture.store.getWitnessedLogTerm()).isEqualTo(3);
    assertThat(fixture.store.getDurableSequence()).isGreaterThan(1L << 32);
  }

  @Test
  void loadReportsAgeOfBlockedSync() {
    fixture.journalDisk.setWritesBlocked(true);
    fixture.store.recordWitnessedLogIndex(1, 1);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(fixture.collectLoad().getSyncLatencyMicros()).isEqualTo(2_000_000);
    fixture.journalDisk.setWritesBlocked(false);
  }

  @Test
  void listingIsPagedInIdOrder() throws Exception {
    for (long replicaId : new long[] {9, 2, 7, 4}) {
      fixture.createReplica(replicaId, 1, false);
    }
    assertThat(fixture.store.listReplicas(2, 2)).map(Replica::getReplicaId).containsExactly(4L, 7L);
  }

  @Test
  void invalidRequestsAreRefusedWithoutDamage() throws Exception {
    Replica replica = fixture.createReplica(1, 100, false);
    assertThrows(ChainFsException.class, () -> fixture.store.createReplica(1, 1, 1));
    assertThat(simulation.awaitFailure(replica.read(50, 51)).getCode())
        .isEqualTo(ErrorCode.STALE_REPLICA);
    assertThat(simulation.awaitFailure(replica.read(-1, 1)).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(simulation.awaitFailure(replica.seal(101)).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    simulation.await(replica.seal(100));
    assertThrows(ChainFsException.class, () -> appendContent(replica, 1, false));
    fixture.assertIntact(1, 100);
  }
}
