package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannedReplacementScenarioTest extends Scenario {
  private static final int MAX_MOVING_CHAIN_COUNT = 32;

  @Test
  void decommissionFinishesBesideAFileThatWasNeverFlushed() {
    List<ScenarioFile> unflushedFiles =
        IntStream.range(0, 12)
            .mapToObj(index -> new ScenarioFile(cluster, "unflushed" + index))
            .toList();
    DecommissionNodeRequest request =
        DecommissionNodeRequest.newBuilder()
            .setNode(cluster.getStorageHosts().get(0).getAddress())
            .build();
    Supplier<NodeState> decommissionNode =
        () ->
            simulation
                .await(
                    cluster
                        .getDefaultClient()
                        .getClient()
                        .call(AdminMethods.DECOMMISSION_NODE, request))
                .getState();
    assertThat(decommissionNode.get()).isEqualTo(NodeState.NODE_DECOMMISSIONING);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(decommissionNode.get()).isEqualTo(NodeState.NODE_DECOMMISSIONED);
    unflushedFiles.forEach(log -> log.writeAndFlush(1000));
    assertThat(unflushedFiles)
        .flatMap(ScenarioFile::locateChain)
        .doesNotContain(cluster.getStorageHosts().get(0));
    unflushedFiles.forEach(ScenarioFile::closeAndVerify);
  }

  @Test
  void fewChainsMoveAtATimeAndPausedWritersDoNotBlockTheOthers() {
    List<ScenarioFile> logs =
        IntStream.range(0, 160)
            .mapToObj(index -> new ScenarioFile(cluster, "log" + index))
            .toList();
    logs.forEach(log -> log.writeAndFlush(20_000));
    StorageHost leaving = logs.get(0).locateChain().get(1);
    List<ScenarioFile> affectedLogs =
        logs.stream().filter(log -> log.locateChain().contains(leaving)).toList();
    assertThat(affectedLogs).hasSizeGreaterThan(2 * MAX_MOVING_CHAIN_COUNT);

    Set<String> pausedClientNames = new HashSet<>();
    for (ScenarioFile log : affectedLogs) {
      String clientName = log.getClient().getName();
      interceptOnce(
          frame ->
              frame.isRequest(NamespaceMethods.ALLOCATE_PIPELINE)
                  && frame.getSource().equals(clientName)
                  && pausedClientNames.size() < MAX_MOVING_CHAIN_COUNT,
          frame -> {
            pausedClientNames.add(clientName);
            log.getClient().pause();
          });
    }
    leaving.drain();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(pausedClientNames).hasSize(MAX_MOVING_CHAIN_COUNT);
    assertThat(affectedLogs).allMatch(log -> log.locateChain().contains(leaving));

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(affectedLogs)
        .filteredOn(log -> log.locateChain().contains(leaving))
        .map(log -> log.getClient().getName())
        .containsExactlyInAnyOrderElementsOf(pausedClientNames);

    affectedLogs.forEach(log -> log.getClient().resume());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(leaving);
    logs.forEach(ScenarioFile::closeAndVerify);
  }
}
