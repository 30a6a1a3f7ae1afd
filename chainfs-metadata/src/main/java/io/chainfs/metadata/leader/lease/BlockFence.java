package io.chainfs.metadata.leader.lease;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fences the committed members of one open block, and decides when their answers give a length. */
final class BlockFence {
  /** A valid member that is fenced and durably holds {@code length} bytes. */
  record FencedReplica(
      Node node, ReplicaRecord replica, long length, boolean restarted, boolean sealed) {}

  /** How long working members may take after the first answer before they are replaced. */
  static final long GRACE_MILLIS = 250;

  /** How long a member must be unreachable before restarted members alone decide the length. */
  private static final long ROLLBACK_WAIT_MILLIS = 10_000;

  private static final long RETRY_DELAY_MILLIS = 200;

  private static final class Member {
    final Node node;
    final ReplicaRecord replica;
    @Nullable FencedReplica answer;
    @Nullable ChainFsException error;
    boolean calling;
    boolean serving = true;
    long nextCallMillis;

    /** When the answer arrived or, without one, when the wait for it began. */
    long sinceMillis;

    Member(Node node, ReplicaRecord replica, long sinceMillis) {
      this.node = node;
      this.replica = replica;
      this.sinceMillis = sinceMillis;
    }

    /** Returns whether the node has answered that it has no trusted replica. */
    boolean hasRefused() {
      return error != null
          && (error.getCode() == ErrorCode.REPLICA_UNKNOWN
              || error.getCode() == ErrorCode.STALE_REPLICA);
    }
  }

  private final RecoveryContext context;
  private final LeaderRuntime runtime;
  private final BlockRecord block;
  private final long recoveryStamp;
  private final Runnable answerListener;
  private final List<Member> members = new ArrayList<>();

  // The members that cannot be asked, and when their number last grew.
  private int unavailableCount;
  private long unavailableSinceMillis;

  BlockFence(
      RecoveryContext context, BlockRecord block, long recoveryStamp, Runnable answerListener) {
    this.context = context;
    this.block = block;
    this.recoveryStamp = recoveryStamp;
    this.answerListener = answerListener;
    runtime = context.runtime();
  }

  BlockRecord getBlock() {
    return block;
  }

  /** Discards answers that are no longer usable, and calls the members that have not answered. */
  void fenceMembers() {
    BlockRecord current = requireNonNull(runtime.getView().getBlock(block.getBlockId()));
    List<ReplicaRecord> currentReplicas = Blocks.getValidReplicas(current);
    members.removeIf(member -> !currentReplicas.contains(member.replica));
    long nowMillis = runtime.getTimeMillis();
    int previousCount = unavailableCount;
    unavailableCount = Blocks.countUnavailableMembers(current);
    if (unavailableCount > previousCount) {
      unavailableSinceMillis = nowMillis;
    }
    for (ReplicaRecord replica : currentReplicas) {
      if (members.stream().noneMatch(member -> member.replica.equals(replica))) {
        members.add(new Member(context.registry().getNode(replica), replica, nowMillis));
      }
    }
    for (Member member : members) {
      if (member.answer == null && !member.serving && member.node.isServing()) {
        // A member that returns gets the full wait, however long the recovery has been pending.
        member.sinceMillis = nowMillis;
      }
      member.serving = member.node.isServing();
      if (member.answer != null && !member.node.isReachable()) {
        member.answer = null;
        member.sinceMillis = nowMillis;
      } else if (member.answer == null && !member.node.isServing()) {
        member.sinceMillis = nowMillis - member.node.getUnreachableMillis();
      } else if (member.answer == null && !member.calling && nowMillis >= member.nextCallMillis) {
        fenceMember(member);
      }
    }
  }

  /** An ack needs all members, so one that is fenced or has lost its replica stops the chain. */
  boolean isChainStopped() {
    return members.isEmpty()
        || members.stream().anyMatch(member -> member.answer != null || member.hasRefused());
  }

  /** Returns whether the longest answer covers every flushed byte and no other is worth a wait. */
  boolean isDecided() {
    List<FencedReplica> answers = listAnswers();
    if (answers.isEmpty()) {
      return false;
    }
    long nowMillis = runtime.getTimeMillis();
    Stream<Member> awaited = streamUnanswered().filter(member -> !member.hasRefused());
    if (answers.stream().allMatch(FencedReplica::restarted)) {
      if (unavailableCount > 0 && nowMillis - unavailableSinceMillis < ROLLBACK_WAIT_MILLIS) {
        return false;
      }
      // After a shared outage, the other members are likely to follow the first one that returns.
      long uptimeMillis =
          answers.stream().mapToLong(answer -> answer.node().getUptimeMillis()).max().orElseThrow();
      return awaited.allMatch(
          member -> Math.min(uptimeMillis, nowMillis - member.sinceMillis) >= ROLLBACK_WAIT_MILLIS);
    }
    return members.stream()
            .anyMatch(
                member -> member.answer != null && nowMillis - member.sinceMillis >= GRACE_MILLIS)
        || awaited.noneMatch(member -> member.error == null && member.node.isResponsive());
  }

  /**
   * Returns whether a member that took no part in a decision by restarted members alone has
   * returned. It may hold bytes that they have silently lost.
   */
  boolean hasReturnedMember(List<FencedReplica> decidingAnswers) {
    return decidingAnswers.stream().allMatch(FencedReplica::restarted)
        && (hasRevalidatedMember()
            || members.stream()
                .filter(
                    member ->
                        decidingAnswers.stream()
                            .noneMatch(answer -> answer.node().equals(member.node)))
                .anyMatch(
                    member ->
                        member.answer != null || (!member.serving && member.node.isReachable())));
  }

  private boolean hasRevalidatedMember() {
    BlockRecord current = runtime.getView().getBlock(block.getBlockId());
    return current != null
        && !members.stream()
            .map(member -> member.replica)
            .toList()
            .containsAll(Blocks.getValidReplicas(current));
  }

  /** Returns the answers in chain order. */
  List<FencedReplica> listAnswers() {
    return members.stream().map(member -> member.answer).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the answered lengths that cover every flushed byte, longest first. A restarted member
   * may have silently lost bytes, so a shorter length needs a member that has not restarted.
   */
  List<Long> listSafeLengths() {
    List<FencedReplica> answers = listAnswers();
    // A member is sealed only if a history that a restore discarded has decided the length already.
    FencedReplica longest =
        Collections.max(
            answers,
            Comparator.comparing(FencedReplica::sealed).thenComparingLong(FencedReplica::length));
    long minLength =
        answers.stream()
            .filter(answer -> !longest.sealed() && !answer.restarted())
            .mapToLong(FencedReplica::length)
            .reduce(longest.length(), Math::min);
    return answers.stream()
        .map(FencedReplica::length)
        .filter(length -> length >= minLength && length <= longest.length())
        .distinct()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  List<Node> listUnansweredNodes() {
    return streamUnanswered().map(member -> member.node).toList();
  }

  String describeWait() {
    if (members.isEmpty()) {
      return "blockId=%d has no valid replica: all members lost or damaged it"
          .formatted(block.getBlockId());
    }
    if (streamUnanswered().findAny().isEmpty()) {
      return "blockId=%d waits for unavailableReplicaCount=%d"
          .formatted(block.getBlockId(), unavailableCount);
    }
    return "blockId=%d needs an answer from %s"
        .formatted(
            block.getBlockId(),
            streamUnanswered().map(BlockFence::describeMember).collect(Collectors.joining(" or ")));
  }

  private Stream<Member> streamUnanswered() {
    return members.stream().filter(member -> member.answer == null);
  }

  private static String describeMember(Member member) {
    String status = member.error == null ? "no response" : member.error.toResponse().getMessage();
    return "%s (%s)"
        .formatted(member.node.getAddress(), member.node.isReachable() ? status : "unreachable");
  }

  private void fenceMember(Member member) {
    member.calling = true;
    FenceReplicaRequest.Builder request =
        FenceReplicaRequest.newBuilder()
            .setReplicaId(member.replica.getReplicaId())
            .setCommittedStamp(block.getStamp())
            .setCommittedLength(block.getLength())
            .setRecoveryStamp(recoveryStamp);
    runtime.handleResult(
        context.nodeClient().fenceReplica(member.node, request),
        response -> {
          member.answer =
              new FencedReplica(
                  member.node,
                  member.replica,
                  response.getLength(),
                  response.getRestarted(),
                  response.getSealed());
          member.sinceMillis = runtime.getTimeMillis();
          finishCall(member, null);
        },
        error -> finishCall(member, error));
  }

  private void finishCall(Member member, @Nullable ChainFsException error) {
    member.calling = false;
    member.error = error;
    member.nextCallMillis = runtime.getTimeMillis() + RETRY_DELAY_MILLIS;
    // The last answer, or a poll after the grace period, decides.
    if (members.stream().noneMatch(other -> other.calling && other.node.isResponsive())) {
      answerListener.run();
    }
  }
}
