package io.chainfs.storage.disk;

import io.chainfs.transport.simulation.BandwidthLimit;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;

/**
 * The timing of a device that several {@link SimulatedDisk}s may share. Reads and writes queue for
 * its sustained rate, and each sync takes a fixed time, in parallel with others.
 *
 * <p>The clock advances inside a task, so the product's own measurements see these durations.
 */
public final class SimulatedDevice {
  private final Simulation simulation;
  private BandwidthLimit bandwidth;
  private long syncNanos;
  private long taskStartNanos;

  public SimulatedDevice(Simulation simulation, long bytesPerSecond, Duration syncLatency) {
    this.simulation = simulation;
    setSpeed(bytesPerSecond, syncLatency);
  }

  public void setSpeed(long bytesPerSecond, Duration syncLatency) {
    bandwidth = new BandwidthLimit(bytesPerSecond);
    syncNanos = syncLatency.toNanos();
  }

  /** Returns the time for which the operations of {@code task} block its thread. */
  Duration runTask(Runnable task) {
    taskStartNanos = simulation.nanoTime();
    return simulation.runBlockingTask(task);
  }

  void transferBytes(long byteCount) {
    long endNanos = taskStartNanos + bandwidth.reserveBytes(taskStartNanos, byteCount);
    simulation.blockTask(Math.max(0, endNanos - simulation.nanoTime()));
  }

  void sync() {
    simulation.blockTask(syncNanos);
  }
}
