package io.chainfs.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.Pipeline;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChainMonitorTest {
  private static final int NO_SILENT_MEMBER = -1;

  private final Simulation simulation = new Simulation(1);
  private final ChainMonitor monitor =
      new ChainMonitor(
          simulation.startProcess("writer").getEventLoop(),
          Pipeline.getDefaultInstance(),
          /* prefixBytes= */ 0);
  private boolean copying;
  private long queueNanos;

  ChainMonitorTest() {
    monitor.recordProgress();
  }

  @Test
  void silentMemberIsSuspectedOnlyAfterTheAckTimeout() {
    simulation.runFor(Duration.ofMillis(99));
    assertThat(findSuspicion(1, 0, 0, 0)).isNull();
    simulation.runFor(Duration.ofMillis(2));
    assertThat(findSuspicion(1, 0, 0, 0).memberMask()).isEqualTo(0b010);
  }

  @Test
  void stalledDiskIsSuspectedUnlessAnotherMemberWaitsToo() {
    simulation.runFor(Duration.ofMillis(500));
    assertThat(findSuspicion(NO_SILENT_MEMBER, 0, 0, 500).memberMask()).isEqualTo(0b100);
    assertThat(findSuspicion(NO_SILENT_MEMBER, 500, 500, 500)).isNull();
    assertThat(findSuspicion(NO_SILENT_MEMBER, 450, 500, 0)).isNull();
  }

  @Test
  void longStallIsAFaultUnlessAllMembersWaitOrOneCopies() {
    simulation.runFor(Duration.ofSeconds(16));
    assertThat(findSuspicion(NO_SILENT_MEMBER, 0, 0, 0).memberMask()).isZero();
    assertThat(findSuspicion(NO_SILENT_MEMBER, 16_000, 16_000, 0).memberMask()).isEqualTo(0b011);
    assertThat(findSuspicion(NO_SILENT_MEMBER, 16_000, 16_000, 16_000)).isNull();

    copying = true;
    assertThat(findSuspicion(NO_SILENT_MEMBER, 0, 0, 0)).isNull();
    copying = false;
    queueNanos = TimeUnit.SECONDS.toNanos(16);
    assertThat(findSuspicion(NO_SILENT_MEMBER, 0, 0, 0)).isNull();
  }

  private ChainFault findSuspicion(int silentMemberIndex, long... diskMillis) {
    return monitor.findSuspicion(
        TimeUnit.MILLISECONDS.toNanos(100),
        TimeUnit.MILLISECONDS.toNanos(100),
        silentMemberIndex,
        copying,
        index -> TimeUnit.MILLISECONDS.toNanos(diskMillis[index]),
        index -> queueNanos);
  }
}
