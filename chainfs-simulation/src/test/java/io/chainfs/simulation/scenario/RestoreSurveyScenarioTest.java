package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.server.RestoreSurvey.NodeList;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.SimulatedRestore;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code metadata --restore} requires of the operator's list of storage nodes. */
class RestoreSurveyScenarioTest extends Scenario {
  private static final List<String> NONE = List.of();

  private final InMemoryKeyValueStore backup = cluster.backUpMetadata();
  private final List<StorageHost> hosts = cluster.getStorageHosts();
  private final List<String> addresses =
      new ArrayList<>(hosts.stream().map(StorageHost::getAddress).toList());

  @Test
  void silentNodeOfTheSourceMustBeNamedEvenIfTheListOmitsIt() throws ChainFsException {
    hosts.get(0).crash();
    String address = addresses.remove(0);

    assertThatThrownBy(() -> restore(NONE, NONE, false))
        .hasMessageContaining(address + " does not answer");

    assertThat(listLostAddresses(restore(List.of(address), NONE, false))).containsExactly(address);
  }

  @Test
  void silentNodeThatOnlyTheListHasMustBeNamedAndCountsAsLost() throws ChainFsException {
    StorageHost newNode = startNewNode();
    newNode.crash();
    addresses.add(newNode.getAddress());

    assertThatThrownBy(() -> restore(NONE, NONE, false))
        .hasMessageContaining(newNode.getAddress() + " does not answer");

    assertThat(listLostAddresses(restore(List.of(newNode.getAddress()), NONE, false)))
        .containsExactly(newNode.getAddress());
  }

  @Test
  void nodeThatIsNewerThanTheSourceGetsARecord() throws ChainFsException {
    StorageHost newNode = startNewNode();
    addresses.add(newNode.getAddress());

    assertThat(restore(NONE, NONE, false).getNode(newNode.getStore().getStorageId()))
        .returns(newNode.getAddress(), NodeRecord::getAddress)
        .matches(NodeTable::needsRegistration);
  }

  @Test
  void threeLostHostsNeedTheAcceptanceOfDataLoss() throws ChainFsException {
    hosts.subList(0, 3).forEach(StorageHost::crash);
    List<String> lostAddresses = addresses.subList(0, 3);

    assertThatThrownBy(() -> restore(lostAddresses, NONE, false))
        .hasMessageContaining("--accept-data-loss");

    assertThat(listLostAddresses(restore(lostAddresses, NONE, true))).hasSize(3);
    assertThat(listLostAddresses(restore(addresses.subList(0, 2), addresses.subList(2, 3), false)))
        .hasSize(2);
  }

  @Test
  void runningOrUnknownNodeCannotBeNamedAsLost() {
    for (String name : List.of(addresses.get(0), "misspelled:7400")) {
      assertThatThrownBy(() -> restore(List.of(name), NONE, true))
          .hasMessageContaining(name + "\" names no silent node");
    }
  }

  @Test
  void runningCopyOfANodeIsRefused() {
    cluster.getMetadataHosts().forEach(member -> member.crash());
    StorageHost copy = cluster.startCopy(hosts.get(0));
    simulation.runFor(Duration.ofSeconds(1));
    addresses.add(copy.getAddress());

    assertThatThrownBy(() -> restore(NONE, NONE, false)).hasMessageContaining("stop the copy");
  }

  private StorageHost startNewNode() {
    StorageHost node = cluster.startCopy(hosts.get(0));
    node.wipe();
    node.start();
    simulation.runUntil(node::isReady);
    return node;
  }

  private StateView restore(
      List<String> lostNames, List<String> retiredNames, boolean acceptDataLoss)
      throws ChainFsException {
    return new MetadataState(
        new SimulatedRestore(simulation, cluster.getDefaultClient(), backup)
            .prepareStore(new NodeList(addresses, lostNames, retiredNames, acceptDataLoss)),
        0);
  }

  private static List<String> listLostAddresses(StateView state) {
    return state.getNodes().stream()
        .filter(node -> NodeTable.isLostIfSilent(node, state.getNodes()))
        .map(NodeRecord::getAddress)
        .toList();
  }
}
