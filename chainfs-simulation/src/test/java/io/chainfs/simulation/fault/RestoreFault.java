package io.chainfs.simulation.fault;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.simulation.Coverage;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.History;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Restores the group from its most recent member while the clients run, so every promise must hold.
 * An operator then follows the runbook. {@code RestoreRunTest} restores outdated backups.
 */
final class RestoreFault {
  static final String NAME = "metadata restore";

  private static final Duration OPERATOR_INTERVAL = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final FaultBudget budget;
  private final Supervisor supervisor;
  private final History history;
  private final Coverage coverage;
  private final Set<Long> decommissionedIds = new HashSet<>();
  private boolean operatorStarted;

  RestoreFault(
      SimulatedCluster cluster,
      FaultBudget budget,
      Supervisor supervisor,
      History history,
      Coverage coverage) {
    this.supervisor = supervisor;
    this.cluster = cluster;
    this.budget = budget;
    this.history = history;
    this.coverage = coverage;
  }

  void restoreMetadata() {
    if (!cluster
        .getSimulation()
        .tryRunUntil(
            () ->
                cluster.getStorageHosts().stream()
                    .allMatch(host -> host.isReady() || budget.isDestroyed(host)),
            Duration.ofSeconds(10))) {
      return;
    }
    coverage.count("fault: " + NAME);
    cluster.restoreMetadata(cluster.replayMostRecentMember(), listDestroyedHosts());
    history.recordRestore();
    if (!operatorStarted) {
      operatorStarted = true;
      runOperator();
    }
  }

  private void runOperator() {
    StateView state = cluster.getMetadataHosts().get(0).readState();
    boolean purgePending = state.getSummary().hasReversibleRestoreMillis();
    for (NodeRecord node : state.getNodes()) {
      long storageId = node.getStorageId();
      if (purgePending && supervisor.isDestroyed(storageId)) {
        decommissionedIds.add(storageId);
        setDecommissioning(storageId, true);
      } else if (node.getDecommissioning()
          && decommissionedIds.contains(storageId)
          && !supervisor.isDestroyed(storageId)) {
        setDecommissioning(storageId, false);
      }
    }
    if (purgePending) {
      decideLengthsAndPurge();
    }
    cluster.getSimulation().schedule(OPERATOR_INTERVAL, this::runOperator);
  }

  private void setDecommissioning(long storageId, boolean decommissioning) {
    cluster
        .getDefaultClient()
        .getClient()
        .call(
            AdminMethods.DECOMMISSION_NODE,
            DecommissionNodeRequest.newBuilder()
                .setNode(Long.toString(storageId))
                .setCancel(!decommissioning)
                .build());
  }

  private void decideLengthsAndPurge() {
    ClientHost operator = cluster.getDefaultClient();
    operator
        .getClient()
        .call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance())
        .thenAccept(
            page ->
                page.getFilesList().stream()
                    .filter(file -> file.getPendingReason().contains("is undecided"))
                    .forEach(
                        file -> {
                          coverage.count("restored length decided by the operator");
                          operator.acceptLongestReplica(file.getPath());
                        }));
    operator
        .getClient()
        .call(
            AdminMethods.PURGE_QUARANTINE,
            PurgeQuarantineRequest.newBuilder().setConfirmedReplicaCount(Long.MAX_VALUE).build());
  }

  private List<StorageHost> listDestroyedHosts() {
    return cluster.getStorageHosts().stream().filter(budget::isDestroyed).toList();
  }
}
