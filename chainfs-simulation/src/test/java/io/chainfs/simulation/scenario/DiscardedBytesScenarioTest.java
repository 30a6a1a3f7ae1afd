package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults reach this path only once in about 40,000 seeds, so it is scripted for many seeds.
 */
class DiscardedBytesScenarioTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readerBeyondTheRecoveredLengthFails(long seed) {
    new SeededScenario(new ClusterOptions(), seed).verifyReaderFails(Duration.ofMillis(100));
  }

  /** The writer crashes before it suspects the silent member. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void readerBeyondTheRecoveredLengthFailsWithDefaultSettings(long seed) {
    new SeededScenario(new ClusterOptions(), seed).verifyReaderFails(Duration.ofMillis(25));
  }

  private static final class SeededScenario extends Scenario {
    SeededScenario(ClusterOptions options, long seed) {
      super(options, seed);
    }

    void verifyReaderFails(Duration crashDelay) {
      file.writeAndFlush(1000);
      List<StorageHost> chain = file.locateChain();
      file.startFlush(500);
      holdNextFrame(matchDataPacketTo(chain.get(1)));
      simulation.runFor(crashDelay);
      file.getClient().crash();
      chain.forEach(StorageHost::restart);
      simulation.runUntil(() -> chain.stream().allMatch(StorageHost::isReady));
      var reader = simulation.await(cluster.getDefaultClient().open(file.getPath()));
      assertThat(simulation.await(reader.readToEnd())).hasSize(1500);

      chain.get(0).crash();
      simulation.await(file.startLeaseRecovery());
      assertThat(file.verifyReplicas()).isEqualTo(1000);
      simulation.awaitFailure(reader.getFile().awaitGrowth(1500, Duration.ofSeconds(5)));
    }
  }
}
