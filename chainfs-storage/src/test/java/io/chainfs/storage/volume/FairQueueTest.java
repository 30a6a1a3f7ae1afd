package io.chainfs.storage.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.storage.disk.DeviceSchedule;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FairQueueTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.startProcess("host").getEventLoop();
  private final SimulatedDisk disk = new SimulatedDisk("disk", 1);
  private final DeviceSchedule schedule = new DeviceSchedule();
  private final List<Volume> volumes = new ArrayList<>(List.of(createVolume()));
  private final Map<WorkClass, Integer> taskCounts = new EnumMap<>(WorkClass.class);

  private final Map<WorkClass, Long> busyNanos = new EnumMap<>(WorkClass.class);
  private Duration flushInterval = Duration.ofMillis(1);
  private @Nullable IntSupplier flushMicros;
  private int runningCount;
  private int overlappingTaskCount;

  FairQueueTest() {
    disk.setAddedLatency(Duration.ofMillis(5));
  }

  @Test
  void backloggedClassesShareAnIdleDeviceByWeight() {
    disk.setAddedLatency(Duration.ofMillis(10));
    List.of(WorkClass.RECOVERY, WorkClass.REWRITE, WorkClass.DELETION)
        .forEach(this::keepBacklogged);
    simulation.runFor(Duration.ofSeconds(50));

    assertThat(taskCounts.get(WorkClass.RECOVERY)).isBetween(3500, 3960);
    assertThat(taskCounts.get(WorkClass.REWRITE)).isBetween(430, 500);
    assertThat(taskCounts.get(WorkClass.DELETION)).isBetween(430, 500);
  }

  /** The log is slow by itself, as while it waits for a core, and background work adds nothing. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000})
  void backgroundWorkThatDoesNotDelayTheLogIsNotThrottled(int logWriteMicros) {
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), () -> logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.BULK, () -> logWriteMicros)).isGreaterThan(0.9);
  }

  /**
   * The target is 1,200 µs, which the weighted mean reaches when background work takes 25% of the
   * time.
   */
  @Test
  void backgroundWorkTakesAsMuchAsKeepsTheLogAtItsTarget() {
    IntSupplier logWriteMicros = () -> runningCount > 0 ? 1583 : 1000;
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.BULK, logWriteMicros)).isBetween(0.15, 0.3);
  }

  @Test
  void processesOnOneDeviceTakeTheSameShareTogetherAndRarelyOverlap() {
    for (int index = 1; index < 4; index++) {
      volumes.add(createVolume());
    }
    IntSupplier logWriteMicros = () -> 1000 + 380 * runningCount;
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), logWriteMicros);
    taskCounts.clear();
    overlappingTaskCount = 0;

    assertThat(measureBusyFraction(WorkClass.BULK, logWriteMicros)).isBetween(0.35, 0.55);
    assertThat(overlappingTaskCount).isLessThan(taskCounts.get(WorkClass.BULK) / 50);
  }

  /** No task waits more than 100 ms for its slot. */
  @Test
  void eachProcessOnACrowdedSlowDeviceKeepsItsMinimum() {
    for (int index = 1; index < 4; index++) {
      volumes.add(createVolume());
    }
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(1), () -> 5000);

    assertThat(measureBusyFraction(WorkClass.BULK, () -> 5000)).isBetween(4 * 0.025, 4 * 0.042);
  }

  @Test
  void slowPhaseOfTheDeviceLeavesBackgroundWorkItsMinimumUntilItEnds() {
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(1), () -> 5000);
    assertThat(measureBusyFraction(WorkClass.BULK, () -> 5000)).isBetween(0.02, 0.05);

    runLog(Duration.ofSeconds(3), () -> 500);
    assertThat(measureBusyFraction(WorkClass.BULK, () -> 500)).isGreaterThan(0.9);
  }

  /** The plain mean of these writes is within the margin at any share. */
  @Test
  void rareLongWritesReduceTheShare() {
    Random random = new Random(1);
    IntSupplier logWriteMicros = () -> runningCount > 0 && random.nextInt(50) == 0 ? 5000 : 500;
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.BULK, logWriteMicros)).isBetween(0.1, 0.3);
  }

  @Test
  void unusedShareDoesNotGrow() {
    double initialShare = schedule.getShare();
    runLog(Duration.ofSeconds(5), () -> 500);

    assertThat(schedule.getShare()).isEqualTo(initialShare);
  }

  @Test
  void unusedShareReturnsToItsInitialValue() {
    schedule.scaleShare(0.1, loop.nanoTime() + 1, 1);
    assertThat(schedule.getShare()).isLessThan(0.05);
    runLog(Duration.ofSeconds(5), () -> 500);

    assertThat(schedule.getShare()).isBetween(0.25, 0.28);
  }

  /** Every sixth adjustment meets a stall of the machine, whatever the background work does. */
  @Test
  void stallsWithAnotherCauseDoNotEmptyTheShare() {
    IntSupplier logWriteMicros = () -> loop.nanoTime() / 1_000_000 % 300 == 100 ? 20_000 : 500;
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(15), logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.BULK, logWriteMicros)).isGreaterThan(0.5);
  }

  @Test
  void cachedReadsTakeAsMuchAsKeepsTheLogAtItsTarget() {
    IntSupplier logWriteMicros = () -> 1000 + 380 * runningCount;
    keepBacklogged(WorkClass.CACHED_READ);
    runLog(Duration.ofSeconds(5), logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.CACHED_READ, logWriteMicros)).isBetween(0.35, 0.55);
  }

  @Test
  void cachedReadsKeepAQuarterOfTheTimeOnASlowDevice() {
    keepBacklogged(WorkClass.CACHED_READ);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(1), () -> 5000);

    assertThat(measureBusyFraction(WorkClass.CACHED_READ, () -> 5000)).isBetween(0.2, 0.3);
  }

  @ParameterizedTest
  @CsvSource({"URGENT_REPAIR, 0.5", "STANDBY, 0.3", "REPAIR, 0.1", "SCRUB, 0.15"})
  void classKeepsItsFloorBesideAStreamOnASlowDevice(WorkClass workClass, double floorShare) {
    keepBacklogged(WorkClass.BULK);
    keepBacklogged(workClass);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(1), () -> 5000);

    assertThat(measureBusyFraction(workClass, () -> 5000))
        .isBetween(0.85 * floorShare, 1.05 * floorShare);
    assertThat(measureBusyFraction(WorkClass.BULK, () -> 5000)).isBetween(0.02, 0.05);
  }

  @Test
  void processesOnOneDeviceShareAFloor() {
    for (int index = 1; index < 4; index++) {
      volumes.add(createVolume());
    }
    keepBacklogged(WorkClass.URGENT_REPAIR);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(1), () -> 5000);

    assertThat(measureBusyFraction(WorkClass.URGENT_REPAIR, () -> 5000)).isBetween(0.4, 0.55);
  }

  /** Without a network, the same delay of writes limits the work to a quarter of the time. */
  @Test
  void networkInTheFlushWidensTheMarginOfWrites() {
    IntSupplier logWriteMicros = () -> runningCount > 0 ? 1583 : 1000;
    flushMicros = () -> 5000 + logWriteMicros.getAsInt();
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), logWriteMicros);

    assertThat(measureBusyFraction(WorkClass.BULK, logWriteMicros)).isGreaterThan(0.9);
  }

  /** The geometric mean reaches 1.4 times the baseline when the work takes 49% of the time. */
  @Test
  void delayOutsideTheDeviceLimitsTheShareForAsLongAsItLasts() {
    flushMicros = () -> runningCount > 0 ? 12_000 : 6000;
    runLog(Duration.ofSeconds(5), () -> 500);
    keepBacklogged(WorkClass.REPAIR);
    runLog(Duration.ofSeconds(60), () -> 500);

    assertThat(measureBusyFraction(WorkClass.REPAIR, () -> 500)).isBetween(0.4, 0.55);
  }

  @Test
  void lastingDelayWithAnotherCauseBecomesTheBaseline() {
    flushMicros = () -> 6000;
    runLog(Duration.ofSeconds(5), () -> 500);
    keepBacklogged(WorkClass.REPAIR);
    flushMicros = () -> 12_000;
    runLog(Duration.ofSeconds(15), () -> 500);

    assertThat(measureBusyFraction(WorkClass.REPAIR, () -> 500)).isGreaterThan(0.9);
  }

  @Test
  void deviceThatTheLogSaturatesForAMinuteLeavesStreamsTheirFloor() {
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), () -> 500);
    runLog(Duration.ofSeconds(50), () -> 10_000);

    assertThat(measureBusyFraction(WorkClass.BULK, () -> 10_000)).isBetween(0.02, 0.05);
  }

  @Test
  void logStaysBusyWhileItsWritesAreSlow() {
    FairQueue queue = volumes.get(0).getQueue();
    runLog(Duration.ofSeconds(1), () -> 500);

    for (int writeMillis : List.of(50, 100, 200, 300, 300, 300)) {
      long startNanos = loop.nanoTime();
      simulation.runFor(Duration.ofMillis(writeMillis));
      assertThat(queue.isLogBusy(loop.nanoTime())).as("writeMillis=%d", writeMillis).isTrue();
      queue.recordLogWrite(15, startNanos, loop.nanoTime());
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(queue.isLogBusy(loop.nanoTime())).isFalse();
  }

  @Test
  void recoveryIsNeverThrottled() {
    keepBacklogged(WorkClass.RECOVERY);
    runLog(Duration.ofSeconds(5), () -> 500);

    assertThat(measureBusyFraction(WorkClass.RECOVERY, () -> 5000)).isGreaterThan(0.95);
  }

  @Test
  void rareFlushesThrottleNothing() {
    keepBacklogged(WorkClass.BULK);
    runLog(Duration.ofSeconds(5), () -> 500);
    flushInterval = Duration.ofMillis(50);

    assertThat(measureBusyFraction(WorkClass.BULK, () -> 5000)).isGreaterThan(0.95);
  }

  private double measureBusyFraction(WorkClass workClass, IntSupplier logWriteMicros) {
    Duration duration = Duration.ofSeconds(10);
    busyNanos.clear();
    runLog(duration, logWriteMicros);
    return (double) busyNanos.get(workClass) / duration.toNanos();
  }

  private void runLog(Duration duration, IntSupplier writeMicros) {
    for (long count = duration.dividedBy(flushInterval); count > 0; count--) {
      long endNanos = loop.nanoTime() + 1000L * writeMicros.getAsInt();
      volumes.forEach(volume -> volume.getQueue().recordLogWrite(1, loop.nanoTime(), endNanos));
      if (flushMicros != null) {
        volumes.get(0).getQueue().recordFlush(1000L * flushMicros.getAsInt(), loop.nanoTime());
      }
      simulation.runFor(flushInterval);
    }
  }

  /** Each volume stands for another process on the device. */
  private Volume createVolume() {
    FairQueue queue = new FairQueue(1, schedule, loop.nanoTime());
    return new Volume(disk, new Device(queue, new Directory.Space(0, 0)), 0, loop::nanoTime);
  }

  private void keepBacklogged(WorkClass workClass) {
    volumes.forEach(volume -> keepBacklogged(volume, workClass));
  }

  private void keepBacklogged(Volume volume, WorkClass workClass) {
    volume.submit(
        loop,
        workClass,
        () -> {
          loop.execute(() -> keepBacklogged(volume, workClass));
          long startNanos = loop.nanoTime();
          overlappingTaskCount += runningCount++ > 0 ? 1 : 0;
          return new Disk.Task() {
            @Override
            public void run(Directory directory) {}

            @Override
            public void complete(IOException error) {
              runningCount--;
              busyNanos.merge(workClass, loop.nanoTime() - startNanos, Long::sum);
              taskCounts.merge(workClass, 1, Integer::sum);
            }
          };
        });
  }
}
