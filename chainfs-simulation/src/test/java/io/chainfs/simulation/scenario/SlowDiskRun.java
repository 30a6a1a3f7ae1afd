package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDevice;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One run in which logs flush beside a job that saturates the disks, while a disk misbehaves and a
 * node may be killed. Enough healthy nodes always remain, so every stall of a log has a bound.
 */
final class SlowDiskRun {
  private static final int NODE_COUNT = 6;
  private static final int LOG_COUNT = 4;
  private static final int RETAINED_BYTES = 12 << 20;
  private static final long BYTES_PER_SECOND = 12_000_000;
  private static final Duration JOURNAL_SYNC = Duration.ofMillis(1);
  private static final Duration DATA_SYNC = Duration.ofMillis(40);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);

  private enum Layout {
    ONE_DIRECTORY(0),
    ONE_DEVICE(1),
    SEPARATE_DATA_DEVICE(1),
    TWO_DATA_DEVICES(2);

    final int dataDiskCount;

    Layout(int dataDiskCount) {
      this.dataDiskCount = dataDiskCount;
    }
  }

  private enum Load {
    NONE(0, false, 0),
    SMALL_FILES(1000, false, 4),
    FLUSHED_FILES(1000, true, 4),
    JOURNALED_FILES(100_000, false, 8),
    STREAMS(4 << 20, false, 2);

    final int fileBytes;
    final boolean flushing;
    final int taskCount;

    Load(int fileBytes, boolean flushing, int taskCount) {
      this.fileBytes = fileBytes;
      this.flushing = flushing;
      this.taskCount = taskCount;
    }
  }

  private enum Fault {
    SLOW_JOURNAL_SYNCS,
    SLOW_DATA_SYNCS,
    LOW_RATE,
    LOW_RATE_ON_ALL_NODES,
    HUNG_JOURNAL,
    HUNG_DATA_DIRECTORY
  }

  private final Simulation simulation;
  private final Sampler sampler;
  private final Layout layout;
  private final Load load;
  private final Fault fault;
  private final boolean killsNode;
  private final boolean longBlocks;
  private final SimulatedCluster cluster;

  SlowDiskRun(long seed) {
    simulation = new Simulation(seed);
    sampler = new Sampler(simulation.getRandom());
    layout = sampler.choose(List.of(Layout.values()));
    load = sampler.choose(List.of(Load.values()));
    fault = sampler.choose(List.of(Fault.values()));
    killsNode = simulation.getRandom().nextBoolean();
    longBlocks = simulation.getRandom().nextBoolean();
    cluster =
        SimulatedCluster.start(
            simulation,
            new ClusterOptions()
                .setStorageNodeCount(NODE_COUNT)
                .setMetadataMemberCount(1)
                .setSeparateDataDiskCount(layout.dataDiskCount)
                .set("block.size", longBlocks ? "8MiB" : "512KiB")
                .set("storage.journal.size", "2MiB")
                .set("storage.journal.max.size", "16MiB")
                .set("storage.cache.size", "8MiB")
                .set("storage.buffer.size", "4MiB")
                .set("storage.rewrite.delay", "300s"));
    if (layout == Layout.ONE_DEVICE) {
      for (StorageHost host : cluster.getStorageHosts()) {
        host.getDisks().forEach(disk -> disk.setDeviceId(host.getJournalDisk().getName()));
        host.restart();
        simulation.runUntil(host::isReady);
      }
    }
    cluster.getStorageHosts().forEach(host -> setDevices(host, BYTES_PER_SECOND));
  }

  /** Returns the longest stall of a log. */
  Duration run() {
    List<PacedLog> logs =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(
                index ->
                    new PacedLog(simulation, cluster.startClient("log-" + index), "/log-" + index))
            .toList();
    logs.forEach(log -> log.setRecordBytes(sampler.chooseInt(300, 1000)));
    simulation.runFor(Duration.ofSeconds(1));
    FileJob job =
        new FileJob(
            cluster.startClient("job"), "/job", load.fileBytes, load.flushing, load.taskCount);
    job.setRetainedCount(RETAINED_BYTES / Math.max(1, load.fileBytes));
    simulation.runFor(sampler.chooseMillis(1500, 3000));

    List<StorageHost> chain = cluster.locateLastBlock("/log-0");
    StorageHost target = sampler.choose(chain);
    injectFault(target);
    if (killsNode) {
      List<StorageHost> others = new ArrayList<>(cluster.getStorageHosts());
      others.remove(target);
      simulation.schedule(sampler.chooseMillis(0, 1500), sampler.choose(others)::crash);
    }
    simulation.runFor(FAULT_DURATION);
    endFault(target);

    job.stop();
    logs.stream().map(PacedLog::startClose).toList().forEach(simulation::await);
    simulation.runUntil(job::hasEnded, Duration.ofSeconds(60));
    assertThat(job.getErrors()).isEmpty();
    logs.forEach(PacedLog::verifyContent);
    return logs.stream()
        .map(PacedLog::getLongestStall)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /**
   * A stalled disk is replaced within 2 s, which is less than the fault lasts. A copy to a node
   * that is slow or has a full journal is abandoned only after 5 s.
   */
  Duration getStallLimit() {
    return Duration.ofSeconds(load == Load.JOURNALED_FILES || fault == Fault.LOW_RATE ? 8 : 3);
  }

  @Override
  public String toString() {
    return "seed=%d layout=%s load=%s fault=%s killsNode=%b longBlocks=%b"
        .formatted(simulation.getSeed(), layout, load, fault, killsNode, longBlocks);
  }

  private void injectFault(StorageHost target) {
    Duration slowSync = sampler.chooseMillis(100, 1000);
    switch (fault) {
      case SLOW_JOURNAL_SYNCS -> target.getJournalDisk().setDevice(createDevice(slowSync));
      case SLOW_DATA_SYNCS -> target.getDataDisks().get(0).setDevice(createDevice(slowSync));
      case LOW_RATE -> setDevices(target, BYTES_PER_SECOND / sampler.chooseInt(4, 40));
      case LOW_RATE_ON_ALL_NODES ->
          cluster.getStorageHosts().forEach(host -> setDevices(host, BYTES_PER_SECOND / 3));
      case HUNG_JOURNAL -> target.getJournalDisk().setWritesBlocked(true);
      case HUNG_DATA_DIRECTORY -> {
        target.getDataDisks().get(0).setWritesBlocked(true);
        target.getDataDisks().get(0).setReadsBlocked(true);
      }
    }
  }

  private void endFault(StorageHost target) {
    target.getDisks().forEach(disk -> disk.setWritesBlocked(false));
    target.getDisks().forEach(disk -> disk.setReadsBlocked(false));
    cluster.getStorageHosts().forEach(host -> setDevices(host, BYTES_PER_SECOND));
  }

  private SimulatedDevice createDevice(Duration syncLatency) {
    return new SimulatedDevice(simulation, BYTES_PER_SECOND, syncLatency);
  }

  private void setDevices(StorageHost host, long bytesPerSecond) {
    host.getDisks()
        .forEach(
            disk -> disk.setDevice(new SimulatedDevice(simulation, bytesPerSecond, DATA_SYNC)));
    SimulatedDevice journalDevice = new SimulatedDevice(simulation, bytesPerSecond, JOURNAL_SYNC);
    host.getJournalDisk().setDevice(journalDevice);
    if (layout == Layout.ONE_DEVICE) {
      host.getDataDisks().get(0).setDevice(journalDevice);
    }
  }
}
