package io.chainfs.metadata.service.deletion;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.message.UnfencedDeletion;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.context.ServingLoopContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stops the writers of deleted files. A file in the trash gets a lease recovery, which keeps its
 * flushed bytes. Any other loses its replicas.
 */
public final class WriterFencer {
  private static final int PAGE_SIZE = 256;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final ServingLoopContext context;
  private final MetadataState state;
  private final LeaderServices leader;

  /** The next or running attempt for each deletion ID, or the one that has succeeded. */
  private final Map<Long, CompletableFuture<Void>> attempts = new HashMap<>();

  public WriterFencer(ServingLoopContext context, MetadataState state, LeaderServices leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
    state
        .getUnfencedDeletions()
        .attachLeader(deletion -> scheduleAttempt(deletion, listWriters(deletion), Duration.ZERO));
  }

  /** Completes once no writer of the deletion can complete another flush, or fails for now. */
  CompletableFuture<Void> awaitFence(long deletionId) {
    return attempts.getOrDefault(deletionId, completedFuture(null));
  }

  public void close() {
    state.getUnfencedDeletions().detachLeader();
  }

  /** Runs during the deletion, because the next command may take the files out of the trash. */
  private List<OpenFile> listWriters(UnfencedDeletion deletion) {
    if (deletion.getFileId() == UnfencedDeletions.ALL_FILES) {
      return state.listOpenFilesInTrash(UnfencedDeletions.ALL_FILES);
    }
    // A stored deletion's ID is a stamp, so a later leader can tell which leases followed it.
    long id = deletion.getDeletionId();
    return UnfencedDeletions.listInodeIds(deletion).stream()
        .flatMap(inodeId -> state.listOpenFiles(inodeId).stream())
        .distinct()
        .filter(file -> file.getLeaseEpoch() < id || file.getRecoveryStamp() != 0)
        .toList();
  }

  private void scheduleAttempt(UnfencedDeletion deletion, List<OpenFile> writers, Duration delay) {
    CompletableFuture<Void> attempt = new CompletableFuture<>();
    attempts.put(deletion.getDeletionId(), attempt);
    context
        .getEventLoop()
        .sleep(delay)
        .thenCompose(
            due ->
                context.isClosed()
                    ? completedFuture(null)
                    : fenceWriters(deletion.getFileId(), writers))
        .whenComplete(
            (fenced, error) -> {
              if (context.isClosed()) {
                return;
              }
              if (error == null) {
                attempt.complete(null);
                finishDeletion(deletion);
              } else {
                scheduleAttempt(deletion, writers, RETRY_DELAY);
                attempt.completeExceptionally(error);
              }
            });
  }

  private void finishDeletion(UnfencedDeletion deletion) {
    long id = deletion.getDeletionId();
    context
        .propose(Command.newBuilder().setFinishDeletion(id).build(), RequestClass.NAMESPACE)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                attempts.remove(id);
              } else if (!context.isClosed()) {
                context.getEventLoop().schedule(RETRY_DELAY, () -> finishDeletion(deletion));
              }
            });
  }

  private CompletableFuture<Void> fenceWriters(long deletedFileId, List<OpenFile> writers) {
    if (deletedFileId == UnfencedDeletions.DISCARDED_HISTORY) {
      return leader.fenceDiscardedHistory();
    }
    List<OpenFile> files =
        writers.stream().filter(file -> state.getPath(file.getFileId()) != null).toList();
    return startRecoveries(files, 0)
        .thenCompose(started -> leader.awaitFences(files))
        // A purge may have ended those recoveries before their fences.
        .thenCompose(fenced -> revokeLeases(deletedFileId))
        .thenCompose(
            revoked ->
                deletedFileId == UnfencedDeletions.ALL_FILES
                    ? fenceInodes(state.listRevokedFileIds())
                    : fenceBlocks(deletedFileId, 0));
  }

  private CompletableFuture<Void> fenceInodes(List<Long> deletedFileIds) {
    int count = Math.min(deletedFileIds.size(), PAGE_SIZE);
    return count == 0
        ? completedFuture(null)
        : CompletableFuture.allOf(
                deletedFileIds.subList(0, count).stream()
                    .map(fileId -> fenceBlocks(fileId, 0))
                    .toArray(CompletableFuture<?>[]::new))
            .thenCompose(
                fenced -> fenceInodes(deletedFileIds.subList(count, deletedFileIds.size())));
  }

  private CompletableFuture<Void> startRecoveries(List<OpenFile> files, int startIndex) {
    int endIndex = startIndex;
    List<CompletableFuture<?>> page = new ArrayList<>();
    while (endIndex < files.size() && page.size() < PAGE_SIZE) {
      OpenFile file = files.get(endIndex++);
      OpenFile current = state.getOpenFiles().get(file.getFileId());
      if (current != null && current.getRecoveryStamp() == 0) {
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
