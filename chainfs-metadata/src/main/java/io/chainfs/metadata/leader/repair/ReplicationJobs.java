package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.NodeMirror;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.placement.NodeSelector;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import java.util.function.BooleanSupplier;

/** Starts the jobs that keep every sealed block on three healthy nodes, on the management loop. */
final class ReplicationJobs {
  final ReplicaUpdateSender updateSender;
  final NodeScanner scanner;
  final RepairScheduler scheduler;

  ReplicationJobs(
      JobRuntime runtime, NodeMirror mirror, Settings settings, BooleanSupplier logConfirmed) {
    NodeStatusTable nodes = mirror.getStatuses();
    NodeClient nodeClient = new NodeClient(runtime, nodes, mirror::suspectNode);
    NodeSelector<NodeStatus> selector = new NodeSelector<>(runtime.getRandom(), nodes);
    updateSender = new ReplicaUpdateSender(runtime, nodes, nodeClient);
    BlockUpdateBatcher batcher = new BlockUpdateBatcher(runtime, nodes);
    BlockConfirmer confirmer = new BlockConfirmer(runtime, nodes, nodeClient, batcher);
    BlockCopier copier = new BlockCopier(runtime, nodes, nodeClient, batcher, confirmer, settings);
    scanner = new NodeScanner(runtime, nodes, batcher);
    scheduler = new RepairScheduler(runtime, nodes, selector, batcher, copier, confirmer);
    nodes.addListener(scanner);
    nodes.addListener(
        new InventoryScheduler(
            runtime, nodes, nodeClient, updateSender, batcher, mirror::finishComparison, settings));
    scanner.start();
    new PlacementScanner(runtime, nodes, scanner, scheduler).start();
    new Rebalancer(runtime, nodes, selector, copier, scheduler, settings).start();
    new QuarantineScanner(runtime, nodes, nodeClient, updateSender, settings).start();
    new NodeRemover(runtime, nodes, updateSender, logConfirmed).start();
  }
}
