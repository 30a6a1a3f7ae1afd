package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryBurstScenarioTest extends Scenario {
  private final List<ScenarioFile> logs =
      IntStream.range(0, 200).mapToObj(index -> new ScenarioFile(cluster, "log" + index)).toList();
  private final StorageHost secondHost = cluster.getStorageHosts().get(1);

  @Test
  void lateWritersLeaveAFrozenNodeAsFastAsTheFirst() {
    flushLogs(logs, Duration.ofSeconds(1));
    secondHost.pause();
    flushLogs(logs.subList(0, 170), Duration.ofSeconds(1));
    flushLogs(logs, Duration.ofSeconds(1));
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(secondHost);
  }

  @Test
  void shortPauseAfterABurstEvictsNoOtherNode() {
    pauseSecondHostAfterRecovery();
    List<List<StorageHost>> healthyMembers =
        logs.stream()
            .map(
                log -> log.locateChain().stream().filter(host -> !host.equals(secondHost)).toList())
            .toList();
    simulation.schedule(Duration.ofMillis(900), secondHost::resume);

    flushLogs(logs, Duration.ofMillis(900));

    assertThat(logs)
        .zipSatisfy(
            healthyMembers, (log, members) -> assertThat(log.locateChain()).containsAll(members));
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  void frozenNodeIsStillReplaced() {
    pauseSecondHostAfterRecovery();
    flushLogs(logs, Duration.ofSeconds(5));
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(secondHost);
    logs.forEach(ScenarioFile::closeAndVerify);
  }

  private void pauseSecondHostAfterRecovery() {
    flushLogs(logs, Duration.ofSeconds(1));
    cluster.getStorageHosts().get(0).crash();
    flushLogs(logs, Duration.ofSeconds(1));
    secondHost.pause();
  }

  private void flushLogs(List<ScenarioFile> files, Duration timeout) {
    List<CompletableFuture<Long>> flushes =
        files.stream().map(log -> log.startFlush(1000)).toList();
    simulation.runUntil(() -> flushes.stream().allMatch(CompletableFuture::isDone), timeout);
  }
}
