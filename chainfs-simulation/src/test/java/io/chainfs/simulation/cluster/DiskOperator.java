package io.chainfs.simulation.cluster;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.AcceptDirectoriesRequest;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Runs {@code admin accept-directories} for one host, from a machine that no fault affects. */
public final class DiskOperator {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final StorageHost host;
  private final List<String> memberAddresses;
  private MetadataChannel channel;
  private boolean watching;
  private boolean acceptsDataLoss;
  private boolean acceptsQuarantineLoss;
  private String refusalBeforePurge = "";

  DiskOperator(Simulation simulation, StorageHost host, List<String> memberAddresses) {
    this.simulation = simulation;
    this.host = host;
    this.memberAddresses = memberAddresses;
  }

  /** Completes with the host's row of {@code admin nodes}, if its state is {@code changed}. */
  public CompletableFuture<Optional<NodeInfo>> findChange() {
    return getChannel()
        .call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance(), CALL_TIMEOUT)
        .thenApply(
            page ->
                page.getNodesList().stream()
                    .filter(NodeInfo::hasDirectoryChange)
                    .filter(node -> node.getAddress().equals(host.getAddress()))
                    .findFirst());
  }

  public CompletableFuture<?> acceptChange(NodeInfo node, boolean acceptDataLoss) {
    return getChannel()
        .call(
            AdminMethods.ACCEPT_DIRECTORIES,
            AcceptDirectoriesRequest.newBuilder()
                .setChangeId(node.getDirectoryChange().getChangeId())
                .setAcceptDataLoss(acceptDataLoss)
                .build(),
            CALL_TIMEOUT);
  }

  /**
   * From now on, accepts each change while all disks are mounted, as the runbook says. Only {@link
   * StorageHost#acceptMountPoints} makes it accept a bare mount point.
   */
  public void watchHost(boolean acceptDataLoss) {
    acceptsDataLoss |= acceptDataLoss;
    if (!watching) {
      watching = true;
      simulation.schedule(CHECK_INTERVAL, this::checkHost);
    }
  }

  private void checkHost() {
    // The leader may still list the change of the previous process.
    Predicate<NodeInfo> isAcceptable =
        node ->
            host.areMountPointsAccepted()
                || !(host.hasUnmountedDisk()
                    || node.getStateReason().contains("(" + StorageHost.MOUNT_POINT_PREFIX));
    CompletableFuture<?> check =
        mayBeWaiting()
            ? findChange()
                .thenCompose(
                    change ->
                        change
                            .filter(isAcceptable)
                            .map(this::acceptUnlessNeeded)
                            .orElse(CompletableFuture.completedFuture(null)))
            : CompletableFuture.completedFuture(null);
    check.whenComplete((result, error) -> simulation.schedule(CHECK_INTERVAL, this::checkHost));
  }

  /**
   * From now on, a refusal for a quarantined replica leads to a purge. The operator overrides it
   * only for a replica that no purge frees: one that is longer than its block, belongs to a
   * restore, or has outlasted a completed purge.
   */
  public void allowQuarantineLoss() {
    acceptsQuarantineLoss = true;
  }

  private CompletableFuture<Void> acceptUnlessNeeded(NodeInfo node) {
    return acceptChange(node, acceptsDataLoss)
        .thenRun(() -> refusalBeforePurge = "")
        .exceptionallyCompose(error -> handleRefusal(node, error).thenRun(() -> {}));
  }

  private CompletableFuture<?> handleRefusal(NodeInfo node, Throwable error) {
    String message = String.valueOf(error.getMessage());
    if (!acceptsQuarantineLoss || !message.contains("quarantined replicaId")) {
      return CompletableFuture.failedFuture(error);
    }
    return message.contains("longer than its block")
            || message.contains("the restore or its undo")
            || message.equals(refusalBeforePurge)
        ? acceptChange(node, /* acceptDataLoss= */ true).thenRun(() -> refusalBeforePurge = "")
        : getChannel()
            .call(
                AdminMethods.PURGE_QUARANTINE,
                PurgeQuarantineRequest.newBuilder()
                    .setConfirmedReplicaCount(Long.MAX_VALUE)
                    .build(),
                CALL_TIMEOUT)
            .thenAccept(purge -> refusalBeforePurge = purge.getHasMore() ? "" : message);
  }

  private boolean mayBeWaiting() {
    return host.isRunning()
        && host.hasOpenedStore()
        && (!host.isReady() || host.getStore().getDirectories().findReplacementSet().isPresent());
  }

  private MetadataChannel getChannel() {
    if (channel == null) {
      SimulatedProcess process = simulation.startProcess("operator-of-" + host.getName());
      channel =
          new MetadataChannel(process.getEventLoop(), new RpcClient(process), memberAddresses);
    }
    return channel;
  }
}
