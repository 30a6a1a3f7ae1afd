package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.server.RestoreSurvey;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.SimulatedRestore;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only clocks order two restores of one backup that share no node. */
class RestoreClockScenarioTest extends Scenario {
  private final List<StorageHost> firstHosts = cluster.getStorageHosts().subList(0, 3);
  private final List<StorageHost> secondHosts = cluster.getStorageHosts().subList(3, 6);

  @Test
  void nodeReturnsIfTheClockHasAdvanced() throws ChainFsException {
    verifyNodeReturns(Duration.ZERO);
  }

  @Test
  void nodeReturnsIfTheClockHasGoneBack() throws ChainFsException {
    verifyNodeReturns(Duration.ofMinutes(10));
  }

  @Test
  void leaderContinuesIfAllClocksHaveGoneBackAndAnotherRestoreAdmitsTheNode()
      throws ChainFsException {
    Duration clockOffset = Duration.ofMinutes(10);
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    firstHosts.forEach(host -> host.getProcess().jumpClock(clockOffset));
    restoreMetadata(backup, secondHosts, clockOffset);
    secondHosts.forEach(StorageHost::start);
    restoreMetadata(backup, firstHosts, Duration.ZERO);

    firstHosts.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(30));
    cluster.getMetadataHosts().forEach(MetadataHost::crash);
    cluster.getMetadataHosts().forEach(MetadataHost::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(firstHosts).noneMatch(StorageHost::isReady);
    ScenarioFile written = new ScenarioFile(cluster, "current");
    written.writeAndFlush(1000);
    written.closeAndVerify();

    restoreMetadata(cluster.backUpMetadata(), List.of(), Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getStorageHosts()).allMatch(StorageHost::isReady);
    written.verifyContent();
  }

  private void verifyNodeReturns(Duration firstClockOffset) throws ChainFsException {
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    restoreMetadata(backup, secondHosts, firstClockOffset);
    secondHosts.forEach(StorageHost::start);
    restoreMetadata(backup, firstHosts, Duration.ZERO);
    assertThat(secondHosts).allMatch(StorageHost::isReady);

    firstHosts.get(0).start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(firstHosts.get(0).isReady()).as("registration of the returning node").isTrue();
    simulation.await(cluster.getDefaultClient().getClient().createDirectories("/restored", 0755));
  }

  private void restoreMetadata(
      InMemoryKeyValueStore backup, List<StorageHost> lostHosts, Duration clockOffset)
      throws ChainFsException {
    cluster.getMetadataHosts().forEach(MetadataHost::crash);
    lostHosts.forEach(StorageHost::crash);
    simulation.runFor(Duration.ofSeconds(5));
    RestoreSurvey.NodeList nodeList =
        new RestoreSurvey.NodeList(
            cluster.getStorageHosts().stream().map(StorageHost::getAddress).toList(),
            lostHosts.stream().map(StorageHost::getAddress).toList(),
            List.of(),
            /* acceptDataLoss= */ true);
    cluster.rollBackMetadata(
        new SimulatedRestore(simulation, cluster.getDefaultClient(), backup)
            .prepareStore(nodeList, clockOffset));
    simulation.runFor(Duration.ofSeconds(10));
  }
}
