package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.metadata.server.RestoreSurvey;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The source of a restore lacks changes that the storage nodes have seen. */
class RestoreSourceScenarioTest extends Scenario {
  private final ClientHost operator = cluster.getDefaultClient();

  RestoreSourceScenarioTest() {
    super(new ClusterOptions().setStorageNodeCount(3).setSeparateDataDiskCount(1));
  }

  @Test
  void longerLogOfAnotherLeadershipIsOutdated() throws ChainFsException {
    file.writeAndFlush(100);
    file.closeAndVerify();
    cluster.getStorageHosts().forEach(host -> network.isolate(host.getName()));
    InMemoryKeyValueStore commonPrefix = cluster.backUpMetadata();
    for (int index = 0; index < 50; index++) {
      simulation.await(operator.create("/unconfirmed" + index, 0));
    }
    InMemoryKeyValueStore source = cluster.backUpMetadata();
    cluster.rollBackMetadata(commonPrefix);
    operator.restart();
    network.heal();
    simulation.runFor(Duration.ofSeconds(20));

    RestoreSurvey.Result result = surveyNodes(source);

    assertThat(result.witnessedLogIndex())
        .isBetween(commonPrefix.getAppliedIndex() + 1, source.getAppliedIndex());
    assertThat(result.sourceOutdated()).isTrue();
    assertThat(surveyNodes(cluster.backUpMetadata()).sourceOutdated()).isFalse();
  }

  @Test
  void diskThatWasReplacedAfterTheBackupIsAcceptedDespiteALaterDeletion() {
    StorageHost host = cluster.getStorageHosts().get(0);
    InMemoryKeyValueStore backup = backUpAndDeleteFile();
    replaceDataDisk(host);
    simulation.await(acceptDirectories(host));
    simulation.runUntil(host::isReady);

    cluster.restoreMetadata(backup);

    simulation.await(acceptDirectories(host));
    simulation.await(operator.getClient().delete(file.getPath(), /* recursive= */ false));
  }

  @Test
  void diskThatIsMissingSinceTheRestoreIsRefused() {
    StorageHost host = cluster.getStorageHosts().get(0);
    InMemoryKeyValueStore backup = backUpAndDeleteFile();
    cluster.restoreMetadata(backup);
    replaceDataDisk(host);

    assertThat(simulation.awaitFailure(acceptDirectories(host)))
        .hasMessageContaining("no other holder");
  }

  private InMemoryKeyValueStore backUpAndDeleteFile() {
    file.writeAndFlush(1000);
    file.closeAndVerify();
    simulation.runFor(Duration.ofSeconds(10));
    InMemoryKeyValueStore backup = cluster.backUpMetadata();
    simulation.await(operator.getClient().delete(file.getPath(), /* recursive= */ false));
    simulation.runFor(Duration.ofSeconds(10));
    return backup;
  }

  private static void replaceDataDisk(StorageHost host) {
    host.crash();
    host.getDataDisks().get(0).wipe();
    host.start();
  }

  private CompletableFuture<?> acceptDirectories(StorageHost host) {
    simulation.runFor(Duration.ofSeconds(15));
    NodeInfo change = simulation.await(host.getOperator().findChange()).orElseThrow();
    return host.getOperator().acceptChange(change, /* acceptDataLoss= */ false);
  }

  private RestoreSurvey.Result surveyNodes(InMemoryKeyValueStore source) throws ChainFsException {
    List<String> addresses =
        cluster.getStorageHosts().stream().map(StorageHost::getAddress).toList();
    RestoreSurvey survey =
        new RestoreSurvey(
            new MetadataState(source, 0),
            cluster.getStorageHosts().get(0).getStore().getClusterId(),
            new RestoreSurvey.NodeList(
                addresses, List.of(), List.of(), /* acceptDataLoss= */ false));
    simulation.await(survey.queryNodes(new RpcClient(operator.getProcess())));
    return survey.createResult(/* floorIncrement= */ 1);
  }
}
