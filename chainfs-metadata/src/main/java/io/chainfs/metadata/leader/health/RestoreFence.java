package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Establishes that no chain from before a restore can acknowledge a flush. A node ends its streams
 * before it registers again, and an ack needs three hosts.
 */
public final class RestoreFence {
  /**
   * Lets the nodes that joined after the restored state, and cannot be probed, reach the leader.
   */
  private static final Duration HEARTBEAT_DELAY = Duration.ofSeconds(1);

  private static final int MAX_NAMED_NODE_COUNT = 10;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;

  public RestoreFence(LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
  }

  /** Fails with {@code UNAVAILABLE} if such a chain may still be running. */
  public CompletableFuture<Void> checkChainsStopped() {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    runtime.schedule(HEARTBEAT_DELAY, () -> delay.complete(null));
    return delay.thenCompose(elapsed -> probeNodes());
  }

  private CompletableFuture<Void> probeNodes() {
    Set<Node> unfencedNodes = new LinkedHashSet<>();
    CompletableFuture<?>[] probes =
        registry.getNodes().stream()
            .filter(node -> NodeTable.needsRegistration(node.getRecord()))
            .map(
                node ->
                    liveness
                        .checkReady(node)
                        .handle((ready, error) -> error == null || mayBeServing(node, error))
                        .thenAccept(
                            serving -> {
                              if (serving) {
                                unfencedNodes.add(node);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(probes)
        .thenCompose(
            probed ->
                registry.canFormChain(unfencedNodes::contains)
                    ? CompletableFuture.failedFuture(createError(unfencedNodes))
                    : CompletableFuture.completedFuture(null));
  }

  /**
   * Only a refusal by the node or its host is an answer. A timeout, routing error or closed
   * connection is none.
   */
  static boolean isRefusal(Throwable probeError) {
    ChainFsException error = ChainFsException.from(probeError);
    return error.getCode() == ErrorCode.UNAVAILABLE
        && (error.isFromResponse()
            || (error.getCause() instanceof ConnectException
                && !(error.getCause() instanceof ConnectTimeoutException)));
  }

  private static boolean mayBeServing(Node node, Throwable probeError) {
    return !isRefusal(probeError) && !NodeTable.isRetired(node.getRecord());
  }

  private static ChainFsException createError(Set<Node> nodes) {
    return new ChainFsException(
        ErrorCode.UNAVAILABLE,
        "writers from before the restore are not fenced, because nodeCount=%d storage nodes have not registered since, such as %s; restart them, or run 'chainfs admin decommission' for those that are gone"
            .formatted(
                nodes.size(),
                nodes.stream().limit(MAX_NAMED_NODE_COUNT).map(Node::getAddress).toList()));
  }
}
