package io.chainfs.storage.load;

import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures the links to other nodes, and keeps probing those that have failed. */
public final class LinkMonitor {
  /** The leader names the peers that it needs probed for longer. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(60);

  /** A shorter failure is more likely a pause of the peer than a broken link. */
  private static final long MIN_REPORTED_FAILURE_MILLIS = 170;

  private record Failure(ReplicaLocation peer, long startNanos) {}

  private final EventLoop loop;
  private final ChainLinkPool links;
  private final Map<Long, Failure> failuresByStorageId = new TreeMap<>();

  public LinkMonitor(Network network) {
    loop = network.getEventLoop();
    links = new ChainLinkPool(network, this::updateFailure);
  }

  public ChainLinkPool getLinks() {
    return links;
  }

  boolean hasFailures() {
    return !failuresByStorageId.isEmpty();
  }

  /** Pings every active log link, every failed peer and {@code probePeers}. */
  void sendPings(List<ReplicaLocation> probePeers) {
    Set<Long> probedIds =
        probePeers.stream().map(ReplicaLocation::getStorageId).collect(Collectors.toSet());
    failuresByStorageId
        .values()
        .removeIf(
            failure ->
                !probedIds.contains(failure.peer().getStorageId())
                    && loop.nanoTime() - failure.startNanos() > FAILURE_RETENTION.toNanos());
    failuresByStorageId.values().forEach(failure -> links.acquireLink(failure.peer()));
    probePeers.forEach(links::acquireLink);
    links.listActiveLinks().stream().filter(link -> !link.isBulk()).forEach(ChainLink::sendPing);
  }

  /** Returns the state of each link since the previous call. A peer may have several. */
  List<LinkLatency> collectLinks() {
    List<LinkLatency> latencies = new ArrayList<>();
    for (ChainLink link : links.listActiveLinks()) {
      LinkLatency.Builder latency = link.collectLatency();
      // A ping on a bulk link waits behind packets, and a link that is connecting proves nothing.
      if (!link.isBulk() && link.isAnswering() && latency.getSampleCount() > 0) {
        latencies.add(latency.build());
      }
    }
    for (Failure failure : failuresByStorageId.values()) {
      long silentMillis = Duration.ofNanos(loop.nanoTime() - failure.startNanos()).toMillis();
      if (silentMillis >= MIN_REPORTED_FAILURE_MILLIS) {
        latencies.add(
            LinkLatency.newBuilder()
                .setPeerStorageId(failure.peer().getStorageId())
                .setSilentMillis(silentMillis)
                .build());
      }
    }
    return latencies;
  }

  private void updateFailure(ChainLink link) {
    long storageId = link.getPeer().getStorageId();
    if (link.isAnswering()) {
      failuresByStorageId.remove(storageId);
    } else {
      failuresByStorageId.putIfAbsent(storageId, new Failure(link.getPeer(), loop.nanoTime()));
    }
  }
}
