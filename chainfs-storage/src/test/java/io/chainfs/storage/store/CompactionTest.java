package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  private static final int MIB = 1 << 20;
  private static final int RECORD_BYTES = 300;

  private StoreFixture fixture = new StoreFixture(1, 1);
  private Simulation simulation = fixture.simulation;

  @Test
  void logsThatAreReadOnceAndDeletedAreWrittenOnce() throws Exception {
    startLargeStore("16MiB");
    long initialBytes = fixture.journalDisk.getWrittenBytes();
    for (int roll = 0; roll < 4; roll++) {
      List<Replica> logs = createLogs(100 * roll, 100);
      appendRecords(logs, 200);
      for (Replica log : logs) {
        simulation.await(log.seal(log.getLength()));
        fixture.assertIntact(log.getReplicaId(), 200 * RECORD_BYTES);
      }
      logs.forEach(log -> fixture.store.deleteReplica(log.getReplicaId()));
    }

    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isZero();
    assertThat(fixture.getCount("chainfs.storage.journal.reads")).isZero();
    assertThat(fixture.journalDisk.getWrittenBytes() - initialBytes)
        .isLessThan(4L * 100 * 200 * RECORD_BYTES * 13 / 10);
    assertThat(fixture.journalDisk.getUsedBytes())
        .as("segments are recycled")
        .isLessThan(12L * MIB);
  }

  @Test
  void keptLogsAreRewrittenOnceFromMemory() throws Exception {
    startLargeStore("4MiB");
    List<Replica> logs = createLogs(0, 100);
    appendRecords(logs, 800);
    logs.forEach(log -> log.seal(log.getLength()));
    simulation.runFor(Duration.ofSeconds(70));

    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes"))
        .isEqualTo(100 * 800 * RECORD_BYTES);
    assertThat(fixture.getCount("chainfs.storage.journal.reads")).isZero();
    assertThat(fixture.getCount("chainfs.storage.journal.stalls")).isZero();
    assertThat(fixture.getDataDisk().getSyncCount()).isLessThan(600);
    assertThat(StoreFixture.listReplicaFiles(fixture.getDataDisk()))
        .hasSize(100)
        .allMatch(name -> name.endsWith(".sealed"));
  }

  @Test
  void slowDataDiskCostsCacheHitsButDelaysNoFlush() throws Exception {
    startLargeStore("1MiB");
    fixture.getDataDisk().setAddedLatency(Duration.ofSeconds(1));
    List<Replica> logs = createLogs(0, 100);
    appendRecords(logs, 400);

    assertThat(fixture.meters.get("chainfs.storage.cached.bytes").gauge().value())
        .isLessThanOrEqualTo(MIB);
    logs.forEach(log -> simulation.await(log.sync()));
    fixture.getDataDisk().setAddedLatency(Duration.ZERO);
    logs.forEach(log -> fixture.assertIntact(log.getReplicaId(), 400 * RECORD_BYTES));
    assertThat(fixture.getCount("chainfs.storage.journal.reads")).isPositive();
  }

  @Test
  void fullCacheOfAnOverloadedShardEvictsWithoutRewriting() throws Exception {
    startLargeStore("4MiB");
    fixture.store.setOverloadSignal(() -> true);
    List<Replica> logs = createLogs(0, 100);
    appendRecords(logs, 400);

    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isZero();
    assertThat(fixture.meters.get("chainfs.storage.cached.bytes").gauge().value())
        .isLessThanOrEqualTo(4 * MIB);
    fixture.assertIntact(1, 400 * RECORD_BYTES);

    fixture.store.setOverloadSignal(() -> false);
    simulation.runFor(Duration.ofSeconds(10));
    appendRecords(logs, 200);
    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isPositive();
    fixture.restartAfterPowerLoss();
    logs.forEach(log -> fixture.assertIntact(log.getReplicaId(), 600 * RECORD_BYTES));
  }

  @Test
  void restartReadsOnlyTheEndOfTheLogAndReadsUseTheIndex() throws Exception {
    startLargeStore("32MiB");
    appendRecords(createLogs(0, 100), 800);
    fixture.runBackgroundWork();
    long readCount = fixture.journalDisk.getReadCount();

    fixture.restartAfterPowerLoss();
    assertThat(fixture.journalDisk.getReadCount() - readCount)
        .as("reads for 800 batches")
        .isLessThan(300);

    StoreFixture.verifyChunks(
        7, 100_000, 1, simulation.await(fixture.getReplica(7).read(100_000, 1)));
    assertThat(fixture.getCount("chainfs.storage.journal.reads")).isBetween(1L, 100L);
    fixture.assertIntact(8, 800 * RECORD_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 4096, 30_000})
  void idleLogsDoNotPinSegments(int idleBytes) throws Exception {
    fixture.startStore();
    for (long replicaId = 1; replicaId <= 12; replicaId++) {
      fixture.createReplica(replicaId, idleBytes, false);
      if (replicaId % 3 == 0) {
        fixture.restartAfterPowerLoss();
      }
      for (int round = 0; round < 100; round++) {
        fixture.createReplica(100, 2000, false);
        simulation.await(fixture.store.deleteReplica(100));
      }
    }

    assertThat(fixture.journalDisk.getUsedBytes()).isLessThan(640 << 10);
    fixture.restartAfterPowerLoss();
    for (long replicaId = 1; replicaId <= 12; replicaId++) {
      fixture.assertIntact(replicaId, idleBytes);
    }
  }

  @Test
  void partialChunksAreRelocatedWithoutAFileAndRelocationEnds() throws Exception {
    startLargeStore("1MiB", "4MiB");
    for (long replicaId = 1; replicaId <= 60; replicaId++) {
      fixture.createReplica(replicaId, 100, false);
      fixture.createReplica(100, 250_000, false);
      simulation.await(fixture.store.deleteReplica(100));
      if (replicaId % 20 == 0) {
        fixture.restartAfterPowerLoss();
      }
    }
    fixture.runBackgroundWork();
    long writtenBytes = fixture.journalDisk.getWrittenBytes();
    fixture.runBackgroundWork();

    assertThat(fixture.journalDisk.getWrittenBytes()).isEqualTo(writtenBytes);
    assertThat(fixture.journalDisk.getUsedBytes()).isLessThan(6L * MIB);
    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isZero();
    fixture.assertIntact(1, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void sharedDiskFillsWithFilesAndNotWithSegments(int seed) throws Exception {
    fixture = new StoreFixture(seed, 1);
    fixture.journalDisk.disableLatencyOutliers();
    assertSharedDiskFillsWithFiles(Duration.ZERO);
  }

  /**
   * One round almost fills the log's batch queue, so a write that outlasts it saturates the log.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void sharedDiskWithLatencyOutliersIsSaturatedOnlyBriefly(int seed) throws Exception {
    fixture = new StoreFixture(seed, 1);
    assertSharedDiskFillsWithFiles(Duration.ofMillis(20));
  }

  private void assertSharedDiskFillsWithFiles(Duration saturationTimeout) throws Exception {
    simulation = fixture.simulation;
    fixture.dataDisks.set(0, fixture.journalDisk);
    fixture.journalDisk.setCapacityBytes(8 * MIB);
    fixture.settings.putAll(
        Map.of(
            "storage.journal.max.size",
            "1GiB",
            "storage.cache.size",
            "16MiB",
            "storage.rewrite.delay",
            "1h",
            "storage.reserved.size",
            "1MiB"));
    fixture.startStore();
    List<Replica> logs = createLogs(0, 50);

    for (int attempt = 0; attempt < 40; attempt++) {
      ChainFsException refusal =
          assertThrows(ChainFsException.class, () -> appendRecords(logs, 1000, saturationTimeout));
      assertThat(refusal.getCode()).isEqualTo(ErrorCode.NO_SPACE);
      fixture.runBackgroundWork();
    }

    assertThat(fixture.collectLoad().getUsedBytes()).isGreaterThan(11L * MIB / 2);
    fixture.restartAfterPowerLoss();
    logs.forEach(log -> fixture.assertIntact(log.getReplicaId(), log.getLength()));
  }

  @Test
  void rewrittenBytesOfOpenLogStayInMemoryForRecoveryCopies() throws Exception {
    fixture.settings.put("storage.cache.size", "1MiB");
    Replica log = fixture.startStore().createReplica(1, 0, false);
    appendRecords(List.of(log), 500);
    fixture.runBackgroundWork();
    long readCount = fixture.getDataDisk().getReadCount() + fixture.journalDisk.getReadCount();

    fixture.assertIntact(1, 500 * RECORD_BYTES);
    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes"))
        .as("a sparse log is rewritten")
        .isPositive();
    assertThat(fixture.getDataDisk().getReadCount() + fixture.journalDisk.getReadCount())
        .isEqualTo(readCount);
  }

  private void startLargeStore(String cacheSize) {
    startLargeStore(cacheSize, "64MiB");
  }

  private void startLargeStore(String cacheSize, String maxJournalSize) {
    fixture.settings.putAll(
        Map.of(
            "storage.journal.size",
            "4MiB",
            "storage.journal.max.size",
            maxJournalSize,
            "storage.cache.size",
            cacheSize,
            "storage.rewrite.delay",
            "60s"));
    fixture.startStore();
  }

  private List<Replica> createLogs(int firstId, int count) throws ChainFsException {
    List<Replica> logs = new ArrayList<>();
    for (int id = firstId + 1; id <= firstId + count; id++) {
      logs.add(fixture.store.createReplica(id, id, 1));
    }
    return logs;
  }

  private void appendRecords(List<Replica> logs, int roundCount) throws ChainFsException {
    appendRecords(logs, roundCount, Duration.ZERO);
  }

  private void appendRecords(List<Replica> logs, int roundCount, Duration saturationTimeout)
      throws ChainFsException {
    for (int round = 0; round < roundCount; round++) {
      for (Replica log : logs) {
        if (!saturationTimeout.isZero() && log.isSaturated(false)) {
          simulation.runFor(saturationTimeout);
        }
        assertThat(log.isSaturated(false)).isFalse();
        StoreFixture.appendContent(log, RECORD_BYTES, false);
      }
      simulation.runFor(Duration.ofMillis(5));
    }
  }
}
