package io.chainfs.metadata.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stops the writers of deleted files. A file in the trash gets a lease recovery, which keeps its
 * flushed bytes. Any other loses its replicas.
 */
final class WriterFencer {
  /** Selects all entries of the trash. */
  static final long TRASH_ID = Namespace.NO_PARENT_ID;

  private static final int PAGE_SIZE = 256;

  private final LeaderContext context;
  private final MetadataState state;
  private final Leader leader;

  WriterFencer(LeaderContext context, MetadataState state, Leader leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
  }

  /** Completes once no writer at or below the deleted inode can complete another flush. */
  CompletableFuture<Void> fenceWriters(long deletedFileId) {
    List<OpenFile> files = state.listOpenFilesInTrash(deletedFileId);
    return startRecoveries(files, 0)
        .thenCompose(started -> leader.awaitFences(files))
        // A purge may have ended those recoveries before their fences.
        .thenCompose(fenced -> revokeLeases(deletedFileId))
        .thenCompose(revoked -> fenceBlocks(deletedFileId, 0));
  }

  /** Covers the deletions whose client has not repeated its call to this leader. */
  CompletableFuture<Void> recoverLeasesInTrash() {
    return startRecoveries(state.listOpenFilesInTrash(TRASH_ID), 0);
  }

  private CompletableFuture<Void> startRecoveries(List<OpenFile> files, int startIndex) {
    int endIndex = startIndex;
    List<CompletableFuture<?>> page = new ArrayList<>();
    while (endIndex < files.size() && page.size() < PAGE_SIZE) {
      OpenFile file = files.get(endIndex++);
      if (file.getRecoveryStamp() == 0) {
        page.add(startRecovery(file));
      }
    }
    int nextIndex = endIndex;
    return page.isEmpty()
        ? completedFuture(null)
        : CompletableFuture.allOf(page.toArray(CompletableFuture<?>[]::new))
            .thenCompose(started -> startRecoveries(files, nextIndex));
  }

  private CompletableFuture<?> startRecovery(OpenFile file) {
    WriterHandle.Builder handle =
        WriterHandle.newBuilder().setFileId(file.getFileId()).setLeaseEpoch(file.getLeaseEpoch());
    Command.Builder command =
        Command.newBuilder().setStartRecovery(StartRecoveryCommand.newBuilder().setHandle(handle));
    return context
        .propose(command.build(), RequestClass.BULK)
        .exceptionallyCompose(
            error ->
                ChainFsException.from(error).getCode() == ErrorCode.LEASE_LOST
                    ? completedFuture(CommandResult.getDefaultInstance())
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Void> revokeLeases(long deletedFileId) {
    return state.containsDeletedOpenFiles(deletedFileId)
        ? context
            .propose(ReclaimDriver.RECLAIM, RequestClass.BULK)
            .thenCompose(step -> revokeLeases(deletedFileId))
        : completedFuture(null);
  }

  private CompletableFuture<Void> fenceBlocks(long deletedFileId, long startAfterBlockId) {
    List<BlockRecord> page = state.listRevokedBlocks(deletedFileId, startAfterBlockId, PAGE_SIZE);
    if (page.isEmpty()) {
      return completedFuture(null);
    }
    long lastBlockId = page.get(page.size() - 1).getBlockId();
    return leader
        .fenceDeletedBlocks(page)
        .thenCompose(fenced -> fenceBlocks(deletedFileId, lastBlockId));
  }
}
