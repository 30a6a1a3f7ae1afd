package io.chainfs.storage.disk;

import static io.chainfs.storage.disk.DeviceSchedule.Resource.DEVICE;
import static io.chainfs.storage.disk.DeviceSchedule.Resource.PROCESSOR;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceScheduleTest {
  @Test
  void schedulesOfOneFileAssignConsecutiveSlots(@TempDir Path directory) throws IOException {
    DeviceSchedule first = DeviceSchedule.mapFile(directory.resolve("device"));
    assertThat(first.reserveSlot(DEVICE, 1000, 30)).isEqualTo(1000);

    DeviceSchedule second = DeviceSchedule.mapFile(directory.resolve("device"));
    assertThat(second.reserveSlot(DEVICE, 1010, 30)).isEqualTo(1030);
    assertThat(first.reserveSlot(DEVICE, 1010, 30)).isEqualTo(1060);
    assertThat(first.reserveSlot(PROCESSOR, 1010, 30)).isEqualTo(1010);
    assertThat(second.reserveSlot(DEVICE, 2000, 30)).isEqualTo(2000);
  }

  @Test
  void slotOnAnotherClockDelaysOnlyTheNextOneAndByABoundedTime() {
    DeviceSchedule schedule = new DeviceSchedule();
    schedule.reserveSlot(DEVICE, Duration.ofDays(1).toNanos(), 30);

    long startNanos = schedule.reserveSlot(DEVICE, 0, 30);
    assertThat(startNanos).isEqualTo(Duration.ofMillis(100).toNanos());
    assertThat(schedule.reserveSlot(DEVICE, startNanos + 30, 30)).isEqualTo(startNanos + 30);
  }

  @Test
  void processesOfOneFileScaleTheShareOncePerInterval(@TempDir Path directory) throws IOException {
    DeviceSchedule first = DeviceSchedule.mapFile(directory.resolve("device"));
    DeviceSchedule second = DeviceSchedule.mapFile(directory.resolve("device"));
    double initialShare = first.getShare();

    first.scaleShare(2, 1000, 100);
    assertThat(second.getShare()).isEqualTo(2 * initialShare);

    second.scaleShare(4, 1050, 100);
    first.scaleShare(4, 1100, 100);
    assertThat(second.getShare()).isEqualTo(8 * initialShare);
  }
}
