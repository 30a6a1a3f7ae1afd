package io.chainfs.metadata.leader.health;

import static java.util.Objects.requireNonNull;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.node.NodeView.Liveness;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.RecordLivenessCommand;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are reachable. A late heartbeat, a failed command and a client's suspicion
 * each only start a probe, and the probe's result decides. Neither a registration nor a probe ends
 * an outage without a heartbeat. Changes are committed, so that the next leader starts from them.
 */
public final class LivenessMonitor implements NodeRegistry.Listener {
  private static final Logger logger = LoggerFactory.getLogger(LivenessMonitor.class);
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final long HEARTBEAT_GRACE_MILLIS = 1000;
  private static final long MIN_PROBE_INTERVAL_MILLIS = 100;
  private static final long UNREACHABLE_PROBE_INTERVAL_MILLIS = 10_000;

  /** A node that is silent for longer reports no damage, so its answers to probes do not count. */
  private static final long HEARTBEAT_TIMEOUT_MILLIS = 30_000;

  /** An outage that starts within this time of a return continues the previous one. */
  private static final long MIN_UPTIME_MILLIS = 60_000;

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final long repairDelayMillis;
  private boolean committing;

  public LivenessMonitor(LeaderRuntime runtime, NodeRegistry registry, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    repairDelayMillis = settings.get(LeaderSettings.REPAIR_DELAY).toMillis();
    registry.addListener(this);
    runtime.schedulePeriodic(JobRuntime.TICK_INTERVAL, this::checkDeadlines);
    // The previous leader may have been cut off itself.
    registry.getNodes().stream().filter(node -> !node.isReachable()).forEach(this::probeNode);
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
    if (node.record.hasUnreachableSinceMillis()) {
      node.liveness = Liveness.UNREACHABLE;
      node.unreachableReason = "the previous leader could not reach it";
      node.unreachableSinceMillis =
          runtime.getTimeMillis()
              - (runtime.getView().getSummary().getElapsedMillis()
                  - node.record.getUnreachableSinceMillis());
    }
    extendDeadline(node, getIdleIntervalMillis());
    onNodeUpdated(node);
  }

  @Override
  public void onNodeRegistered(Node node) {
    if (!node.record.getReplaced()) {
      // A node that exits after each registration must not postpone its probe for ever.
      if (node.liveness != Liveness.STARTING) {
        extendDeadline(node, getIdleIntervalMillis());
      }
      if (node.isReachable()) {
        node.liveness = Liveness.STARTING;
      }
      node.awaitingFirstHeartbeat = true;
      node.livenessKnown = true;
      node.probing = false;
    }
  }

  @Override
  public void onNodeUpdated(Node node) {
    updateMaintenance(node);
    if (node.record.getReplaced()) {
      node.unreachableSinceMillis = runtime.getTimeMillis() - node.getUnreachableMillis();
      node.unreachableReason = "another storage ID has registered at this address";
      node.liveness = Liveness.DEAD;
      node.livenessKnown = true;
    }
  }

  void recordHeartbeat(Node node, int nextIntervalMillis) {
    extendDeadline(node, nextIntervalMillis);
    boolean first = node.awaitingFirstHeartbeat;
    node.awaitingFirstHeartbeat = false;
    if (first) {
      registry.expireRackBalance();
    }
    if (node.isReachable()) {
      node.liveness = Liveness.SERVING;
      node.livenessKnown = true;
    } else if (first) {
      endOutage(node);
    } else {
      node.outageHeartbeatDeadlineMillis = node.deadlineMillis;
      // A heartbeat does not show that the node accepts connections.
      probeNode(node);
    }
  }

  public CompletableFuture<Empty> checkReady(Node node) {
    return checkReady(node, node.getAddress());
  }

  /** Unlike {@link #checkReady}, does not wait behind the data of a saturated shard. */
  public CompletableFuture<Empty> checkRunning(Node node) {
    return checkReady(node, Shards.getProbeAddress(node.getAddress(), node.record.getShardCount()));
  }

  private CompletableFuture<Empty> checkReady(Node node, String address) {
    LeaderContext context = runtime.getContext();
    return context
        .getRpcClient()
        .call(
            address,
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
      updateMaintenance(node);
      if (node.liveness == Liveness.UNREACHABLE
          && node.livenessKnown
          && !node.inMaintenance
          && node.getUnreachableMillis() >= repairDelayMillis) {
        logger.warn("Node {} is dead: unreachable for {} ms", node, node.getUnreachableMillis());
        changeLiveness(node, Liveness.DEAD, LeaderEvent.NODE_DEAD);
      }
    }
    if (!committing) {
      commitChanges();
    }
  }

  private void updateMaintenance(Node node) {
    node.inMaintenance =
        node.record.getMaintenanceEndMillis() != 0
            && node.record.getMaintenanceEndMillis()
                > runtime.getContext().getEventLoop().currentTimeMillis();
  }

  private void commitChanges() {
    RecordLivenessCommand.Builder command = RecordLivenessCommand.newBuilder();
    for (NodeRecord record : runtime.getView().getNodes()) {
      Node node = requireNonNull(registry.findNode(record.getStorageId()));
      if (node.isReachable() && record.hasUnreachableSinceMillis()) {
        command.addReachableStorageIds(node.getStorageId());
      } else if (!node.isReachable() && !record.hasUnreachableSinceMillis()) {
        command.addUnreachableStorageIds(node.getStorageId());
      }
    }
    if (command.getReachableStorageIdsCount() + command.getUnreachableStorageIdsCount() > 0) {
      committing = true;
      runtime.runAfter(
          runtime.propose(Command.newBuilder().setRecordLiveness(command), RequestClass.MEMBERSHIP),
          () -> committing = false);
    }
  }

  private void probeNode(Node node) {
    if (node.probing || node.record.getReplaced()) {
      return;
    }
    node.probing = true;
    node.probeStartMillis = runtime.getTimeMillis();
    runtime.countEvent(LeaderEvent.NODE_PROBED);
    registry.notifyListeners(listener -> listener.onProbeChanged(node));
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
    node.livenessKnown = true;
    node.probing = false;
    extendDeadline(
        node, error == null ? getIdleIntervalMillis() : UNREACHABLE_PROBE_INTERVAL_MILLIS);
    long silentMillis = runtime.getTimeMillis() - node.heartbeatMillis;
    if (error != null) {
      startOutage(node, error.toResponse().getMessage());
    } else if (silentMillis > HEARTBEAT_TIMEOUT_MILLIS) {
      startOutage(node, "it answers probes, but has sent no heartbeat for " + silentMillis + " ms");
    } else if (node.isReachable()) {
      node.liveness = Liveness.SERVING;
    } else if (node.hasSentHeartbeat() && !node.awaitingFirstHeartbeat) {
      endOutage(node);
    }
    registry.notifyListeners(listener -> listener.onProbeChanged(node));
  }

  /** Marks a node unreachable after a failed probe. */
  public void startOutage(Node node, String reason) {
    if (node.isReachable()) {
      long nowMillis = runtime.getTimeMillis();
      boolean continued =
          nowMillis - node.returnMillis < Math.min(MIN_UPTIME_MILLIS, repairDelayMillis);
      node.unreachableSinceMillis = nowMillis - (continued ? node.previousOutageMillis : 0);
      node.unreachableReason = reason;
      node.outageHeartbeatDeadlineMillis = Long.MIN_VALUE;
      logger.warn("Node {} is unreachable: {}", node, reason);
      changeLiveness(node, Liveness.UNREACHABLE, LeaderEvent.NODE_UNREACHABLE);
    }
  }

  private void endOutage(Node node) {
    node.returnMillis = runtime.getTimeMillis();
    node.declaredLost = false;
    node.previousOutageMillis = node.inMaintenance ? 0 : node.getUnreachableMillis();
    logger.info("Node {} is reachable again after {} ms", node, node.getUnreachableMillis());
    changeLiveness(node, Liveness.SERVING, LeaderEvent.NODE_RETURNED);
  }

  private void changeLiveness(Node node, Liveness liveness, LeaderEvent event) {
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
