package io.chainfs.simulation.invariant;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.CountingAllocator;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** At the end, the metadata members agree, and every process stops and releases its buffers. */
public record CleanShutdown(SimulatedCluster cluster) {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  public void verifyShutdown() {
    List<SimulatedProcess> processes =
        cluster.listHosts().stream()
            .filter(host -> !(host instanceof StorageHost storageHost) || storageHost.isReady())
            .map(SimulatedHost::getProcess)
            .toList();
    cluster.getClientHosts().forEach(host -> host.getClient().close());
    cluster.getStorageHosts().forEach(StorageHost::drain);
    for (StorageHost host : cluster.getStorageHosts()) {
      awaitCondition(() -> !host.isRunning(), () -> host + " does not stop");
    }
    processes.stream().filter(process -> !hasFailed(process)).forEach(this::checkBuffers);
    InMemoryKeyValueStore expected = cluster.getMetadataHosts().get(0).getStore();
    for (MetadataHost member : cluster.getMetadataHosts()) {
      awaitCondition(
          () -> member.getStore().getAppliedIndex() == expected.getAppliedIndex(),
          () -> member + " does not catch up");
      if (!member.getStore().hasSameEntries(expected)) {
        throw new Violation(
            this, member + " diverges at appliedIndex=" + expected.getAppliedIndex());
      }
    }
  }

  /** A node whose disk fails exits without closing its store. */
  private boolean hasFailed(SimulatedProcess process) {
    return cluster.getHost(process.getName()) instanceof StorageHost host
        && host.getExitCause().isPresent();
  }

  private void checkBuffers(SimulatedProcess process) {
    CountingAllocator allocator = process.getAllocator();
    awaitCondition(
        () -> allocator.getLiveBufferCount() == 0,
        () -> process + " leaks bufferCount=" + allocator.getLiveBufferCount());
  }

  private void awaitCondition(BooleanSupplier condition, Supplier<String> failureMessage) {
    if (!cluster.getSimulation().tryRunUntil(condition, TIMEOUT)) {
      throw new Violation(this, failureMessage.get());
    }
  }
}
