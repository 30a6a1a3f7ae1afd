package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.lease.FenceEvidence.Member;
import io.chainfs.metadata.leader.lease.FenceEvidence.Status;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which lengths of an open block cover every flushed byte. An ack needs all three members,
 * so each of them has held every such byte:
 *
 * <ol>
 *   <li>One certain answer covers them.
 *   <li>Uncertain answers do so only once no other member can hold more. No timeout replaces an
 *       answer.
 *   <li>Damaged members count only if every intact member is uncertain and shorter.
 * </ol>
 */
final class LengthRule {
  sealed interface Decision {}

  /**
   * The block can be closed.
   *
   * @param lengths those at which it can be closed, longest first
   * @param flushBound no flush has returned beyond this length
   * @param answers the members on which the decision rests, with the length that each can supply
   * @param sources the members from which to copy, in order of preference
   */
  record Decided(List<Long> lengths, long flushBound, List<Member> answers, List<Member> sources)
      implements Decision {
    boolean usesDamagedMembers() {
      return answers.stream().anyMatch(answer -> answer.status() == Status.DAMAGED);
    }

    boolean isCertain() {
      return answers.stream().anyMatch(Member::certain);
    }
  }

  record Waiting(Reason reason, List<Member> awaitedMembers) implements Decision {}

  enum Reason {
    /** No member has a usable answer. An empty list of awaited members means that none will. */
    NO_ANSWER,
    /** Only uncertain members have answered, so every awaited one is needed. */
    UNCERTAIN,
    /** The length is known, but a working member that is left out would have to be replaced. */
    GRACE
  }

  private LengthRule() {}

  static Decision decide(FenceEvidence evidence) {
    List<Member> answers = selectAnswers(evidence);
    List<Member> awaitedMembers =
        evidence.members().stream()
            .filter(member -> mayHaveLongerReplica(member, answers))
            .toList();
    if (answers.isEmpty()) {
      return new Waiting(Reason.NO_ANSWER, awaitedMembers);
    }
    if (answers.stream().noneMatch(Member::certain) && !awaitedMembers.isEmpty()) {
      return new Waiting(Reason.UNCERTAIN, awaitedMembers);
    }
    List<Member> pendingMembers = evidence.listMembers(Status.PENDING);
    if (!pendingMembers.isEmpty() && !evidence.graceElapsed()) {
      return new Waiting(Reason.GRACE, pendingMembers);
    }

    // A seal is final, so it outranks every open replica.
    Member longest =
        Collections.max(
            answers, Comparator.comparing(Member::sealed).thenComparingLong(Member::length));
    long flushBound =
        answers.stream()
            .filter(Member::certain)
            .mapToLong(Member::length)
            .reduce(longest.length(), Math::min);
    long minLength = longest.sealed() ? longest.length() : flushBound;
    List<Long> lengths =
        answers.stream()
            .map(Member::length)
            .filter(length -> length >= minLength && length <= longest.length())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    return new Decided(lengths, flushBound, answers, listSources(evidence, answers));
  }

  private static List<Member> selectAnswers(FenceEvidence evidence) {
    List<Member> intact = evidence.listMembers(Status.INTACT);
    List<Member> damaged = truncateToCertainLength(evidence.listMembers(Status.DAMAGED));
    long damagedLength = damaged.stream().mapToLong(Member::length).max().orElse(0);
    // A running check may find another member with the chunks that these lack.
    boolean needsDamaged =
        evidence.listMembers(Status.CHECKING).isEmpty()
            && intact.stream()
                .allMatch(member -> !member.certain() && member.length() < damagedLength);
    return needsDamaged ? Stream.concat(intact.stream(), damaged.stream()).toList() : intact;
  }

  /** The shortest certain length suffices, and later bytes may have no intact copy. */
  private static List<Member> truncateToCertainLength(List<Member> damaged) {
    List<Member> certain = damaged.stream().filter(Member::certain).toList();
    if (certain.isEmpty()) {
      return damaged;
    }
    long length = certain.stream().mapToLong(Member::length).min().orElseThrow();
    return certain.stream()
        .map(
            member ->
                new Member(
                    member.replicaId(),
                    Status.DAMAGED,
                    length,
                    /* certain= */ true,
                    /* sealed= */ false))
        .toList();
  }

  private static boolean mayHaveLongerReplica(Member member, List<Member> answers) {
    return switch (member.status()) {
      case PENDING, CHECKING, SILENT -> true;
      case SEALED_UNFENCED ->
          answers.stream().allMatch(answer -> answer.length() < member.length());
      case INTACT, DAMAGED, LOST, EXCLUDED -> false;
    };
  }

  /** A shorter or lost member can still supply the chunks that are damaged on a longer one. */
  private static List<Member> listSources(FenceEvidence evidence, List<Member> answers) {
    List<Member> intact = evidence.listMembers(Status.INTACT);
    if (intact.size() == answers.size()) {
      return intact.stream().sorted(Comparator.comparingLong(Member::length).reversed()).toList();
    }
    return Stream.of(Status.INTACT, Status.SEALED_UNFENCED, Status.DAMAGED, Status.LOST)
        .flatMap(status -> evidence.listMembers(status).stream())
        .toList();
  }
}
