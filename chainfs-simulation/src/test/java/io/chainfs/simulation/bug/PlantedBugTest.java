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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlantedBugTest {
  private static final List<Long> SEEDS =
      LongStream.rangeClosed(1, SeedRunner.CI_SEED_COUNT).boxed().toList();
  private static final Set<String> POWER_LOSSES = Set.of("power loss of many hosts");
  private static final Set<String> DISK_ROLLBACKS = Set.of("disk rollback", "unreported rollback");

  @Test
  void ackBeforeSyncLosesFlushedBytes() {
    assertDetectedByRareSeed(AckBeforeSync::new, Durability.class, 895, POWER_LOSSES);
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
    assertDetectedByRareSeed(
        AbsentReplicaTreatedAsEmpty::new, Visibility.class, 1067, DISK_ROLLBACKS);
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
    assertViolated(SEEDS, seed -> new SeededRun(seed, bugFactory.get()), expectedInvariant);
  }

  /**
   * Searches the same seeds with all faults, in another order: {@code knownSeed}, which a change of
   * the traffic can invalidate, and then those with the largest share of {@code faultNames}.
   */
  private static void assertDetectedByRareSeed(
      Supplier<PlantedBug> bugFactory,
      Class<?> expectedInvariant,
      long knownSeed,
      Set<String> faultNames) {
    LongFunction<SeededRun> runFactory = seed -> new SeededRun(seed, bugFactory.get());
    assertThat(SEEDS).contains(knownSeed);
    if (findOutcome(runFactory.apply(knownSeed), expectedInvariant)
        .filter(Violation.class::isInstance)
        .isPresent()) {
      return;
    }
    Map<Long, Double> probabilities =
        SEEDS.parallelStream()
            .collect(
                Collectors.toMap(
                    seed -> seed,
                    seed -> runFactory.apply(seed).computeFaultProbability(faultNames)));
    assertViolated(
        SEEDS.stream()
            .sorted(Comparator.comparing(probabilities::get, Comparator.reverseOrder()))
            .toList(),
        runFactory,
        expectedInvariant);
  }

  /** For a violation that is rare among all faults, or that another invariant usually precedes. */
  private static void assertDetected(
      Supplier<PlantedBug> bugFactory, Class<?> expectedInvariant, Set<String> faultNames) {
    assertViolated(
        SEEDS,
        seed -> new SeededRun(seed, bugFactory.get()).restrictRun(faultNames, expectedInvariant),
        expectedInvariant);
  }

  /**
   * The first of {@code seeds} that violates the invariant or throws something else decides, so the
   * result does not depend on the number of cores.
   */
  private static void assertViolated(
      List<Long> seeds, LongFunction<SeededRun> runFactory, Class<?> expectedInvariant) {
    AtomicInteger nextIndex = new AtomicInteger();
    NavigableMap<Integer, Throwable> outcomes = new ConcurrentSkipListMap<>();
    Runnable worker =
        () -> {
          for (int index;
              outcomes.isEmpty() && (index = nextIndex.getAndIncrement()) < seeds.size(); ) {
            int seedIndex = index;
            findOutcome(runFactory.apply(seeds.get(index)), expectedInvariant)
                .ifPresent(outcome -> outcomes.put(seedIndex, outcome));
          }
        };
    IntStream.rangeClosed(0, ForkJoinPool.getCommonPoolParallelism())
        .parallel()
        .forEach(index -> worker.run());
    assertThat(outcomes).as("a seed violates %s", expectedInvariant.getSimpleName()).isNotEmpty();
    assertThat(outcomes.firstEntry().getValue())
        .as("seed=%d", seeds.get(outcomes.firstKey()))
        .isInstanceOf(Violation.class);
  }

  /** Returns the expected violation, or an error that is no violation. */
  private static Optional<Throwable> findOutcome(SeededRun run, Class<?> expectedInvariant) {
    try {
      run.run();
      return Optional.empty();
    } catch (Violation violation) {
      return violation.getInvariant() == expectedInvariant
          ? Optional.of(violation)
          : Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      return Optional.of(e);
    }
  }
}
