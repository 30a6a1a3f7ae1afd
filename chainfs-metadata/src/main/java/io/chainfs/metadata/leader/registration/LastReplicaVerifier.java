package io.chainfs.metadata.leader.registration;

import static io.chainfs.metadata.message.ReplicaState.REPLICA_VALID;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.leader.call.ReplicaQuery;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a change of directories leaves a replica of each block that the node, or a node that
 * it displaces, has held. Only fresh answers count, because the same fault may have affected the
 * other holders. Waiting nodes answer from their new directories.
 */
record LastReplicaVerifier(
    LeaderRuntime runtime,
    NodeRegistry registry,
    WaitingNodes waitingNodes,
    DirectoryComparison change) {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /** Fails with {@code BLOCK_UNAVAILABLE} for the first block without a confirmed replica. */
  CompletableFuture<Void> run() {
    List<Long> storageIds = new ArrayList<>(List.of(change.request().getStorageId()));
    change.displacedNodes().forEach(node -> storageIds.add(node.getStorageId()));
    CompletableFuture<Void> result = completedFuture(null);
    for (long storageId : storageIds) {
      result = result.thenCompose(checked -> scanReplicas(storageId));
    }
    result = result.thenCompose(checked -> checkLostHosts());
    // The quarantine follows, so that its refusal implies that all other blocks are safe.
    QuarantineVerifier quarantine =
        new QuarantineVerifier(runtime, registry, this::findWaitingNode);
    for (long storageId : storageIds) {
      result = result.thenCompose(checked -> quarantine.scanReplicas(storageId, 0));
    }
    return result;
  }

  private CompletableFuture<Void> scanReplicas(long storageId) {
    return runtime
        .searchReplicas(storageId, 0, this::findUnconfirmedBlock)
        .thenCompose(
            block ->
                block.isEmpty()
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(createRefusal(block.get())));
  }

  /**
   * Until a node has registered after a restore, no record names the replicas that it received
   * since the source. So it must not become the third lost host. Other nodes that wait without
   * their data count as lost.
   */
  private CompletableFuture<Void> checkLostHosts() {
    Stream<String> waitingHosts =
        waitingNodes
            .streamChanges()
            .filter(other -> isAwaited(other) && other.isDataMissing())
            .filter(other -> !other.isAcceptedInDiscardedHistory())
            .map(other -> other.request().getHost());
    long otherLostHostCount =
        Stream.concat(registry.listHostsLostAtRestore().stream(), waitingHosts)
            .filter(host -> !host.equals(change.request().getHost()))
            .distinct()
            .count();
    return isAwaited(change)
            && change.isDataMissing()
            && otherLostHostCount >= Limits.REPLICA_COUNT - 1
        ? CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.BLOCK_UNAVAILABLE,
                "the node at %s lacks data, and this restore has lostHostCount=%d besides, so no other holder may have its bytes. Mount its disks, or start the lost nodes. Otherwise repeat with --accept-data-loss"
                    .formatted(change.request().getAddress(), otherLostHostCount)))
        : completedFuture(null);
  }

  private boolean isAwaited(DirectoryComparison comparison) {
    return Stream.concat(Stream.of(comparison.record()), comparison.displacedNodes().stream())
        .anyMatch(
            node ->
                node.getRestoredReplicaId() != 0
                    && NodeTable.needsRegistration(node)
                    && !registry.isRetired(node));
  }

  private CompletableFuture<Optional<BlockRecord>> findUnconfirmedBlock(List<IndexedReplica> page) {
    ReplicaQuery check = new ReplicaQuery(registry, this::listReplicas);
    List<BlockRecord> blocks = new ArrayList<>();
    // Invalid replicas are included: one on an unmounted disk may be all that remains of its block.
    for (IndexedReplica entry : page) {
      BlockRecord block = runtime.getView().getBlock(entry.blockId());
      if (block != null
          && block.getStamp() != 0
          && !Standbys.isOutsidePipeline(block, entry.replicaId())) {
        blocks.add(block);
        block.getReplicasList().stream()
            .filter(replica -> isTrusted(block, replica))
            .forEach(replica -> check.addReplica(block, replica));
      }
    }
    return check
        .queryNodes()
        .thenApply(
            confirmedIds -> {
              Set<Long> absentIds = listAbsentIds(check);
              return blocks.stream()
                  .filter(block -> isUnconfirmed(block, confirmedIds))
                  .filter(block -> !isDiscarded(block, absentIds))
                  .findFirst();
            });
  }

  private static Set<Long> listAbsentIds(ReplicaQuery query) {
    return query.listLosses().stream()
        .flatMap(losses -> losses.getAbsentReplicaIdsList().stream())
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether the history that a restore has discarded deleted or moved the block. That
   * history has also given up the old disk, so this acceptance loses nothing more.
   */
  private boolean isDiscarded(BlockRecord block, Set<Long> absentIds) {
    return change.isAcceptedInDiscardedHistory()
        && block.getReplicasList().stream()
            .allMatch(replica -> replica.getAbsent() || absentIds.contains(replica.getReplicaId()));
  }

  private boolean isTrusted(BlockRecord block, ReplicaRecord replica) {
    DirectoryComparison waiting = findWaitingNode(replica.getStorageId());
    if (replica.getState() != REPLICA_VALID) {
      // The acceptance of a returning disk gives this replica back.
      return change.equals(waiting);
    }
    // The committed length of an open block is too low to reveal an old journal.
    return waiting == null
        ? registry.getNode(replica).isReachable()
        : block.getSealed() || !waiting.hasOldJournal();
  }

  private boolean isUnconfirmed(BlockRecord block, Set<Long> confirmedIds) {
    return block.getReplicasList().stream()
            .noneMatch(replica -> confirmedIds.contains(replica.getReplicaId()))
        && runtime.getView().getBlock(block.getBlockId()) != null;
  }

  private @Nullable DirectoryComparison findWaitingNode(long storageId) {
    return storageId == change.request().getStorageId()
        ? change
        : waitingNodes.findNode(storageId).orElse(null);
  }

  private CompletableFuture<ListReplicasResponse> listReplicas(
      NodeView node, ListReplicasRequest.Builder request) {
    Optional<String> waitingAddress =
        Optional.ofNullable(findWaitingNode(node.getStorageId()))
            .map(waiting -> waiting.request().getAddress());
    return runtime
        .getContext()
        .getRpcClient()
        .call(
            waitingAddress.orElse(node.getAddress()),
            StorageMethods.LIST_REPLICAS,
            request
                .setAuthority(runtime.getContext().createAuthority(node.getStorageId()))
                .setAllowUnregistered(waitingAddress.isPresent())
                .build(),
            QUERY_TIMEOUT);
  }

  private ChainFsException createRefusal(BlockRecord block) {
    String path = runtime.getView().findBlockPath(block);
    return new ChainFsException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "the new directories at %s lack blockId=%d of %s, and no other holder among %s has confirmed it. Mount the disks and start those nodes. If its replicas are lost for good, repeat with --accept-data-loss"
            .formatted(
                change.request().getAddress(),
                block.getBlockId(),
                path == null ? "a file in the trash or an unfinished upload" : path,
                block.getReplicasList().stream()
                    .map(replica -> registry.findNode(replica.getStorageId()))
                    .toList()));
  }
}
