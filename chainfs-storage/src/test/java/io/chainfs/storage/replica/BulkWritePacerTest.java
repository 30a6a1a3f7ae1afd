package io.chainfs.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkWritePacerTest {
  private long nowNanos;

  @Test
  void pacesOnlyWhileFlushesAreFrequent() {
    BulkWritePacer pacer = new BulkWritePacer(() -> nowNanos, 50);
    assertThat(isActiveAfterAppends(pacer, 5)).isFalse();
    assertThat(isActiveAfterAppends(pacer, 20)).isTrue();
    assertThat(isActiveAfterAppends(pacer, 0)).isFalse();
    assertThat(isActiveAfterAppends(new BulkWritePacer(() -> nowNanos, 100), 20)).isFalse();
  }

  @Test
  void delayIsProportionalToTheWriteDurationAndBounded() {
    BulkWritePacer pacer = new BulkWritePacer(() -> nowNanos, 25);
    assertThat(pacer.computeDelay(2_000_000)).hasMillis(6);
    assertThat(pacer.computeDelay(1_000_000_000)).hasMillis(40);
  }

  @Test
  void pacedDirectAppendsTakeLongerAndAreDurable() throws ChainFsException {
    assertThat(countFlushesBesideBulkWrite(10, false))
        .isGreaterThan(2 * countFlushesBesideBulkWrite(100, false))
        .isGreaterThan(2 * countFlushesBesideBulkWrite(10, /* expedited= */ true));
  }

  private static int countFlushesBesideBulkWrite(int diskTimePercent, boolean expedited)
      throws ChainFsException {
    StoreFixture fixture = new StoreFixture(1, 1);
    fixture.settings.put(StoreSettings.BULK_DISK_PERCENT.key(), Integer.toString(diskTimePercent));
    Replica log = fixture.startStore().createReplica(1, 1, /* direct= */ false);
    for (int index = 0; index < 200; index++) {
      StoreFixture.appendContent(log, 1, /* direct= */ false);
      fixture.simulation.runFor(Duration.ofMillis(1));
    }

    int bulkBytes = 4 << 20;
    Replica bulk = fixture.store.createReplica(2, 2, 1);
    StoreFixture.appendContent(bulk, bulkBytes, /* direct= */ true);
    if (expedited) {
      bulk.expediteWrites();
    }
    int flushCount = 0;
    for (; bulk.getDurableLength() < bulkBytes; flushCount++) {
      StoreFixture.appendContent(log, 1, /* direct= */ false);
      fixture.simulation.runFor(Duration.ofMillis(1));
    }
    fixture.restartAfterPowerLoss();
    fixture.assertIntact(2, bulkBytes);
    return flushCount;
  }

  private boolean isActiveAfterAppends(BulkWritePacer pacer, int appendCount) {
    for (int index = 0; index < appendCount; index++) {
      pacer.recordJournaledAppend();
    }
    nowNanos += 100_000_000;
    return pacer.isActive();
  }
}
