package io.chainfs.metadata.leader.health;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.service.LeaderContext;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are reachable. A late heartbeat, a failed command and a client's suspicion
 * each only start a probe, and the probe's result decides.
 */
public final class LivenessMonitor implements NodeRegistry.Listener {
  private static final Logger logger = LoggerFactory.getLogger(LivenessMonitor.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final long HEARTBEAT_GRACE_MILLIS = 1000;
  private static final long MIN_PROBE_INTERVAL_MILLIS = 100;
  private static final long UNREACHABLE_PROBE_INTERVAL_MILLIS = 10_000;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final long repairDelayMillis;

  public LivenessMonitor(LeaderRuntime runtime, NodeRegistry registry, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    repairDelayMillis = settings.get(LeaderSettings.REPAIR_DELAY).toMillis();
    registry.addListener(this);
    runtime.schedulePeriodic(LeaderRuntime.TICK_INTERVAL, this::checkDeadlines);
  }

  /** Takes the node out of placement until it answers a probe, which all callers share. */
  public void suspectNode(Node node) {
    if (node.isServing()
        && runtime.getTimeMillis() - node.probeStartMillis >= MIN_PROBE_INTERVAL_MILLIS) {
      probeNode(node);
    }
  }

  @Override
  public void onNodeAdded(Node node) {
    extendDeadline(node, getIdleIntervalMillis());
    onNodeUpdated(node);
  }

  @Override
  public void onNodeRegistered(Node node) {
    if (!node.record.getReplaced()) {
      node.liveness = Node.Liveness.STARTING;
      node.probing = false;
      extendDeadline(node, getIdleIntervalMillis());
    }
  }

  @Override
  public void onNodeUpdated(Node node) {
    if (node.record.getReplaced()) {
      node.unreachableSinceMillis = runtime.getTimeMillis() - node.getUnreachableMillis();
      node.unreachableReason = "another storage ID has registered at this address";
      node.liveness = Node.Liveness.DEAD;
    }
  }

  void recordHeartbeat(Node node, int nextIntervalMillis) {
    extendDeadline(node, nextIntervalMillis);
    if (node.isReachable()) {
      node.liveness = Node.Liveness.CONFIRMED;
    } else {
      // A heartbeat does not show that the node accepts connections.
      probeNode(node);
    }
  }

  CompletableFuture<Empty> checkReady(Node node) {
    LeaderContext context = runtime.getContext();
    return context
        .getRpcClient()
        .call(
            node.getAddress(),
            StorageMethods.CHECK_READY,
            context.createAuthority(node.getStorageId()),
            PROBE_TIMEOUT);
  }

  private void checkDeadlines() {
    long nowMillis = runtime.getTimeMillis();
    for (Node node : registry.getNodes()) {
      if (nowMillis >= node.deadlineMillis) {
        probeNode(node);
      }
      if (node.liveness == Node.Liveness.UNREACHABLE
          && node.getUnreachableMillis() >= repairDelayMillis) {
        logger.warn("Node {} is dead: unreachable for {} ms", node, node.getUnreachableMillis());
        changeLiveness(node, Node.Liveness.DEAD, LeaderEvent.NODE_DEAD);
      }
    }
  }

  private void probeNode(Node node) {
    if (node.probing || node.record.getReplaced()) {
      return;
    }
    node.probing = true;
    node.probeStartMillis = runtime.getTimeMillis();
    runtime.countEvent(LeaderEvent.NODE_PROBED);
    long bootId = node.record.getBootId();
    runtime.handleResult(
        checkReady(node),
        ready -> finishProbe(node, bootId, null),
        error -> finishProbe(node, bootId, error));
  }

  private void finishProbe(Node node, long bootId, @Nullable ChainFsException error) {
    if (bootId != node.record.getBootId() || node.record.getReplaced()) {
      return;
    }
    node.probing = false;
    extendDeadline(
        node, error == null ? getIdleIntervalMillis() : UNREACHABLE_PROBE_INTERVAL_MILLIS);
    if (error == null && node.isReachable()) {
      node.liveness = Node.Liveness.CONFIRMED;
    } else if (error == null) {
      logger.info("Node {} is reachable again after {} ms", node, node.getUnreachableMillis());
      changeLiveness(node, Node.Liveness.CONFIRMED, LeaderEvent.NODE_RETURNED);
    } else if (node.isReachable()) {
      node.unreachableSinceMillis = runtime.getTimeMillis();
      node.unreachableReason = error.toResponse().getMessage();
      logger.warn("Node {} is unreachable: {}", node, node.unreachableReason);
      changeLiveness(node, Node.Liveness.UNREACHABLE, LeaderEvent.NODE_UNREACHABLE);
    }
  }

  private void changeLiveness(Node node, Node.Liveness liveness, LeaderEvent event) {
    node.liveness = liveness;
    runtime.countEvent(event);
    registry.notifyListeners(listener -> listener.onNodeUpdated(node));
  }

  private void extendDeadline(Node node, long intervalMillis) {
    node.deadlineMillis = runtime.getTimeMillis() + intervalMillis + HEARTBEAT_GRACE_MILLIS;
  }

  private int getIdleIntervalMillis() {
    return registry.heartbeatIntervals.getIdleMillis(registry.getNodes().size());
  }
}
