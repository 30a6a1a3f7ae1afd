package io.chainfs.storage.disk;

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
    assertThat(first.reserveSlot(1000, 30)).isEqualTo(1000);

    DeviceSchedule second = DeviceSchedule.mapFile(directory.resolve("device"));
    assertThat(second.reserveSlot(1010, 30)).isEqualTo(1030);
    assertThat(first.reserveSlot(1010, 30)).isEqualTo(1060);
    assertThat(second.reserveSlot(2000, 30)).isEqualTo(2000);
  }

  @Test
  void slotOnAnotherClockDelaysOnlyTheNextOneAndByABoundedTime() {
    DeviceSchedule schedule = new DeviceSchedule();
    schedule.reserveSlot(Duration.ofDays(1).toNanos(), 30);

    long startNanos = schedule.reserveSlot(0, 30);
    assertThat(startNanos).isEqualTo(Duration.ofMillis(100).toNanos());
    assertThat(schedule.reserveSlot(startNanos + 30, 30)).isEqualTo(startNanos + 30);
  }
}
