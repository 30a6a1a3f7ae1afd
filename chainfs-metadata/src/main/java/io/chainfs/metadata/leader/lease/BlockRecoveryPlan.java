package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.lease.FenceEvidence.Member;
import io.chainfs.metadata.leader.lease.FenceEvidence.Status;
import io.chainfs.metadata.leader.lease.LengthRule.Decided;
import io.chainfs.metadata.leader.placement.Constraints;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.AddRecoveryTargetsCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.CopyProgress;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The final length of a fenced block, and the copies that bring three nodes to that length. */
final class BlockRecoveryPlan {
  /** The attempt that runs the plan. */
  interface CopyListener {
    int getAbandonedCopyCount();

    /** Returns whether the copies are no longer needed. */
    boolean hasEnded();

    void onCopyFailed(BlockRecoveryPlan plan, Node target);
  }

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final FenceCollector fence;
  private final BlockRecord block;
  private final long recoveryStamp;
  private final Decided decision;
  private final long length;
  private final long minSafeLength;

  private final List<ReplicaLocation> sources;
  private final List<Node> members;
  private final Map<Node, CopyProgress> runningCopies = new LinkedHashMap<>();

  private BlockRecoveryPlan(
      RecoveryContext context,
      FenceCollector fence,
      Decided decision,
      long recoveryStamp,
      List<Node> suspects,
      long length,
      PeerProber.@Nullable Reachability reachability)
      throws ChainFsException {
    this.context = context;
    this.recoveryStamp = recoveryStamp;
    runtime = context.runtime();
    this.fence = fence;
    this.length = length;
    minSafeLength = Collections.min(decision.lengths());
    block = fence.getBlock();
    this.decision = decision;
    sources =
        decision.sources().stream()
            .map(fence::getReplica)
            .map(runtime.getView()::getLocation)
            .toList();
    List<Node> completeHolders = listCompleteHolders();
    List<Node> excludedNodes = new ArrayList<>(fence.listUnfencedNodes());
    if (reachability != null) {
      context.registry().getNodes().stream()
          .filter(node -> !reachability.isReached(node, completeHolders))
          .forEach(excludedNodes::add);
    }
    members =
        length == 0
            ? List.of()
            : context
                .planner()
                .chooseRecoveryNodes(
                    new Constraints(listHolders(), excludedNodes, suspects, this::hasSpace),
                    completeHolders);
  }

  /**
   * Plans the recovery of a block whose fence is decided, at the longest answer.
   *
   * @param shortest selects the shortest safe length, which has the most sources
   * @param reachability if not null, selects the longest length that three nodes can obtain
   * @throws ChainFsException if fewer than three nodes can hold the block
   */
  static BlockRecoveryPlan create(
      RecoveryContext context,
      FenceCollector fence,
      Decided decision,
      long recoveryStamp,
      List<Node> suspects,
      boolean shortest,
      PeerProber.@Nullable Reachability reachability)
      throws ChainFsException {
    List<Long> safeLengths = decision.lengths();
    List<Long> lengths = shortest ? List.of(Collections.min(safeLengths)) : safeLengths;
    for (long length : reachability == null ? List.<Long>of() : lengths) {
      try {
        return new BlockRecoveryPlan(
            context, fence, decision, recoveryStamp, suspects, length, reachability);
      } catch (ChainFsException e) {
        // A shorter length has more holders. The probes are only a sample, and may be outdated.
      }
    }
    return new BlockRecoveryPlan(
        context, fence, decision, recoveryStamp, suspects, lengths.get(0), null);
  }

  List<Node> listHolders() {
    return decision.answers().stream().map(fence::getNode).toList();
  }

  /** Returns the members that have to copy bytes. */
  List<Node> listTargets() {
    List<Node> completeHolders = listCompleteHolders();
    return members.stream().filter(node -> !completeHolders.contains(node)).toList();
  }

  /** Returns the targets whose copies are running. */
  List<Node> listCopyingNodes() {
    return List.copyOf(runningCopies.keySet());
  }

  /** Returns whether {@code node} holds every flushed byte, and so copies only unflushed ones. */
  boolean holdsSafeLength(Node node) {
    Member answer = findAnswer(node);
    return answer != null && answer.length() >= minSafeLength;
  }

  /** Returns whether another node could now replace a target whose copy is running. */
  boolean hasAlternativeTarget(List<Node> suspects) {
    return !runningCopies.isEmpty()
        && context
            .planner()
            .hasUnsuspectedNode(
                new Constraints(fence.listUnfencedNodes(), members, suspects, this::hasSpace),
                members.stream().filter(node -> !runningCopies.containsKey(node)).toList());
  }

  boolean hasShorterSafeLength() {
    return minSafeLength < length;
  }

  boolean hasSlowCopy() {
    return runningCopies.values().stream().anyMatch(progress -> progress.shouldAbandon(getNanos()));
  }

  private long getNanos() {
    return runtime.getContext().getEventLoop().nanoTime();
  }

  boolean isFeasible(PeerProber.Reachability reachability) {
    List<Node> completeHolders = listCompleteHolders();
    return members.stream().allMatch(node -> reachability.isReached(node, completeHolders));
  }

  private boolean hasSpace(Node node) {
    return node.hasSpace(length);
  }

  private List<Node> listCompleteHolders() {
    return decision.answers().stream()
        .filter(answer -> answer.length() >= length)
        .map(fence::getNode)
        .toList();
  }

  /**
   * Returns whether the file ends with this block. If the block exceeds its recorded capacity, only
   * a sealed replica proves that the writer has filled it.
   */
  boolean isBelowCapacity() {
    return length > block.getCapacity()
        ? decision.answers().stream()
            .noneMatch(answer -> answer.sealed() && answer.length() == length)
        : length < block.getCapacity();
  }

  /** Records the replacements and runs the copies. */
  CompletableFuture<RecoveredBlock> replicateBlock(CopyListener listener) {
    if (!decision.isCertain()) {
      runtime.countEvent(LeaderEvent.LEASE_RECOVERY_FROM_RESTARTED);
    }
    List<Long> targetStorageIds =
        members.stream().filter(node -> findAnswer(node) == null).map(Node::getStorageId).toList();
    if (targetStorageIds.isEmpty()) {
      return copyReplicas(block, listener);
    }

    AddRecoveryTargetsCommand.Builder command =
        AddRecoveryTargetsCommand.newBuilder()
            .setFileId(block.getFileId())
            .setRecoveryStamp(recoveryStamp)
            .setBlockId(block.getBlockId())
            .addAllStorageIds(targetStorageIds);
    return runtime
        .propose(Command.newBuilder().setAddRecoveryTargets(command), RequestClass.RECOVERY)
        .thenCompose(result -> copyReplicas(result.getBlock(), listener));
  }

  private CompletableFuture<RecoveredBlock> copyReplicas(
      BlockRecord blockWithTargets, CopyListener listener) {
    RecoveredBlock.Builder recovered =
        RecoveredBlock.newBuilder().setBlockId(block.getBlockId()).setLength(length);
    List<CompletableFuture<?>> copies = new ArrayList<>();
    for (Node node : members) {
      Member answer = findAnswer(node);
      long replicaId =
          answer == null
              ? getCopyTarget(blockWithTargets, node).getReplicaId()
              : answer.replicaId();
      recovered.addReplicaIds(replicaId);
      if (answer == null || answer.length() < length) {
        runtime.countEvent(
            answer == null
                ? LeaderEvent.LEASE_RECOVERY_REPLICA_REPLACED
                : LeaderEvent.LEASE_RECOVERY_REPLICA_EXTENDED);
        copies.add(copyReplica(node, replicaId, listener));
      }
    }
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(addOperatorHint(ChainFsException.from(error))))
        .thenCompose(
            copied ->
                fence.hasReturnedMember(decision)
                    ? CompletableFuture.failedFuture(
                        new ChainFsException(
                            ErrorCode.STALE_REPLICA,
                            "another member of blockId=%d has returned"
                                .formatted(block.getBlockId())))
                    : CompletableFuture.completedFuture(recovered.build()));
  }

  /** Only an operator can decide that the bytes which a damaged member alone had were unflushed. */
  private ChainFsException addOperatorHint(ChainFsException error) {
    if (error.getCode() != ErrorCode.CHECKSUM_MISMATCH || !decision.usesDamagedMembers()) {
      return error;
    }
    List<Member> longerMembers =
        decision.answers().stream().filter(answer -> answer.length() >= length).toList();
    long remainingLength =
        decision.answers().stream()
            .mapToLong(Member::length)
            .filter(answerLength -> answerLength < length)
            .max()
            .orElse(-1);
    return remainingLength < 0
        ? error
        : new ChainFsException(
            error.getCode(),
            "%s; to give up the bytes from offset=%d, which may have been flushed, run %s"
                .formatted(
                    error.getMessage(),
                    remainingLength,
                    longerMembers.stream()
                        .map(member -> fence.getNode(member).getAddress())
                        .map("'chainfs admin declare-lost %s'"::formatted)
                        .collect(Collectors.joining(" and "))),
            error);
  }

  private CompletableFuture<Void> copyReplica(Node node, long replicaId, CopyListener listener) {
    CopyReplicaRequest.Builder request =
        CopyReplicaRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replicaId)
            .setStamp(recoveryStamp)
            .setLength(length)
            .setSourceStamp(decision.usesDamagedMembers() ? block.getStamp() : 0)
            .addAllSources(sources);
    var progress =
        new CopyProgress(
            CopyProgress.Urgency.RECOVERY, length, listener.getAbandonedCopyCount(), getNanos());
    runningCopies.put(node, progress);
    return context
        .nodeClient()
        .copyReplica(
            node,
            request,
            report -> {
              progress.recordReport(report.getCopiedLength(), report.getThrottled(), getNanos());
              return listener.hasEnded();
            })
        .whenComplete(
            (copied, error) -> {
              runningCopies.remove(node);
              if (error != null) {
                listener.onCopyFailed(this, node);
              }
            });
  }

  /** Returns the fenced member on {@code node}, whose replica stays in the block. */
  private @Nullable Member findAnswer(Node node) {
    return decision.answers().stream()
        .filter(answer -> answer.status() == Status.INTACT && fence.getNode(answer).equals(node))
        .findFirst()
        .orElse(null);
  }

  private static ReplicaRecord getCopyTarget(BlockRecord block, Node node) {
    return block.getReplicasList().stream()
        .filter(
            replica ->
                replica.getStorageId() == node.getStorageId()
                    && replica.getState() == ReplicaState.REPLICA_COPY_TARGET)
        .findFirst()
        .orElseThrow();
  }
}
