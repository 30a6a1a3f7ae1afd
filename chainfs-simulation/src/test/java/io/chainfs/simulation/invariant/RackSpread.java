package io.chainfs.simulation.invariant;

import io.chainfs.client.AsyncClient;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.workload.Workload;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Once faults stop, no open chain stays in one rack while another rack has a healthy node. */
public final class RackSpread {
  /** Exceeds the lease timeout, after which an abandoned file is closed and left to repair. */
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** Exceeds the workload's largest block and a node's reserve. */
  static final long MIN_AVAILABLE_BYTES = 8 << 20;

  private final Simulation simulation;
  private final AsyncClient client;

  public RackSpread(SimulatedCluster cluster) {
    simulation = cluster.getSimulation();
    client = cluster.getDefaultClient().getClient();
  }

  /** Keeps the writers nearly idle meanwhile, so that few chains end by themselves. */
  public void verifyOpenChains(Workload workload, Coverage coverage) {
    long deadlineNanos = simulation.nanoTime() + TIMEOUT.toNanos();
    Optional<OpenFileInfo> misplaced;
    do {
      workload.suspend(POLL_INTERVAL);
      simulation.runFor(POLL_INTERVAL);
      misplaced = findMisplacedFile();
      coverage.add("polls that found an open chain in one rack", misplaced.isPresent() ? 1 : 0);
    } while (misplaced.isPresent() && simulation.nanoTime() < deadlineNanos);
    if (misplaced.isPresent()) {
      throw new Violation(
          this,
          "the chain %s of %s stays in one rack"
              .formatted(misplaced.get().getChainAddressesList(), misplaced.get().getPath()));
    }
  }

  private Optional<OpenFileInfo> findMisplacedFile() {
    List<NodeInfo> nodes =
        simulation
            .await(client.call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance()))
            .getNodesList();
    return simulation
        .await(client.call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance()))
        .getFilesList()
        .stream()
        .filter(file -> !file.getRecovering() && isMisplaced(file.getChainAddressesList(), nodes))
        .findFirst();
  }

  private static boolean isMisplaced(List<String> chain, List<NodeInfo> nodes) {
    List<String> racks =
        nodes.stream()
            .filter(node -> chain.contains(node.getAddress()))
            .map(NodeInfo::getRack)
            .distinct()
            .toList();
    return racks.size() == 1
        && nodes.stream()
            .filter(node -> node.getState() == NodeState.NODE_HEALTHY)
            .filter(node -> node.getLoad().getAvailableBytes() >= MIN_AVAILABLE_BYTES)
            .anyMatch(node -> !racks.contains(node.getRack()));
  }
}
