package io.chainfs.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the model in src/test/promela. */
@Execution(ExecutionMode.CONCURRENT)
class ProtocolModelTest {
  /** After a failure, {@code ./pan -r} in the search's directory prints the counter-example. */
  private static final Path OUTPUT_DIRECTORY = Path.of("target/model");

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // name, bytes, allocations, recoveries, standbys, faults, reader, reduced
    "change,                2, 1, 0, 1, 2, 0, 1",
    "two-changes,           1, 2, 0, 1, 1, 0, 1",
    "recovery,              2, 0, 1, 1, 2, 0, 1",
    "two-recoveries,        1, 0, 2, 0, 1, 0, 1",
    "change-and-recovery,   1, 1, 1, 1, 1, 0, 1",
    "reader,                1, 0, 0, 0, 2, 1, 1",
    "reader-and-change,     1, 1, 0, 1, 1, 1, 1",
    "reader-and-recovery,   1, 0, 1, 0, 1, 1, 1",
    "unreduced-change,      1, 1, 0, 1, 1, 0, 0",
    "unreduced-recovery,    1, 0, 1, 0, 2, 0, 0"
  })
  void promisesHoldInEveryState(
      String name,
      int byteCount,
      int allocationCount,
      int recoveryCount,
      int standbyCount,
      int faultCount,
      int reader,
      int reduced)
      throws Exception {
    String definitions =
        "MAX_LENGTH=%d MAX_ALLOCATIONS=%d MAX_RECOVERIES=%d MAX_STANDBYS=%d MAX_FAULTS=%d READER=%d REDUCED=%d"
            .formatted(
                byteCount,
                allocationCount,
                recoveryCount,
                standbyCount,
                faultCount,
                reader,
                reduced);

    assertNoViolation(name, definitions);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "successor-and-change,   MAX_ALLOCATIONS=1 MAX_RECOVERIES=0",
    "successor-and-recovery, MAX_ALLOCATIONS=0 MAX_RECOVERIES=1"
  })
  void promisesHoldWithASuccessor(String name, String bounds) throws Exception {
    assertNoViolation(name, bounds + " MAX_LENGTH=1 MAX_FAULTS=1 SUCCESSORS=1");
  }

  private static void assertNoViolation(String name, String definitions) throws Exception {
    assertThat(Spin.search(OUTPUT_DIRECTORY.resolve(name), definitions, "-O2"))
        .contains("Full statespace search", "errors: 0")
        .doesNotContain("Search not completed");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "UNCONFIRMED_CONTINUATION,     P5_three_copies,     MAX_RECOVERIES=0 MAX_FAULTS=0",
    "TIMEOUT_DECIDES_LENGTH,       P1_durability,       MAX_ALLOCATIONS=0 MAX_FAULTS=1",
    "FENCE_ACCEPTS_STALE_REPLICA,  P6_stale_replicas,   MAX_ALLOCATIONS=0 MAX_FAULTS=1",
    "ACK_COUNTS_BEFORE_COMMIT,     P1_durability,       MAX_RECOVERIES=0 MAX_FAULTS=0",
    "COMMIT_IGNORES_LEASE_EPOCH,   P3_single_writer,    MAX_FAULTS=0 MAX_STANDBYS=0",
    "FENCE_KEEPS_STREAM,           P1_durability,       MAX_ALLOCATIONS=0 MAX_FAULTS=0",
    "TWO_ACKS_SUFFICE,             P5_three_copies,     MAX_ALLOCATIONS=0 MAX_FAULTS=0",
    "COMMIT_BEFORE_RESEND,         P2_monotonic_length, MAX_RECOVERIES=0 MAX_FAULTS=0 READER=1",
    "CERTAIN_BEFORE_RESEND,        P2_monotonic_length, MAX_RECOVERIES=0 MAX_FAULTS=1 READER=1",
    "PROMOTION_SKIPS_COPY,         P5_three_copies,     MAX_RECOVERIES=0 MAX_FAULTS=0",
    "STANDBY_GIVES_LENGTH,         P1_durability,       MAX_ALLOCATIONS=0 MAX_FAULTS=0",
    "STANDBY_IS_READ,              P2_visibility,       MAX_ALLOCATIONS=0 MAX_FAULTS=0 READER=1",
    "STANDBY_IS_COUNTED,           P1_durability,       MAX_ALLOCATIONS=0 MAX_FAULTS=0",
    "FOLLOWER_SURVIVES_PROMOTION,  P4_prefix,           MAX_RECOVERIES=0 MAX_FAULTS=0",
    "DEMOTION_KEEPS_ID,            P6_stale_replicas,   MAX_RECOVERIES=0 MAX_FAULTS=0",
    "DEMOTION_BEFORE_COMMIT,       P1_durability,       MAX_RECOVERIES=0 MAX_FAULTS=0",
    "DEMOTION_KEEPS_STAMP,         standby_invariant,   MAX_RECOVERIES=0 MAX_FAULTS=0",
    "DELAYED_FOLLOW_RESETS_STAMP,  P1_durability,       MAX_RECOVERIES=0 MAX_FAULTS=0",
    "DEMOTION_IGNORES_TOMBSTONE,   standby_invariant,   MAX_RECOVERIES=0 MAX_FAULTS=0 REDUCED=0",
    "ALLOCATION_KEEPS_SUCCESSOR,   standby_invariant,   MAX_RECOVERIES=0 MAX_FAULTS=0 SUCCESSORS=1",
    "SEAL_KEEPS_STANDBY,           standby_invariant,   MAX_ALLOCATIONS=0 MAX_FAULTS=0"
  })
  void plantedBugViolatesProperty(String bug, String property, String bounds) throws Exception {
    String definitions = "BUG=%s ONLY_PROPERTY=%s %s".formatted(bug, property, bounds);

    assertThat(Spin.search(OUTPUT_DIRECTORY.resolve(bug), definitions, "-O0"))
        .contains("assertion violated ((" + property);
  }
}
