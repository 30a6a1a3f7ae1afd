package io.chainfs.metadata.leader.registration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.SurveyNodeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link LastReplicaVerifier} for quarantined replicas. No record names their other
 * holders, so it asks every node.
 *
 * @param waitingNodeFinder returns the change with which a storage ID waits, or null
 */
record QuarantineVerifier(
    LeaderRuntime runtime,
    NodeRegistry registry,
    LongFunction<@Nullable DirectoryComparison> waitingNodeFinder) {
  /** Each page makes every node scan all its replicas. */
  private static final int PAGE_SIZE = 8192;

  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(60);

  /** Fails with {@code BLOCK_UNAVAILABLE} for the first replica whose bytes no node confirms. */
  CompletableFuture<Void> scanReplicas(long storageId, long startAfterReplicaId) {
    List<ReplicaReport> page =
        runtime.getView().listQuarantine(storageId, startAfterReplicaId, PAGE_SIZE).stream()
            .map(QuarantineRecord::getReplica)
            .toList();
    if (page.isEmpty()) {
      return completedFuture(null);
    }
    List<Long> blockIds = page.stream().map(ReplicaReport::getBlockId).distinct().toList();
    return runtime
        .loadBlocks(blockIds)
        .thenCompose(loaded -> findCopies(blockIds))
        .thenCompose(
            copies ->
                page.stream()
                    .filter(
                        replica ->
                            copies.getOrDefault(replica.getBlockId(), List.of()).stream()
                                .noneMatch(copy -> replacesReplica(copy, replica)))
                    .findFirst()
                    .map(replica -> CompletableFuture.<Void>failedFuture(createRefusal(replica)))
                    .orElseGet(
                        () -> scanReplicas(storageId, page.get(page.size() - 1).getReplicaId())));
  }

  /** Returns the intact replicas by block ID. */
  private CompletableFuture<Map<Long, List<ReplicaReport>>> findCopies(List<Long> blockIds) {
    SurveyNodeRequest request = SurveyNodeRequest.newBuilder().addAllBlockIds(blockIds).build();
    List<CompletableFuture<List<ReplicaReport>>> calls =
        registry.getNodes().stream().map(node -> surveyNode(node, request)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            answered ->
                calls.stream()
                    .flatMap(call -> call.join().stream())
                    .collect(Collectors.groupingBy(ReplicaReport::getBlockId)));
  }

  private CompletableFuture<List<ReplicaReport>> surveyNode(Node node, SurveyNodeRequest request) {
    DirectoryComparison waiting = waitingNodeFinder.apply(node.getStorageId());
    if (waiting == null && (!node.isReachable() || NodeTable.needsRegistration(node.getRecord()))) {
      return completedFuture(List.of());
    }
    boolean openReplicasTrusted = waiting == null || !waiting.hasOldJournal();
    return runtime
        .getContext()
        .getRpcClient()
        .call(
            waiting == null ? node.getAddress() : waiting.request().getAddress(),
            StorageMethods.SURVEY_NODE,
            request,
            SURVEY_TIMEOUT)
        .handle(
            (answer, error) ->
                error != null || answer.getHistory().getStorageId() != node.getStorageId()
                    ? List.of()
                    : answer.getReplicasList().stream()
                        .filter(copy -> !copy.getDamaged())
                        .filter(copy -> copy.getSealed() || openReplicasTrusted)
                        .toList());
  }

  /** Returns whether {@code copy} has every flushed byte that {@code replica} may have. */
  private boolean replacesReplica(ReplicaReport copy, ReplicaReport replica) {
    if (copy.getSealed()) {
      // A seal in this history may have been decided without a member that was declared lost.
      return copy.getLength() >= replica.getLength()
          || (!replica.getSealed() && runtime.getView().getBlock(replica.getBlockId()) == null);
    }
    if (replica.getSealed()) {
      return copy.getLength() >= replica.getLength();
    }
    // A standby and an unfinished copy have the stamp 0, as has a record that no report has filled.
    BlockRecord replacement =
        runtime.getView().getBlock(BlockIds.getReplacementId(replica.getBlockId()));
    long minStamp = Math.max(1, replacement == null ? 0 : replacement.getSourceStamp());
    return copy.getStamp() >= Math.max(minStamp, replica.getStamp());
  }

  private ChainFsException createRefusal(ReplicaReport replica) {
    BlockRecord block = runtime.getView().getBlock(replica.getBlockId());
    String reason = "";
    if (runtime.getView().getSummary().hasReversibleRestoreMillis()) {
      reason = ", which the restore or its undo may need";
    } else if (block != null && block.getSealed() && replica.getLength() > block.getLength()) {
      reason = ", which is longer than its block";
    }
    return new ChainFsException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "the new directories lack the quarantined replicaId=%d of blockId=%d%s, and no other holder of its bytes has confirmed it. Mount the disks and start all nodes. If those bytes are lost for good or not needed, repeat with --accept-data-loss"
            .formatted(replica.getReplicaId(), replica.getBlockId(), reason));
  }
}
