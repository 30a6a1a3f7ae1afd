package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members of an open block before an allocation or a seal that depends on them, and keeps
 * the writers of 0.4.0 from continuing a block in a new one.
 */
final class ChainMemberVerifier {

  private static final int MIN_DAMAGED_SOURCE_COUNT = 2;
  private static final Duration DAMAGE_QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final MetadataState state;
  private final LeaderServices leader;

  ChainMemberVerifier(LeaderContext context, MetadataState state, LeaderServices leader) {
    this.context = context;
    this.state = state;
    this.leader = leader;
  }

  /**
   * Returns the request as the log records it. Fails if the writer still has a chain and no member
   * answers, so that a pause of all three ends no chain.
   */
  CompletableFuture<AllocatePipelineRequest> checkAllocation(
      Caller caller, AllocatePipelineRequest request) {
    AllocatePipelineRequest.Builder checked =
        request.toBuilder()
            .clearMayContinue()
            .clearMayContinueIfConfirmed()
            .clearSurvivorsSuffice()
            .clearUseDamagedSources();
    BlockRecord block = findBlock(caller, request.getHandle(), request.getBlockIndex());
    if (block == null || block.getStamp() == 0) {
      return completedFuture(checked.build());
    }
    long length = request.getAckedLength();
    // An early suspicion has been probed, and a planned move follows an ack.
    boolean needsAnswer =
        length > 0
            && !request.getChainEnded()
            && !request.hasEarly()
            && !request.getPlanned()
            && !Blocks.getValidReplicas(block).isEmpty();
    return needsDamagedSources(block, length)
        .thenCompose(
            damaged ->
                damaged || !needsAnswer
                    ? completedFuture(checked.setUseDamagedSources(damaged).build())
                    : requireAnswer(block, length).thenApply(answered -> checked.build()));
  }

  /**
   * Returns {@code command}, with a rejection if it commits an unconfirmed seal, or a continuation
   * that a leader of 0.4.0 has allocated. The writer then allocates a rebuild. A rejection goes
   * through the log because an earlier attempt of the call may have succeeded.
   */
  CompletableFuture<Command> checkCommit(Command.Builder command, CommitRequest request) {
    if (request.getBlock().getContinuedLength() > 0) {
      return completedFuture(
          rejectCommit(command, "release 0.5.0 continues no block in a new one"));
    }
    BlockRecord block =
        request.getConfirmMembers()
            ? findBlock(
                command.getCaller(), request.getHandle(), request.getBlock().getBlockIndex())
            : null;
    return block == null
        ? completedFuture(command.build())
        : checkSeal(command, block, request.getBlock().getLength());
  }

  /** An idle writer does not notice a member that stops without a connection reset. */
  private CompletableFuture<Command> checkSeal(
      Command.Builder command, BlockRecord block, long length) {
    List<CompletableFuture<Boolean>> answers =
        Blocks.getValidReplicas(block).stream()
            .map(member -> leader.confirmDurableLength(block, member, length))
            .toList();
    return awaitConfirmations(answers, Limits.REPLICA_COUNT)
        .thenApply(
            confirmed ->
                confirmed
                    ? command.build()
                    : rejectCommit(
                        command,
                        "a member of blockId=%d did not confirm length=%d"
                            .formatted(block.getBlockId(), length)));
  }

  private CompletableFuture<Void> requireAnswer(BlockRecord block, long length) {
    return awaitAnyLength(block, length)
        .thenCompose(
            available ->
                available
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(createUnavailableError(block, length)));
  }

  private CompletableFuture<Boolean> awaitAnyLength(BlockRecord block, long length) {
    return awaitConfirmations(
        Blocks.getValidReplicas(block).stream()
            .map(member -> leader.confirmLength(block, member, length))
            .toList(),
        1);
  }

  private static Command rejectCommit(Command.Builder command, String message) {
    return command
        .setRejection(new ChainFsException(ErrorCode.STALE_REPLICA, message).toResponse())
        .build();
  }

  /** Returns whether no valid member confirms {@code length}, and damaged ones can be sources. */
  private CompletableFuture<Boolean> needsDamagedSources(BlockRecord block, long length) {
    if (Blocks.countUnavailableMembers(block) < MIN_DAMAGED_SOURCE_COUNT) {
      return completedFuture(false);
    }
    return awaitAnyLength(block, length)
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
  @Nullable BlockRecord findBlock(Caller caller, WriterHandle handle, int blockIndex) {
    try {
      return state.findOpenBlock(state.requireLease(caller, handle), blockIndex);
    } catch (ChainFsException e) {
      return null;
    }
  }
}
