package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.MemberConfirmation;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.message.AllocatePipelineCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Closes a file only once three running members hold its last block, for a client before 0.4.0.
 * Such a client cannot change its chain after a rejected seal, so the leader rebuilds the block
 * under its lease. The file stays open until then, so a retry at any leader repeats the check.
 */
public final class CloseRebuilder {
  private final RecoveryContext context;
  private final MemberConfirmation confirmation;

  /** A retry joins the running attempt, because its allocation would supersede that one's stamp. */
  private final Map<Command, CompletableFuture<CommandResult>> attempts = new HashMap<>();

  public CloseRebuilder(RecoveryContext context, MemberConfirmation confirmation) {
    this.context = context;
    this.confirmation = confirmation;
  }

  /** Proposes {@code close}, which seals {@code block} under its committed stamp. */
  public CompletableFuture<CommandResult> closeFile(BlockRecord block, Command close) {
    CompletableFuture<CommandResult> attempt = attempts.get(close);
    if (attempt == null) {
      attempt =
          prepareClose(block, close)
              .exceptionallyCompose(
                  error -> CompletableFuture.failedFuture(createRetryableError(block, error)))
              .thenCompose(prepared -> context.runtime().propose(prepared, RequestClass.NAMESPACE));
      attempts.put(close, attempt);
      attempt.whenComplete((result, error) -> attempts.remove(close));
    }
    return attempt;
  }

  private CompletableFuture<Command.Builder> prepareClose(BlockRecord block, Command close) {
    long length = close.getCommit().getBlock().getLength();
    List<ReplicaRecord> members = Blocks.getValidReplicas(block);
    List<Long> suspectIds = new ArrayList<>();
    List<CompletableFuture<?>> queries = new ArrayList<>();
    for (ReplicaRecord member : members) {
      queries.add(
          confirmation
              .queryStoredLength(block, member, length)
              .thenAccept(
                  confirmed -> {
                    if (!confirmed) {
                      suspectIds.add(member.getStorageId());
                      context.liveness().suspectNode(context.registry().getNode(member));
                    }
                  }));
    }
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            answered ->
                members.size() - suspectIds.size() == Limits.REPLICA_COUNT
                    ? CompletableFuture.completedFuture(close.toBuilder())
                    : allocatePipeline(block.getBlockId(), close, suspectIds)
                        .thenCompose(result -> rebuildBlock(result.getPipeline(), close)));
  }

  private CompletableFuture<CommandResult> allocatePipeline(
      long blockId, Command close, List<Long> suspectIds) {
    AllocatePipelineRequest request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(close.getCommit().getHandle())
            .setBlockIndex(close.getCommit().getBlock().getBlockIndex())
            .setAckedLength(close.getCommit().getBlock().getLength())
            .addAllSuspectStorageIds(suspectIds)
            .build();
    AllocatePipelineCommand.Builder allocation =
        AllocatePipelineCommand.newBuilder().setRequest(request);
    try {
      BlockRecord block = context.runtime().getView().getBlock(blockId);
      for (Node node : context.planner().choosePipeline(block, request.getAckedLength(), request)) {
        allocation.addStorageIds(node.getStorageId());
      }
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
    return context
        .runtime()
        .propose(
            Command.newBuilder().setCaller(close.getCaller()).setAllocatePipeline(allocation),
            RequestClass.RECOVERY);
  }

  /** Completes with {@code close} under the stamp of {@code pipeline}. */
  private CompletableFuture<Command.Builder> rebuildBlock(Pipeline pipeline, Command close) {
    Command.Builder rebuiltClose = close.toBuilder();
    BlockCommit.Builder commit =
        rebuiltClose.getCommitBuilder().getBlockBuilder().setStamp(pipeline.getStamp());
    CopyReplicaRequest.Builder copy =
        CopyReplicaRequest.newBuilder()
            .setBlockId(pipeline.getBlockId())
            .setLength(commit.getLength())
            .addAllSources(pipeline.getSourcesList());
    List<ReplicaLocation> newMembers = new ArrayList<>(pipeline.getMembersList());
    newMembers.removeAll(pipeline.getSourcesList());
    // The second round copies no byte. Each member confirms the length and adopts the new stamp.
    return copyReplicas(newMembers, copy.setStamp(pipeline.getCommittedStamp()))
        .thenCompose(
            copied -> copyReplicas(pipeline.getMembersList(), copy.setStamp(pipeline.getStamp())))
        .thenApply(confirmed -> rebuiltClose);
  }

  private CompletableFuture<Void> copyReplicas(
      List<ReplicaLocation> targets, CopyReplicaRequest.Builder request) {
    List<CompletableFuture<?>> copies = new ArrayList<>();
    for (ReplicaLocation target : targets) {
      Node node = requireNonNull(context.registry().findNode(target.getStorageId()));
      copies.add(
          context.nodeClient().copyReplica(node, request.setReplicaId(target.getReplicaId())));
    }
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new));
  }

  /** The client repeats a call that fails with {@code UNAVAILABLE} until its write timeout. */
  private static ChainFsException createRetryableError(BlockRecord block, Throwable cause) {
    return new ChainFsException(
        ErrorCode.UNAVAILABLE,
        "blockId=%d needs %d running members before its file closes: %s"
            .formatted(
                block.getBlockId(),
                Limits.REPLICA_COUNT,
                ChainFsException.from(cause).getMessage()),
        cause);
  }
}
