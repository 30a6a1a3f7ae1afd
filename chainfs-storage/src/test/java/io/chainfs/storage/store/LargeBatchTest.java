package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The batches of a backlog, in segments of 8 MiB. */
class LargeBatchTest {
  private static final int BACKLOG_BYTES = 10 << 20;
  private static final int APPEND_BYTES = 64 << 10;

  private final StoreFixture fixture = new StoreFixture(1, 1);

  @BeforeEach
  void startStore() {
    fixture.settings.put("storage.journal.min.segment.size", "8MiB");
    fixture.settings.put("storage.cache.size", "64MiB");
    fixture.startStore();
  }

  @Test
  void batchesStayReadableForEarlierReleasesUntilAllowed() throws ChainFsException {
    assertThat(countWritesOfBacklog()).isGreaterThan(BACKLOG_BYTES / (512 << 10));
  }

  @Test
  void nodeWithASmallCacheKeepsSmallBatches() throws ChainFsException {
    fixture.settings.put("storage.cache.size", "15MiB");
    fixture.closeStore();
    fixture.startStore();
    allowLargeBatches();

    assertThat(countWritesOfBacklog()).isGreaterThan(BACKLOG_BYTES / (512 << 10));
  }

  @Test
  void backlogTakesFewWritesAndIsReplayed() throws ChainFsException {
    allowLargeBatches();

    assertThat(countWritesOfBacklog()).isLessThan(10);

    fixture.simulation.await(fixture.store.verifyJournal());
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(1, BACKLOG_BYTES);
  }

  @Test
  void verificationFindsDamageAtTheEndOfALargeBatch() throws ChainFsException {
    allowLargeBatches();
    countWritesOfBacklog();
    fixture.journalDisk.flipBit(fixture.findLogSegment(1, 0), 2 << 20);

    CompletableFuture<Void> verification = fixture.store.verifyJournal();
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(verification).isCompletedExceptionally();
  }

  @Test
  void powerLossDuringLargeBatchesKeepsTheDurablePrefix() throws ChainFsException {
    allowLargeBatches();
    fixture.journalDisk.setWriteBandwidth(BACKLOG_BYTES);
    Replica replica = appendBacklog();
    fixture.simulation.runFor(Duration.ofMillis(600));
    long durableLength = replica.getDurableLength();
    assertThat(durableLength).isBetween(2L << 20, BACKLOG_BYTES - 1L);

    fixture.restartAfterPowerLoss();

    long replayedLength = fixture.getReplica(1).getLength();
    assertThat(replayedLength).isGreaterThanOrEqualTo(durableLength);
    fixture.assertIntact(1, replayedLength);
  }

  private void allowLargeBatches() {
    fixture.simulation.await(fixture.store.raiseFormatVersion());
    fixture.store.allowLargeBatches();
  }

  private long countWritesOfBacklog() throws ChainFsException {
    long initialCount = fixture.meters.timer("chainfs.storage.journal.sync").count();
    fixture.simulation.await(appendBacklog().sync());
    return fixture.meters.timer("chainfs.storage.journal.sync").count() - initialCount;
  }

  private Replica appendBacklog() throws ChainFsException {
    Replica replica = fixture.store.createReplica(1, 1, 1);
    while (replica.getLength() < BACKLOG_BYTES) {
      StoreFixture.appendContent(replica, APPEND_BYTES, /* unlogged= */ false);
    }
    return replica;
  }
}
