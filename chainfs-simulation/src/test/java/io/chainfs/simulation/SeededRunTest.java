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
    // A fifth of the seeds has only three nodes.
    assertThat(getSeedShare(runner, StandbyCounter.FOLLOWED)).isGreaterThan(0.7);
    assertThat(getSeedShare(runner, StandbyCounter.PROMOTED)).isGreaterThan(0.15);
    assertThat(getSeedShare(runner, StandbyCounter.DEMOTED)).isGreaterThan(0.08);
    assertThat(getSeedShare(runner, StandbyCounter.PROMOTED_AFTER_DEMOTION)).isGreaterThan(0.01);
    assertThat(runner.getCoverage().getCounts())
        .containsKeys("staged append: published", "snapshot: entries compared with the model");
  }

  @Test
  void sameSeedReplaysEveryFrameAtTheSameTime() {
    List<Long> trafficHashes = computeTrafficHashes();
    assertThat(computeTrafficHashes()).isEqualTo(trafficHashes).doesNotHaveDuplicates();
  }

  private static double getSeedShare(SeedRunner runner, String event) {
    return runner.getCoverage().getCounts().getOrDefault(StandbyCounter.getSeedEvent(event), 0L)
        / (double) SeedRunner.CI_SEED_COUNT;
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
