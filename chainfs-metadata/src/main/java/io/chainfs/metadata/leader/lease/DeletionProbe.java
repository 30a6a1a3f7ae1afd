package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Checks before a deletion that its writers can be fenced. Once it is committed, every call that
 * could reveal it waits for that fence. Until then, only the deletion itself waits. The check
 * protects no data, so it passes in case of doubt.
 */
public final class DeletionProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Bounds the time on the serving loop. */
  private static final int MAX_FILE_COUNT = 2048;

  private final RecoveryContext context;
  private final LeaderRuntime runtime;

  /** The storage IDs of each chain of which no member has answered. */
  private final Set<Set<Long>> silentChains = new HashSet<>();

  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private DeletionProbe(RecoveryContext context) {
    this.context = context;
    runtime = context.runtime();
  }

  /** Completes once a member of each open block has answered, or fails with {@code UNAVAILABLE}. */
  public static CompletableFuture<Void> probeChains(
      RecoveryContext context, LeaseRecoveryService recoveries, List<OpenFile> files) {
    DeletionProbe probe = new DeletionProbe(context);
    Set<Long> storageIds = new LinkedHashSet<>();
    files.stream()
        .filter(file -> !file.hasStaging() && !recoveries.isFenced(file.getFileId()))
        .limit(MAX_FILE_COUNT)
        .flatMap(file -> file.getBlockIdsList().stream())
        .forEach(blockId -> storageIds.addAll(probe.addChain(blockId)));
    return probe.start(storageIds);
  }

  /** Returns the storage IDs of the members that could stop the block's writer. */
  private Set<Long> addChain(long blockId) {
    BlockRecord block = runtime.getView().getBlock(blockId);
    if (block == null || Blocks.isRestored(block, runtime.getView().getSummary())) {
      return Set.of();
    }
    Set<Long> storageIds = new LinkedHashSet<>();
    boolean hasValidMember = false;
    for (ReplicaRecord replica : block.getReplicasList()) {
      Node node = context.registry().findNode(replica.getStorageId());
      if (node == null || node.isDeclaredLost() || Blocks.isDeclaredLost(replica)) {
        continue;
      }
      if (node.isRunningButUnreachable()) {
        return Set.of(); // Another metadata member may relay the fence.
      }
      storageIds.add(node.getStorageId());
      hasValidMember |= replica.getState() == ReplicaState.REPLICA_VALID;
    }
    if (block.getStamp() == 0 || !hasValidMember) {
      return Set.of();
    }
    silentChains.add(storageIds);
    return storageIds;
  }

  private CompletableFuture<Void> start(Set<Long> storageIds) {
    if (silentChains.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    EventLoop.Timer timer =
        runtime.schedule(
            TIMEOUT,
            () ->
                result.completeExceptionally(
                    new ChainFsException(
                        ErrorCode.UNAVAILABLE,
                        "the path is not deleted, because no member of chainCount=%d answers to fence its writers; start one, or run 'admin declare-lost' for each that has stopped for good"
                            .formatted(silentChains.size()))));
    storageIds.forEach(this::pingNode);
    return result.thenRun(timer::cancel);
  }

  private void pingNode(long storageId) {
    Node node = context.registry().findNode(storageId);
    if (node == null || result.isDone()) {
      return;
    }
    runtime.handleResult(
        runtime
            .getContext()
            .getRpcClient()
            .call(node.getAddress(), StorageMethods.PING, Empty.getDefaultInstance(), TIMEOUT),
        answer -> recordAnswer(storageId),
        error -> {
          if (error.getCode() == ErrorCode.UNAVAILABLE || error.getCode() == ErrorCode.TIMEOUT) {
            runtime.schedule(RETRY_DELAY, () -> pingNode(storageId));
          } else {
            recordAnswer(storageId);
          }
        });
  }

  private void recordAnswer(long storageId) {
    silentChains.removeIf(chain -> chain.contains(storageId));
    if (silentChains.isEmpty()) {
      result.complete(null);
    }
  }
}
