package io.chainfs.metadata.leader.repair;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.FinishVerificationCommand;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One paged comparison of a node's replicas with the replica index and the quarantine. Commits
 * continue meanwhile, so a listing is compared with the records from before it was requested.
 *
 * <p>An index page is one sequential read, and only skips replicas that match. A record page reads
 * each replica's block, and finds the differences. See journal/inventory.md.
 */
final class InventoryComparison {
  static final int RECORD_PAGE_SIZE = 250;
  static final int INDEX_PAGE_SIZE = 2000;

  /** Limits the index pages that a node with many differences wastes. */
  private static final int RECORD_PAGES_PER_DIFFERENCE = 4;

  private static final Logger logger = LoggerFactory.getLogger(InventoryComparison.class);

  /** The differences among the replica IDs up to {@code endId}. */
  private record Page(RecordInventoryCommand.Builder differences, long endId) {}

  private final JobRuntime runtime;
  private final ReplicaView view;
  private final NodeStatusTable nodes;
  private final NodeClient nodeClient;
  private final ReplicaUpdateSender updateSender;

  /** The status at the start. A registration cancels the comparison. */
  private final NodeStatus node;

  private final long bootId;

  /** The last issued ID at the start. Later replicas do not prolong the comparison. */
  private final long lastReplicaId;

  /** Replica IDs up to this one have been compared. */
  private long cursor;

  private final boolean urgent;
  private int remainingRecordPageCount;

  InventoryComparison(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeClient nodeClient,
      ReplicaUpdateSender updateSender,
      NodeStatus node,
      boolean urgent) {
    this.urgent = urgent;
    this.runtime = runtime;
    this.nodes = nodes;
    this.nodeClient = nodeClient;
    this.updateSender = updateSender;
    this.node = node;
    view = runtime.getView();
    bootId = node.getRecord().getBootId();
    lastReplicaId = view.getSummary().getLastReplicaId();
    if (view.getReplicaCount(node.getStorageId()) < INDEX_PAGE_SIZE) {
      remainingRecordPageCount = Integer.MAX_VALUE;
    }
  }

  boolean isUrgent() {
    return urgent;
  }

  /** Returns whether the next page reads only the index, and no block record. */
  boolean isIndexPageNext() {
    return remainingRecordPageCount == 0;
  }

  /** Completes with whether the comparison has finished. A page that fails can be repeated. */
  CompletableFuture<Boolean> compareNextPage() {
    return isIndexPageNext() ? compareIndexPage() : compareRecordPage();
  }

  private CompletableFuture<Boolean> compareRecordPage() {
    return runtime
        .loadBlocksOfNode(node.getStorageId(), cursor, RECORD_PAGE_SIZE)
        .thenCompose(loaded -> comparePage())
        .thenCompose(this::excludeDeletedReplicas)
        .thenCompose(
            page ->
                recordDifferences(page.differences())
                    .thenCompose(
                        recorded -> {
                          remainingRecordPageCount--;
                          return finishPage(page.endId());
                        }));
  }

  /** Skips the replicas before the first one for which a record page could find a difference. */
  private CompletableFuture<Boolean> compareIndexPage() {
    return listReplicas(INDEX_PAGE_SIZE)
        .thenCompose(
            listing -> {
              List<ReplicaReport> reports = listing.getReplicasList();
              int matchCount = countMatches(reports);
              if (matchCount < INDEX_PAGE_SIZE) {
                remainingRecordPageCount = RECORD_PAGES_PER_DIFFERENCE;
              }
              return finishPage(
                  matchCount == 0 ? cursor : reports.get(matchCount - 1).getReplicaId());
            });
  }

  private int countMatches(List<ReplicaReport> reports) {
    List<IndexedReplica> rows = view.listReplicas(node.getStorageId(), cursor, reports.size());
    long firstQuarantinedId =
        view.listQuarantine(node.getStorageId(), cursor, 1).stream()
            .mapToLong(record -> record.getReplica().getReplicaId())
            .findFirst()
            .orElse(Long.MAX_VALUE);
    int count = 0;
    while (count < rows.size()
        && rows.get(count).replicaId() < firstQuarantinedId
        && matchesRow(reports.get(count), rows.get(count))) {
      count++;
    }
    return count;
  }

  /** A row without a length does not show the replica's state, which an urgent comparison needs. */
  private boolean matchesRow(ReplicaReport report, IndexedReplica row) {
    return report.getSealed()
        && !report.getDamaged()
        && report.getReplicaId() == row.replicaId()
        && report.getBlockId() == row.blockId()
        && (row.sealedLength() == 0 ? !urgent : report.getLength() == row.sealedLength());
  }

  private CompletableFuture<Page> comparePage() {
    List<IndexedReplica> indexPage =
        view.listReplicas(node.getStorageId(), cursor, RECORD_PAGE_SIZE);

    NavigableMap<Long, BlockRecord> blocks = new TreeMap<>();
    indexPage.forEach(
        indexed ->
            blocks.put(indexed.replicaId(), requireNonNull(view.getBlock(indexed.blockId()))));
    NavigableMap<Long, ReplicaReport> quarantined = new TreeMap<>();
    for (QuarantineRecord record :
        view.listQuarantine(node.getStorageId(), cursor, RECORD_PAGE_SIZE)) {
      quarantined.put(record.getReplica().getReplicaId(), record.getReplica());
    }
    return listReplicas(RECORD_PAGE_SIZE)
        .thenApply(listing -> compareListing(listing, blocks, quarantined));
  }

  /** Both maps are keyed by replica ID. */
  private Page compareListing(
      ListReplicasResponse listing,
      NavigableMap<Long, BlockRecord> blocks,
      NavigableMap<Long, ReplicaReport> quarantined) {
    NavigableMap<Long, ReplicaReport> reports = indexReports(listing);
    long endId =
        Math.min(
            listing.getHasMore() ? reports.lastKey() : Long.MAX_VALUE,
            Math.min(getEndId(blocks), getEndId(quarantined)));
    RecordInventoryCommand.Builder differences = RecordInventoryCommand.newBuilder();
    blocks
        .headMap(endId, true)
        .forEach(
            (replicaId, block) ->
                compareReplica(
                    block,
                    Blocks.getReplica(block, replicaId),
                    reports.remove(replicaId),
                    differences));
    for (ReplicaReport report : reports.headMap(endId, true).values()) {
      if (!Objects.equals(report, quarantined.remove(report.getReplicaId()))
          && !isReferenced(report.getReplicaId())) {
        differences.addUnknownReplicas(report);
      }
    }
    return new Page(
        differences.addAllAbsentReplicaIds(quarantined.headMap(endId, true).keySet()), endId);
  }

  private void compareReplica(
      BlockRecord block,
      ReplicaRecord replica,
      @Nullable ReplicaReport report,
      RecordInventoryCommand.Builder differences) {
    long replicaId = replica.getReplicaId();
    boolean valid = replica.getState() == ReplicaState.REPLICA_VALID;
    if (!valid && replica.getState() != ReplicaState.REPLICA_INVALID) {
      return;
    }
    if (report == null) {
      if (!replica.getAbsent() && isReferenced(replicaId)) {
        runtime.countEvent(LeaderEvent.INVENTORY_MISSING);
        differences.addAbsentReplicaIds(replicaId);
      }
    } else if (!Blocks.isIntact(block, report)) {
      if (valid || replica.getAbsent()) {
        runtime.countEvent(LeaderEvent.INVENTORY_DAMAGED);
        differences.addDamagedReplicaIds(replicaId);
      }
    } else if (block.getSealed() || report.getSealed()) {
      // A writer seals replicas before their block, and no registration reports a sealed replica.
      if (!valid) {
        runtime.countEvent(LeaderEvent.INVENTORY_RETURNED);
        differences.addIntactReplicaIds(replicaId);
      }
      if (!report.getSealed()) {
        runtime.countEvent(LeaderEvent.INVENTORY_UNSEALED);
        updateSender.sealReplica(node.getStorageId(), replicaId, block.getLength());
      }
    }
  }

  /** An unreferenced replica is unknown only if it outlasts the deletions committed so far. */
  private CompletableFuture<Page> excludeDeletedReplicas(Page page) {
    List<ReplicaReport> candidates = List.copyOf(page.differences().getUnknownReplicasList());
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    return updateSender
        .awaitQueuedDeletions(node.getStorageId())
        .thenCompose(deleted -> listReplicas(RECORD_PAGE_SIZE))
        .thenApply(
            listing -> {
              Set<Long> storedIds = indexReports(listing).keySet();
              page.differences().clearUnknownReplicas();
              candidates.stream()
                  .filter(report -> storedIds.contains(report.getReplicaId()))
                  .forEach(page.differences()::addUnknownReplicas);
              return page;
            });
  }

  private CompletableFuture<Void> recordDifferences(RecordInventoryCommand.Builder differences) {
    if (differences.build().equals(RecordInventoryCommand.getDefaultInstance())) {
      return CompletableFuture.completedFuture(null);
    }
    logger.warn(
        "The replicas of node {} after replicaId={} differ from the metadata: absent={} damaged={} returned={} quarantined={}",
        node,
        cursor,
        differences.getAbsentReplicaIdsCount(),
        differences.getDamagedReplicaIdsCount(),
        differences.getIntactReplicaIdsCount(),
        differences.getUnknownReplicasCount());
    runtime.countEvents(LeaderEvent.REPLICA_QUARANTINED, differences.getUnknownReplicasCount());
    differences.setStorageId(node.getStorageId()).setBootId(bootId);
    return runtime
        .propose(Command.newBuilder().setRecordInventory(differences), RequestClass.BACKGROUND)
        .thenRun(
            () ->
                updateSender.scrubReplicas(
                    node.getStorageId(), differences.getIntactReplicaIdsList()));
  }

  private CompletableFuture<Boolean> finishPage(long endId) {
    // IDs above lastReplicaId can also be those of another history, which must all be quarantined.
    if (endId != Long.MAX_VALUE
        && view.listReplicas(node.getStorageId(), lastReplicaId, 1).stream()
            .noneMatch(later -> later.replicaId() <= endId)) {
      cursor = endId;
      return CompletableFuture.completedFuture(false);
    }
    NodeStatus current = nodes.findNode(node.getStorageId());
    if (current == null || !current.isComparisonRequired()) {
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

  private CompletableFuture<ListReplicasResponse> listReplicas(int limit) {
    return nodeClient.listReplicas(
        node, ListReplicasRequest.newBuilder().setStartAfterReplicaId(cursor).setLimit(limit));
  }

  private boolean isReferenced(long replicaId) {
    return view.findBlockOfReplica(node.getStorageId(), replicaId) != null;
  }

  private static NavigableMap<Long, ReplicaReport> indexReports(ListReplicasResponse listing) {
    NavigableMap<Long, ReplicaReport> reports = new TreeMap<>();
    listing.getReplicasList().forEach(report -> reports.put(report.getReplicaId(), report));
    return reports;
  }

  /** Returns the highest replica ID that a page of records covers. */
  private static long getEndId(NavigableMap<Long, ?> page) {
    return page.size() < RECORD_PAGE_SIZE ? Long.MAX_VALUE : page.lastKey();
  }
}
