package io.chainfs.simulation.invariant;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * In the metadata, only a block with a live lease has a standby, on a node without another usable
 * replica. An ID has one role, and never returns to an earlier one. No standby is left behind for
 * the quarantine to find.
 */
public final class StandbyRecords implements HistoryListener {
  /** The roles of one replica ID, in the only order in which it may take them. */
  private enum Role {
    SUCCESSOR,
    STANDBY,
    PIPELINE,
    DEMOTED,
    RELEASED
  }

  /** Shorter than the time for which a replica stays in the quarantine. */
  private static final long QUARANTINE_CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final SimulatedCluster cluster;
  private final Map<Long, Map<Long, Role>> rolesByBlockId = new HashMap<>();

  /** The node of each standby. A quarantined one with a stamp has been a member since. */
  private final Map<Long, Long> storageIdsByStandbyId = new HashMap<>();

  /** A lease recovery may quarantine these committed members, in records without a stamp. */
  private final Set<Long> memberReplicaIds = new HashSet<>();

  /** A deleted replica may return with an old or unmounted disk. */
  private final Set<String> faultyAddresses = new HashSet<>();

  private long checkedIndex;
  private long lastCheckNanos;

  public StandbyRecords(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskDamaged(StorageHost host) {
    faultyAddresses.add(host.getAddress());
  }

  @Override
  public void onDiskFaultStarted(StorageHost host, DiskFault fault) {
    faultyAddresses.add(host.getAddress());
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
      FollowReplicaRequest request = frame.parseRequest(StorageMethods.FOLLOW_REPLICA);
      rolesByBlockId.putIfAbsent(request.getBlockId(), new HashMap<>());
      checkState(frame);
    } else if (!rolesByBlockId.isEmpty()
        && (frame.isSuccessfulResponse(NamespaceMethods.ALLOCATE_PIPELINE)
            || frame.isSuccessfulResponse(NamespaceMethods.COMMIT)
            || frame.isRequest(StorageMethods.FENCE_REPLICA))) {
      checkState(frame);
    } else if (!storageIdsByStandbyId.isEmpty()
        && frame.isSuccessfulResponse(MembershipMethods.HEARTBEAT)
        && cluster.getSimulation().nanoTime() - lastCheckNanos > QUARANTINE_CHECK_INTERVAL_NANOS) {
      checkState(frame);
    }
  }

  /** A deposed leader has an older state, which an earlier check has passed. */
  private void checkState(SimulatedFrame frame) {
    MetadataHost sender = (MetadataHost) cluster.getHost(frame.getSource());
    if (sender.getStore().getAppliedIndex() <= checkedIndex) {
      return;
    }
    checkedIndex = sender.getStore().getAppliedIndex();
    lastCheckNanos = cluster.getSimulation().nanoTime();
    StateView state = sender.readState();
    for (long blockId : List.copyOf(rolesByBlockId.keySet())) {
      BlockRecord block = state.getBlock(blockId);
      if (block != null) {
        checkBlock(state, block);
      }
      if (block == null || block.getSealed()) {
        rolesByBlockId.remove(blockId);
      }
    }
    // The removal of a dead node drops its deletions, so all its replicas return as unknown ones.
    storageIdsByStandbyId.values().removeIf(storageId -> state.getNode(storageId) == null);
    state.getNodes().stream()
        .filter(node -> !faultyAddresses.contains(node.getAddress()))
        .forEach(node -> checkQuarantine(state, node));
  }

  private void checkBlock(StateView state, BlockRecord block) {
    Map<Long, Role> roles = new HashMap<>();
    block.getReplicasList().forEach(replica -> addRole(state, roles, replica, Role.PIPELINE));
    Blocks.getValidReplicas(block).forEach(replica -> memberReplicaIds.add(replica.getReplicaId()));
    if (block.hasStandby()) {
      checkStandby(state, block, block.getStandby());
      addRole(state, roles, block.getStandby(), Role.STANDBY);
    }
    if (block.hasSuccessor()) {
      checkStandby(state, block, block.getSuccessor());
      check(
          block.getSuccessor().getStorageId() != block.getStandby().getStorageId(),
          "has a successor on its standby's node",
          block);
      addRole(state, roles, block.getSuccessor(), Role.SUCCESSOR);
    }
    if (block.hasDemoted()) {
      check(
          block.getDemoted().getStorageId() == block.getStandby().getStorageId(),
          "has a demoted member without a standby on its node",
          block);
      addRole(state, roles, block.getDemoted(), Role.DEMOTED);
    }
    Map<Long, Role> previousRoles = rolesByBlockId.put(block.getBlockId(), roles);
    previousRoles.forEach(
        (replicaId, previous) ->
            check(
                roles.computeIfAbsent(replicaId, unused -> Role.RELEASED).compareTo(previous) >= 0,
                "has taken back replicaId=%d, which was %s".formatted(replicaId, previous),
                block));
  }

  private void checkStandby(StateView state, BlockRecord block, ReplicaRecord standby) {
    OpenFile file = state.getOpenFiles().get(block.getFileId());
    check(
        !block.getSealed() && (file == null || file.getRecoveryStamp() == 0),
        "has a standby without a live lease",
        block);
    check(
        Blocks.findUsableReplica(block.getReplicasList(), standby.getStorageId()) == null,
        "has a member on its standby's node",
        block);
    storageIdsByStandbyId.put(standby.getReplicaId(), standby.getStorageId());
  }

  private void addRole(StateView state, Map<Long, Role> roles, ReplicaRecord replica, Role role) {
    long storageId = replica.getStorageId();
    long replicaId = replica.getReplicaId();
    if (roles.put(replicaId, role) != null
        || state.findBlockOfReplica(storageId, replicaId) == null
        || state.listDeletions(storageId, Integer.MAX_VALUE).replicaIds().contains(replicaId)
        || state.listQuarantine(storageId, replicaId - 1, 1).stream()
            .anyMatch(record -> record.getReplica().getReplicaId() == replicaId)) {
      throw new Violation(
          this, "replicaId=%d is not indexed as %s alone".formatted(replicaId, role));
    }
  }

  /** A restore quarantines the standbys below its floor on purpose. */
  private void checkQuarantine(StateView state, NodeRecord node) {
    for (QuarantineRecord record :
        state.listQuarantine(node.getStorageId(), state.getSummary().getRestoreFloor(), 1000)) {
      long replicaId = record.getReplica().getReplicaId();
      if (storageIdsByStandbyId.containsKey(replicaId)
          && !memberReplicaIds.contains(replicaId)
          && record.getReplica().getStamp() == 0) {
        throw new Violation(
            this,
            "the standby replicaId=%d was left behind on %s"
                .formatted(replicaId, node.getAddress()));
      }
    }
  }

  private void check(boolean condition, String problem, BlockRecord block) {
    if (!condition) {
      throw new Violation(this, "blockId=%d %s: %s".formatted(block.getBlockId(), problem, block));
    }
  }
}
