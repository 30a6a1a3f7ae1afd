package io.chainfs.cli.cluster;

import io.chainfs.cli.support.Polling;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Waits until a started cluster accepts writes.
 *
 * @param allNodesTimeout the wait for all nodes, which full or decommissioned ones exhaust
 * @param chainTimeout the further wait for the nodes of one chain, while overload may be the cause
 */
record WritabilityCheck(Leader leader, URI uri, Duration allNodesTimeout, Duration chainTimeout) {
  /** The states that can become writable without an operator. */
  private static final Set<NodeState> RECOVERABLE_STATES =
      Set.of(
          NodeState.NODE_HEALTHY,
          NodeState.NODE_SLOW,
          NodeState.NODE_UNREACHABLE,
          NodeState.NODE_DEAD);

  /** Each result is empty if no leader has answered. */
  interface Leader {
    Optional<Integer> countWritableNodes();

    Optional<List<NodeInfo>> listNodes();
  }

  void awaitWritableNodes(int nodeCount) throws IOException {
    if (Polling.waitUntil(
        allNodesTimeout, () -> leader.countWritableNodes().orElse(0) >= nodeCount)) {
      return;
    }
    long deadlineNanos = System.nanoTime() + chainTimeout.toNanos();
    while (true) {
      Optional<Integer> writableCount = leader.countWritableNodes();
      if (writableCount.orElse(0) >= Limits.REPLICA_COUNT) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0
          || (writableCount.isPresent() && needsOperator())) {
        throw createError(writableCount);
      }
      Polling.sleep(Duration.ofMillis(100));
    }
  }

  private boolean needsOperator() {
    return leader
        .listNodes()
        .filter(nodes -> countRecoverableNodes(nodes) < Limits.REPLICA_COUNT)
        .isPresent();
  }

  private static long countRecoverableNodes(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getState).filter(RECOVERABLE_STATES::contains).count();
  }

  private IOException createError(Optional<Integer> writableCount) {
    String cause =
        writableCount
            .map(
                count ->
                    "only " + count + " storage nodes accept writes; see 'chainfs admin nodes'")
            .orElse("no metadata leader answers; see the logs of the metadata members");
    return new IOException("the cluster runs at %s, but %s".formatted(uri, cause));
  }
}
