package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockedDataDiskScenarioTest extends Scenario {
  BlockedDataDiskScenarioTest() {
    super(
        new ClusterOptions()
            .setSeparateDataDiskCount(1)
            .set("block.size", "1MiB")
            // 256 KiB of records, at one log page for each.
            .set("storage.journal.max.size", "5MiB"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void chainsLeaveBeforeTheLogIsFull(int memberIndex) {
    List<ScenarioFile> logs =
        IntStream.range(0, 12).mapToObj(index -> new ScenarioFile(cluster, "log" + index)).toList();
    logs.forEach(log -> log.writeAndFlush(100));
    StorageHost blocked = logs.get(0).locateChain().get(memberIndex);
    blocked.getDataDisks().get(0).setWritesBlocked(true);

    for (int round = 0; round < 400; round++) {
      for (ScenarioFile log : logs) {
        simulation.runUntil(log.startFlush(200)::isDone, Duration.ofMillis(200));
      }
      simulation.runFor(Duration.ofMillis(40));
    }
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(blocked);
    logs.forEach(ScenarioFile::closeAndVerify);
  }
}
