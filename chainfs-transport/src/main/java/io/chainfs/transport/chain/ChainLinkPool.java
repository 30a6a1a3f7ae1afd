package io.chainfs.transport.chain;

import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The outgoing links of one client or node. Low-latency streams to one peer share a link, so their
 * frames share system calls. A bulk stream has a link to itself, so no flush queues behind it.
 */
public final class ChainLinkPool {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  private record Key(long storageId, String address, boolean bulk) {}

  private final Network network;
  private final Map<Key, List<ChainLink>> linksByPeer = new LinkedHashMap<>();
  private final Consumer<ChainLink> livenessListener;
  private boolean cleanupScheduled;

  public ChainLinkPool(Network network) {
    this(network, link -> {});
  }

  /** {@code livenessListener} runs when a link starts to answer, turns silent or fails. */
  public ChainLinkPool(Network network, Consumer<ChainLink> livenessListener) {
    this.network = network;
    this.livenessListener = livenessListener;
  }

  public ChainLink acquireLink(Pipeline pipeline, int memberIndex, boolean bulk) {
    ReplicaLocation member = pipeline.getMembers(memberIndex);
    return acquireLink(member, Shards.getShardAddress(member, pipeline.getBlockId()), bulk);
  }

  /** Returns a link for pings. */
  public ChainLink acquireLink(ReplicaLocation peer) {
    return acquireLink(peer, peer.getAddress(), /* bulk= */ false);
  }

  private ChainLink acquireLink(ReplicaLocation peer, String address, boolean bulk) {
    List<ChainLink> links =
        linksByPeer.computeIfAbsent(
            new Key(peer.getStorageId(), address, bulk), key -> new ArrayList<>());
    ChainLink link =
        links.stream()
            .filter(ChainLink::isOpen)
            .filter(candidate -> !bulk || !candidate.isInUse())
            .findFirst()
            .orElse(null);
    if (link == null) {
      link = new ChainLink(network, peer, address, bulk, livenessListener);
      links.add(link);
      scheduleCleanup();
    }
    link.markUsed();
    return link;
  }

  public List<ChainLink> listOpenLinks() {
    return linksByPeer.values().stream().flatMap(List::stream).filter(ChainLink::isOpen).toList();
  }

  public void close() {
    listOpenLinks().forEach(ChainLink::close);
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
      if (!link.isInUse() && nowNanos - link.getLastUseNanos() >= IDLE_TIMEOUT.toNanos()) {
        link.close();
      }
    }
    linksByPeer.values().forEach(links -> links.removeIf(link -> !link.isOpen()));
    linksByPeer.values().removeIf(List::isEmpty);
    scheduleCleanup();
  }
}
