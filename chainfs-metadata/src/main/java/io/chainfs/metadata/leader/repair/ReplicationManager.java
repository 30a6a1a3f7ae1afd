package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.NodeClient;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;

/** Starts the jobs that keep every sealed block on three healthy nodes. */
public final class ReplicationManager {
  private final NodeScanner scanner;
  private final RepairScheduler scheduler;

  public ReplicationManager(
      LeaderRuntime runtime,
      NodeRegistry registry,
      NodeClient nodeClient,
      NodeSelector selector,
      ReplicaUpdateSender updateSender,
      Settings settings) {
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
  }

  public void scheduleRepairs() {
    scheduler.scheduleStep();
  }
}
