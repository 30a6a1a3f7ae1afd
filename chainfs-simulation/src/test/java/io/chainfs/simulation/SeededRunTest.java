package io.chainfs.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.bug.PlantedBug;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeededRunTest {

  @Test
  void promisesHoldAndEveryRecoveryPathIsReached() throws Exception {
    SeedRunner runner = new SeedRunner(1, SeedRunner.CI_SEED_COUNT);

    runner.runSeeds(SeedRunner.getDefaultThreadCount());

    assertThat(runner.listFailures()).isEmpty();
    assertThat(runner.getCoverage().getCounts().keySet())
        .containsAll(Stream.of(RecoveryPath.values()).map(RecoveryPath::getEventName).toList());
  }

  @Test
  void sameSeedReplaysEveryFrameAtTheSameTime() {
    List<Long> trafficHashes = computeTrafficHashes();
    assertThat(computeTrafficHashes()).isEqualTo(trafficHashes).doesNotHaveDuplicates();
  }

  private static List<Long> computeTrafficHashes() {
    return LongStream.rangeClosed(1, 50)
        .mapToObj(
            seed -> {
              SeededRun run = new SeededRun(seed, PlantedBug.NONE);
              run.run();
              return run.getTrafficHash();
            })
        .toList();
  }
}
