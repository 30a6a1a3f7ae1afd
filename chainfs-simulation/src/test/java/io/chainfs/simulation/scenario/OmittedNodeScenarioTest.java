package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.server.RestoreSurvey.NodeList;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.MetadataHost;
import io.chainfs.simulation.cluster.SimulatedRestore;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node has joined after the backup, and the operator's list omits it. All others restart. */
class OmittedNodeScenarioTest extends Scenario {
  private final InMemoryKeyValueStore backup = cluster.backUpMetadata();
  private final List<StorageHost> listedHosts = cluster.getStorageHosts();
  private final StorageHost omittedHost = cluster.startCopy(listedHosts.get(0));

  OmittedNodeScenarioTest() {
    omittedHost.wipe();
    omittedHost.start();
    simulation.runUntil(omittedHost::isReady);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.getMetadataHosts().forEach(MetadataHost::crash);
    listedHosts.forEach(StorageHost::losePower);
    listedHosts.forEach(StorageHost::start);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void runningNodeGetsARecord() throws ChainFsException {
    assertThat(restoreState(List.of()).getNode(omittedHost.getStore().getStorageId())).isNotNull();
  }

  @Test
  void silentNodeMustBeNamed() throws ChainFsException {
    omittedHost.crash();

    assertThatThrownBy(() -> restoreState(List.of()))
        .hasMessageContaining(omittedHost.getAddress() + " does not answer");
    assertThat(restoreState(List.of(omittedHost.getAddress())).getNodes())
        .hasSize(listedHosts.size() + 1);
  }

  private MetadataState restoreState(List<String> lostNames) throws ChainFsException {
    List<String> addresses = listedHosts.stream().map(StorageHost::getAddress).toList();
    return new MetadataState(
        new SimulatedRestore(simulation, cluster.getDefaultClient(), backup)
            .prepareStore(new NodeList(addresses, lostNames, List.of(), false)),
        0);
  }
}
