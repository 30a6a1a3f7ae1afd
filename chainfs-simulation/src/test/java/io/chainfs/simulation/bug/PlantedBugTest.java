package io.chainfs.simulation.bug;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.SeedRunner;
import io.chainfs.simulation.SeededRun;
import io.chainfs.simulation.invariant.Durability;
import io.chainfs.simulation.invariant.Liveness;
import io.chainfs.simulation.invariant.MonotonicLength;
import io.chainfs.simulation.invariant.NoDiscardedFollowerBytes;
import io.chainfs.simulation.invariant.NoStaleReplicas;
import io.chainfs.simulation.invariant.NoUnexpectedErrors;
import io.chainfs.simulation.invariant.NoUnexplainedExits;
import io.chainfs.simulation.invariant.NoUnprovenDamage;
import io.chainfs.simulation.invariant.SingleWriter;
import io.chainfs.simulation.invariant.StandbyContent;
import io.chainfs.simulation.invariant.StandbyIsolation;
import io.chainfs.simulation.invariant.StandbyRecords;
import io.chainfs.simulation.invariant.ThreeCopies;
import io.chainfs.simulation.invariant.Violation;
import io.chainfs.simulation.invariant.Visibility;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlantedBugTest {
  private static final int BATCH_SEED_COUNT = 32;
  private static final Set<String> POWER_LOSSES = Set.of("power loss of many hosts");
  private static final Set<String> DISK_ROLLBACKS = Set.of("disk rollback", "unreported rollback");

  @Test
  void ackBeforeSyncLosesFlushedBytes() {
    assertDetected(AckBeforeSync::new, Durability.class);
    assertDetected(AckBeforeSync::new, NoUnprovenDamage.class);
    assertDetected(AckBeforeSync::new, Durability.class, POWER_LOSSES);
  }

  @Test
  void unsyncedIndexLosesFlushedBytes() {
    assertDetected(IndexNotSynced::new, Liveness.class);
  }

  @Test
  void segmentFreedBeforeRewriteSyncLosesFlushedBytes() {
    assertDetected(SegmentFreedBeforeRewriteSync::new, NoUnprovenDamage.class);
    assertDetected(SegmentFreedBeforeRewriteSync::new, Liveness.class, POWER_LOSSES);
  }

  @Test
  void ackWithTwoMembersBreaksThreeCopies() {
    assertDetected(AckWithTwoMembers::new, ThreeCopies.class);
  }

  @Test
  void fenceLostOnRestartBreaksSingleWriter() {
    assertDetected(FenceLostOnRestart::new, SingleWriter.class);
  }

  @Test
  void acceptedStaleReplicaIsServed() {
    assertDetected(StaleReplicaAccepted::new, NoStaleReplicas.class);
  }

  @Test
  void flushBeforePipelineCommitBreaksThreeCopies() {
    assertDetected(FlushBeforePipelineCommit::new, ThreeCopies.class);
  }

  @Test
  void exitWithoutAFaultIsReported() {
    assertDetected(ExitWithoutFault::new, NoUnexplainedExits.class);
  }

  @Test
  void unrecordedLengthDecreases() {
    assertDetected(UnreplicatedLengthNotRecorded::new, MonotonicLength.class);
  }

  @Test
  void followerOfOneMembersLengthGetsDiscardableBytes() {
    assertDetected(UnreplicatedLengthNotRecorded::new, NoDiscardedFollowerBytes.class);
  }

  @Test
  void rebuildAtTheSurvivorsLengthBreaksThreeCopies() {
    assertDetected(ResumeAtSurvivorsLength::new, ThreeCopies.class);
  }

  @Test
  void blockHiddenDuringAChainChangeShortensReads() {
    assertDetected(ChainChangeBugs.HidesBlock::new, Visibility.class);
  }

  @Test
  void chainChangeAtANegativeLengthIsRefused() {
    assertDetected(ChainChangeBugs.CommitsNegativeLength::new, NoUnexpectedErrors.class);
  }

  @Test
  void absentReplicaTreatedAsEmptyShortensReads() {
    assertDetected(AbsentReplicaTreatedAsEmpty::new, Visibility.class, DISK_ROLLBACKS);
    assertDetected(AbsentReplicaTreatedAsEmpty::new, Visibility.class);
  }

  @Test
  void unavailableReplicaTakenForDamagedIsReported() {
    assertDetected(UnavailableReplicaTakenForDamaged::new, NoUnprovenDamage.class);
  }

  @Test
  void standbyListedForReadersIsReported() {
    assertDetected(StandbyBugs.ListedForReaders::new, StandbyIsolation.class);
  }

  @Test
  void lengthOfAStandbyShortensReads() {
    assertDetected(StandbyBugs.AskedByReaders::new, Visibility.class);
  }

  @Test
  void recoveryAtTheLengthOfAStandbyLosesFlushedBytes() {
    assertDetected(StandbyBugs.AskedByLeaseRecovery::new, Durability.class);
  }

  @Test
  void standbyCountedWithoutItsAckIsReported() {
    assertDetected(StandbyBugs.CountedWithoutAck::new, StandbyIsolation.class);
  }

  @Test
  void batchAppendedTwiceBreaksThePrefix() {
    assertDetected(StandbyBugs.BatchAppendedTwice::new, StandbyContent.class);
  }

  @Test
  void stampRaisedByFollowingIsReported() {
    assertDetected(StandbyBugs.FollowingRaisesStamp::new, StandbyIsolation.class);
  }

  @Test
  void stampKeptByADemotionIsReported() {
    assertDetected(StandbyBugs.DemotionKeepsStamp::new, StandbyIsolation.class);
  }

  @Test
  void standbyLeftBehindIsReported() {
    assertDetected(StandbyBugs.NeverDeleted::new, StandbyRecords.class);
  }

  private static void assertDetected(Supplier<PlantedBug> bugFactory, Class<?> expectedInvariant) {
    assertViolated(seed -> new SeededRun(seed, bugFactory.get()), expectedInvariant);
  }

  /** For a violation that is rare among all faults, or that another invariant usually precedes. */
  private static void assertDetected(
      Supplier<PlantedBug> bugFactory, Class<?> expectedInvariant, Set<String> faultNames) {
    assertViolated(
        seed -> new SeededRun(seed, bugFactory.get()).restrictRun(faultNames, expectedInvariant),
        expectedInvariant);
  }

  /** Completes each batch, so that the result does not depend on the number of cores. */
  private static void assertViolated(
      LongFunction<SeededRun> runFactory, Class<?> expectedInvariant) {
    boolean detected = false;
    for (long start = 1;
        !detected && start <= SeedRunner.CI_SEED_COUNT;
        start += BATCH_SEED_COUNT) {
      detected =
          LongStream.rangeClosed(
                      start, Math.min(start + BATCH_SEED_COUNT - 1, SeedRunner.CI_SEED_COUNT))
                  .parallel()
                  .filter(seed -> violatesInvariant(runFactory.apply(seed), expectedInvariant))
                  .count()
              > 0;
    }
    assertThat(detected).as("a seed violates %s", expectedInvariant.getSimpleName()).isTrue();
  }

  private static boolean violatesInvariant(SeededRun run, Class<?> invariant) {
    try {
      run.run();
      return false;
    } catch (Violation violation) {
      return violation.getInvariant() == invariant;
    }
  }
}
