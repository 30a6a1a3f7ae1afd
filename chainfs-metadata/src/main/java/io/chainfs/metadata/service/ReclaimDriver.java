package io.chainfs.metadata.service;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.message.Empty;
import java.util.concurrent.CompletableFuture;

/** Proposes reclaim steps while deleted inodes remain, and has their writers fenced. */
final class ReclaimDriver {
  private static final Command RECLAIM =
      Command.newBuilder().setReclaim(Empty.getDefaultInstance()).build();

  private final LeaderContext context;
  private final MetadataState state;
  private final Leader leader;

  /** Steps whose command or fencing has not finished. */
  private final PendingFutures activeSteps = new PendingFutures();

  private boolean backgroundStepProposed;

  ReclaimDriver(LeaderContext context, MetadataState state, Leader leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
  }

  /** Keeps one background step in the log. Called after every applied entry. */
  void continueReclaim() {
    if (!backgroundStepProposed && state.hasReclaimWork()) {
      backgroundStepProposed = true;
      proposeStep(RequestClass.BACKGROUND)
          .whenComplete((result, error) -> backgroundStepProposed = false);
    }
  }

  /** Completes once no writer of a file that the command deleted can complete another flush. */
  CompletableFuture<Void> awaitFencing(CommandResult deleteResult) {
    CompletableFuture<Void> fenced = fenceBlocks(deleteResult);
    return deleteResult.getRevocationPending()
        ? CompletableFuture.allOf(fenced, revokeRemainingLeases())
        : fenced;
  }

  private CompletableFuture<Void> revokeRemainingLeases() {
    if (state.hasDeletedOpenFiles()) {
      return proposeStep(RequestClass.BULK).thenCompose(result -> revokeRemainingLeases());
    }
    return activeSteps.awaitAll();
  }

  private CompletableFuture<CommandResult> proposeStep(RequestClass requestClass) {
    CompletableFuture<CommandResult> applied = context.propose(RECLAIM, requestClass);
    activeSteps.add(applied.thenCompose(this::fenceBlocks));
    return applied;
  }

  private CompletableFuture<Void> fenceBlocks(CommandResult result) {
    return result.getBlocksCount() == 0
        ? CompletableFuture.completedFuture(null)
        : leader.fenceDeletedBlocks(result.getBlocksList());
  }
}
