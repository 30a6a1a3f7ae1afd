package io.chainfs.metadata.service.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.CreateSnapshotCommand;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Creates one snapshot. A flush never reaches the metadata, so the leader first asks the storage
 * nodes for the length of each open block. A length must cover every flush that returned before the
 * call, and be on all three members, so that no lease recovery shortens it. Writers do not wait.
 */
final class SnapshotCreation {
  /** Covers a chain change, and the lease recovery of a file with one silent member. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** A larger burst of queries delays the flushes on the same loops of the storage nodes. */
  private static final int MAX_CONCURRENT_FILE_COUNT = 32;

  /** The log entry saves an inode for each. */
  private static final int MAX_OPEN_FILE_COUNT = 65_536;

  private final LeaderContext context;
  private final MetadataState state;
  private final LeaderServices leader;
  private final Command.Builder command;
  private final CreateSnapshotCommand.Builder create;
  private final long deadlineNanos;

  SnapshotCreation(
      LeaderContext context, MetadataState state, LeaderServices leader, Command command) {
    this.context = context;
    this.state = state;
    this.leader = leader;
    this.command = command.toBuilder();
    create = command.getCreateSnapshot().toBuilder();
    deadlineNanos = context.getEventLoop().nanoTime() + TIMEOUT.toNanos();
  }

  CompletableFuture<CommandResult> start() {
    if (!FeatureLevel.of(state.getSummary()).allowsSnapshots()) {
      return proposeCommand(); // The refusal names the levels.
    }
    return context
        .awaitReadBarrier(RequestClass.NAMESPACE)
        .thenCompose(
            confirmed -> {
              // A later block has no flush from before the call, so the rounds come to an end.
              create.setStartBlockId(state.getSummary().getLastBlockId());
              return runRound();
            });
  }

  private CompletableFuture<CommandResult> runRound() {
    List<OpenFile> files = listOpenFiles();
    if (files.size() > MAX_OPEN_FILE_COUNT) {
      return rejectCommand(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has %d open files, above the limit of %d for a snapshot"
              .formatted(create.getPath(), files.size(), MAX_OPEN_FILE_COUNT));
    }
    List<OpenFile> pendingFiles = files.stream().filter(this::hasMissingLengths).toList();
    if (pendingFiles.isEmpty()) {
      // The command fails with OVERLOADED if an open file has moved into the tree meanwhile.
      return proposeCommand()
          .exceptionallyCompose(
              error ->
                  ChainFsException.from(error).getCode() == ErrorCode.OVERLOADED && !isOverdue()
                      ? repeatRound()
                      : failedFuture(error));
    }
    if (isOverdue()) {
      return rejectCommand(
          ErrorCode.BLOCK_UNAVAILABLE,
          "no snapshot was created: the flushed length of %d open files, such as %s, was not confirmed within %d s; see 'chainfs admin open-files'"
              .formatted(
                  pendingFiles.size(),
                  state.getPath(pendingFiles.get(0).getFileId()),
                  TIMEOUT.toSeconds()));
    }
    return queryFiles(pendingFiles)
        .thenCompose(
            queried ->
                pendingFiles.stream().anyMatch(this::hasMissingLengths)
                    ? repeatRound()
                    : runRound());
  }

  private CompletableFuture<CommandResult> repeatRound() {
    return context
        .getEventLoop()
        .sleep(RETRY_DELAY)
        .thenCompose(elapsed -> context.awaitReadBarrier(RequestClass.BULK))
        .thenCompose(confirmed -> runRound());
  }

  private List<OpenFile> listOpenFiles() {
    try {
      FileInfo directory = state.getReader().getStatus(command.getCaller(), create.getPath());
      return directory.getDirectory()
          ? state.listOpenFiles(directory.getFileId()).stream()
              .filter(file -> !file.hasStaging())
              .toList()
          : List.of();
    } catch (ChainFsException e) {
      return List.of(); // The command reports the error.
    }
  }

  private boolean hasMissingLengths(OpenFile file) {
    return file.getBlockIdsList().stream()
        .anyMatch(
            id ->
                BlockIds.getOriginalId(id) <= create.getStartBlockId()
                    && !create.containsOpenBlockLengths(id));
  }

  private CompletableFuture<Void> queryFiles(List<OpenFile> files) {
    Iterator<OpenFile> remaining = files.iterator();
    return CompletableFuture.allOf(
        Stream.generate(() -> queryRemainingFiles(remaining, new CompletableFuture<>()))
            .limit(MAX_CONCURRENT_FILE_COUNT)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Queries one file at a time, and completes and returns {@code result} once none remains. */
  private CompletableFuture<Void> queryRemainingFiles(
      Iterator<OpenFile> remaining, CompletableFuture<Void> result) {
    while (remaining.hasNext() && !isOverdue()) {
      OpenFile file = remaining.next();
      CompletableFuture<Void> query = queryBlocks(file.getFileId(), file.getBlockIdsList());
      if (!query.isDone()) {
        query.whenComplete((queried, error) -> queryRemainingFiles(remaining, result));
        return result;
      }
    }
    result.complete(null);
    return result;
  }

  /** Leaves the lengths to a later round if the members prove none, or a recovery decides them. */
  private CompletableFuture<Void> queryBlocks(long fileId, List<Long> blockIds) {
    OpenFile file = state.getOpenFiles().get(fileId);
    BlockRecord block = blockIds.isEmpty() ? null : state.getBlock(blockIds.get(0));
    if (file == null || file.getRecoveryStamp() != 0 || block == null || block.getSealed()) {
      return completedFuture(null);
    }
    List<Long> laterIds = blockIds.subList(1, blockIds.size());
    // No flush returns before the commit of its block's first pipeline.
    return (block.getStamp() == 0
            ? completedFuture(OptionalLong.of(0))
            : leader.queryReplicatedLength(block))
        .thenCompose(
            length -> {
              if (length.isEmpty()) {
                return completedFuture(null);
              }
              create.putOpenBlockLengths(block.getBlockId(), length.getAsLong());
              if (length.getAsLong() == block.getCapacity()) {
                return queryBlocks(fileId, laterIds);
              }
              // A flush waits for all earlier blocks.
              laterIds.forEach(id -> create.putOpenBlockLengths(id, 0));
              return completedFuture(null);
            });
  }

  private boolean isOverdue() {
    return context.getEventLoop().nanoTime() - deadlineNanos >= 0;
  }

  /**
   * The refusal goes through the log, because an earlier attempt of the call may have succeeded.
   */
  private CompletableFuture<CommandResult> rejectCommand(ErrorCode code, String message) {
    create.clearOpenBlockLengths();
    command.setRejection(new ChainFsException(code, message).toResponse());
    return proposeCommand();
  }

  private CompletableFuture<CommandResult> proposeCommand() {
    return context.propose(command.setCreateSnapshot(create).build(), RequestClass.BULK);
  }
}
