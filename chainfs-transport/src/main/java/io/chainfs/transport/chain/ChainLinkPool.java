package io.chainfs.transport.chain;

import io.chainfs.protocol.Shards;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The outgoing links of one client or node. Low-latency streams to one peer share a link, so their
 * frames share system calls. A bulk stream has a link to itself, so no flush queues behind it.
 *
 * <p>A link is <em>active</em> while streams or probes use it. A <em>standby</em> link waits for a
 * change of a running chain. Any other link is <em>idle</em>, and only the newest few stay open.
 */
public final class ChainLinkPool {
  private static final Duration CHECK_INTERVAL = ChainLink.ACTIVE_DURATION;

  /** Longer than a log usually waits for its next file or block on the same link. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** The stream of a small file ends sooner, and so costs no connection. */
  private static final Duration STANDBY_DELAY = Duration.ofMillis(250);

  private static final int MAX_BULK_STANDBY_LINKS_PER_PEER = 4;

  /** Thousands of clients can share the descriptors of one process. */
  private static final int MAX_CLIENT_IDLE_LINKS = 1;

  private static final int MAX_NODE_IDLE_LINKS = 16;

  private record Key(long storageId, String address, boolean bulk) {}

  private final Network network;
  private final EventLoop loop;
  private final Map<Key, Peer> peers = new LinkedHashMap<>();
  private final Consumer<ChainLink> livenessListener;
  private final int maxIdleLinkCount;
  private boolean checkScheduled;

  /** Creates the pool of a client. */
  public ChainLinkPool(Network network) {
    this(network, link -> {}, MAX_CLIENT_IDLE_LINKS);
  }

  /**
   * Creates the pool of a node. {@code livenessListener} runs when an active link starts to answer,
   * turns silent or fails.
   */
  public ChainLinkPool(Network network, Consumer<ChainLink> livenessListener) {
    this(network, livenessListener, MAX_NODE_IDLE_LINKS);
  }

  private ChainLinkPool(
      Network network, Consumer<ChainLink> livenessListener, int maxIdleLinkCount) {
    this.network = network;
    this.livenessListener = livenessListener;
    this.maxIdleLinkCount = maxIdleLinkCount;
    loop = network.getEventLoop();
  }

  public ChainLink acquireLink(Pipeline pipeline, int memberIndex, boolean bulk) {
    ReplicaLocation member = pipeline.getMembers(memberIndex);
    return getPeer(member, Shards.getShardAddress(member, pipeline.getBlockId()), bulk)
        .acquireLink();
  }

  /** Returns a link for pings. */
  public ChainLink acquireLink(ReplicaLocation peer) {
    return getPeer(peer, peer.getAddress(), /* bulk= */ false).acquireLink();
  }

  /**
   * Keeps the links that a participant of a stream needs once any one member is replaced, until the
   * result has run. It must run once.
   *
   * @param memberIndex the participant, or {@link Spares#WRITER}
   */
  public Runnable keepStandbyLinks(OpenStream request, int memberIndex) {
    return keepStandbyLinks(
        Spares.listStandbyPeers(request, memberIndex),
        request.getPipeline().getBlockId(),
        request.getBulk());
  }

  /** Opens a link for a block now, and keeps it until the result has run. It must run once. */
  public Runnable connectStandbyLink(ReplicaLocation location, long blockId) {
    Runnable release = keepStandbyLinks(List.of(location), blockId, /* bulk= */ false);
    getPeer(location, Shards.getShardAddress(location, blockId), /* bulk= */ false)
        .connectStandbyLinks();
    return release;
  }

  private Runnable keepStandbyLinks(List<ReplicaLocation> locations, long blockId, boolean bulk) {
    List<Peer> standbyPeers = new ArrayList<>(2);
    for (ReplicaLocation location : locations) {
      Peer peer = getPeer(location, Shards.getShardAddress(location, blockId), bulk);
      peer.addStandbyStream();
      standbyPeers.add(peer);
    }
    return () -> standbyPeers.forEach(peer -> peer.standbyStreamCount--);
  }

  public List<ChainLink> listActiveLinks() {
    return peers.values().stream()
        .flatMap(peer -> peer.links.stream())
        .filter(link -> link.isOpen() && link.isActive())
        .toList();
  }

  public void close() {
    for (Peer peer : peers.values()) {
      peer.standbyStreamCount = 0;
      peer.links.forEach(ChainLink::close);
    }
    peers.clear();
  }

  private Peer getPeer(ReplicaLocation location, String address, boolean bulk) {
    network.getHostCache().recordHint(location);
    Peer peer =
        peers.computeIfAbsent(
            new Key(location.getStorageId(), address, bulk), key -> new Peer(location, key));
    scheduleCheck();
    return peer;
  }

  private void scheduleCheck() {
    if (!checkScheduled && !peers.isEmpty()) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL, this::checkLinks);
    }
  }

  private void checkLinks() {
    checkScheduled = false;
    List<ChainLink> idleLinks = new ArrayList<>();
    for (Peer peer : peers.values()) {
      List<ChainLink> standbyLinks = peer.connectStandbyLinks();
      peer.links.stream()
          .filter(link -> !link.isActive() && !standbyLinks.contains(link))
          .forEach(idleLinks::add);
    }
    long nowNanos = loop.nanoTime();
    idleLinks.sort(Comparator.comparingLong(link -> nowNanos - link.getIdleStartNanos()));
    for (int index = 0; index < idleLinks.size(); index++) {
      ChainLink link = idleLinks.get(index);
      if (index >= maxIdleLinkCount
          || nowNanos - link.getIdleStartNanos() >= IDLE_TIMEOUT.toNanos()) {
        link.close();
      }
    }
    peers.values().removeIf(peer -> peer.links.isEmpty() && peer.standbyStreamCount == 0);
    scheduleCheck();
  }

  /** The failure of another link says nothing about the chains that run. */
  private void reportLiveness(ChainLink link) {
    if (link.isActive()) {
      livenessListener.accept(link);
    }
  }

  /** The links of one class to one shard of a node. */
  private final class Peer {
    private final ReplicaLocation location;
    private final Key key;
    private final List<ChainLink> links = new ArrayList<>(1);
    private int standbyStreamCount;
    private boolean connectScheduled;

    Peer(ReplicaLocation location, Key key) {
      this.location = location;
      this.key = key;
    }

    ChainLink acquireLink() {
      // After a partition, a new connection works before TCP retransmits on an old one.
      links.stream().filter(link -> link.isSilent() && !link.isActive()).forEach(ChainLink::close);
      List<ChainLink> availableLinks = listAvailableLinks();
      ChainLink link = availableLinks.isEmpty() ? addLink() : availableLinks.get(0);
      link.markUsed();
      return link;
    }

    void addStandbyStream() {
      standbyStreamCount++;
      if (!connectScheduled && listAvailableLinks().size() < getStandbyLinkCount()) {
        connectScheduled = true;
        loop.schedule(
            STANDBY_DELAY,
            () -> {
              connectScheduled = false;
              connectStandbyLinks();
            });
      }
    }

    /** Opens the standby links that are missing, and returns all. */
    List<ChainLink> connectStandbyLinks() {
      List<ChainLink> availableLinks = listAvailableLinks();
      while (availableLinks.size() < getStandbyLinkCount()) {
        ChainLink link = addLink();
        // The link then pings by itself, and so notices a peer that has restarted.
        link.sendPing();
        availableLinks.add(link);
      }
      List<ChainLink> standbyLinks = availableLinks.subList(0, getStandbyLinkCount());
      standbyLinks.forEach(ChainLink::markStandby);
      return standbyLinks;
    }

    private int getStandbyLinkCount() {
      return Math.max(
          0, Math.min(standbyStreamCount, key.bulk() ? MAX_BULK_STANDBY_LINKS_PER_PEER : 1));
    }

    /** Returns the links that can take another stream. */
    private List<ChainLink> listAvailableLinks() {
      links.removeIf(link -> !link.isOpen());
      List<ChainLink> availableLinks = new ArrayList<>(links);
      availableLinks.removeIf(
          link -> key.bulk() && (link.hasStreams() || (link.isSilent() && link.isActive())));
      return availableLinks;
    }

    private ChainLink addLink() {
      ChainLink link =
          new ChainLink(
              network, location, key.address(), key.bulk(), ChainLinkPool.this::reportLiveness);
      links.add(link);
      return link;
    }
  }
}
