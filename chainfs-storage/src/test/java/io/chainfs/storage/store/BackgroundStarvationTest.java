package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.SimulatedDevice;
import io.chainfs.storage.replica.Replica;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Logs and background work must not stop each other. All durations are virtual time. */
class BackgroundStarvationTest {
  private static final String SCRUBBED_BYTES = "chainfs.storage.scrubbed.bytes";

  @Test
  void backlogOfSmallFilesDoesNotStopALog() throws ChainFsException {
    StoreFixture fixture = createFixture(1).startStore();
    fixture.getDataDisk().setAddedLatency(Duration.ofMillis(100));
    Replica log = fixture.createReplica(1, 100, false);
    try {
      for (int replicaId = 2; replicaId < 18_000; replicaId++) {
        Replica file = fixture.store.createReplica(replicaId, replicaId, 1);
        StoreFixture.appendContent(file, 10, false);
        file.seal(10);
      }
    } catch (ChainFsException refusal) {
      assertThat(refusal.getCode()).isIn(ErrorCode.OVERLOADED, ErrorCode.NO_SPACE);
    }
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(log.isSaturated(false)).as("the log waits for the backlog of small files").isFalse();
  }

  @Test
  void scrubberReachesItsLeastRateOnAnIdleDevice() throws ChainFsException {
    assertThat(measureScrubRate(Duration.ofMillis(100))).isGreaterThan(14 << 20);
  }

  @Test
  void scrubberReachesItsLeastRateBesideALog() throws ChainFsException {
    assertThat(measureScrubRate(Duration.ofMillis(2)))
        .as("scrubbed bytes per second")
        .isGreaterThan(14 << 20);
  }

  /** The log needs 20 MB/s. Steps of 1 MiB would take all that it leaves of 24 MB/s. */
  @Test
  void streamTakesLittleOfASaturatedDevice() throws ChainFsException {
    StoreFixture fixture = createFixture(0);
    fixture.settings.put("storage.journal.size", "256MiB");
    fixture.settings.put("storage.journal.max.size", "256MiB");
    fixture.startStore();
    Duration syncLatency = Duration.ofNanos(300_000);
    var device = new SimulatedDevice(fixture.simulation, 200_000_000, syncLatency);
    fixture.journalDisk.setDevice(device);
    Replica log = fixture.createReplica(1, 10, false);
    Replica stream = fixture.createReplica(2, 10, true);
    appendLog(fixture, log, 1000, Duration.ofSeconds(2));
    device.setSpeed(24_000_000, Duration.ofMillis(5));
    StoreFixture.appendContent(stream, 40 << 20, true);
    appendLog(fixture, log, 20_000, Duration.ofSeconds(1));

    long startLength = stream.getDurableLength();
    appendLog(fixture, log, 20_000, Duration.ofSeconds(2));

    assertThat((stream.getDurableLength() - startLength) / 2).isBetween(500_000L, 1_500_000L);
  }

  private static void appendLog(
      StoreFixture fixture, Replica log, int bytesPerMillisecond, Duration duration)
      throws ChainFsException {
    for (long count = duration.toMillis(); count > 0; count--) {
      StoreFixture.appendContent(log, bytesPerMillisecond, false);
      fixture.simulation.runFor(Duration.ofMillis(1));
    }
  }

  /** The journal shares a device whose operations take 4 ms. The least rate is 16 MiB/s. */
  private static long measureScrubRate(Duration flushInterval) throws ChainFsException {
    StoreFixture fixture = createFixture(0);
    fixture.settings.put("storage.scrub.delay", "10ms");
    fixture.startStore();
    for (int replicaId = 1; replicaId <= 32; replicaId++) {
      fixture.createFinalizedReplica(replicaId, 256 << 10);
    }
    Replica log = fixture.createReplica(100, 10, false);
    fixture.journalDisk.disableLatencyOutliers();
    fixture.journalDisk.setAddedLatency(Duration.ofMillis(4));
    Duration duration = Duration.ofSeconds(3);
    long startBytes = fixture.getCount(SCRUBBED_BYTES);
    for (long count = duration.dividedBy(flushInterval); count > 0; count--) {
      StoreFixture.appendContent(log, 10, false);
      fixture.simulation.runFor(flushInterval);
    }
    return (fixture.getCount(SCRUBBED_BYTES) - startBytes) / duration.toSeconds();
  }

  private static StoreFixture createFixture(int dataDiskCount) {
    StoreFixture fixture = new StoreFixture(1, dataDiskCount);
    fixture.settings.put("storage.journal.size", "8MiB");
    fixture.settings.put("storage.journal.max.size", "64MiB");
    fixture.settings.put("storage.cache.size", "128MiB");
    return fixture;
  }
}
