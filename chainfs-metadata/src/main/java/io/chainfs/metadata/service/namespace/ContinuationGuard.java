package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.context.Leader;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.command.OpenBlocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A continuation copies nothing, so it is allowed only if the members of the continued block
 * confirm that they run and hold its bytes. Otherwise the writer gets a rebuild.
 */
final class ContinuationGuard {

  private static final int MIN_DAMAGED_SOURCE_COUNT = 2;
  private static final Duration DAMAGE_QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final MetadataState state;
  private final Leader leader;

  ContinuationGuard(LeaderContext context, MetadataState state, Leader leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
  }

  /**
   * Returns the request with {@code may_continue} set only if the members confirm. Fails if none
   * does, so that a pause of all three ends no chain.
   */
  CompletableFuture<AllocatePipelineRequest> checkAllocation(
      Caller caller, AllocatePipelineRequest request) {
    AllocatePipelineRequest.Builder checked =
        request.toBuilder()
            .setMayContinue(request.getMayContinue() || request.getMayContinueIfConfirmed())
            .clearMayContinueIfConfirmed()
            .clearSurvivorsSuffice()
            .clearUseDamagedSources();
    OpenBlocks open = findOpenBlocks(caller, request.getHandle());
    BlockRecord requested = open == null ? null : open.findBlock(request.getBlockIndex());
    if (requested == null || requested.getStamp() == 0) {
      return checkContinuation(open, request, checked);
    }
    return needsDamagedSources(requested, request.getAckedLength())
        .thenCompose(
            damaged ->
                damaged || Blocks.getValidReplicas(requested).isEmpty()
                    ? completedFuture(
                        checked.clearMayContinue().setUseDamagedSources(damaged).build())
                    : checkContinuation(open, request, checked));
  }

  private CompletableFuture<AllocatePipelineRequest> checkContinuation(
      @Nullable OpenBlocks open,
      AllocatePipelineRequest request,
      AllocatePipelineRequest.Builder checked) {
    if (open == null || !open.canContinue(checked.build())) {
      return completedFuture(checked.clearMayContinue().build());
    }
    BlockRecord block = open.blocks().get(0);
    List<CompletableFuture<Boolean>> answers =
        queryMembers(block, Blocks.getValidReplicas(block), request.getAckedLength());
    // The allocation decides which members survive, so only the commit can require those.
    int requiredCount = request.getSurvivorsSuffice() ? 1 : Limits.REPLICA_COUNT;
    return awaitConfirmations(answers, 1)
        .thenCompose(
            available ->
                available || request.hasEarly()
                    ? awaitConfirmations(answers, requiredCount)
                    : awaitLateMember(block, request.getAckedLength())
                        .thenCompose(
                            answered ->
                                awaitConfirmations(
                                    queryMembers(
                                        block,
                                        Blocks.getValidReplicas(block),
                                        request.getAckedLength()),
                                    requiredCount)))
        .thenApply(confirmed -> checked.setMayContinue(confirmed).build());
  }

  /**
   * Returns {@code command}, with a rejection if it commits an unconfirmed continuation or seal.
   */
  CompletableFuture<Command> checkCommit(Command.Builder command, CommitRequest request) {
    if (request.getConfirmMembers()) {
      return checkSeal(command, request);
    }
    BlockCommit commit = request.getBlock();
    long length = commit.getContinuedLength();
    OpenBlocks open = length == 0 ? null : findOpenBlocks(command.getCaller(), request.getHandle());
    BlockRecord pending = open == null ? null : open.continuation();
    if (open == null || pending == null || pending.getPendingStamp() != commit.getStamp()) {
      return completedFuture(command.build());
    }
    BlockRecord block = open.blocks().get(0);
    return (request.getSurvivorsSuffice()
            ? confirmSurvivors(block, pending, length)
            : confirmAllMembers(block, length))
        .thenCompose(
            confirmed ->
                confirmed
                    ? completedFuture(command.build())
                    : rejectCommit(command, block, length));
  }

  private @Nullable BlockRecord findBlock(Caller caller, CommitRequest request) {
    OpenBlocks open = findOpenBlocks(caller, request.getHandle());
    return open == null ? null : open.findBlock(request.getBlock().getBlockIndex());
  }

  /** An idle writer does not notice a member that stops without a connection reset. */
  private CompletableFuture<Command> checkSeal(Command.Builder command, CommitRequest request) {
    BlockRecord block = findBlock(command.getCaller(), request);
    if (block == null) {
      return completedFuture(command.build());
    }
    long length = request.getBlock().getLength();
    List<CompletableFuture<Boolean>> answers =
        Blocks.getValidReplicas(block).stream()
            .map(member -> leader.queryStoredLength(block, member, length))
            .toList();
    return awaitConfirmations(answers, Limits.REPLICA_COUNT)
        .thenApply(
            confirmed -> {
              if (!confirmed) {
                command.setRejection(
                    new ChainFsException(
                            ErrorCode.STALE_REPLICA,
                            "a member of blockId=%d did not confirm length=%d"
                                .formatted(block.getBlockId(), length))
                        .toResponse());
              }
              return command.build();
            });
  }

  /** A late probe is a reason to prefer a rebuild, but does not make the block unavailable. */
  private CompletableFuture<Void> awaitLateMember(BlockRecord block, long length) {
    return awaitLengths(block, length, 1)
        .thenCompose(
            available ->
                available
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(createUnavailableError(block, length)));
  }

  private CompletableFuture<Boolean> awaitLengths(
      BlockRecord block, long length, int requiredCount) {
    return awaitConfirmations(
        Blocks.getValidReplicas(block).stream()
            .map(member -> leader.queryLength(block, member, length))
            .toList(),
        requiredCount);
  }

  /**
   * The writer's next allocation is a rebuild, which needs no confirmation. The rejection goes
   * through the log because an earlier attempt of the call may have succeeded.
   */
  private CompletableFuture<Command> rejectCommit(
      Command.Builder command, BlockRecord block, long length) {
    ChainFsException error =
        new ChainFsException(
            ErrorCode.STALE_REPLICA,
            "a member of blockId=%d did not confirm continuedLength=%d"
                .formatted(block.getBlockId(), length));
    return context
        .propose(
            Command.newBuilder().setForbidContinuation(block.getBlockId()).build(),
            RequestClass.RECOVERY)
        .thenApply(forbidden -> command.setRejection(error.toResponse()).build());
  }

  /** Returns whether no valid member confirms {@code length}, and damaged ones can be sources. */
  private CompletableFuture<Boolean> needsDamagedSources(BlockRecord block, long length) {
    if (Blocks.countUnavailableMembers(block) < MIN_DAMAGED_SOURCE_COUNT) {
      return completedFuture(false);
    }
    return awaitLengths(block, length, 1)
        .thenCompose(available -> available ? completedFuture(false) : confirmDamage(block));
  }

  /** Returns whether enough members are damaged, not just unavailable, to combine their chunks. */
  private CompletableFuture<Boolean> confirmDamage(BlockRecord block) {
    return awaitConfirmations(
        Blocks.listRebuildSources(block, /* useDamagedSources= */ true).stream()
            .map(member -> queryDamage(block, member))
            .toList(),
        MIN_DAMAGED_SOURCE_COUNT);
  }

  private CompletableFuture<Boolean> queryDamage(BlockRecord block, ReplicaRecord member) {
    return context
        .getRpcClient()
        .call(
            context.getView().getLocation(member).getAddress(),
            StorageMethods.GET_REPLICA_LENGTH,
            Blocks.createLossCheck(block, member),
            DAMAGE_QUERY_TIMEOUT)
        .handle((answer, error) -> error == null && answer.getLost());
  }

  private CompletableFuture<Boolean> confirmAllMembers(BlockRecord block, long length) {
    return awaitConfirmations(
        queryMembers(block, Blocks.getValidReplicas(block), length), Limits.REPLICA_COUNT);
  }

  /** Requires every holder that stays in the chain, or any one holder if none stays. */
  private CompletableFuture<Boolean> confirmSurvivors(
      BlockRecord block, BlockRecord continuation, long length) {
    List<ReplicaRecord> holders = Blocks.getValidReplicas(block);
    List<ReplicaRecord> survivors =
        holders.stream()
            .filter(
                holder ->
                    Blocks.findUsableReplica(continuation.getReplicasList(), holder.getStorageId())
                        != null)
            .toList();
    List<ReplicaRecord> members = survivors.isEmpty() ? holders : survivors;
    return awaitConfirmations(queryMembers(block, members, length), Math.max(1, survivors.size()));
  }

  private List<CompletableFuture<Boolean>> queryMembers(
      BlockRecord block, List<ReplicaRecord> members, long length) {
    return members.stream().map(member -> leader.confirmLength(block, member, length)).toList();
  }

  private ChainFsException createUnavailableError(BlockRecord block, long ackedLength) {
    List<String> addresses =
        Blocks.getValidReplicas(block).stream()
            .map(replica -> context.getView().getLocation(replica).getAddress())
            .toList();
    return new ChainFsException(
        ErrorCode.BLOCK_UNAVAILABLE,
        "no member confirms ackedLength=%d of blockId=%d; its valid replicas are on %s"
            .formatted(ackedLength, block.getBlockId(), addresses));
  }

  /** Completes as soon as {@code requiredCount} answers are true, or no longer can be. */
  private static CompletableFuture<Boolean> awaitConfirmations(
      List<CompletableFuture<Boolean>> answers, int requiredCount) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Runnable evaluateAnswers =
        () -> {
          if (answers.stream().filter(answer -> answer.getNow(false)).count() >= requiredCount) {
            result.complete(true);
          } else if (answers.stream().filter(answer -> answer.getNow(true)).count()
              < requiredCount) {
            result.complete(false);
          }
        };
    answers.forEach(answer -> answer.thenRun(evaluateAnswers));
    evaluateAnswers.run();
    return result;
  }

  /** Returns null without the lease, which the command itself then reports. */
  private @Nullable OpenBlocks findOpenBlocks(Caller caller, WriterHandle handle) {
    try {
      return state.loadOpenBlocks(state.requireLease(caller, handle));
    } catch (ChainFsException e) {
      return null;
    }
  }
}
