package io.chainfs.simulation.fault;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The service manager and the operator: they restart the hosts that faults have stopped. */
final class Supervisor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(300);
  private static final Duration CANCEL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration DECLARATION_INTERVAL = Duration.ofSeconds(15);

  private static final Pattern ADVICE = Pattern.compile("declare-lost (\\S+:\\d+)'");

  private final SimulatedCluster cluster;
  private final FaultBudget budget;
  private final Set<StorageHost> wipeCandidates = new HashSet<>();
  private Set<Long> damagedBlockIds = Set.of();

  Supervisor(SimulatedCluster cluster, FaultBudget budget) {
    this.cluster = cluster;
    this.budget = budget;
    // Within the budget, another holder confirms each block sooner or later.
    cluster
        .getStorageHosts()
        .forEach(host -> host.getOperator().watchHost(/* acceptDataLoss= */ false));
    cluster.getStorageHosts().forEach(host -> host.getOperator().allowQuarantineLoss());
    restartExitedNodes();
    declareDestroyedNodesLost();
  }

  void startHost(SimulatedHost host) {
    if (!budget.isDestroyed(host)) {
      host.start();
    }
  }

  void restartClients() {
    cluster.getClientHosts().stream().filter(budget::allowsCrash).forEach(ClientHost::restart);
  }

  /** The host's identity files may be corrupt. If it refuses to start, its disks are emptied. */
  void allowWipe(StorageHost host) {
    wipeCandidates.add(host);
  }

  /** Repeats forever, because a delayed request can decommission a node again. */
  void cancelDecommissions() {
    for (NodeRecord node : cluster.getMetadataHosts().get(0).readState().getNodes()) {
      if (node.getDecommissioning()) {
        cluster
            .getDefaultClient()
            .getClient()
            .call(
                AdminMethods.DECOMMISSION_NODE,
                DecommissionNodeRequest.newBuilder()
                    .setNode(Long.toString(node.getStorageId()))
                    .setCancel(true)
                    .build());
      }
    }
    cluster.getSimulation().schedule(CANCEL_INTERVAL, this::cancelDecommissions);
  }

  private void declareDestroyedNodesLost() {
    for (NodeRecord node : cluster.getMetadataHosts().get(0).readState().getNodes()) {
      if (isDestroyed(node.getStorageId())) {
        cluster.getDefaultClient().declareLost(Long.toString(node.getStorageId()));
      }
    }
    declareDamagedMembersLost();
    cluster.getSimulation().schedule(DECLARATION_INTERVAL, this::declareDestroyedNodesLost);
  }

  /**
   * Follows the advice of a lease recovery that lacks a chunk of its longest member. Within the
   * budget, a shorter member has lost nothing, so those bytes were not flushed.
   */
  private void declareDamagedMembersLost() {
    StateView state = cluster.getMetadataHosts().get(0).readState();
    Set<Long> previousBlockIds = damagedBlockIds;
    damagedBlockIds =
        state.getOpenFiles().values().stream()
            .filter(file -> file.getRecoveryStamp() != 0)
            .flatMap(file -> file.getBlockIdsList().stream())
            .filter(
                blockId ->
                    Blocks.countUnavailableMembers(requireNonNull(state.getBlock(blockId))) > 0)
            .collect(Collectors.toSet());
    if (Collections.disjoint(previousBlockIds, damagedBlockIds)) {
      return;
    }
    ClientHost operator = cluster.getDefaultClient();
    operator
        .getClient()
        .call(
            AdminMethods.LIST_OPEN_FILES,
            ListOpenFilesRequest.newBuilder().setOnlyRecovering(true).build())
        .thenAccept(
            response ->
                response.getFilesList().stream()
                    .flatMap(file -> ADVICE.matcher(file.getPendingReason()).results())
                    .forEach(advice -> operator.declareLost(advice.group(1))));
  }

  /** Returns whether the node's machine or all its disks are gone: every host left is another. */
  boolean isDestroyed(long storageId) {
    return cluster.getStorageHosts().stream()
        .filter(host -> !budget.isDestroyed(host))
        .allMatch(
            host ->
                host.hasOpenedStore()
                    && !host.hasUnmountedDisk()
                    && host.getStore().getStorageId() != storageId);
  }

  private void restartExitedNodes() {
    for (StorageHost host : cluster.getStorageHosts()) {
      if (host.getExitCause().isPresent()) {
        boolean refused =
            !host.hasOpenedStore()
                || host.getExitCause().get().getCode() == ErrorCode.STORAGE_ID_IN_USE;
        if (!host.hasUnmountedDisk() && refused && wipeCandidates.remove(host)) {
          host.crash();
          host.getDisks().forEach(SimulatedDisk::wipe);
        }
        startHost(host);
      }
    }
    cluster.getSimulation().schedule(CHECK_INTERVAL, this::restartExitedNodes);
  }
}
