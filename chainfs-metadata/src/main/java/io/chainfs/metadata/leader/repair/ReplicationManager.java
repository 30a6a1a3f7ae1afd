package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeMirror;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.RepairStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes events of the serving loop to the {@link ReplicationJobs}. */
public final class ReplicationManager {
  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final long repairDelayMillis;
  private volatile @Nullable ReplicationJobs jobs;

  public ReplicationManager(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeMirror mirror,
      Settings settings,
      BooleanSupplier logConfirmed) {
    this.runtime = runtime;
    this.registry = registry;
    repairDelayMillis = settings.get(LeaderSettings.REPAIR_DELAY).toMillis();
    runtime.submitToManagement(
        () ->
            jobs =
                new ReplicationJobs(
                    runtime.getManagementRuntime(), mirror, settings, logConfirmed));
  }

  public void registerHandlers() {
    runtime
        .getContext()
        .register(
            NamespaceMethods.REPORT_CORRUPT_REPLICA,
            (peer, request) -> {
              submitEvent(started -> started.updateSender.requestScrub(request));
              return CompletableFuture.completedFuture(Empty.getDefaultInstance());
            });
  }

  public void checkBlock(BlockRecord block) {
    submitEvent(started -> started.scanner.checkBlock(block));
  }

  public void sealReplicas(BlockRecord block) {
    submitEvent(started -> started.updateSender.sealReplicas(block));
  }

  public void scheduleDeletions(long storageId) {
    submitEvent(started -> started.updateSender.scheduleDeletions(storageId));
  }

  public RepairStatus describeRepair() {
    ReplicationJobs started = jobs;
    List<Node> awaitedNodes =
        registry.getNodes().stream()
            .filter(node -> !node.isReachable() && !node.isDead() && !node.isDecommissioning())
            .filter(node -> runtime.getView().getReplicaCount(node.getStorageId()) > 0)
            .toList();
    RepairStatus.Builder status =
        RepairStatus.newBuilder()
            .setRunningCopyCount(started == null ? 0 : started.scheduler.getRunningCopyCount())
            .setWaitsForMaintenance(awaitedNodes.stream().anyMatch(Node::isInMaintenance));
    awaitedNodes.stream()
        .filter(node -> !node.isInMaintenance())
        .mapToLong(node -> Math.max(0, repairDelayMillis - node.getUnreachableMillis()))
        .min()
        .ifPresent(status::setRemainingDelayMillis);
    return status.build();
  }

  public void scheduleRepair(long blockId, int priority) {
    submitEvent(
        started -> {
          runtime.getContext().getManagement().getView().recordRepair(blockId, priority);
          started.scheduler.scheduleStep();
        });
  }

  /** The jobs are absent only if the store was closed while they started. */
  private void submitEvent(Consumer<ReplicationJobs> event) {
    runtime.submitToManagement(() -> Optional.ofNullable(jobs).ifPresent(event));
  }
}
