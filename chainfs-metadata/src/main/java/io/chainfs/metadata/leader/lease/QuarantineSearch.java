package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.lease.RecoveryCommands;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.replica.Quarantine;
import io.chainfs.protocol.message.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the replicas onto which the history that a restore discarded has rebuilt an open block. Any
 * of them may be an unfinished copy, so only the longest one of all nodes covers the flushed bytes.
 */
public final class QuarantineSearch {
  private static final int PAGE_SIZE = 250;
  private static final Duration PAGE_DELAY = Duration.ofMillis(5);

  /** No restore continues the identifiers below this value. */
  private static final long MIN_RESTORE_FLOOR = 1L << 32;

  /** Two restores that are 8 s apart continue the identifiers at least this far apart. */
  private static final long MIN_RESTORE_JUMP = 8_000 * 1024;

  /** A quarantined replica, as its node's last inventory reported it. */
  record Candidate(ReplicaRecord replica, ReplicaReport report) {
    boolean isIntact() {
      return !report.getDamaged();
    }
  }

  /**
   * A node's quarantined replicas of open blocks, as of one of its inventory comparisons.
   *
   * @param unreadableReplicaIds those that no combination of replicas can supply in full
   */
  private record NodeResult(
      long inventoryVersion,
      Map<Long, List<ReplicaReport>> replicasByBlockId,
      Set<Long> unreadableReplicaIds) {}

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final Map<Long, NodeResult> resultsByStorageId = new HashMap<>();
  private boolean scanning;

  public QuarantineSearch(LeaderRuntime runtime, NodeRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
  }

  /** Continues the search, and returns nothing until it has covered every node. */
  List<Candidate> findLongestReplicas(BlockRecord block) {
    List<Candidate> candidates = findCandidates(block);
    if (!listUnsearchedNodes(block).isEmpty()) {
      return List.of();
    }
    // A damaged replica may be longer than any intact one, which is then an unfinished copy.
    boolean intactOnly = !findSeals(block).isEmpty();
    List<Candidate> longest =
        selectLongest(
            candidates.stream()
                .filter(found -> !intactOnly || found.isIntact())
                .filter(found -> !isGivenUp(block, found.replica())));
    return longest.stream().anyMatch(Candidate::isIntact)
        ? longest.stream().filter(Candidate::isIntact).toList()
        : longest;
  }

  /**
   * Gives up an unreadable replica if the block's members are declared lost. An earlier failure
   * does not count, because the operator may have repaired a disk since.
   */
  void recordUnreadableReplica(BlockRecord block, ReplicaRecord replica) {
    NodeResult result = resultsByStorageId.get(replica.getStorageId());
    if (result != null && RecoveryCommands.areMembersDeclaredLost(block)) {
      result.unreadableReplicaIds().add(replica.getReplicaId());
    }
  }

  private boolean isGivenUp(BlockRecord block, ReplicaRecord replica) {
    NodeResult result = resultsByStorageId.get(replica.getStorageId());
    return result != null
        && result.unreadableReplicaIds().contains(replica.getReplicaId())
        && RecoveryCommands.areMembersDeclaredLost(block);
  }

  /**
   * Continues the search, and returns the longest intact seals so far that cover the flushes of the
   * committed pipeline. An earlier restore of an older backup may have sealed a member that had
   * left before that pipeline, and its copies. Their IDs are below the newest member's, or beyond
   * that restore's jump.
   */
  List<Candidate> findSeals(BlockRecord block) {
    long newestMemberId =
        Blocks.dropUncommittedReplicas(block).getReplicasList().stream()
            .mapToLong(ReplicaRecord::getReplicaId)
            .max()
            .orElseThrow();
    long endReplicaId = Math.max(MIN_RESTORE_FLOOR, newestMemberId + MIN_RESTORE_JUMP);
    return selectLongest(
        findCandidates(block).stream()
            .filter(found -> found.isIntact() && found.report().getSealed())
            .filter(found -> found.report().getReplicaId() > newestMemberId)
            .filter(found -> found.report().getReplicaId() < endReplicaId));
  }

  /** Continues the search, and returns the replicas so far that cover the block's commit. */
  List<Candidate> findCandidates(BlockRecord block) {
    startScan(listUnsearchedNodes(block));
    List<Candidate> candidates = new ArrayList<>();
    for (Node node : listPossibleHolders(block)) {
      NodeResult result = resultsByStorageId.get(node.getStorageId());
      if (result != null) {
        result.replicasByBlockId().getOrDefault(block.getBlockId(), List.of()).stream()
            .filter(report -> Blocks.isIntact(block, report.toBuilder().clearDamaged().build()))
            .map(
                report ->
                    new Candidate(Quarantine.createRecord(node.getStorageId(), report), report))
            .forEach(candidates::add);
      }
    }
    return candidates;
  }

  private static List<Candidate> selectLongest(Stream<Candidate> candidates) {
    NavigableMap<Long, List<Candidate>> candidatesByLength =
        candidates.collect(
            Collectors.groupingBy(
                found -> found.report().getLength(), TreeMap::new, Collectors.toList()));
    return candidatesByLength.isEmpty() ? List.of() : candidatesByLength.lastEntry().getValue();
  }

  List<Node> listUnsearchedNodes(BlockRecord block) {
    return listPossibleHolders(block).stream()
        .filter(
            node -> {
              NodeResult result = resultsByStorageId.get(node.getStorageId());
              return result == null || result.inventoryVersion() != node.getInventoryVersion();
            })
        .toList();
  }

  /** Omits the nodes that are down, and that an operator has given up. */
  private List<Node> listPossibleHolders(BlockRecord block) {
    return registry.getNodes().stream()
        .filter(node -> node.isReachable() || !isDeclaredLost(node, block))
        .toList();
  }

  private static boolean isDeclaredLost(Node node, BlockRecord block) {
    return NodeTable.isRetired(node.getRecord())
        || block.getReplicasList().stream()
            .anyMatch(
                replica ->
                    Blocks.isDeclaredLost(replica)
                        && replica.getStorageId() == node.getStorageId());
  }

  private void startScan(List<Node> nodes) {
    List<Node> comparedNodes =
        nodes.stream().filter(node -> node.getInventoryVersion() != 0).toList();
    if (!scanning && !comparedNodes.isEmpty()) {
      scanNodes(
          comparedNodes,
          runtime.getView().getOpenFiles().values().stream()
              .flatMap(file -> file.getBlockIdsList().stream())
              .collect(Collectors.toSet()));
    }
  }

  private void scanNodes(List<Node> nodes, Set<Long> openBlockIds) {
    scanning = !nodes.isEmpty();
    if (scanning) {
      NodeResult result =
          new NodeResult(nodes.get(0).getInventoryVersion(), new HashMap<>(), new HashSet<>());
      scanPage(nodes, openBlockIds, result, 0);
    }
  }

  private void scanPage(List<Node> nodes, Set<Long> openBlockIds, NodeResult result, long cursor) {
    long storageId = nodes.get(0).getStorageId();
    List<QuarantineRecord> page = runtime.getView().listQuarantine(storageId, cursor, PAGE_SIZE);
    for (QuarantineRecord record : page) {
      long blockId = record.getReplica().getBlockId();
      if (openBlockIds.contains(blockId)) {
        result
            .replicasByBlockId()
            .computeIfAbsent(blockId, unused -> new ArrayList<>())
            .add(record.getReplica());
      }
    }
    if (page.size() == PAGE_SIZE) {
      long lastReplicaId = page.get(PAGE_SIZE - 1).getReplica().getReplicaId();
      runtime.schedule(PAGE_DELAY, () -> scanPage(nodes, openBlockIds, result, lastReplicaId));
    } else {
      resultsByStorageId.put(storageId, result);
      runtime.schedule(PAGE_DELAY, () -> scanNodes(nodes.subList(1, nodes.size()), openBlockIds));
    }
  }
}
