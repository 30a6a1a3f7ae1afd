package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.lease.FenceEvidence.Status;
import io.chainfs.metadata.leader.lease.LengthRule.Decided;
import io.chainfs.metadata.leader.lease.LengthRule.Waiting;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.BlockTokens;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Records the lengths that readers return for open blocks, and checks the uncertain ones first. */
public final class LengthService {
  private final LeaderRuntime runtime;
  private final MemberQueries queries;
  private final LeaseRecoveryService recoveries;

  public LengthService(RecoveryContext context, LeaseRecoveryService recoveries) {
    this.recoveries = recoveries;
    runtime = context.runtime();
    queries = new MemberQueries(context);
  }

  public void registerHandlers() {
    runtime
        .getContext()
        .register(
            NamespaceMethods.RECORD_VISIBLE_LENGTH,
            (peer, request) -> recordLength(request, /* uncertain= */ false));
    runtime
        .getContext()
        .register(
            NamespaceMethods.CONFIRM_LENGTH,
            (peer, request) -> recordLength(request, /* uncertain= */ true));
  }

  /** Completes with a length that covers every flush. Its error names no block and no node. */
  public CompletableFuture<Long> queryFlushedLength(BlockRecord block) {
    long minLength = Math.max(block.getLength(), block.getVisibleLength());
    CompletableFuture<Long> result = new CompletableFuture<>();
    CompletableFuture<Long> longestLength = CompletableFuture.completedFuture(minLength);
    for (ReplicaRecord replica : Blocks.getValidReplicas(block)) {
      CompletableFuture<Long> length =
          queries
              .queryMember(block, replica)
              .thenApply(answer -> answer.filter(member -> !member.getLost()))
              .thenApply(
                  answer -> {
                    long memberLength = answer.map(ReplicaLength::getLength).orElse(0L);
                    if (answer.isPresent() && !answer.get().getRestarted()) {
                      result.complete(Math.max(minLength, memberLength));
                    }
                    return memberLength;
                  });
      longestLength = longestLength.thenCombine(length, Math::max);
    }
    longestLength
        .thenCompose(
            length ->
                result.isDone()
                    ? result
                    : checkLength(block.getBlockId(), length).thenApply(confirmed -> length))
        .whenComplete(
            (length, error) -> {
              if (error == null) {
                result.complete(length);
              } else {
                result.completeExceptionally(
                    new ChainFsException(
                        ErrorCode.BLOCK_UNAVAILABLE,
                        "the storage nodes of a private open file do not report its length"));
              }
            });
    return result;
  }

  private CompletableFuture<Empty> recordLength(
      RecordVisibleLengthRequest request, boolean uncertain) throws ChainFsException {
    long blockId = request.getBlockId();
    new BlockTokens(runtime.getView().getSummary().getTokenKey())
        .verifyLength(blockId, request.getAnswer());
    long length = request.getAnswer().getLength();
    BlockRecord block = runtime.getView().getBlock(blockId);
    if (block != null && isProvisional(block, request.getAnswer())) {
      return refuseAnswer(
          "the lease recovery after the restore has not confirmed length=%d: %s"
              .formatted(length, recoveries.getPendingReason(block.getFileId())));
    }
    Command.Builder command =
        Command.newBuilder()
            .setRecordVisibleLength(
                RecordVisibleLengthRequest.newBuilder()
                    .setBlockId(blockId)
                    .setAnswer(ReplicaLength.newBuilder().setLength(length)));
    CompletableFuture<Void> checked =
        uncertain ? checkLength(blockId, length) : CompletableFuture.completedFuture(null);
    return checked
        .thenCompose(unused -> runtime.propose(command, RequestClass.NAMESPACE))
        .thenCompose(recorded -> checkBlockEnd(blockId, length))
        .thenApply(unused -> Empty.getDefaultInstance());
  }

  /**
   * A replica with the stamp of its restored block may have bytes of a writer that the discarded
   * history has fenced. The lease recovery raises that stamp once it has ruled this out. A restore
   * by release 0.3.0 has started no recovery.
   */
  private boolean isProvisional(BlockRecord block, ReplicaLength answer) {
    OpenFile file = runtime.getView().getOpenFiles().get(block.getFileId());
    return !block.getSealed()
        && file != null
        && file.getRecoveryStamp() != 0
        && Blocks.isRestored(block, runtime.getView().getSummary())
        && answer.getStamp() == block.getStamp();
  }

  /**
   * Refuses bytes beyond a block's end, which a fenced writer may have sent to an unfenced member.
   */
  private CompletableFuture<Void> checkBlockEnd(long blockId, long length) {
    BlockRecord block = runtime.getView().getBlock(blockId);
    boolean discarded =
        block == null
            || (block.getSealed()
                && block.getContinuationStamp() == 0
                && length > block.getLength());
    return discarded ? refuseAnswer(blockId, length) : CompletableFuture.completedFuture(null);
  }

  /** Fails unless fresh answers of the members prove that {@code length} covers every flush. */
  private CompletableFuture<Void> checkLength(long blockId, long length) {
    BlockRecord block = runtime.getView().getBlock(blockId);
    if (block == null || block.getSealed()) {
      return refuseAnswer(blockId, length);
    }
    return collectAnswers(block).thenCompose(answers -> checkAnswers(block, length, answers));
  }

  /**
   * Completes with what the length of an open block waits for, or with an empty string if fresh
   * answers decide it, or if the block is sealed or has changed meanwhile.
   */
  public CompletableFuture<String> findUndecidedReason(long blockId) {
    BlockRecord queriedBlock = runtime.getView().getBlock(blockId);
    // A restored block with sources has no members yet, and its lease recovery reports its wait.
    if (queriedBlock == null
        || queriedBlock.getSealed()
        || queriedBlock.getSourceBlockIdsCount() > 0) {
      return CompletableFuture.completedFuture("");
    }
    return collectAnswers(queriedBlock)
        .thenApply(
            answers ->
                Objects.equals(queriedBlock, runtime.getView().getBlock(blockId))
                        && LengthRule.decide(createEvidence(queriedBlock, answers))
                            instanceof Waiting waiting
                    ? describeWait(queriedBlock, waiting)
                    : "");
  }

  /** Completes with the members' answers by replica ID. */
  private CompletableFuture<Map<Long, ReplicaLength>> collectAnswers(BlockRecord block) {
    Map<Long, ReplicaLength> answersByReplicaId = new HashMap<>();
    return CompletableFuture.allOf(
            block.getReplicasList().stream()
                .filter(queries::mayHoldFlushedBytes)
                .map(replica -> collectAnswer(block, replica, answersByReplicaId))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> answersByReplicaId);
  }

  private CompletableFuture<Void> collectAnswer(
      BlockRecord block, ReplicaRecord replica, Map<Long, ReplicaLength> answersByReplicaId) {
    return queries
        .queryMember(block, replica)
        .thenAccept(
            result ->
                result.ifPresent(answer -> answersByReplicaId.put(replica.getReplicaId(), answer)));
  }

  private CompletableFuture<Void> checkAnswers(
      BlockRecord queriedBlock, long length, Map<Long, ReplicaLength> answersByReplicaId) {
    long blockId = queriedBlock.getBlockId();
    BlockRecord block = runtime.getView().getBlock(blockId);
    if (block == null || block.getSealed() || block.getStamp() != queriedBlock.getStamp()) {
      return refuseAnswer(blockId, length);
    }
    FenceEvidence evidence = createEvidence(block, answersByReplicaId);
    if (evidence.listMembers(Status.INTACT).isEmpty()) {
      return refuseAnswer(blockId, length);
    }
    LengthRule.Decision decision = LengthRule.decide(evidence);
    if (decision instanceof Waiting waiting) {
      runtime.countEvent(LeaderEvent.LENGTH_UNDECIDED);
      return refuseAnswer(describeWait(block, waiting));
    }
    Decided decided = (Decided) decision;
    if (length >= decided.flushBound()) {
      return CompletableFuture.completedFuture(null);
    }
    return decided.usesDamagedMembers()
        ? refuseAnswer(
            "a damaged member of blockId=%d exceeds length=%d, so the block needs a rebuild by its writer or a lease recovery"
                .formatted(blockId, length))
        : refuseAnswer(blockId, length);
  }

  private FenceEvidence createEvidence(
      BlockRecord block, Map<Long, ReplicaLength> answersByReplicaId) {
    return new FenceEvidence(
        block.getReplicasList().stream()
            .filter(
                replica ->
                    answersByReplicaId.containsKey(replica.getReplicaId())
                        || queries.mayHoldFlushedBytes(replica))
            .map(replica -> assessMember(block, replica.getReplicaId(), answersByReplicaId))
            .toList(),
        /* graceElapsed= */ true);
  }

  private String describeWait(BlockRecord block, Waiting waiting) {
    return MemberQueries.describeWait(
        block,
        waiting,
        member -> queries.describeMember(Blocks.getReplica(block, member.replicaId())));
  }

  private static FenceEvidence.Member assessMember(
      BlockRecord block, long replicaId, Map<Long, ReplicaLength> answersByReplicaId) {
    ReplicaLength answer = answersByReplicaId.get(replicaId);
    return answer == null
        ? FenceEvidence.Member.withoutLength(replicaId, Status.SILENT)
        : FenceEvidence.Member.fromAnswer(replicaId, answer, block.getLength());
  }

  private static CompletableFuture<Void> refuseAnswer(long blockId, long length) {
    return refuseAnswer(
        "the current members of blockId=%d do not confirm length=%d".formatted(blockId, length));
  }

  /** Uses the code of a refused signature, on which readers of every release ask again. */
  private static <T> CompletableFuture<T> refuseAnswer(String message) {
    return CompletableFuture.failedFuture(
        new ChainFsException(ErrorCode.PERMISSION_DENIED, message));
  }
}
