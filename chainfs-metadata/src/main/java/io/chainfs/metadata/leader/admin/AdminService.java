package io.chainfs.metadata.leader.admin;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.message.SetDecommissioningCommand;
import io.chainfs.metadata.service.LeaderContext;
import io.chainfs.metadata.service.RequestClass;
import io.chainfs.metadata.state.Permissions;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListNodesResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.transport.PeerIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link AdminMethods}. */
public final class AdminService {
  private static final Logger logger = LoggerFactory.getLogger(AdminService.class);

  /** A page of paths of the maximum length fits in a frame. */
  private static final int OPEN_FILES_PER_PAGE = 500;

  private interface Query<Q, R> {
    R run(PeerIdentity peer, Q request) throws ChainFsException;
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final ClusterReporter reporter;

  public AdminService(LeaderRuntime runtime, NodeRegistry registry, ClusterReporter reporter) {
    this.runtime = runtime;
    this.registry = registry;
    this.reporter = reporter;
  }

  public void registerHandlers() {
    registerQuery(AdminMethods.GET_CLUSTER_SUMMARY, (peer, request) -> reporter.summarizeCluster());
    registerQuery(
        AdminMethods.LIST_NODES,
        (peer, request) ->
            ListNodesResponse.newBuilder().addAllNodes(reporter.listNodes()).build());
    registerQuery(
        AdminMethods.LIST_OPEN_FILES,
        (peer, request) -> reporter.listOpenFiles(request, OPEN_FILES_PER_PAGE));
    registerQuery(AdminMethods.CHECK_FILE, this::checkFile);
    runtime
        .getContext()
        .register(AdminMethods.DECOMMISSION_NODE, (peer, request) -> decommissionNode(request));
  }

  private <Q extends MessageLite, R extends MessageLite> void registerQuery(
      RpcMethod<Q, R> method, Query<Q, R> query) {
    LeaderContext context = runtime.getContext();
    context.register(
        method,
        (peer, request) ->
            context
                .awaitReadBarrier(RequestClass.BULK)
                .thenApply(
                    confirmed -> {
                      try {
                        return query.run(peer, request);
                      } catch (ChainFsException e) {
                        throw new CompletionException(e);
                      }
                    }));
  }

  private CompletableFuture<NodeInfo> decommissionNode(DecommissionNodeRequest request)
      throws ChainFsException {
    Node node = resolveNode(request.getNode());
    boolean decommissioning = !request.getCancel();
    if (decommissioning
        && !node.isDead()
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
    logger.info("Setting decommissioning={} on node {}", decommissioning, node);
    return runtime
        .propose(
            Command.newBuilder()
                .setSetDecommissioning(
                    SetDecommissioningCommand.newBuilder()
                        .setStorageId(node.getStorageId())
                        .setDecommissioning(decommissioning)),
            RequestClass.MEMBERSHIP)
        .thenApply(result -> registry.describeNode(node));
  }

  /** An address names the node that registered there last. */
  private Node resolveNode(String name) throws ChainFsException {
    for (Node node : registry.getNodes()) {
      if (name.equals(Long.toString(node.getStorageId()))
          || (name.equals(node.getAddress()) && !node.getRecord().getReplaced())) {
        return node;
      }
    }
    throw new ChainFsException(
        ErrorCode.INVALID_ARGUMENT,
        "no storage node has the address or storage ID \"%.300s\"".formatted(name));
  }

  private CheckFileResponse checkFile(PeerIdentity peer, CheckFileRequest request)
      throws ChainFsException {
    List<BlockRecord> blocks =
        runtime
            .getView()
            .listFileBlocks(
                Permissions.createCaller(peer),
                request.getPath(),
                request.getStartBlockIndex(),
                Limits.MAX_PAGE_ENTRIES + 1)
            .stream()
            // A block without a committed pipeline holds no data.
            .takeWhile(block -> block.getStamp() != 0)
            .toList();
    int checkedCount = Math.min(blocks.size(), Limits.MAX_PAGE_ENTRIES);
    return CheckFileResponse.newBuilder()
        .setCheckedBlockCount(checkedCount)
        .setHasMore(blocks.size() > checkedCount)
        .addAllProblems(
            blocks.stream()
                .limit(checkedCount)
                .map(this::countReplicas)
                .filter(counts -> counts.getLiveReplicaCount() < Limits.REPLICA_COUNT)
                .toList())
        .build();
  }

  private BlockProblem countReplicas(BlockRecord block) {
    BlockProblem.Builder counts =
        BlockProblem.newBuilder()
            .setBlockId(block.getBlockId())
            .setBlockIndex(block.getBlockIndex());
    for (ReplicaRecord replica : block.getReplicasList()) {
      Node node = registry.getNode(replica);
      if (replica.getAbsent()) {
        counts.setAbsentReplicaCount(counts.getAbsentReplicaCount() + 1);
      } else if (replica.getState() == ReplicaState.REPLICA_INVALID) {
        counts.setCorruptReplicaCount(counts.getCorruptReplicaCount() + 1);
      } else if (replica.getState() == ReplicaState.REPLICA_VALID && node.isReachable()) {
        if (node.isVerified(replica) && !hasUnidentifiedLoss(node)) {
          counts.setLiveReplicaCount(counts.getLiveReplicaCount() + 1);
        } else {
          counts.setUnverifiedReplicaCount(counts.getUnverifiedReplicaCount() + 1);
        }
      }
    }
    return counts.build();
  }

  /**
   * Returns whether a restart or disk failure has cost the node replicas that are not found yet.
   */
  private boolean hasUnidentifiedLoss(Node node) {
    return node.hasSentHeartbeat()
        && node.getLoad().getReplicaCount()
            < Math.min(
                node.getUncomparedReplicaCount(),
                runtime.getView().getReplicaCount(node.getStorageId()));
  }
}
