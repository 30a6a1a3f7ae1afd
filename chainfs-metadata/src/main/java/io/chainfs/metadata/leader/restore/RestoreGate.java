package io.chainfs.metadata.leader.restore;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a restored group from serving until every storage node has registered or is lost. A node
 * ends its streams before it registers, so no earlier chain can then acknowledge a flush.
 */
public final class RestoreGate {
  private static final int MAX_NAMED_NODE_COUNT = 10;

  private final NodeRegistry registry;
  private boolean waiting;

  public RestoreGate(NodeRegistry registry) {
    this.registry = registry;
  }

  /** Fails with {@code UNAVAILABLE} while a node is awaited. */
  public CompletableFuture<Void> checkNodesRegistered() {
    List<Node> awaitedNodes =
        registry.getNodes().stream()
            .filter(node -> NodeTable.needsRegistration(node.getRecord()))
            .filter(node -> !registry.isRetired(node.getRecord()))
            .toList();
    waiting = !awaitedNodes.isEmpty();
    return waiting
        ? CompletableFuture.failedFuture(createWaitError(awaitedNodes))
        : CompletableFuture.completedFuture(null);
  }

  /** Three lost hosts could form a chain, or hold every replica of a block. */
  public void checkDecommission(NodeRecord node) throws ChainFsException {
    Set<String> lostHosts = registry.listHostsLostAtRestore();
    if (waiting
        && NodeTable.needsRegistration(node)
        && lostHosts.size() == Limits.REPLICA_COUNT - 1
        && !lostHosts.contains(node.getHost())) {
      throw new ChainFsException(
          ErrorCode.INSUFFICIENT_NODES,
          "%s would be the third lost host of this restore, so confirmed bytes could be lost; start it, or restore again with --lost and --accept-data-loss"
              .formatted(node.getAddress()));
    }
  }

  static ChainFsException createWaitError(List<Node> nodes) {
    return new ChainFsException(
        ErrorCode.UNAVAILABLE,
        "the restore waits for nodeCount=%d storage nodes, such as %s; start them, check 'chainfs admin nodes' for changed directories, or stop them and run 'chainfs admin decommission'"
            .formatted(
                nodes.size(),
                nodes.stream().limit(MAX_NAMED_NODE_COUNT).map(Node::getName).toList()));
  }
}
