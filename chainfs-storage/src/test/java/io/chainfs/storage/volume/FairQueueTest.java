package io.chainfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.startProcess("host").getEventLoop();
  private final SimulatedDisk disk = new SimulatedDisk("disk", 1);
  private final Volume volume =
      new VolumeFactory(loop::nanoTime, 1, 20, 0)
          .createVolume(disk, "device", new Directory.Space(0, 0));
  private final FairQueue queue = volume.getQueue();
  private final Map<WorkClass, Integer> taskCounts = new EnumMap<>(WorkClass.class);

  @Test
  void backloggedClassesShareAnIdleDeviceByWeight() {
    disk.setAddedLatency(Duration.ofMillis(10));
    List.of(WorkClass.RECOVERY, WorkClass.REWRITE, WorkClass.DELETION)
        .forEach(this::keepBacklogged);
    simulation.runFor(Duration.ofSeconds(50));

    assertThat(taskCounts.get(WorkClass.RECOVERY)).isBetween(3800, 4300);
    assertThat(taskCounts.get(WorkClass.REWRITE)).isBetween(470, 540);
    assertThat(taskCounts.get(WorkClass.DELETION)).isBetween(90, 110);
  }

  /** The last row has too few flushes to count as a busy log. */
  @ParameterizedTest
  @CsvSource({"5, 10, 200", "5, 20, 100", "50, 10, 930"})
  void busyLogLimitsBulkToItsShareOfTime(int flushMillis, int taskMillis, int expectedTaskCount) {
    disk.setAddedLatency(Duration.ofMillis(taskMillis));
    runLog(flushMillis, 1000);
    keepBacklogged(WorkClass.BULK);
    runLog(flushMillis, 10_000);

    assertThat(taskCounts.get(WorkClass.BULK))
        .isBetween(expectedTaskCount * 9 / 10, expectedTaskCount * 11 / 10);
  }

  private void runLog(int flushMillis, int totalMillis) {
    for (int elapsedMillis = 0; elapsedMillis < totalMillis; elapsedMillis += flushMillis) {
      queue.recordLogWrite(1, loop.nanoTime());
      simulation.runFor(Duration.ofMillis(flushMillis));
    }
  }

  private void keepBacklogged(WorkClass workClass) {
    volume.submit(
        loop,
        workClass,
        () -> {
          loop.execute(() -> keepBacklogged(workClass));
          return new Disk.Task() {
            @Override
            public void run(Directory directory) {}

            @Override
            public void complete(IOException error) {
              taskCounts.merge(workClass, 1, Integer::sum);
            }
          };
        });
  }
}
