package io.chainfs.storage.store;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in the part of the journal that a start replays. */
class JournalDamageTest {
  private static final int RECORD_BYTES = 1000;
  private static final int RECORD_COUNT = 20;
  private static final int REPLICA_BYTES = RECORD_COUNT * RECORD_BYTES;

  private final StoreFixture fixture = createFixture();
  private final SimulatedDisk disk = fixture.journalDisk;

  @Test
  void damagedRecordCostsOnlyItsOwnChunks() throws ChainFsException {
    writeReplicas();
    fixture.losePower();
    fixture.flipBitOfLoggedBytes(1, 0);
    fixture.openStore();

    assertThat(fixture.store.isJournalLost()).isFalse();
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
    assertChunksReadable(1, CHUNK_BYTES);
    fixture.assertIntact(2, REPLICA_BYTES);
  }

  @Test
  void damagedRecordsHideNoEarlierChunkOfTheirExtent() throws ChainFsException {
    Replica replica = fixture.createReplica(1, CHUNK_BYTES, false);
    for (int index = 1; index < 4; index++) {
      fixture.appendDurably(replica, CHUNK_BYTES, false);
    }
    fixture.simulation.await(replica.seal(4L * CHUNK_BYTES));
    fixture.losePower();
    fixture.flipBitOfLoggedBytes(1, 2 * CHUNK_BYTES);
    fixture.openStore();

    int failureCount = 0;
    for (int offset = 0; offset < 4 * CHUNK_BYTES; offset += CHUNK_BYTES) {
      CompletableFuture<Replica.Chunks> read = fixture.getReplica(1).read(offset, CHUNK_BYTES);
      fixture.simulation.runUntil(read::isDone);
      if (read.isCompletedExceptionally()) {
        failureCount++;
      } else {
        StoreFixture.verifyChunks(1, offset, CHUNK_BYTES, read.join());
      }
    }
    assertThat(failureCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewriteKeepsTheIntactChunksOfADamagedReplica(boolean headerLost) throws ChainFsException {
    int chunkCount = 100;
    Replica replica = fixture.createReplica(1, CHUNK_BYTES, false);
    for (int index = 1; index < chunkCount; index++) {
      fixture.appendDurably(replica, CHUNK_BYTES, false);
    }
    fixture.simulation.await(replica.seal((long) chunkCount * CHUNK_BYTES));
    fixture.settings.put("storage.rewrite.delay", "5s");
    fixture.losePower();
    fixture.startStore();
    if (headerLost) {
      fixture.zeroPageOfLoggedBytes(1, 0);
    } else {
      fixture.flipBitOfLoggedBytes(1, 20 * CHUNK_BYTES);
    }

    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isPositive();
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(fixture.getReplica(1).isDamaged()).isTrue();
      assertThat(verifyReadableChunks(fixture.getReplica(1))).isEqualTo(chunkCount - 1);
      fixture.losePower();
      fixture.startStore();
      fixture.runBackgroundWork();
    }
  }

  @Test
  void relocationKeepsTheIntactChunksOfADamagedReplica() throws ChainFsException {
    Replica replica = fixture.createReplica(1, CHUNK_BYTES, false);
    fixture.appendDurably(replica, CHUNK_BYTES, false);
    fixture.appendDurably(replica, CHUNK_BYTES + 300, false);
    fixture.createReplica(3, RECORD_BYTES, false);
    fixture.settings.put("storage.journal.max.size", "2MiB");
    fixture.losePower();
    fixture.startStore();
    fixture.flipBitOfLoggedBytes(1, CHUNK_BYTES);

    Replica other = fixture.createReplica(2, RECORD_BYTES, false);
    for (int round = 0; round < 100; round++) {
      fixture.appendDurably(other, 50_000, false);
    }
    fixture.runBackgroundWork();

    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
    assertThat(fixture.getReplica(1).getLength()).isEqualTo(3 * CHUNK_BYTES + 300);
    assertThat(verifyReadableChunks(fixture.getReplica(1))).isEqualTo(3);
  }

  @Test
  void sealedReplicasOutlastALostBatch() throws ChainFsException {
    writeReplicas();
    fixture.simulation.await(fixture.getReplica(2).seal(REPLICA_BYTES));
    fixture.losePower();
    fixture.zeroPageOfLoggedBytes(1, 6000);
    fixture.openStore();

    assertThat(fixture.store.isJournalLost()).isTrue();
    assertThat(fixture.getReplica(1).isDamaged()).isTrue();
    StoreFixture.verifyChunks(
        1, 0, CHUNK_BYTES, fixture.simulation.await(fixture.getReplica(1).read(0, CHUNK_BYTES)));
    assertChunksReadable(1, 2 * CHUNK_BYTES);
    fixture.assertIntact(2, REPLICA_BYTES);
  }

  @Test
  void openReplicaOutlastsALostBatchOfAnotherReplica() throws ChainFsException {
    enableBatchOutlines();
    writeReplicas();

    assertLostBatchSparesOpenReplica();
  }

  @Test
  void batchesHaveOutlinesFromTheStartOfARaisedStore() throws ChainFsException {
    enableBatchOutlines();
    fixture.losePower();
    fixture.openStore();
    writeReplicas();

    assertLostBatchSparesOpenReplica();
  }

  @Test
  void batchesWithoutOutlinesLeaveTheReplayRange() throws ChainFsException {
    writeReplicas();
    fixture.store.enableBatchOutlines();
    fixture.simulation.runFor(Duration.ofSeconds(1));

    assertLostBatchSparesOpenReplica();
  }

  @Test
  @ExpectedFailure("replicaId=2 is available")
  void openReplicaOutlastsTwoAdjacentLostBatchesOfAnotherReplica() throws ChainFsException {
    enableBatchOutlines();
    fixture.createReplica(2, RECORD_BYTES, false);
    Replica other = fixture.createReplica(1, RECORD_BYTES, false);
    for (int index = 0; index < 4; index++) {
      fixture.appendDurably(other, RECORD_BYTES, false);
    }
    fixture.losePower();
    fixture.zeroPageOfLoggedBytes(1, RECORD_BYTES);
    fixture.zeroPageOfLoggedBytes(1, 2 * RECORD_BYTES);
    fixture.openStore();

    fixture.assertIntact(2, RECORD_BYTES);
  }

  @Test
  void lostBatchKeepsItsFenceAndTheLengthOfItsReplica() throws ChainFsException {
    enableBatchOutlines();
    Replica replica = fixture.createReplica(1, 2 * CHUNK_BYTES, false);
    Replica fenced = fixture.createReplica(2, RECORD_BYTES, false);
    StoreFixture.appendContent(replica, RECORD_BYTES, false);
    fenced.adoptStamp(7);
    fixture.simulation.await(fenced.sync());
    fixture.createReplica(3, RECORD_BYTES, false);
    fixture.losePower();
    fixture.zeroPageOfLoggedBytes(1, 2 * CHUNK_BYTES);

    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.openStore();
      fixture.assertIntact(2, RECORD_BYTES);
      assertThat(fixture.getReplica(2).getStamp()).isEqualTo(7);
      Replica damaged = fixture.getReplica(1);
      assertThat(damaged.isDamaged()).isTrue();
      assertThat(damaged.hasProvableLength()).isTrue();
      assertThat(damaged.getLength()).isEqualTo(2 * CHUNK_BYTES + RECORD_BYTES);
      StoreFixture.verifyChunks(
          1, 0, 2 * CHUNK_BYTES, fixture.simulation.await(damaged.read(0, 2 * CHUNK_BYTES)));
      fixture.losePower();
    }
  }

  @Test
  void lostBatchIsHarmlessOnceTheFileHasItsBytes() throws ChainFsException {
    enableBatchOutlines();
    Replica replica = fixture.createReplica(1, RECORD_BYTES, false);
    int bulkBytes = 2 << 20;
    fixture.appendDurably(replica, bulkBytes, true);
    fixture.appendDurably(replica, RECORD_BYTES, false);
    fixture.losePower();
    fixture.zeroPageOfLoggedBytes(1, 0);
    fixture.openStore();

    fixture.assertIntact(1, bulkBytes + 2 * RECORD_BYTES);
  }

  /** The batches have one to five pages, records of several replicas, and span three segments. */
  @Test
  void noZeroedPageChangesALengthOrAStampOrGivesWrongBytes() throws ChainFsException {
    enableBatchOutlines();
    SplittableRandom random = new SplittableRandom(1);
    List<Replica> replicas = new ArrayList<>();
    for (long replicaId = 1; replicaId <= 4; replicaId++) {
      replicas.add(fixture.createReplica(replicaId, RECORD_BYTES, false));
    }
    for (int round = 0; round < 40; round++) {
      Replica replica = null;
      for (int count = random.nextInt(3); count >= 0; count--) {
        replica = replicas.get(random.nextInt(replicas.size()));
        StoreFixture.appendContent(
            replica, 1 + random.nextInt(random.nextBoolean() ? 600 : 7000), false);
        replica.adoptStamp(replica.getStamp() + random.nextInt(2));
      }
      fixture.simulation.await(replica.sync());
    }
    // Damage to the last batch equals a torn write, so that one has no record of these replicas.
    fixture.createReplica(5, RECORD_BYTES, false);
    fixture.losePower();
    SimulatedDisk.Snapshot intactJournal = disk.takeSnapshot();
    SimulatedDisk.Snapshot intactData = fixture.getDataDisk().takeSnapshot();
    List<String> segmentNames =
        disk.listFiles().stream().filter(name -> name.startsWith("log-")).sorted().toList();
    int damagedCount = 0;
    for (String name : segmentNames) {
      disk.rollBack(intactJournal);
      byte[] intactSegment = disk.readFile(name).clone();
      for (int offset = 0; offset < intactSegment.length; offset += Disk.PAGE_BYTES) {
        byte[] segment = intactSegment.clone();
        Arrays.fill(segment, offset, offset + Disk.PAGE_BYTES, (byte) 0);
        if (Arrays.equals(segment, intactSegment)) {
          continue;
        }
        disk.rollBack(intactJournal);
        fixture.getDataDisk().rollBack(intactData);
        disk.replaceFile(name, segment);
        fixture.openStore();
        assertThat(fixture.store.isJournalLost()).as("%s offset=%d", name, offset).isFalse();
        for (Replica expected : replicas) {
          Replica replica = fixture.getReplica(expected.getReplicaId());
          assertThat(replica.getStamp()).isEqualTo(expected.getStamp());
          assertThat(replica.getLength()).isEqualTo(expected.getLength());
          if (replica.isDamaged()) {
            damagedCount++;
            verifyReadableChunks(replica);
          } else {
            fixture.assertIntact(replica.getReplicaId(), expected.getLength());
          }
        }
        fixture.losePower();
      }
    }
    assertThat(damagedCount).isGreaterThan(40);
  }

  @Test
  void noFlippedBitGivesWrongBytesOrAShorterAvailableReplica() throws ChainFsException {
    writeReplicas();
    fixture.closeStore();
    SimulatedDisk.Snapshot intactJournal = disk.takeSnapshot();
    SimulatedDisk.Snapshot intactData = fixture.getDataDisk().takeSnapshot();
    SplittableRandom random = new SplittableRandom(1);
    int lossCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      fixture.losePower();
      disk.rollBack(intactJournal);
      fixture.getDataDisk().rollBack(intactData);
      String name = fixture.findLogSegment(1, random.nextInt(RECORD_COUNT) * RECORD_BYTES);
      int pageOffset = random.nextInt(disk.getFileSize(name)) & -CHUNK_BYTES;
      disk.flipBit(name, pageOffset + random.nextInt(random.nextBoolean() ? 100 : CHUNK_BYTES));
      fixture.openStore();
      lossCount += fixture.store.isJournalLost() ? 1 : 0;
      for (long replicaId = 1; replicaId <= 2; replicaId++) {
        Replica replica = fixture.getReplica(replicaId);
        if (replica != null && replica.isAvailable()) {
          fixture.assertIntact(replicaId, REPLICA_BYTES);
        }
      }
    }
    assertThat(lossCount).isBetween(1, 200);
  }

  @Test
  void damagedJournalStaysReadableUntilItIsAccepted() throws ChainFsException {
    writeReplicas();
    fixture.losePower();
    String name = fixture.findLogSegment(1, 6000);
    byte[] intactSegment = disk.readFile(name).clone();
    fixture.zeroPageOfLoggedBytes(1, 6000);
    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.openStoreWithoutLeader();
      fixture.simulation.runFor(Duration.ofSeconds(30));
      assertThat(fixture.store.getDirectories().isJournalDamaged()).isTrue();
      fixture.closeStore();
    }

    disk.replaceFile(name, intactSegment);
    fixture.startStore();

    fixture.assertIntact(1, REPLICA_BYTES);
    fixture.assertIntact(2, REPLICA_BYTES);
  }

  @Test
  void verificationFindsAndRepairsDamageThatNoReadVisits() throws ChainFsException {
    writeReplicas();
    fixture.simulation.await(fixture.store.verifyJournal());
    disk.flipBit(fixture.findLogSegment(1, 6000), CHUNK_BYTES);

    assertThat(fixture.simulation.awaitFailure(fixture.store.verifyJournal()).getCode())
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);

    fixture.simulation.await(fixture.store.verifyJournal());
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, REPLICA_BYTES);
    fixture.assertIntact(2, REPLICA_BYTES);
  }

  @Test
  void damagedCheckpointIsReplacedWithinAnHour() throws ChainFsException {
    fixture.createReplica(2, RECORD_BYTES, false);
    disk.flipBit("checkpoint", 100);

    fixture.simulation.runFor(Duration.ofMinutes(61));
    fixture.restartAfterPowerLoss();

    fixture.assertIntact(2, RECORD_BYTES);
  }

  @Test
  void verificationBesideWritesFindsNoDamage() throws ChainFsException {
    Replica replica = fixture.createReplica(1, RECORD_BYTES, false);
    for (int round = 0; round < 40; round++) {
      StoreFixture.appendContent(replica, 150_000, false);
      CompletableFuture<Void> verification = fixture.store.verifyJournal();
      fixture.appendDurably(replica, 150_000, false);
      fixture.simulation.await(verification);
    }
    assertThat(fixture.getCount("chainfs.storage.checkpoints")).isGreaterThan(2);
  }

  /** No checkpoint follows the first record. */
  private static StoreFixture createFixture() {
    StoreFixture fixture = new StoreFixture(1, 1);
    fixture.settings.put("storage.journal.size", "2MiB");
    fixture.settings.put("storage.journal.max.size", "16MiB");
    fixture.settings.put("storage.cache.size", "16MiB");
    fixture.settings.put("storage.rewrite.delay", "1h");
    return fixture.startStore();
  }

  private void assertLostBatchSparesOpenReplica() throws ChainFsException {
    fixture.losePower();
    fixture.zeroPageOfLoggedBytes(1, 6000);
    fixture.openStore();

    fixture.assertIntact(2, REPLICA_BYTES);
    assertThat(fixture.store.isJournalLost()).isFalse();
  }

  private void enableBatchOutlines() {
    fixture.store.enableBatchOutlines();
    fixture.simulation.await(fixture.store.raiseFormatVersion());
  }

  /** Returns their number. */
  private int verifyReadableChunks(Replica replica) {
    int readableCount = 0;
    for (long offset = 0; offset < replica.getLength(); offset += CHUNK_BYTES) {
      int length = (int) Math.min(CHUNK_BYTES, replica.getLength() - offset);
      CompletableFuture<Replica.Chunks> read = replica.read(offset, length);
      fixture.simulation.runUntil(read::isDone);
      if (!read.isCompletedExceptionally()) {
        StoreFixture.verifyChunks(replica.getBlockId(), offset, length, read.join());
        readableCount++;
      }
    }
    return readableCount;
  }

  /** Interleaves the records of the sealed replica 1 and the open replica 2. */
  private void writeReplicas() throws ChainFsException {
    Replica sealed = fixture.createReplica(1, RECORD_BYTES, false);
    Replica open = fixture.createReplica(2, RECORD_BYTES, false);
    for (int index = 1; index < RECORD_COUNT; index++) {
      fixture.appendDurably(sealed, RECORD_BYTES, false);
      fixture.appendDurably(open, RECORD_BYTES, false);
    }
    fixture.simulation.await(sealed.seal(REPLICA_BYTES));
  }

  private void assertChunksReadable(long replicaId, int offset) {
    int length = REPLICA_BYTES - offset;
    StoreFixture.verifyChunks(
        replicaId,
        offset,
        length,
        fixture.simulation.await(fixture.getReplica(replicaId).read(offset, length)));
  }
}
