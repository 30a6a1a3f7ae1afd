package io.chainfs.metadata.leader.repair;

import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.UpdateBlocksCommand;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.command.ReplicaCommands;
import io.chainfs.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Expresses the leader's decisions in the command of feature level 4, which keeps any three
 * replicas on available nodes and removes the others. So it is told that every holder that is not
 * retained is unavailable. This class goes once no release leads at level 4.
 */
final class Level4BlockUpdates {
  private Level4BlockUpdates() {}

  static List<Command.Builder> createCommands(
      ReplicaView view, NodeSet<?> nodes, List<BlockUpdate> decisions) {
    List<Long> unreachableIds =
        nodes.getNodes().stream()
            .filter(node -> !node.isReachable())
            .map(NodeView::getStorageId)
            .toList();
    // The unavailable nodes apply to a whole command, so updates that share them share a command.
    Map<Set<Long>, UpdateBlocksCommand.Builder> commands = new LinkedHashMap<>();
    for (BlockUpdate decision : decisions) {
      BlockRecord block = view.getBlock(decision.getBlockId());
      if (block != null) {
        Set<Long> uncountedIds = listUncountedHolders(block, decision);
        unreachableIds.forEach(uncountedIds::remove);
        commands
            .computeIfAbsent(
                uncountedIds,
                unused ->
                    UpdateBlocksCommand.newBuilder()
                        .addAllUnavailableStorageIds(unreachableIds)
                        .addAllUnavailableStorageIds(uncountedIds))
            .addUpdates(
                decision.toBuilder()
                    .clearRetainedReplicaIds()
                    .clearRemovedReplicaIds()
                    .addAllKnownReplicaIds(
                        block.getReplicasList().stream()
                            .map(ReplicaRecord::getReplicaId)
                            .toList()));
      }
    }
    return commands.values().stream()
        .map(command -> Command.newBuilder().setUpdateBlocks(command))
        .toList();
  }

  private static Set<Long> listUncountedHolders(BlockRecord block, BlockUpdate decision) {
    List<ReplicaRecord> replicas = ReplicaCommands.finishCopies(block, decision).getReplicasList();
    // Only two may count while the block has a replica that is neither retained nor removed.
    boolean allNamed =
        decision.getRetainedReplicaIdsCount() + decision.getRemovedReplicaIdsCount()
            == replicas.size();
    Set<Long> storageIds = new TreeSet<>();
    replicas.forEach(replica -> storageIds.add(replica.getStorageId()));
    replicas.stream()
        .filter(replica -> decision.getRetainedReplicaIdsList().contains(replica.getReplicaId()))
        .limit(allNamed ? Limits.REPLICA_COUNT : Limits.REPLICA_COUNT - 1)
        .forEach(replica -> storageIds.remove(replica.getStorageId()));
    return storageIds;
  }
}
