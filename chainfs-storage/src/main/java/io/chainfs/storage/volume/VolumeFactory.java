package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Creates the volumes of a node. */
public final class VolumeFactory {
  private final LongSupplier clock;
  private final int threadCount;
  private final long reservedBytes;
  private final Map<String, Device> devicesById = new HashMap<>();

  public VolumeFactory(LongSupplier clock, int threadCount, long reservedBytes) {
    this.clock = clock;
    this.threadCount = threadCount;
    this.reservedBytes = reservedBytes;
  }

  public Volume createVolume(Disk disk, String deviceId, Directory.Space space) {
    Device device =
        devicesById.computeIfAbsent(
            deviceId,
            absent ->
                new Device(
                    new FairQueue(threadCount, disk.openSchedule(deviceId), clock.getAsLong()),
                    space));
    device.space = space;
    return new Volume(disk, device, reservedBytes, clock);
  }
}
