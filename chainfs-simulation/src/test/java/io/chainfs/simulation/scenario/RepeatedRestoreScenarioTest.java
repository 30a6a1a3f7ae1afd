package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One backup is restored twice, and no node that saw the first restore answers the second. */
class RepeatedRestoreScenarioTest extends Scenario {
  private final List<StorageHost> firstHosts = cluster.getStorageHosts().subList(0, 3);
  private final List<StorageHost> secondHosts = cluster.getStorageHosts().subList(3, 6);
  private final ScenarioFile current;

  RepeatedRestoreScenarioTest() {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    writeFileAfterRestore(backup, secondHosts, "discarded");
    current = writeFileAfterRestore(backup, firstHosts, "current");
  }

  @Test
  void secondRestoreReissuesNoBlockId() {
    assertThat(secondHosts.get(0).listReplicas().get(0).getBlockId())
        .isNotEqualTo(firstHosts.get(0).listReplicas().get(0).getBlockId());
  }

  @Test
  void returningNodesServeNoDiscardedByteAndKeepTheirReplicas() {
    secondHosts.forEach(StorageHost::crash);
    firstHosts.forEach(StorageHost::start);
    simulation.runFor(REPAIR_DURATION.multipliedBy(3));

    assertThat(firstHosts).allMatch(StorageHost::isReady);
    assertThat(cluster.getDefaultClient().readFile(current.getPath()))
        .satisfies(
            read -> {
              simulation.runUntil(read::isDone);
              if (!read.isCompletedExceptionally()) {
                assertThat(read.join()).isEqualTo(current.getContent(1000));
              }
            });
    assertThat(firstHosts).flatMap(StorageHost::listReplicas).hasSize(3);
    secondHosts.forEach(StorageHost::start);
    current.verifyContent();
  }

  private ScenarioFile writeFileAfterRestore(
      InMemoryKeyValueStore backup, List<StorageHost> lostHosts, String name) {
    lostHosts.forEach(StorageHost::crash);
    cluster.restoreMetadata(backup, lostHosts);
    cluster.getStorageHosts().stream()
        .filter(host -> !lostHosts.contains(host))
        .forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(10));
    ScenarioFile written = new ScenarioFile(cluster, name);
    written.writeAndFlush(1000);
    written.closeAndVerify();
    return written;
  }
}
