package io.chainfs.metadata.leader.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.lease.FenceEvidence.Member;
import io.chainfs.metadata.leader.lease.FenceEvidence.Status;
import io.chainfs.metadata.leader.lease.LengthRule.Decided;
import io.chainfs.metadata.leader.lease.LengthRule.Waiting;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Checks the rule on all evidence for three members with three distinct lengths. */
class LengthRuleTest {
  private static final int MAX_LENGTH = 3;
  private static final Set<Status> UNKNOWN =
      EnumSet.of(Status.PENDING, Status.CHECKING, Status.SILENT);
  private static final List<FenceEvidence> ALL_EVIDENCE = listAllEvidence();

  @Test
  void everyDecidedLengthCoversEveryPossibleFlush() {
    forEachDecision(
        (evidence, decided) -> {
          long flushedLength = getMaxFlushedLength(evidence);
          assertThat(decided.flushBound()).as("%s", evidence).isGreaterThanOrEqualTo(flushedLength);
          assertThat(decided.lengths())
              .as("%s", evidence)
              .isNotEmpty()
              .allMatch(length -> length >= flushedLength);
        });
  }

  @Test
  void aSourceHoldsEveryDecidedLength() {
    forEachDecision(
        (evidence, decided) ->
            assertThat(decided.sources())
                .as("%s", evidence)
                .anyMatch(source -> source.length() >= decided.lengths().get(0)));
  }

  @Test
  void anIntactSealIsTheOnlyLength() {
    forEachDecision(
        (evidence, decided) ->
            evidence.listMembers(Status.INTACT).stream()
                .filter(Member::sealed)
                .forEach(
                    seal ->
                        assertThat(decided.lengths())
                            .as("%s", evidence)
                            .containsExactly(seal.length())));
  }

  @Test
  void damagedMembersAreNotUsedBesideACertainIntactOne() {
    forEachDecision(
        (evidence, decided) ->
            assertThat(
                    decided.usesDamagedMembers()
                        && evidence.listMembers(Status.INTACT).stream().anyMatch(Member::certain))
                .as("%s", evidence)
                .isFalse());
  }

  @Test
  void timeoutDecidesNothingWithoutACertainAnswer() {
    for (FenceEvidence evidence : ALL_EVIDENCE) {
      if (evidence.members().stream().noneMatch(Member::certain)) {
        assertThat(LengthRule.decide(evidence))
            .isEqualTo(
                LengthRule.decide(
                    new FenceEvidence(evidence.members(), /* graceElapsed= */ false)));
      }
    }
  }

  @Test
  void waitNamesAMemberUnlessNoReplicaIsLeft() {
    for (FenceEvidence evidence : ALL_EVIDENCE) {
      if (LengthRule.decide(evidence) instanceof Waiting waiting
          && waiting.awaitedMembers().isEmpty()) {
        assertThat(evidence.members())
            .extracting(Member::status)
            .isSubsetOf(Status.LOST, Status.EXCLUDED);
      }
    }
  }

  @Test
  void certainIntactMemberDecidesAfterTheGrace() {
    for (FenceEvidence evidence : ALL_EVIDENCE) {
      if (evidence.graceElapsed()
          && evidence.listMembers(Status.INTACT).stream().anyMatch(Member::certain)) {
        assertThat(LengthRule.decide(evidence)).as("%s", evidence).isInstanceOf(Decided.class);
      }
    }
  }

  @Test
  void chainOrderDoesNotChangeTheLengths() {
    forEachDecision(
        (evidence, decided) -> {
          List<Member> members = evidence.members();
          List<Member> rotated = List.of(members.get(1), members.get(2), members.get(0));
          assertThat(
                  ((Decided) LengthRule.decide(new FenceEvidence(rotated, evidence.graceElapsed())))
                      .lengths())
              .isEqualTo(decided.lengths());
        });
  }

  /**
   * The model: a certain or sealed member holds every flushed byte, and so does at least one of the
   * three. A member that has not answered may be that one.
   */
  private static long getMaxFlushedLength(FenceEvidence evidence) {
    long survivorLength =
        evidence.members().stream()
            .mapToLong(
                member -> UNKNOWN.contains(member.status()) ? MAX_LENGTH + 1 : member.length())
            .max()
            .orElseThrow();
    return evidence.members().stream()
        .filter(member -> member.certain() || member.sealed())
        .mapToLong(Member::length)
        .reduce(survivorLength, Math::min);
  }

  private static void forEachDecision(BiConsumer<FenceEvidence, Decided> check) {
    int decisionCount = 0;
    for (FenceEvidence evidence : ALL_EVIDENCE) {
      if (LengthRule.decide(evidence) instanceof Decided decided) {
        check.accept(evidence, decided);
        decisionCount++;
      }
    }
    assertThat(decisionCount).isGreaterThan(ALL_EVIDENCE.size() / 2);
  }

  private static List<FenceEvidence> listAllEvidence() {
    List<FenceEvidence> allEvidence = new ArrayList<>();
    for (Member head : listStates(1)) {
      for (Member middle : listStates(2)) {
        for (Member tail : listStates(3)) {
          List<Member> members = List.of(head, middle, tail);
          // A writer sends nothing after the packet that seals a member.
          if (members.stream()
              .filter(Member::sealed)
              .allMatch(
                  seal -> members.stream().allMatch(member -> member.length() <= seal.length()))) {
            allEvidence.add(new FenceEvidence(members, /* graceElapsed= */ false));
            allEvidence.add(new FenceEvidence(members, /* graceElapsed= */ true));
          }
        }
      }
    }
    return allEvidence;
  }

  private static List<Member> listStates(long replicaId) {
    List<Member> states = new ArrayList<>();
    for (Status status :
        List.of(Status.LOST, Status.EXCLUDED, Status.PENDING, Status.CHECKING, Status.SILENT)) {
      states.add(Member.withoutLength(replicaId, status));
    }
    for (long length = 1; length <= MAX_LENGTH; length++) {
      states.add(
          new Member(
              replicaId, Status.SEALED_UNFENCED, length, /* certain= */ false, /* sealed= */ true));
      for (Status status : List.of(Status.INTACT, Status.DAMAGED)) {
        for (int flags = 0; flags < 4; flags++) {
          states.add(new Member(replicaId, status, length, (flags & 1) != 0, (flags & 2) != 0));
        }
      }
    }
    return states;
  }
}
