package io.chainfs.client.internal.write;

import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Nodes that recently failed one of a client's chains, and that its new chains avoid. */
final class SuspectList {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final int MAX_ENTRIES = 32;

  private final EventLoop loop;
  private final Map<Long, Long> expiryNanosByStorageId = new LinkedHashMap<>();

  SuspectList(EventLoop loop) {
    this.loop = loop;
  }

  void addNode(ReplicaLocation node) {
    expiryNanosByStorageId.remove(node.getStorageId());
    expiryNanosByStorageId.put(node.getStorageId(), loop.nanoTime() + RETENTION.toNanos());
    if (expiryNanosByStorageId.size() > MAX_ENTRIES) {
      expiryNanosByStorageId.remove(expiryNanosByStorageId.keySet().iterator().next());
    }
  }

  /** Returns the storage IDs, oldest suspicion first. */
  List<Long> listStorageIds() {
    long nowNanos = loop.nanoTime();
    expiryNanosByStorageId.values().removeIf(expiryNanos -> expiryNanos - nowNanos < 0);
    return List.copyOf(expiryNanosByStorageId.keySet());
  }
}
