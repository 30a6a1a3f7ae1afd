package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JournalSpaceTest {
  private static final long MIB = 1 << 20;
  private static final int RECORD_BYTES = 300;

  private final StoreFixture fixture = new StoreFixture(1, 0);

  JournalSpaceTest() {
    fixture.settings.putAll(
        Map.of(
            "storage.journal.size", "2MiB",
            "storage.journal.max.size", "1GiB",
            "storage.cache.size", "64MiB",
            "storage.rewrite.delay", "300s"));
  }

  @Test
  void fewLogsAreNotRewrittenBeforeTheDelayWhileTheJournalHasRoom() throws Exception {
    fixture.startStore();
    appendSeparateBatches(createLogs(15), 400);

    assertThat(getJournalBytes()).isGreaterThan(20 * MIB);
    assertThat(fixture.getCount("chainfs.storage.rewritten.bytes")).isZero();
  }

  @Test
  void logOfSmallBatchesGrowsIntoZeroedSegments() throws Exception {
    fixture.startStore();
    appendSeparateBatches(createLogs(15), 200);

    assertThat(getJournalBytes()).isGreaterThan(10 * MIB);
    assertThat(fixture.getCount("chainfs.storage.journal.sparse.segments")).isZero();
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(7, 200 * RECORD_BYTES);
  }

  @Test
  void coldReadOfASparseLogSkipsMostRecordsAndCostsNoWrite() throws Exception {
    fixture.settings.put("storage.journal.size", "64MiB");
    fixture.startStore();
    List<Replica> logs = createLogs(15);
    long writtenBytes = fixture.getCount("chainfs.storage.journal.written.bytes");
    appendSeparateBatches(logs, 500);
    assertThat(fixture.getCount("chainfs.storage.journal.written.bytes") - writtenBytes)
        .as("a page for each flush and checkpoint")
        .isLessThan((15 * 500 + 10) * 4096);

    fixture.restartAfterPowerLoss();
    fixture.assertIntact(7, 500 * RECORD_BYTES);
    assertThat(fixture.getCount("chainfs.storage.journal.reads")).isLessThan(500 / 4);
  }

  @Test
  void journalOfSeveralShardsTakesAtMostHalfOfTheFreeSpace() throws Exception {
    fixture.shardCount = 4;
    fixture.journalDisk.setCapacityBytes(32 * MIB);
    fixture.startStore();

    for (int roll = 0; roll < 3; roll++) {
      List<Replica> logs = createLogs(16);
      for (int round = 0; round < 300; round++) {
        for (Replica log : logs) {
          fixture.appendDurably(log, 1500, false);
        }
      }
      assertThat(getJournalBytes()).isLessThan(17 * MIB);
      logs.forEach(log -> fixture.getStore(log.getBlockId()).deleteReplica(log.getReplicaId()));
    }
    fixture.runBackgroundWork();
    assertThat(fixture.collectLoad().getAvailableBytes()).isGreaterThan(10 * MIB);
  }

  @Test
  void manyOpenLogsKeepTheJournalWithinItsLimit() throws Exception {
    fixture.settings.putAll(
        Map.of("storage.journal.size", "4MiB", "storage.journal.max.size", "32MiB"));
    fixture.startStore();
    List<Replica> logs = createLogs(2100);

    for (int round = 0; round < 100; round++) {
      for (Replica log : logs) {
        fixture.simulation.runUntil(() -> !log.isSaturated(false));
        StoreFixture.appendContent(log, RECORD_BYTES, false);
      }
      fixture.simulation.runFor(Duration.ofMillis(100));
      assertThat(getJournalBytes()).isLessThanOrEqualTo(32 * MIB);
    }
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(7, 100 * RECORD_BYTES);
  }

  private List<Replica> createLogs(int count) throws ChainFsException {
    List<Replica> logs = new ArrayList<>();
    for (int id = 1; id <= count; id++) {
      logs.add(fixture.getStore(id).createReplica(id, id, 1));
    }
    return logs;
  }

  private void appendSeparateBatches(List<Replica> logs, int roundCount) throws ChainFsException {
    for (int round = 0; round < roundCount; round++) {
      for (Replica log : logs) {
        fixture.appendDurably(log, RECORD_BYTES, false);
      }
    }
  }

  private long getJournalBytes() {
    return fixture.journalDisk.listFiles().stream()
        .filter(name -> LogLayout.parseShardIndex(name) >= 0)
        .mapToLong(fixture.journalDisk::getFileSize)
        .sum();
  }
}
