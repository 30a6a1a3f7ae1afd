package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeClient;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.protocol.message.RepairStatus;
import java.util.List;

/** Starts the jobs that keep every sealed block on three healthy nodes. */
public final class ReplicationManager {
  private final NodeRegistry registry;
  private final long repairDelayMillis;
  private final NodeScanner scanner;
  private final RepairScheduler scheduler;

  public ReplicationManager(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeClient nodeClient,
      NodeSelector selector,
      ReplicaUpdateSender updateSender,
      Settings settings) {
    this.registry = registry;
    repairDelayMillis = settings.get(LeaderSettings.REPAIR_DELAY).toMillis();
    BlockUpdateBatcher batcher = new BlockUpdateBatcher(runtime, registry);
    BlockCopier copier = new BlockCopier(runtime, registry, nodeClient, batcher, settings);
    scanner = new NodeScanner(runtime, registry, batcher);
    scheduler = new RepairScheduler(runtime, registry, selector, batcher, copier);
    registry.addListener(scanner);
    registry.addListener(
        new InventoryScheduler(runtime, nodeClient, updateSender, batcher, settings));
    new Rebalancer(runtime, registry, selector, copier, scheduler, settings).start();
    new QuarantineScanner(runtime, updateSender, settings).start();
    new NodeRemover(runtime, registry, updateSender).start();
  }

  public void checkBlock(BlockRecord block) {
    scanner.checkBlock(block);
    scheduler.expediteBlock(block);
  }

  public RepairStatus describeRepair() {
    List<Node> awaitedNodes =
        registry.getNodes().stream().filter(node -> !node.isReachable() && !node.isDead()).toList();
    RepairStatus.Builder status =
        RepairStatus.newBuilder()
            .setRunningCopyCount(scheduler.getRunningCopyCount())
            .setWaitsForMaintenance(awaitedNodes.stream().anyMatch(Node::isInMaintenance));
    awaitedNodes.stream()
        .filter(node -> !node.isInMaintenance())
        .mapToLong(node -> Math.max(0, repairDelayMillis - node.getUnreachableMillis()))
        .min()
        .ifPresent(status::setRemainingDelayMillis);
    return status.build();
  }

  public void scheduleRepairs() {
    scheduler.scheduleStep();
  }
}
