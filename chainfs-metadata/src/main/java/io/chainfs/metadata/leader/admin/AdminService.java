package io.chainfs.metadata.leader.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.health.HistoryVerifier;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.restore.RestoreGate;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.DeclareLostCommand;
import io.chainfs.metadata.message.DropPendingPipelineCommand;
import io.chainfs.metadata.message.SetDecommissioningCommand;
import io.chainfs.metadata.message.SetMaintenanceCommand;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.DeclareLostRequest;
import io.chainfs.protocol.message.DeclareLostResponse;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListNodesResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link AdminMethods}. */
public final class AdminService {
  private static final Logger logger = LoggerFactory.getLogger(AdminService.class);

  /** A page of paths of the maximum length fits in a frame. */
  private static final int OPEN_FILES_PER_PAGE = 500;

  private static final Duration MAX_MAINTENANCE_DURATION = Duration.ofDays(7);
  private static final Duration DECLARATION_PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_NODE_PAGE_BYTES = 1 << 20;

  private interface Query<Q, R> {
    R run(PeerIdentity peer, Q request) throws ChainFsException;
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final NodeClient nodeClient;
  private final ClusterReporter reporter;
  private final RestoreGate restoreGate;

  private CompletableFuture<?> lastNodeChange = CompletableFuture.completedFuture(null);

  public AdminService(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LivenessMonitor liveness,
      NodeClient nodeClient,
      ClusterReporter reporter,
      RestoreGate restoreGate) {
    this.restoreGate = restoreGate;
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    this.nodeClient = nodeClient;
    this.reporter = reporter;
  }

  /**
   * {@code undecidedReasonFinder} takes a block ID, and yields "" unless its length is undecided.
   */
  public void registerHandlers(
      HistoryVerifier history, LongFunction<CompletableFuture<String>> undecidedReasonFinder) {
    registerQuery(AdminMethods.GET_CLUSTER_SUMMARY, (peer, request) -> reporter.summarizeCluster());
    registerAsyncQuery(
        AdminMethods.LIST_NODES,
        (peer, request) ->
            request.hasCheckedStorageId()
                ? checkStop(request.getCheckedStorageId())
                : CompletableFuture.completedFuture(listNodes(request)));
    runtime
        .getContext()
        .register(AdminMethods.ROTATE_TOKEN_KEY, (peer, request) -> rotateTokenKey());
    registerQuery(
        AdminMethods.LIST_OPEN_FILES,
        (peer, request) -> reporter.listOpenFiles(request, OPEN_FILES_PER_PAGE));
    registerAsyncQuery(
        AdminMethods.CHECK_FILE,
        new FsckService(runtime, registry, nodeClient, undecidedReasonFinder)::checkPage);
    runtime
        .getContext()
        .register(
            AdminMethods.DECOMMISSION_NODE,
            (peer, request) ->
                runAfter(
                    history.awaitDecommissionPermission(), this::queueDecommission, peer, request));
    runtime
        .getContext()
        .register(AdminMethods.SET_MAINTENANCE, (peer, request) -> setMaintenance(peer, request));
    runtime.getContext().register(AdminMethods.DECLARE_LOST, this::declareLost);
  }

  private <Q extends MessageLite, R extends MessageLite> void registerQuery(
      RpcMethod<Q, R> method, Query<Q, R> query) {
    registerAsyncQuery(
        method, (peer, request) -> CompletableFuture.completedFuture(query.run(peer, request)));
  }

  private <Q extends MessageLite, R extends MessageLite> void registerAsyncQuery(
      RpcMethod<Q, R> method, Query<Q, CompletableFuture<R>> query) {
    LeaderContext context = runtime.getContext();
    context.register(
        method,
        (peer, request) ->
            runAfter(context.awaitReadBarrier(RequestClass.BULK), query, peer, request));
  }

  private static <Q, R> CompletableFuture<R> runAfter(
      CompletableFuture<?> condition,
      Query<Q, CompletableFuture<R>> query,
      PeerIdentity peer,
      Q request) {
    return condition.thenCompose(
        confirmed -> {
          try {
            return query.run(peer, request);
          } catch (ChainFsException e) {
            throw new CompletionException(e);
          }
        });
  }

  /** Like maintenances, decommissions are serial, so that each check sees the earlier ones. */
  private CompletableFuture<NodeInfo> queueDecommission(
      PeerIdentity peer, DecommissionNodeRequest request) {
    CompletableFuture<NodeInfo> change =
        runAfter(lastNodeChange, this::decommissionNode, peer, request);
    lastNodeChange = change.handle((result, error) -> null);
    return change;
  }

  private CompletableFuture<NodeInfo> decommissionNode(
      PeerIdentity peer, DecommissionNodeRequest request) throws ChainFsException {
    Node node = resolveNode(request.getNode());
    boolean decommissioning = !request.getCancel();
    if (decommissioning
        && !node.isDead()
        && !NodeTable.needsRegistration(node.getRecord())
        && !registry.canFormChain(
            other ->
                !other.equals(node)
                    && !other.isDead()
                    && !other.getRecord().getDecommissioning())) {
      throw new ChainFsException(
          ErrorCode.INSUFFICIENT_NODES,
          "cannot decommission %s: fewer than %d hosts would remain"
              .formatted(node, Limits.REPLICA_COUNT));
    }
    if (decommissioning) {
      restoreGate.checkDecommission(node.getRecord());
    }
    logger.info("Setting decommissioning={} on node {}", decommissioning, node);
    return runtime
        .propose(
            createCommand(peer, request.getCall())
                .setSetDecommissioning(
                    SetDecommissioningCommand.newBuilder()
                        .setStorageId(node.getStorageId())
                        .setDecommissioning(decommissioning)),
            RequestClass.MEMBERSHIP)
        .thenApply(result -> registry.describeNode(node));
  }

  /** Clients before 0.4.0 send no call ID. */
  private static Command.Builder createCommand(PeerIdentity peer, CallId call) {
    return call.getClientId().isEmpty()
        ? Command.newBuilder()
        : Command.newBuilder().setCall(call).setCaller(Permissions.createCaller(peer));
  }

  /** Such a block has passed no maintenance check. Its writer allocates another pipeline. */
  private CompletableFuture<Void> dropUncommittedPipelines(Node node) {
    return CompletableFuture.allOf(
        runtime.getView().getOpenFiles().values().stream()
            .flatMap(file -> file.getBlockIdsList().stream())
            .map(blockId -> Objects.requireNonNull(runtime.getView().getBlock(blockId)))
            .filter(
                block ->
                    block.getStamp() == 0
                        && Blocks.findUsableReplica(block.getReplicasList(), node.getStorageId())
                            != null)
            .map(
                block ->
                    DropPendingPipelineCommand.newBuilder()
                        .setBlockId(block.getBlockId())
                        .setPendingStamp(block.getPendingStamp()))
            .map(
                drop ->
                    runtime.propose(
                        Command.newBuilder().setDropPendingPipeline(drop), RequestClass.RECOVERY))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<NodeInfo> setMaintenance(
      PeerIdentity peer, SetMaintenanceRequest request) throws ChainFsException {
    Node node = resolveNode(request.getNode());
    long durationMillis = request.getDurationMillis();
    if (durationMillis < 0 || durationMillis > MAX_MAINTENANCE_DURATION.toMillis()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "a maintenance lasts at most %dh, but durationMillis=%d"
              .formatted(MAX_MAINTENANCE_DURATION.toHours(), durationMillis));
    }
    SetMaintenanceCommand.Builder command =
        SetMaintenanceCommand.newBuilder().setStorageId(node.getStorageId());
    if (durationMillis > 0) {
      command.setEndMillis(
          runtime.getContext().getEventLoop().currentTimeMillis() + durationMillis);
    }
    logger.info("Setting a maintenance of durationMillis={} on node {}", durationMillis, node);
    // Changes are serial, so that each check sees the nodes that earlier ones have approved.
    CompletableFuture<Void> change =
        lastNodeChange
            .thenCompose(
                previous ->
                    durationMillis > 0
                        ? checkMaintenance(node)
                        : CompletableFuture.completedFuture(null))
            .thenCompose(
                checked ->
                    runtime.propose(
                        createCommand(peer, request.getCall()).setSetMaintenance(command),
                        RequestClass.MEMBERSHIP))
            .thenCompose(
                committed ->
                    durationMillis > 0
                        ? dropUncommittedPipelines(node)
                        : CompletableFuture.completedFuture(null));
    lastNodeChange = change.handle((result, error) -> null);
    return change.thenApply(result -> registry.describeNode(node));
  }

  private CompletableFuture<Void> checkMaintenance(Node node) {
    if (node.isReachable()
        && !registry.canFormChain(
            other -> !other.equals(node) && other.isReachable() && !other.isLeaving())) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.INSUFFICIENT_NODES,
              "cannot start the maintenance of %s: fewer than %d hosts would remain for writers"
                  .formatted(node, Limits.REPLICA_COUNT)));
    }
    return new StopConflictFinder(runtime, registry, nodeClient, node).checkStop();
  }

  private CompletableFuture<DeclareLostResponse> declareLost(
      PeerIdentity peer, DeclareLostRequest request) throws ChainFsException {
    checkNoReplacedMember(request.getNode());
    Node node = resolveNode(request.getNode());
    Command.Builder command =
        Command.newBuilder().setCall(request.getCall()).setCaller(Permissions.createCaller(peer));
    DeclareLostCommand.Builder declaration =
        DeclareLostCommand.newBuilder().setStorageId(node.getStorageId());
    LeaderContext context = runtime.getContext();
    // The node's recorded liveness may be seconds old.
    return context
        .getRpcClient()
        .call(
            node.getAddress(),
            StorageMethods.CHECK_READY,
            context.createAuthority(node.getStorageId()),
            DECLARATION_PROBE_TIMEOUT)
        .handle(
            (ready, error) -> {
              if (error != null) {
                // The end of this outage withdraws the declaration.
                liveness.startOutage(node, "it did not answer the probe of declare-lost");
                node.declareLost();
              }
              return declaration.setUnavailableOnly(error == null);
            })
        .thenCompose(
            probed -> runtime.propose(command.setDeclareLost(probed), RequestClass.MEMBERSHIP))
        .thenApply(
            result -> {
              logger.warn(
                  "An operator has declared replicaCount={} of open blocks on node {} lost",
                  result.getDeclaration().getReplicaCount(),
                  node);
              return result.getDeclaration();
            });
  }

  /** An address is ambiguous while open blocks may wait for a node that was replaced there. */
  private void checkNoReplacedMember(String name) throws ChainFsException {
    List<Node> nodes =
        registry.getNodes().stream().filter(node -> hasLocation(node, name)).toList();
    List<Long> replacedIds =
        nodes.stream()
            .filter(node -> node.getRecord().getReplaced())
            .map(Node::getStorageId)
            .filter(runtime.getView()::hasUndeclaredOpenReplicas)
            .toList();
    if (!replacedIds.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "\"%.300s\" has had storageIds=%s, and the replaced storageIds=%s have replicas of open blocks; name the lost node by its storage ID"
              .formatted(name, nodes.stream().map(Node::getStorageId).toList(), replacedIds));
    }
  }

  private static boolean hasLocation(Node node, String name) {
    return name.equals(node.getAddress()) || name.equals(node.getHost());
  }

  /** An address or host does not name a node that another one has replaced. */
  private Node resolveNode(String name) throws ChainFsException {
    List<Node> nodes =
        registry.getNodes().stream()
            .filter(
                node ->
                    name.equals(Long.toString(node.getStorageId()))
                        || (!node.getRecord().getReplaced() && hasLocation(node, name)))
            .toList();
    if (nodes.size() != 1) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          nodes.isEmpty()
              ? "no storage node has the address, host or storage ID \"%.300s\"".formatted(name)
              : "host \"%.300s\" has %d storage nodes; name one by its address"
                  .formatted(name, nodes.size()));
    }
    return nodes.get(0);
  }

  private CompletableFuture<ListNodesResponse> checkStop(long storageId) throws ChainFsException {
    return new StopConflictFinder(
            runtime, registry, nodeClient, resolveNode(Long.toString(storageId)))
        .findConflict()
        .thenApply(
            conflict ->
                ListNodesResponse.newBuilder().setStopConflict(conflict.orElse("")).build());
  }

  private ListNodesResponse listNodes(ListNodesRequest request) {
    ListNodesResponse.Builder page = ListNodesResponse.newBuilder();
    int pageBytes = 0;
    for (NodeInfo node :
        reporter.describeNodes().stream()
            .sorted(Comparator.comparingLong(NodeInfo::getStorageId))
            .toList()) {
      if (pageBytes >= MAX_NODE_PAGE_BYTES || page.getNodesCount() == Limits.MAX_PAGE_ENTRIES) {
        return page.setHasMore(true).build();
      }
      if (!request.hasStartAfterStorageId()
          || node.getStorageId() > request.getStartAfterStorageId()) {
        page.addNodes(node);
        pageBytes += node.getSerializedSize();
      }
    }
    return page.build();
  }

  /** Nodes accept the new key, from their next heartbeat on, before it signs any token. */
  private CompletableFuture<Empty> rotateTokenKey() {
    ByteString key = runtime.getContext().generateTokenKey();
    Duration delay = Duration.ofMillis(2L * registry.getIdleHeartbeatMillis());
    return runtime
        .propose(Command.newBuilder().setAnnounceTokenKey(key), RequestClass.MEMBERSHIP)
        .thenCompose(announced -> runtime.getContext().getEventLoop().sleep(delay))
        .thenCompose(
            elapsed ->
                runtime.propose(
                    Command.newBuilder().setActivateTokenKey(key), RequestClass.MEMBERSHIP))
        .thenApply(
            activated -> {
              logger.info("Rotated the block token key");
              return Empty.getDefaultInstance();
            });
  }
}
