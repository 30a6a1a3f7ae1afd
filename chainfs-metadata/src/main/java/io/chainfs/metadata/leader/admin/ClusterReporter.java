package io.chainfs.metadata.leader.admin;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeMirror;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.lease.LeaseMonitor;
import io.chainfs.metadata.leader.lease.LeaseRecoveryService;
import io.chainfs.metadata.leader.registration.WaitingNodes;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.leader.standby.StandbyManager;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.ListOpenFilesResponse;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenFileInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the cluster for operators, the status page and the gauges. */
public final class ClusterReporter {
  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final WaitingNodes waitingNodes;
  private final LeaseMonitor leases;
  private final LeaseRecoveryService recoveries;
  private final StandbyManager standbys;
  private final BlockCensus census;
  private final long defaultBlockSize;

  public ClusterReporter(
      LeaderRuntime runtime,
      NodeRegistry registry,
      WaitingNodes waitingNodes,
      NodeMirror mirror,
      LeaseMonitor leases,
      LeaseRecoveryService recoveries,
      StandbyManager standbys,
      Settings settings) {
    this.standbys = standbys;
    this.runtime = runtime;
    this.registry = registry;
    this.waitingNodes = waitingNodes;
    this.leases = leases;
    this.recoveries = recoveries;
    census = new BlockCensus(runtime, registry, mirror.getStatuses());
    defaultBlockSize = settings.get(ServiceSettings.BLOCK_SIZE);
  }

  /** Space is summed over the reachable nodes. */
  public ClusterSummary summarizeCluster() {
    LeaderContext context = runtime.getContext();
    StateView view = runtime.getView();
    List<Node> nodes = registry.getNodes();
    List<NodeLoad> loads = nodes.stream().filter(Node::isReachable).map(Node::getLoad).toList();
    return ClusterSummary.newBuilder()
        .setClusterId(context.getClusterId())
        .setClusterUuid(context.getClusterUuid())
        .setLeaderAddress(context.getLeaderAddress())
        .addAllMemberAddresses(context.getMemberAddresses())
        .setTimeMillis(context.getEventLoop().currentTimeMillis())
        .setDefaultBlockSize(defaultBlockSize)
        .setTrashRetentionMillis(
            context.getSettings().get(ServiceSettings.TRASH_RETENTION).toMillis())
        .setCapacityBytes(loads.stream().mapToLong(NodeLoad::getCapacityBytes).sum())
        .setAvailableBytes(loads.stream().mapToLong(NodeLoad::getAvailableBytes).sum())
        .setUsedBytes(loads.stream().mapToLong(NodeLoad::getUsedBytes).sum())
        .setNodeCount(nodes.size())
        .setWritableNodeCount(
            (int)
                nodes.stream()
                    .filter(node -> node.hasSentHeartbeat() && node.isWritable(defaultBlockSize))
                    .filter(node -> !node.getLoad().getOpenReplicaLimitReached())
                    .count())
        .setFileCount(view.getSummary().getFileCount())
        .setBlockCount(view.getSummary().getBlockCount())
        .setSnapshotCount(view.getSummary().getSnapshotCount())
        .setSnapshotBytes(view.getSummary().getSnapshotBytes())
        .setSnapshotsUnchecked(view.getSummary().getSnapshotCount() > 0)
        .setOpenFileCount(view.getOpenFiles().size())
        .setUnreadyStandbyCount(standbys.countUnreadyBlocks())
        .setRepairBacklog(view.getRepairBacklog())
        .setMissingBlockCount(census.getMissingCount())
        .setUnderReplicatedBlockCount(census.getUnderReplicatedCount())
        .setUnderReplicatedCountEstimated(census.isUnderReplicatedCountEstimated())
        .setBlockCountsIncomplete(!census.isComplete())
        .setUnverifiedNodeCount(
            (int)
                nodes.stream()
                    .filter(node -> node.isReachable() && node.isComparisonPending())
                    .count())
        .setQuarantinedReplicaCount(
            view.getNodes().stream().mapToLong(NodeRecord::getQuarantinedReplicaCount).sum())
        .setQuarantinedBytes(
            view.getNodes().stream().mapToLong(NodeRecord::getQuarantinedBytes).sum())
        .setPendingRecoveryCount(recoveries.getPendingCount())
        .setPipelineRecoveryCount(runtime.getEventCount(LeaderEvent.PIPELINE_RECOVERED))
        .setSlowNodeEvictionCount(runtime.getEventCount(LeaderEvent.SLOW_NODE_EVICTED))
        .build();
  }

  List<NodeInfo> describeNodes() {
    return waitingNodes.markNodes(
        registry.getNodes().stream().map(registry::describeNode).toList());
  }

  public Map<NodeState, Integer> countNodesByState() {
    Map<NodeState, Integer> counts = new EnumMap<>(NodeState.class);
    describeNodes().forEach(node -> counts.merge(node.getState(), 1, Integer::sum));
    return counts;
  }

  List<OpenFileInfo> listSlowestWriters(int limit) {
    List<OpenFileInfo> files = new ArrayList<>();
    for (long fileId : leases.getReports().listSlowestFileIds(limit)) {
      OpenFile file = runtime.getView().getOpenFiles().get(fileId);
      String path = file == null ? null : findPath(fileId);
      if (file != null && path != null) {
        files.add(describeFile(file, path));
      }
    }
    return files;
  }

  ListOpenFilesResponse listOpenFiles(ListOpenFilesRequest request, int limit)
      throws ChainFsException {
    NavigableMap<Long, OpenFile> files = runtime.getView().getOpenFiles();
    if (!request.getPath().isEmpty()) {
      files = new TreeMap<>();
      for (OpenFile file : runtime.getView().listOpenFiles(request.getPath())) {
        files.put(file.getFileId(), file);
      }
    }
    return describeFiles(
        files.tailMap(request.getStartAfterFileId(), false).values(),
        request.getOnlyRecovering(),
        limit);
  }

  List<OpenFileInfo> listRecoveringFiles(int limit) {
    return describeFiles(
            runtime.getView().getOpenFiles().values(), /* onlyRecovering= */ true, limit)
        .getFilesList();
  }

  private ListOpenFilesResponse describeFiles(
      Collection<OpenFile> files, boolean onlyRecovering, int limit) {
    ListOpenFilesResponse.Builder response = ListOpenFilesResponse.newBuilder();
    for (OpenFile file : files) {
      boolean recovering = file.getRecoveryStamp() != 0;
      String path = recovering || !onlyRecovering ? findPath(file.getFileId()) : null;
      if (path == null) {
        continue;
      }
      if (response.getFilesCount() == limit) {
        return response.setHasMore(true).build();
      }
      response.addFiles(describeFile(file, path));
    }
    return response.build();
  }

  private OpenFileInfo describeFile(OpenFile file, String path) {
    OpenFileInfo.Builder info = leases.getReports().describeWriter(file.getFileId());
    // Later open blocks are usually prepared, not written.
    BlockRecord block =
        file.getBlockIdsCount() == 0 ? null : runtime.getView().getBlock(file.getBlockIds(0));
    if (block != null) {
      Blocks.getValidReplicas(block)
          .forEach(replica -> info.addChainAddresses(registry.getNode(replica).getAddress()));
      Node standby = standbys.findNode(block);
      info.setStandbyState(standbys.getState(block))
          .setStandbyAddress(standby == null ? "" : standby.getAddress());
    }
    return info.setFileId(file.getFileId())
        .setPath(path)
        .setClientId(file.getClientId())
        .setUser(file.getUser())
        .setLeaseAgeMillis(leases.getLeaseAgeMillis(file.getFileId()))
        .setRecovering(file.getRecoveryStamp() != 0)
        .setPendingReason(recoveries.getPendingReason(file.getFileId()))
        .build();
  }

  /** Returns null for a deleted file. */
  private @Nullable String findPath(long fileId) {
    return runtime.getView().getPath(fileId);
  }
}
