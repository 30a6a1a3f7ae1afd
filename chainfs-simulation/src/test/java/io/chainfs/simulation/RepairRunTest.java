package io.chainfs.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.chainfs.protocol.VersionRange;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RepairRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("repairSeedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void closedFileStaysRedundant(long seed) {
    assertThatCode(new RepairRun(seed, VersionRange.FEATURE_LEVELS.max())::run)
        .as("seed=%d", seed)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void closedFileStaysRedundantBeforeFinalization(long seed) {
    assertThatCode(new RepairRun(seed, 4)::run).as("seed=%d", seed).doesNotThrowAnyException();
  }
}
