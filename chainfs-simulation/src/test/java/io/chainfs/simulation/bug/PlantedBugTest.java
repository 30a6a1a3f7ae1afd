package io.chainfs.simulation.bug;

import io.chainfs.simulation.SeedRunner;
import io.chainfs.simulation.SeededRun;
import io.chainfs.simulation.invariant.Durability;
import io.chainfs.simulation.invariant.NoStaleReplicas;
import io.chainfs.simulation.invariant.SingleWriter;
import io.chainfs.simulation.invariant.ThreeCopies;
import io.chainfs.simulation.invariant.Violation;
import io.chainfs.simulation.invariant.Visibility;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class PlantedBugTest {
  private static final Logger LOG = LoggerFactory.getLogger(PlantedBugTest.class);

  @Test
  void ackBeforeSyncLosesFlushedBytes() {
    assertDetected(AckBeforeSync::new, Durability.class);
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
  void absentReplicaTreatedAsEmptyShortensReads() {
    assertDetected(AbsentReplicaTreatedAsEmpty::new, Visibility.class);
  }

  @Test
  void flushBeforePipelineCommitBreaksThreeCopies() {
    assertDetected(FlushBeforePipelineCommit::new, ThreeCopies.class);
  }

  private static void assertDetected(Supplier<PlantedBug> bugFactory, Class<?> expectedInvariant) {
    for (long seed = 1; seed <= SeedRunner.CI_SEED_COUNT; seed++) {
      PlantedBug bug = bugFactory.get();
      try {
        new SeededRun(seed, bug).run();
      } catch (Violation violation) {
        LOG.info(
            "{} with seed={}: {}", bug.getClass().getSimpleName(), seed, violation.getMessage());
        if (violation.getInvariant() == expectedInvariant) {
          return;
        }
      }
    }
    throw new AssertionError("no seed violates " + expectedInvariant.getSimpleName());
  }
}
