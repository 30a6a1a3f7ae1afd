package io.chainfs.metadata.leader.registration;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for the storage nodes after an outage of the whole group, which they have probably shared.
 * Earlier pipelines would fail on unregistered nodes, or crowd onto the first three that return.
 */
public final class RegistrationWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final long MAX_WAIT_MILLIS = 10_000;

  /** Once a chain is possible, the missing nodes get this long after the latest arrival. */
  private static final long GRACE_MILLIS = 1000;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final List<Node> expectedNodes;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final long startMillis;
  private long arrivedCount;
  private long arrivalMillis;

  private RegistrationWait(LeaderRuntime runtime, NodeRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
    expectedNodes = registry.getNodes().stream().filter(Node::isReachable).toList();
    startMillis = runtime.getTimeMillis();
  }

  public static CompletableFuture<Void> start(LeaderRuntime runtime, NodeRegistry registry) {
    RegistrationWait wait = new RegistrationWait(runtime, registry);
    wait.checkNodes();
    return wait.result;
  }

  private void checkNodes() {
    long nowMillis = runtime.getTimeMillis();
    long count = expectedNodes.stream().filter(Node::hasSentHeartbeat).count();
    if (count > arrivedCount) {
      arrivedCount = count;
      arrivalMillis = nowMillis;
    }
    if (count == expectedNodes.size()
        || (nowMillis - arrivalMillis >= GRACE_MILLIS
            && registry.canFormChain(Node::hasSentHeartbeat))
        || nowMillis - startMillis >= MAX_WAIT_MILLIS) {
      result.complete(null);
    } else {
      runtime.schedule(POLL_INTERVAL, this::checkNodes);
    }
  }
}
