package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.DecoratedDisk;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.replica.Replica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JournalSpaceTest {
  private static final long MIB = 1 << 20;
  private static final int RECORD_BYTES = 300;

  private final StoreFixture fixture = new StoreFixture(1, 0);

  private int cacheMissCount;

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
  void zerosFollowTheProgressOfTheLog() throws Exception {
    fixture.settings.put("storage.journal.min.segment.size", "4MiB");
    fixture.startStore();
    fixture.runBackgroundWork();
    assertThat(fixture.journalDisk.getFileSize("zeros-0")).isLessThan((int) MIB);

    appendSeparateBatches(createLogs(15), 40);
    fixture.runBackgroundWork();
    assertThat(fixture.journalDisk.getFileSize("zeros-0")).isEqualTo(4 * MIB);
  }

  @Test
  void segmentSizeMayChangeBetweenStarts() throws Exception {
    fixture.startStore();
    int roundCount = 1;
    appendSeparateBatches(createLogs(15), roundCount);
    for (String segmentSize : List.of("1MiB", "0B", "4MiB")) {
      fixture.settings.put("storage.journal.min.segment.size", segmentSize);
      fixture.losePower();
      fixture.startStore();
      appendSeparateBatches(List.of(fixture.getReplica(7), fixture.getReplica(8)), 1200);
      roundCount += 1200;
    }

    fixture.restartAfterPowerLoss();
    fixture.assertIntact(7, (long) roundCount * RECORD_BYTES);
  }

  @Test
  void coldReadOfADenseLogIsSequential() throws Exception {
    fixture.settings.put("storage.journal.size", "64MiB");
    fixture.startStore();
    List<Replica> logs = createLogs(100);
    for (int round = 0; round < 640; round++) {
      for (Replica log : logs) {
        StoreFixture.appendContent(log, RECORD_BYTES, false);
      }
      fixture.simulation.runFor(Duration.ofMillis(5));
    }
    Map<String, BitSet> cachedPagesByName = new HashMap<>();
    fixture.diskDecorator =
        disk ->
            new DecoratedDisk(
                disk,
                (directory, name, mode) ->
                    new CachedFile(
                        directory.open(name, mode),
                        cachedPagesByName.computeIfAbsent(name, absent -> new BitSet())));
    fixture.restartAfterPowerLoss();
    cachedPagesByName.clear();
    cacheMissCount = 0;

    fixture.assertIntact(7, 640 * RECORD_BYTES);
    assertThat(cacheMissCount).isBetween(1, 640 / 8);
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

  /** Counts the reads that a page cache without read-ahead would pass to the device. */
  private final class CachedFile implements DiskFile {
    private final DiskFile file;
    private final BitSet cachedPages;

    CachedFile(DiskFile file, BitSet cachedPages) {
      this.file = file;
      this.cachedPages = cachedPages;
    }

    @Override
    public boolean isCached(long position, long length) {
      return cachedPages.nextClearBit(toPageIndex(position)) > toPageIndex(position + length - 1);
    }

    @Override
    public void read(long position, ByteBuffer destination) throws IOException {
      cacheMissCount += isCached(position, destination.remaining()) ? 0 : 1;
      cachedPages.set(
          toPageIndex(position), toPageIndex(position + destination.remaining() - 1) + 1);
      file.read(position, destination);
    }

    private static int toPageIndex(long position) {
      return (int) (position / Disk.PAGE_BYTES);
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void write(long position, ByteBuffer... sources) throws IOException {
      file.write(position, sources);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
