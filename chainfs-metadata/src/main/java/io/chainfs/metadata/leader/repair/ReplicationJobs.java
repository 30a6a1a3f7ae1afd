package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeClient;
import io.chainfs.metadata.leader.health.NodeMirror;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.runtime.JobRuntime;

/** Starts the jobs that keep every sealed block on three healthy nodes, on the management loop. */
final class ReplicationJobs {
  final ReplicaUpdateSender updateSender;
  final NodeScanner scanner;
  final RepairScheduler scheduler;

  ReplicationJobs(JobRuntime runtime, NodeMirror mirror, Settings settings) {
    NodeRegistry registry = mirror.getCopies();
    NodeClient nodeClient = new NodeClient(runtime, registry, mirror::suspectNode);
    NodeSelector<Node> selector = new NodeSelector<>(runtime.getRandom(), registry);
    updateSender = new ReplicaUpdateSender(runtime, registry, nodeClient);
    BlockUpdateBatcher batcher = new BlockUpdateBatcher(runtime, registry);
    BlockConfirmer confirmer = new BlockConfirmer(runtime, registry, nodeClient, batcher);
    BlockCopier copier =
        new BlockCopier(runtime, registry, nodeClient, batcher, confirmer, settings);
    scanner = new NodeScanner(runtime, registry, batcher);
    scheduler = new RepairScheduler(runtime, registry, selector, batcher, copier, confirmer);
    registry.addListener(scanner);
    registry.addListener(
        new InventoryScheduler(
            runtime, nodeClient, updateSender, batcher, mirror::finishComparison, settings));
    scanner.start();
    new PlacementScanner(runtime, registry, scanner, scheduler).start();
    new Rebalancer(runtime, registry, selector, copier, scheduler, settings).start();
    new QuarantineScanner(runtime, registry, nodeClient, updateSender, settings).start();
    new NodeRemover(runtime, registry, updateSender).start();
  }
}
