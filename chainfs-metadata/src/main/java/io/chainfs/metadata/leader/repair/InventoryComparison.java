package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeClient;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.FinishVerificationCommand;
import io.chainfs.metadata.message.InvalidateReplicasCommand;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.service.RequestClass;
import io.chainfs.metadata.state.StateView;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One paged comparison of a node's replicas with the replica index. Commits continue meanwhile, so
 * a replica is missing only if it was valid before the listing was requested, and an orphan only if
 * it is unreferenced after the listing arrived.
 */
final class InventoryComparison {
  static final int PAGE_SIZE = 250;

  private static final Logger logger = LoggerFactory.getLogger(InventoryComparison.class);

  private final LeaderRuntime runtime;
  private final NodeClient nodeClient;
  private final ReplicaUpdateSender updateSender;
  private final Node node;
  private final long bootId;

  /** Replica IDs up to this one have been compared. */
  private long cursor;

  InventoryComparison(
      LeaderRuntime runtime, NodeClient nodeClient, ReplicaUpdateSender updateSender, Node node) {
    this.runtime = runtime;
    this.nodeClient = nodeClient;
    this.updateSender = updateSender;
    this.node = node;
    bootId = node.getRecord().getBootId();
  }

  /** Completes with whether the comparison has finished. A page that fails can be repeated. */
  CompletableFuture<Boolean> compareNextPage() {
    List<StateView.IndexedReplica> indexPage =
        runtime.getView().listReplicas(node.getStorageId(), cursor, PAGE_SIZE);
    long indexEndId =
        indexPage.size() < PAGE_SIZE ? Long.MAX_VALUE : indexPage.get(PAGE_SIZE - 1).replicaId();
    NavigableMap<Long, BlockRecord> expectedBlocks = readValidReplicas(indexPage);
    return nodeClient
        .listReplicas(
            node,
            ListReplicasRequest.newBuilder().setStartAfterReplicaId(cursor).setLimit(PAGE_SIZE))
        .thenCompose(
            listing -> {
              long endId =
                  listing.getHasMore()
                      ? Math.min(
                          indexEndId,
                          listing.getReplicas(listing.getReplicasCount() - 1).getReplicaId())
                      : indexEndId;
              List<ReplicaReport> reports =
                  listing.getReplicasList().stream()
                      .filter(report -> report.getReplicaId() <= endId)
                      .toList();
              return invalidateReplicas(
                      compareReplicas(expectedBlocks.headMap(endId, true), reports))
                  .thenCompose(invalidated -> finishPage(endId));
            });
  }

  private NavigableMap<Long, BlockRecord> readValidReplicas(
      List<StateView.IndexedReplica> indexPage) {
    runtime
        .getView()
        .prefetchBlocks(indexPage.stream().map(StateView.IndexedReplica::blockId).toList());
    NavigableMap<Long, BlockRecord> blocksByReplicaId = new TreeMap<>();
    for (StateView.IndexedReplica indexed : indexPage) {
      BlockRecord block = requireNonNull(runtime.getView().getBlock(indexed.blockId()));
      if (block.getReplicasList().stream()
          .anyMatch(
              replica ->
                  replica.getReplicaId() == indexed.replicaId()
                      && replica.getState() == ReplicaState.REPLICA_VALID)) {
        blocksByReplicaId.put(indexed.replicaId(), block);
      }
    }
    return blocksByReplicaId;
  }

  /** Queues seals and deletions, and returns the IDs of the missing and damaged replicas. */
  private List<Long> compareReplicas(
      Map<Long, BlockRecord> expectedBlocks, List<ReplicaReport> reports) {
    List<Long> invalidReplicaIds = new ArrayList<>();
    for (ReplicaReport report : reports) {
      long replicaId = report.getReplicaId();
      BlockRecord block = expectedBlocks.remove(replicaId);
      if (block == null) {
        deleteIfOrphaned(replicaId);
      } else if (isDamaged(block, report)) {
        runtime.countEvent(LeaderEvent.INVENTORY_DAMAGED);
        invalidReplicaIds.add(replicaId);
      } else if (block.getSealed() && !report.getSealed()) {
        runtime.countEvent(LeaderEvent.INVENTORY_UNSEALED);
        updateSender.sealReplica(node.getStorageId(), replicaId, block.getLength());
      }
    }
    // A replica that was deleted since the request is not missing.
    expectedBlocks
        .keySet()
        .removeIf(
            replicaId ->
                runtime.getView().findBlockOfReplica(node.getStorageId(), replicaId) == null);
    runtime.countEvents(LeaderEvent.INVENTORY_MISSING, expectedBlocks.size());
    invalidReplicaIds.addAll(expectedBlocks.keySet());
    return invalidReplicaIds;
  }

  private static boolean isDamaged(BlockRecord block, ReplicaReport report) {
    return report.getDamaged()
        || report.getBlockId() != block.getBlockId()
        || report.getLength() < block.getLength()
        || (report.getSealed()
            ? block.getSealed() && report.getLength() != block.getLength()
            : report.getStamp() < block.getStamp());
  }

  /** An ID above the last issued one comes from a later leader, and may well be referenced. */
  private void deleteIfOrphaned(long replicaId) {
    StateView view = runtime.getView();
    if (replicaId <= view.getSummary().getLastReplicaId()
        && view.findBlockOfReplica(node.getStorageId(), replicaId) == null) {
      runtime.countEvent(LeaderEvent.INVENTORY_ORPHANED);
      updateSender.deleteOrphan(node.getStorageId(), replicaId);
    }
  }

  private CompletableFuture<?> invalidateReplicas(List<Long> replicaIds) {
    if (replicaIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    logger.warn(
        "Node {} lacks {} intact replicas, starting with replicaId={}",
        node,
        replicaIds.size(),
        replicaIds.get(0));
    return runtime.propose(
        Command.newBuilder()
            .setInvalidateReplicas(
                InvalidateReplicasCommand.newBuilder()
                    .setStorageId(node.getStorageId())
                    .addAllReplicaIds(replicaIds)),
        RequestClass.BACKGROUND);
  }

  private CompletableFuture<Boolean> finishPage(long endId) {
    if (endId != Long.MAX_VALUE) {
      cursor = endId;
      return CompletableFuture.completedFuture(false);
    }
    if (!node.getRecord().getUnverified()) {
      return CompletableFuture.completedFuture(true);
    }
    return runtime
        .propose(
            Command.newBuilder()
                .setFinishVerification(
                    FinishVerificationCommand.newBuilder()
                        .setStorageId(node.getStorageId())
                        .setBootId(bootId)),
            RequestClass.BACKGROUND)
        .thenApply(verified -> true);
  }
}
