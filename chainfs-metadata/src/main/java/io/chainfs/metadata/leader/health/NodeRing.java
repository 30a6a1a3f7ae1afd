package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells each node its successors in the order of storage IDs. A restore follows these links, and so
 * finds the nodes that its list omits. The whole list would cost a quadratic amount of traffic.
 */
final class NodeRing {
  /** An omitted node is found if this many nodes before it include one that answers. */
  private static final int SUCCESSOR_COUNT = 6;

  private static final long REFRESH_INTERVAL_MILLIS = 100;

  private final JobRuntime runtime;
  private final NodeRegistry registry;
  private final NavigableMap<Long, ReplicaLocation> locationsByStorageId = new TreeMap<>();
  private long nextRefreshMillis = Long.MIN_VALUE;

  NodeRing(JobRuntime runtime, NodeRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
  }

  List<ReplicaLocation> listSuccessors(long storageId) {
    if (runtime.getTimeMillis() >= nextRefreshMillis) {
      nextRefreshMillis = runtime.getTimeMillis() + REFRESH_INTERVAL_MILLIS;
      refreshLocations();
    }
    return Stream.concat(
            locationsByStorageId.tailMap(storageId, false).values().stream(),
            locationsByStorageId.headMap(storageId, false).values().stream())
        .limit(SUCCESSOR_COUNT)
        .toList();
  }

  /** Omits the nodes that an operator would not list. */
  private void refreshLocations() {
    locationsByStorageId.clear();
    for (Node node : registry.getNodes()) {
      if (!node.getRecord().getReplaced() && !registry.isVacated(node)) {
        locationsByStorageId.put(
            node.getStorageId(),
            ReplicaLocation.newBuilder()
                .setStorageId(node.getStorageId())
                .setAddress(node.getAddress())
                .build());
      }
    }
  }
}
