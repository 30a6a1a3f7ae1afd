package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open chain in one rack returns to two racks, in a cluster with two racks of three nodes. */
class RackScenarioTest extends Scenario {
  private static final Duration MOVE_DURATION = Duration.ofSeconds(20);

  private final List<StorageHost> firstRack = listHosts("rack-0");
  private final List<StorageHost> secondRack = listHosts("rack-1");

  RackScenarioTest() {
    super(new ClusterOptions().setRackCount(2));
    file.writeAndFlush(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsSurviveTheLossOfTheRackThatWasTheOnlyOneForAWhile(boolean flushing) {
    List<ScenarioFile> logs =
        IntStream.range(0, 50)
            .mapToObj(index -> new ScenarioFile(cluster, "log-" + index))
            .toList();
    secondRack.forEach(StorageHost::crash);
    logs.forEach(log -> log.writeAndFlush(1000));
    secondRack.forEach(StorageHost::start);

    for (int second = 0; second < MOVE_DURATION.toSeconds(); second++) {
      if (flushing) {
        logs.forEach(log -> log.writeAndFlush(10));
      }
      simulation.runFor(Duration.ofSeconds(1));
    }

    firstRack.forEach(StorageHost::crash);
    assertThat(logs).map(ScenarioFile::verifyContent).containsOnly(flushing ? 1200 : 1000);
  }

  @Test
  void chainMovesAfterARebuildHasKeptAMemberThatChangedItsRack() {
    List<StorageHost> chain = file.locateChain();
    List<StorageHost> others =
        cluster.getStorageHosts().stream().filter(host -> !chain.contains(host)).toList();
    others.forEach(StorageHost::crash);
    chain.forEach(member -> member.moveTo(member.getName(), "moved"));
    file.writeAndFlush(1000);
    assertThat(file.locateChain()).containsExactlyInAnyOrderElementsOf(chain);

    others.forEach(StorageHost::start);
    simulation.runFor(MOVE_DURATION);

    chain.forEach(StorageHost::crash);
    assertThat(file.verifyContent()).isEqualTo(2000);
  }

  @Test
  void movesBackOffWhileTheOtherRackAnswersOnlyTheLeader() {
    for (StorageHost host : secondRack) {
      network.partition(host.getName(), file.getClient().getName());
      firstRack.forEach(peer -> network.partition(host.getName(), peer.getName()));
    }
    for (int second = 0; second < 600; second++) {
      file.writeAndFlush(10);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(simulation.await(cluster.getDefaultClient().locateBlocks(file.getPath())))
        .hasSizeLessThan(25);
  }

  private List<StorageHost> listHosts(String rack) {
    return cluster.getStorageHosts().stream().filter(host -> host.getRack().equals(rack)).toList();
  }
}
