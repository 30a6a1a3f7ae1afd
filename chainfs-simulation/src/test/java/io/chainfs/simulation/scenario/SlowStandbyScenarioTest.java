package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Standbys on hung disks, and in clusters whose flushes are slow without an overload. */
class SlowStandbyScenarioTest extends Scenario {
  private static final int LONG_PREFIX_BYTES = 16 << 20;
  private static final int FLUSH_BYTES = 32 << 10;

  @Test
  void standbyWithAHungJournalIsNotPromoted() {
    ScenarioFile log = startLongLog();
    StorageHost standby = log.locateStandby();
    standby.getJournalDisk().setWritesBlocked(true);
    flushRepeatedly(List.of(log), Duration.ofSeconds(3));
    var promotion =
        interceptOnce(
            frame ->
                frame.getType() == FrameType.OPEN_STREAM
                    && frame.getDestination().equals(standby.getName()),
            frame -> {});
    log.locateChain().get(1).crash();

    simulation.runUntil(log.startFlush(30)::isDone, Duration.ofSeconds(1));
    assertThat(promotion).isNotDone();
  }

  @Test
  void promotionToAJournalThatHangsUnnoticedIsAbandonedAndNotRepeated() {
    ScenarioFile log = startLongLog();
    StorageHost standby = log.locateStandby();
    AtomicInteger promotionCount = new AtomicInteger();
    network.addInterceptor(
        frame -> {
          if (frame.getType() == FrameType.OPEN_STREAM
              && frame.getDestination().equals(standby.getName())) {
            promotionCount.incrementAndGet();
          }
        });
    standby.getJournalDisk().setWritesBlocked(true);
    log.locateChain().get(1).crash();

    simulation.runUntil(log.startFlush(30)::isDone, Duration.ofSeconds(2));
    assertThat(promotionCount).hasValue(1);
    assertThat(log.locateChain()).doesNotContain(standby);
  }

  @Test
  void standbysBecomeReadyWhereEachFlushTakes60Milliseconds() {
    file.closeAndVerify();
    network.setDelay(SimulatedNetwork.ANY_HOST, SimulatedNetwork.ANY_HOST, Duration.ofMillis(15));
    List<ScenarioFile> logs =
        IntStream.range(0, 24)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index, 1 << 20, 1 << 19))
            .toList();

    flushRepeatedly(logs, Duration.ofSeconds(15));

    assertThat(logs).allMatch(ScenarioFile::hasReadyStandby);
  }

  @Test
  void slowRoundsReuseTheirConnections() {
    startLongLog();
    simulation.runFor(Duration.ofSeconds(5));
    long startNanos = simulation.nanoTime();
    List<Long> connectionNanos = new ArrayList<>();
    network.addInterceptor(
        frame -> {
          if (frame.isRequest(StorageMethods.READ_BATCH)) {
            connectionNanos.add(frame.getConnectionStartNanos());
            frame.delay(Duration.ofMillis(1900));
          }
        });

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(connectionNanos).hasSizeGreaterThan(6).allMatch(nanos -> nanos < startNanos);
  }

  private ScenarioFile startLongLog() {
    file.closeAndVerify();
    ScenarioFile log =
        new ScenarioFile(cluster, "long", 2L * LONG_PREFIX_BYTES, 2 * LONG_PREFIX_BYTES);
    for (int length = 0; length < LONG_PREFIX_BYTES; length += FLUSH_BYTES) {
      log.writeAndFlush(FLUSH_BYTES);
      simulation.runFor(Duration.ofMillis(20));
    }
    flushRepeatedly(List.of(log), Duration.ofSeconds(2));
    assertThat(log.hasReadyStandby()).isTrue();
    return log;
  }
}
