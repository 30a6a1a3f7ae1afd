package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SlowDiskRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("slowDiskSeedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyStallOfALogIsBounded(long seed) {
    SlowDiskRun run = new SlowDiskRun(seed);

    assertThat(run.run()).as("longest stall with %s", run).isLessThan(run.getStallLimit());
  }
}
