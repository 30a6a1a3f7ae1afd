package io.chainfs.metadata.service.group;

import io.chainfs.metadata.log.ReplicatedLog;
import io.chainfs.metadata.message.NodeAddresses;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.protocol.Limits;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership to a follower that reaches far more storage nodes, or that lastingly
 * reaches more while one is recorded as unreachable. Followers relay the nodes' calls, but recovery
 * and repair need a leader that can call the nodes itself.
 */
public final class ReachabilityMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReachabilityMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** The rounds for which a follower must reach slightly more nodes, without and with a chain. */
  private static final int URGENT_ROUND_COUNT = 2;

  private static final int ORDINARY_ROUND_COUNT = 60;

  private final ReplicatedLog log;
  private final ServingLoopContext context;
  private final EventLoop loop;
  private final NodeProber prober;

  /** The consecutive rounds in which a follower has reached more nodes. */
  private int deficitRoundCount;

  public ReachabilityMonitor(ReplicatedLog log, ServingLoopContext context) {
    this.log = log;
    this.context = context;
    loop = context.getEventLoop();
    prober = new NodeProber(loop, context.getRpcClient());
  }

  /** Runs rounds until the leadership ends. */
  public void scheduleRound() {
    if (!context.isClosed()) {
      loop.schedule(
          INTERVAL,
          () ->
              runRound()
                  .whenComplete(
                      loop.guardCallback(
                          (unused, error) -> {
                            if (error != null) {
                              throw new IllegalStateException(
                                  "the reachability check failed", error);
                            }
                            scheduleRound();
                          })));
    }
  }

  private CompletableFuture<Void> runRound() {
    List<String> sample =
        context.isClosed() || log.getMemberAddresses().size() == 1 ? List.of() : sampleNodes();
    Set<String> reached = new HashSet<>();
    return prober
        .probeNodes(sample, reached)
        .thenCompose(
            unused -> {
              if (isFarFewer(reached.size(), sample.size())
                  || (reached.size() < sample.size() && hasUnreachableNode())) {
                return compareWithFollowers(sample, reached);
              }
              deficitRoundCount = 0;
              return CompletableFuture.completedFuture(null);
            });
  }

  private boolean hasUnreachableNode() {
    return !context.isClosed()
        && context.getView().getNodes().stream().anyMatch(NodeRecord::hasUnreachableSinceMillis);
  }

  /** Returns whether the follower should lead. */
  private boolean recordComparison(int reachedCount, int followerCount) {
    deficitRoundCount = reachedCount < followerCount ? deficitRoundCount + 1 : 0;
    long hostCount =
        context.getView().getNodes().stream()
            .filter(node -> !node.hasUnreachableSinceMillis() && !node.getDecommissioning())
            .map(NodeRecord::getHost)
            .distinct()
            .count();
    return isFarFewer(reachedCount, followerCount)
        || deficitRoundCount
            >= (hostCount < Limits.REPLICA_COUNT ? URGENT_ROUND_COUNT : ORDINARY_ROUND_COUNT);
  }

  /** The second probe keeps nodes that were slow or starting from counting against this member. */
  private CompletableFuture<Void> compareWithFollowers(List<String> sample, Set<String> reached) {
    NodeAddresses request = NodeAddresses.newBuilder().addAllAddresses(sample).build();
    Map<String, Integer> followerCounts = new TreeMap<>();
    CompletableFuture<?>[] calls =
        log.getMemberAddresses().stream()
            .filter(address -> !address.equals(log.getLeaderAddress()))
            .map(
                address ->
                    context
                        .getRpcClient()
                        .call(
                            address,
                            ServiceMethods.PROBE_NODES,
                            request,
                            NodeProber.PROBE_TIMEOUT.multipliedBy(2))
                        .handle(
                            (response, error) ->
                                followerCounts.put(
                                    address, error == null ? response.getAddressesCount() : 0)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls)
        .thenCompose(unused -> prober.probeNodes(sample, reached))
        .thenRun(
            () ->
                followerCounts.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .filter(
                        best ->
                            !context.isClosed()
                                && recordComparison(reached.size(), best.getValue()))
                    .ifPresent(
                        best -> {
                          LOG.warn(
                              "Transferring the leadership to {}, which reaches {} of {} sampled storage nodes; this member reaches {}",
                              best.getKey(),
                              best.getValue(),
                              sample.size(),
                              reached.size());
                          log.transferLeadership(best.getKey());
                        }));
  }

  /** Storage IDs are random, so the lowest ones are a stable sample of all hosts and racks. */
  private List<String> sampleNodes() {
    return context.getView().getNodes().stream()
        .sorted(Comparator.comparingLong(NodeRecord::getStorageId))
        .map(NodeRecord::getAddress)
        .distinct()
        .limit(NodeProber.MAX_NODE_COUNT)
        .toList();
  }

  /** At least two nodes and a quarter fewer, so that two members never hand over to each other. */
  private static boolean isFarFewer(int count, int otherCount) {
    return otherCount - count >= 2 && 4 * count <= 3 * otherCount;
  }
}
