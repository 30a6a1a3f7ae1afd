package io.chainfs.metadata.state.command;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_INVALID;
import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.NOT_REGISTERED;
import static io.chainfs.protocol.message.ErrorCode.STALE_HISTORY;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.FinishVerificationCommand;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.message.SetDecommissioningCommand;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.ReplicaSeal;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Registration with its rollback check, and the other commands on node records. */
public final class NodeCommands {

  private static final long BOOT_SEQUENCE_INCREMENT = 1L << 32;
  private static final int RETAINED_BOOT_COUNT = 8;
  private static final int MAX_NODES = 65_536;

  private final Tables tables;
  private final NodeTable nodes;
  private final ReplicaCommands replicaCommands;

  public NodeCommands(Tables tables, ReplicaCommands replicaCommands) {
    this.tables = tables;
    this.nodes = tables.nodes;
    this.replicaCommands = replicaCommands;
  }

  public RegisterNodeResponse registerNode(RegisterNodeRequest request) throws ChainFsException {
    NodeRecord node = nodes.findNode(request.getStorageId());

    if (node == null || node.getBootId() != request.getBootId()) {
      checkRegistration(node, request);
      if (node != null
          && request.hasExpectedBootId()
          && request.getExpectedBootId() != node.getBootId()) {
        return RegisterNodeResponse.newBuilder().setRecordedBootId(node.getBootId()).build();
      }
      node = recordBoot(node, request);
      if (tables.counters.getFeatureLevel().recordsNodeLocations()) {
        nodes.updateNode(NodeSuccession.recordLocation(nodes, node, request));
      }
      checkOpenReplicas(request, Long.MAX_VALUE);
    } else {
      // A duplicate changes nothing: the node may be serving, so its report may be outdated.
      checkOpenReplicas(request, node.getLowestReportedReplicaId());
    }
    return createResponse(node, request);
  }

  public void setDecommissioning(SetDecommissioningCommand command) throws ChainFsException {
    nodes.updateNode(
        nodes.requireNode(command.getStorageId()).toBuilder()
            .setDecommissioning(command.getDecommissioning())
            .clearDecommissioningRestored()
            .build());
  }

  public void finishVerification(FinishVerificationCommand command) throws ChainFsException {
    NodeRecord node = nodes.requireNode(command.getStorageId());
    if (node.getBootId() == command.getBootId()) {
      nodes.updateNode(
          node.toBuilder()
              .setUnverified(false)
              .clearRestoredReplicaId()
              .clearComparisonPending()
              .build());
    }
  }

  public void removeNode(long storageId) throws ChainFsException {
    long replicaCount =
        tables.replicas.getReplicaCount(storageId)
            + nodes.requireNode(storageId).getQuarantinedReplicaCount();
    long deletionBacklog = tables.replicas.getDeletionBacklog(storageId);
    if (replicaCount > 0 || deletionBacklog > 0) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "cannot remove storageId=%d: replicaCount=%d deletionBacklog=%d",
              storageId,
              replicaCount,
              deletionBacklog));
    }
    if (nodes.requireNode(storageId).getDecommissioning()
        && tables.counters.getFeatureLevel().keepsNodeTombstones()) {
      nodes.putTombstone(
          storageId,
          tables.counters.getFeatureLevel().recordsVacatedLocations()
              ? NodeSuccession.selectLocation(nodes.requireNode(storageId))
              : NodeRecord.getDefaultInstance());
    }
    nodes.removeNode(storageId);
  }

  private void checkRegistration(@Nullable NodeRecord node, RegisterNodeRequest request)
      throws ChainFsException {
    Arguments.checkLabel("address", request.getAddress());
    Arguments.checkLabel("host", request.getHost());
    Arguments.checkTextLength("rack", request.getRack(), Arguments.MAX_LABEL_BYTES);
    if (node == null) {
      Arguments.checkLimit("node count", nodes.getNodes().size() + 1L, MAX_NODES);
    } else if (node.getPreviousBootIdsList().contains(request.getBootId())) {
      throw new ChainFsException(
          NOT_REGISTERED,
          String.format(
              Locale.ROOT,
              "bootId=%d of storageId=%d is superseded by a later start",
              request.getBootId(),
              request.getStorageId()));
    }
    long lastReplicaId = tables.counters.getSummary().getLastReplicaId();
    for (ReplicaReport report : request.getOpenReplicasList()) {
      if (report.getReplicaId() > lastReplicaId) {
        throw new ChainFsException(
            STALE_HISTORY,
            String.format(
                Locale.ROOT,
                "storageId=%d holds replicaId=%d, but this metadata history ends at replicaId=%d",
                request.getStorageId(),
                report.getReplicaId(),
                lastReplicaId));
      }
    }
  }

  private NodeRecord recordBoot(@Nullable NodeRecord previous, RegisterNodeRequest request) {
    long storageId = request.getStorageId();
    boolean oldDisk =
        previous != null
            && (request.getJournalLost()
                || request.getDurableSequence() < previous.getDurableSequence());
    boolean journalLostAtRestore =
        previous != null
            && tables.counters.getFeatureLevel().recordsJournalLossAtRestore()
            && (NodeTable.needsRegistration(previous)
                ? oldDisk
                : previous.getJournalLostAtRestore());
    NodeRecord node =
        createRecord(previous, request, oldDisk).toBuilder()
            .setJournalLostAtRestore(journalLostAtRestore)
            .setDecommissioning(
                previous == null ? nodes.removeTombstone(storageId) : previous.getDecommissioning())
            .setComparisonPending(
                tables.counters.getFeatureLevel().recordsPendingComparisons()
                    && tables.replicas.getReplicaCount(storageId) > 0)
            .build();
    for (NodeRecord other : List.copyOf(nodes.getNodes())) {
      if (other.getStorageId() != storageId
          && !other.getReplaced()
          && other.getAddress().equals(node.getAddress())) {
        nodes.updateNode(other.toBuilder().setReplaced(true).build());
      }
    }
    nodes.updateNode(node);
    if (previous == null) {
      nodes.listVacatedLocations().stream()
          .filter(location -> location.getAddress().equals(node.getAddress()))
          .forEach(
              location ->
                  nodes.putTombstone(location.getStorageId(), NodeRecord.getDefaultInstance()));
    }
    if (tables.counters.getFeatureLevel().recordsRestartSequences()) {
      tables
          .blocks
          .listOpenReplicaIds(storageId)
          .forEach(replicaId -> recordRestart(node, replicaId));
    }
    if (oldDisk) {
      tables
          .blocks
          .listOpenReplicaIds(storageId)
          .forEach(replicaId -> invalidateRolledBackReplica(node, replicaId));
    }
    return node;
  }

  private void checkOpenReplicas(RegisterNodeRequest request, long endReplicaId)
      throws ChainFsException {
    long lowestReplicaId = endReplicaId;
    for (ReplicaReport report : request.getOpenReplicasList()) {
      if (report.getReplicaId() < endReplicaId) {
        checkOpenReplica(request, report);
        lowestReplicaId = Math.min(lowestReplicaId, report.getReplicaId());
      }
    }
    if (lowestReplicaId < endReplicaId) {
      nodes.updateNode(
          nodes.requireNode(request.getStorageId()).toBuilder()
              .setLowestReportedReplicaId(lowestReplicaId)
              .build());
    }
  }

  /**
   * The recorded sequence number lags, so this process may run on an image that lacks the last
   * flushes. The numbers that it reports must not disqualify the journal that has them.
   */
  private void recordRestart(NodeRecord node, long replicaId) {
    BlockRecord block =
        requireNonNull(tables.blocks.findBlockOfReplica(node.getStorageId(), replicaId));
    ReplicaRecord replica = Blocks.getReplica(block, replicaId);
    if (Blocks.mayHoldFlushedBytes(replica) && !replica.hasRestartSequence()) {
      tables.blocks.updateBlock(
          Blocks.replaceReplica(
                  block, replica.toBuilder().setRestartSequence(node.getDurableSequence()))
              .build());
    }
  }

  /** The journal states from {@code minimumSequence} on descend from the old disk. */
  private void invalidateRolledBackReplica(NodeRecord node, long replicaId) {
    replicaCommands.invalidateReplica(node.getStorageId(), replicaId);
    BlockRecord block = tables.blocks.findBlockOfReplica(node.getStorageId(), replicaId);
    if (block == null || Standbys.isOutsidePipeline(block, replicaId)) {
      return;
    }
    ReplicaRecord.Builder replica = Blocks.getReplica(block, replicaId).toBuilder();
    if (replica.getIntactSequences().getEnd() > node.getMinimumSequence()) {
      replica.getIntactSequencesBuilder().setEnd(node.getMinimumSequence());
      if (tables.counters.getFeatureLevel().reportsUnavailableReplicas()) {
        // The replica may have acked bytes after the number that was on record when it failed.
        replica.getIntactSequencesBuilder().setStart(Blocks.getLastAckSequence(replica, node));
      }
      tables.blocks.updateBlock(Blocks.replaceReplica(block, replica).build());
    }
  }

  /** Pending members and copy targets may be partial copies, so only damage invalidates them. */
  private void checkOpenReplica(RegisterNodeRequest request, ReplicaReport report) {
    BlockRecord block =
        tables.blocks.findBlockOfReplica(request.getStorageId(), report.getReplicaId());
    if (block == null) {
      return;
    }
    ReplicaRecord replica = Blocks.getReplica(block, report.getReplicaId());
    if (!Blocks.isIntact(block, report)) {
      if (report.getDamaged() || replica.getState() == REPLICA_VALID) {
        replicaCommands.invalidateReplica(request.getStorageId(), report.getReplicaId());
      }
    } else if (replica.getState() == REPLICA_INVALID
        && (block.getSealed() || holdsAckedBytes(request, replica))) {
      replicaCommands.revalidateReplica(block, replica);
    }
  }

  /** An open block's committed length is only a lower bound, so the journal must prove the rest. */
  private static boolean holdsAckedBytes(RegisterNodeRequest request, ReplicaRecord replica) {
    return !request.getJournalLost()
        && request.getDurableSequence() >= replica.getIntactSequences().getStart()
        && request.getDurableSequence() < replica.getIntactSequences().getEnd();
  }

  private static NodeRecord createRecord(
      @Nullable NodeRecord previous, RegisterNodeRequest request, boolean oldDisk) {
    NodeRecord.Builder node = NodeRecord.newBuilder();
    if (previous != null) {
      node.mergeFrom(previous).clearPreviousBootIds().addPreviousBootIds(previous.getBootId());
      previous.getPreviousBootIdsList().stream()
          .limit(RETAINED_BOOT_COUNT - 1)
          .forEach(node::addPreviousBootIds);
    }
    // The node may crash before it applies minimumSequence, so only a heartbeat records that value.
    long durableSequence = Math.max(node.getDurableSequence(), request.getDurableSequence());
    return node.setStorageId(request.getStorageId())
        .setAddress(request.getAddress())
        .setHost(request.getHost())
        .setRack(request.getRack())
        .setShardCount(request.getShardCount())
        .setBootId(request.getBootId())
        .setDurableSequence(durableSequence)
        .setMinimumSequence(
            Math.max(durableSequence, node.getMinimumSequence()) + BOOT_SEQUENCE_INCREMENT)
        .setReplaced(false)
        .setUnverified(node.getUnverified() || oldDisk)
        .build();
  }

  private RegisterNodeResponse createResponse(NodeRecord node, RegisterNodeRequest request) {
    RegisterNodeResponse.Builder response =
        RegisterNodeResponse.newBuilder()
            .setMinimumSequence(node.getMinimumSequence())
            .addAllTokenKeys(ClusterIdentity.listTokenKeys(tables.counters.getSummary()));
    // Deletions beyond this batch follow once the node serves.
    Set<Long> deletedReplicaIds =
        Set.copyOf(
            tables
                .replicas
                .listDeletions(node.getStorageId(), Arguments.MAX_BATCH_SIZE)
                .replicaIds());
    for (ReplicaReport report : request.getOpenReplicasList()) {
      BlockRecord block =
          tables.blocks.findBlockOfReplica(node.getStorageId(), report.getReplicaId());
      if (deletedReplicaIds.contains(report.getReplicaId())) {
        response.addObsoleteReplicaIds(report.getReplicaId());
      } else if (block == null) {
        if (!isRecoverySource(report)) {
          response.addUnknownReplicaIds(report.getReplicaId());
        }
      } else if (getState(block, report) == REPLICA_INVALID
          || report.getReplicaId() == block.getDemoted().getReplicaId()) {
        response.addInvalidReplicaIds(report.getReplicaId());
      } else if (block.getSealed() && getState(block, report) == REPLICA_VALID) {
        response.addSeals(
            ReplicaSeal.newBuilder()
                .setReplicaId(report.getReplicaId())
                .setLength(block.getLength()));
      }
    }
    return response.build();
  }

  /** The history that a restore discarded may have rebuilt an open block onto this replica. */
  private boolean isRecoverySource(ReplicaReport report) {
    BlockRecord block = tables.blocks.findBlock(report.getBlockId());
    return block != null
        && !block.getSealed()
        && Math.max(report.getReplicaId(), block.getStamp()) <= tables.counters.getRestoreFloor()
        && Blocks.isIntact(block, report);
  }

  private static ReplicaState getState(BlockRecord block, ReplicaReport report) {
    return Blocks.getReplica(block, report.getReplicaId()).getState();
  }
}
