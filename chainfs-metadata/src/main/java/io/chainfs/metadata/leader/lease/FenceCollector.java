package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.lease.FenceEvidence.Status;
import io.chainfs.metadata.leader.lease.LengthRule.Decided;
import io.chainfs.metadata.leader.lease.LengthRule.Reason;
import io.chainfs.metadata.leader.lease.LengthRule.Waiting;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.ReplicaLength;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fences the committed members of one open block, and collects the evidence for its length. */
final class FenceCollector {
  /** How long working members may take after the first answer before they are replaced. */
  static final long GRACE_MILLIS = 250;

  /** After this time, followers also relay the fence to members that the leader cannot call. */
  private static final long RELAY_DELAY_MILLIS = 1000;

  private static final long RETRY_DELAY_MILLIS = 200;

  /** The calls to one member. A change of its record starts them anew. */
  private static final class MemberCalls {
    final Node node;
    final ReplicaRecord replica;
    boolean serving = true;

    boolean fencing;
    long nextFenceMillis;
    @Nullable ReplicaLength fenceAnswer;
    @Nullable ChainFsException fenceError;
    long fenceAnswerMillis;

    boolean checking;
    boolean checked;

    /** The proof of a loss, or the seal of a member that cannot be fenced. */
    @Nullable ReplicaLength checkAnswer;

    MemberCalls(Node node, ReplicaRecord replica) {
      this.node = node;
      this.replica = replica;
    }

    boolean isValid() {
      return replica.getState() == ReplicaState.REPLICA_VALID;
    }

    /** Returns whether the node has answered that it has no trusted replica. */
    boolean hasRefused() {
      return fenceError != null
          && (fenceError.getCode() == ErrorCode.REPLICA_UNKNOWN
              || fenceError.getCode() == ErrorCode.STALE_REPLICA);
    }
  }

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final BlockRecord block;
  private final long recoveryStamp;
  private final long startMillis;
  private final Runnable answerListener;
  private final MemberQueries queries;
  private List<MemberCalls> members = List.of();

  FenceCollector(
      RecoveryContext context, BlockRecord block, long recoveryStamp, Runnable answerListener) {
    this.context = context;
    this.block = block;
    this.recoveryStamp = recoveryStamp;
    this.answerListener = answerListener;
    runtime = context.runtime();
    startMillis = runtime.getTimeMillis();
    queries = new MemberQueries(context);
  }

  BlockRecord getBlock() {
    return block;
  }

  /** Discards answers that are no longer usable, and calls the members that have not answered. */
  void callMembers() {
    BlockRecord current = requireNonNull(runtime.getView().getBlock(block.getBlockId()));
    members = current.getReplicasList().stream().map(this::getOrCreateCalls).toList();
    streamValidMembers().forEach(this::updateFence);
    if (decideLength() instanceof Waiting waiting && waiting.reason() != Reason.GRACE) {
      waiting.awaitedMembers().stream()
          .map(this::getCalls)
          .filter(member -> !member.isValid() || member.fenceError != null)
          .forEach(this::checkLoss);
    }
  }

  LengthRule.Decision decideLength() {
    long nowMillis = runtime.getTimeMillis();
    return LengthRule.decide(
        new FenceEvidence(
            members.stream().map(this::assessMember).toList(),
            members.stream()
                .anyMatch(
                    member ->
                        member.fenceAnswer != null
                            && nowMillis - member.fenceAnswerMillis >= GRACE_MILLIS)));
  }

  /** An ack needs all members, so one that is fenced, restarted or damaged stops the chain. */
  boolean isChainStopped() {
    return streamValidMembers().findAny().isEmpty()
        || members.stream().anyMatch(MemberCalls::hasRefused)
        || !(decideLength() instanceof Waiting waiting && waiting.reason() == Reason.NO_ANSWER);
  }

  /**
   * Returns whether a member that took no part in a decision by uncertain members alone has
   * returned. It may hold bytes that they have silently lost.
   */
  boolean hasReturnedMember(Decided decision) {
    if (decision.isCertain()) {
      return false;
    }
    BlockRecord current = runtime.getView().getBlock(block.getBlockId());
    List<ReplicaRecord> knownReplicas = members.stream().map(member -> member.replica).toList();
    List<MemberCalls> decidingMembers = decision.answers().stream().map(this::getCalls).toList();
    return (current != null && !knownReplicas.containsAll(Blocks.getValidReplicas(current)))
        || streamValidMembers()
            .filter(member -> !decidingMembers.contains(member))
            .anyMatch(
                member ->
                    member.fenceAnswer != null || (!member.serving && member.node.isServing()));
  }

  ReplicaRecord getReplica(FenceEvidence.Member member) {
    return getCalls(member).replica;
  }

  Node getNode(FenceEvidence.Member member) {
    return getCalls(member).node;
  }

  List<Node> listUnfencedNodes() {
    return streamValidMembers()
        .filter(member -> member.fenceAnswer == null)
        .map(member -> member.node)
        .toList();
  }

  String describeWait(Waiting waiting) {
    return MemberQueries.describeWait(block, waiting, member -> describeMember(getCalls(member)));
  }

  private String describeMember(MemberCalls member) {
    return member.fenceError != null && member.node.isReachable()
        ? "%s (%s)".formatted(member.node.getAddress(), member.fenceError.toResponse().getMessage())
        : queries.describeMember(member.replica);
  }

  private FenceEvidence.Member assessMember(MemberCalls member) {
    long replicaId = member.replica.getReplicaId();
    ReplicaLength answer = member.fenceAnswer;
    if (answer != null) {
      return FenceEvidence.Member.fromAnswer(replicaId, answer, block.getLength());
    }
    answer = member.checkAnswer;
    if (answer != null && answer.getLost()) {
      return FenceEvidence.Member.fromAnswer(replicaId, answer, block.getLength());
    }
    // A failed check is repeated before each decision, so only the first one delays it.
    if (member.checking && !member.checked) {
      return FenceEvidence.Member.withoutLength(replicaId, Status.CHECKING);
    }
    if (!queries.mayHoldFlushedBytes(member.replica)) {
      return FenceEvidence.Member.withoutLength(replicaId, Status.EXCLUDED);
    }
    if (answer != null) {
      return new FenceEvidence.Member(
          replicaId,
          Status.SEALED_UNFENCED,
          answer.getLength(),
          /* certain= */ false,
          /* sealed= */ true);
    }

    boolean pending = member.isValid() && member.fenceError == null && member.node.isResponsive();
    return FenceEvidence.Member.withoutLength(replicaId, pending ? Status.PENDING : Status.SILENT);
  }

  private void updateFence(MemberCalls member) {
    long nowMillis = runtime.getTimeMillis();
    member.serving = member.node.isServing();
    boolean relayed =
        nowMillis - startMillis >= RELAY_DELAY_MILLIS
            ? member.node.isRunningButUnreachable()
            : context.registry().needsRelay(member.node);
    if (member.fenceAnswer != null) {
      if (!member.node.isReachable() && !relayed) {
        member.fenceAnswer = null;
      }
    } else if ((member.serving || relayed)
        && !member.fencing
        && nowMillis >= member.nextFenceMillis) {
      fenceMember(member);
    }
  }

  private void fenceMember(MemberCalls member) {
    member.fencing = true;
    FenceReplicaRequest.Builder request =
        FenceReplicaRequest.newBuilder()
            .setReplicaId(member.replica.getReplicaId())
            .setCommittedStamp(block.getStamp())
            .setCommittedLength(block.getLength())
            .setRecoveryStamp(recoveryStamp);
    runtime.handleResult(
        context.nodeClient().fenceReplica(member.node, request),
        answer -> finishFence(member, answer, null),
        error -> finishFence(member, null, error));
  }

  private void finishFence(
      MemberCalls member, @Nullable ReplicaLength answer, @Nullable ChainFsException error) {
    member.fencing = false;
    member.fenceAnswer = answer;
    member.fenceError = error;
    member.fenceAnswerMillis = runtime.getTimeMillis();
    member.nextFenceMillis = member.fenceAnswerMillis + RETRY_DELAY_MILLIS;
    // The last answer, or a poll after the grace period, decides.
    if (members.stream().noneMatch(other -> other.fencing && other.node.isResponsive())) {
      answerListener.run();
    }
  }

  private void checkLoss(MemberCalls member) {
    if (member.checking || !queries.canQuery(member.replica)) {
      return;
    }
    member.checking = true;
    queries
        .queryMember(block, member.replica)
        .thenAccept(
            answer -> {
              member.checking = false;
              member.checked = true;
              answer
                  .filter(check -> check.getLost() || check.getSealed())
                  .ifPresent(check -> member.checkAnswer = check);
            });
  }

  private Stream<MemberCalls> streamValidMembers() {
    return members.stream().filter(MemberCalls::isValid);
  }

  private MemberCalls getOrCreateCalls(ReplicaRecord replica) {
    return members.stream()
        .filter(member -> member.replica.equals(replica))
        .findFirst()
        .orElseGet(() -> new MemberCalls(context.registry().getNode(replica), replica));
  }

  private MemberCalls getCalls(FenceEvidence.Member evidence) {
    return members.stream()
        .filter(member -> member.replica.getReplicaId() == evidence.replicaId())
        .findFirst()
        .orElseThrow();
  }
}
