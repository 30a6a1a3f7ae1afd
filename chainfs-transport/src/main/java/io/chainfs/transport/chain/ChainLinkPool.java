package io.chainfs.transport.chain;

import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The outgoing links of one client or node. Low-latency streams to one peer share a link, so their
 * frames share system calls. A bulk stream has a link to itself, so TCP is its flow control.
 */
public final class ChainLinkPool {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private record Key(long storageId, String address, boolean bulk) {}

  private final Network network;
  private final Map<Key, List<ChainLink>> linksByPeer = new LinkedHashMap<>();
  private boolean cleanupScheduled;

  public ChainLinkPool(Network network) {
    this.network = network;
  }

  public ChainLink acquireLink(ReplicaLocation peer, boolean bulk) {
    List<ChainLink> links =
        linksByPeer.computeIfAbsent(
            new Key(peer.getStorageId(), peer.getAddress(), bulk), key -> new ArrayList<>());
    ChainLink link =
        links.stream()
            .filter(candidate -> candidate.getConnection().isOpen())
            .filter(candidate -> !bulk || !candidate.hasStreams())
            .findFirst()
            .orElse(null);
    if (link == null) {
      link = new ChainLink(network, peer, bulk);
      links.add(link);
      scheduleCleanup();
    }
    link.markUsed();
    return link;
  }

  public List<ChainLink> listOpenLinks() {
    return linksByPeer.values().stream()
        .flatMap(List::stream)
        .filter(link -> link.getConnection().isOpen())
        .toList();
  }

  public void close() {
    listOpenLinks().forEach(link -> link.getConnection().close());
    linksByPeer.clear();
  }

  private void scheduleCleanup() {
    if (!cleanupScheduled && !linksByPeer.isEmpty()) {
      cleanupScheduled = true;
      network.getEventLoop().schedule(IDLE_TIMEOUT, this::closeIdleLinks);
    }
  }

  private void closeIdleLinks() {
    cleanupScheduled = false;
    long nowNanos = network.getEventLoop().nanoTime();
    for (ChainLink link : listOpenLinks()) {
      if (!link.hasStreams() && nowNanos - link.getLastUseNanos() >= IDLE_TIMEOUT.toNanos()) {
        link.getConnection().close();
      }
    }
    linksByPeer.values().forEach(links -> links.removeIf(link -> !link.getConnection().isOpen()));
    linksByPeer.values().removeIf(List::isEmpty);
    scheduleCleanup();
  }
}
