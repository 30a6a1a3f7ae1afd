package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wrong restore recovers a block at another length than the history that then returns. */
class UndoneRestoreScenarioTest {
  @ParameterizedTest
  @CsvSource({
    "3,false,false", "3,true,false", "6,false,false", "6,true,false",
    "3,false,true", "3,true,true", "6,false,true", "6,true,true"
  })
  void continuedBlockSurvivesAWrongRestoreThatRecoveredItLonger(
      int runningNodeCount, boolean restarted, boolean sealedLonger) throws ChainFsException {
    Scenario scenario = new Scenario() {};
    Simulation simulation = scenario.simulation;
    SimulatedCluster cluster = scenario.cluster;
    ScenarioFile file = scenario.file;
    file.writeAndFlush(1000);
    List<StorageHost> chain = file.locateChain();
    InMemoryKeyValueStore wrongBackup = cluster.backUpMetadata();
    long blockId = chain.get(0).listReplicas().get(0).getBlockId();
    // All members store the next bytes, but the writer gets no ack for them from this chain.
    Runnable removeInterceptor =
        scenario.network.addInterceptor(
            frame -> {
              if (frame.isRequest(StorageMethods.UPDATE_REPLICAS)) {
                frame.drop();
              }
            });
    file.startFlush(500);
    scenario.holdNextFrame(
        frame ->
            frame.getType() == FrameType.ACK && frame.getSource().equals(chain.get(0).getName()));
    file.getClient().crash();
    ContinuingWriter writer = new ContinuingWriter(cluster, file, 1000);
    writer.writeAndFlush(500);
    writer.commitOnOldLeader();
    writer.closeFile();
    assertThat(cluster.awaitLeader().readState().getBlock(blockId).getLength()).isEqualTo(1000);
    InMemoryKeyValueStore rightBackup = cluster.backUpMetadata();
    cluster.restoreMetadata(wrongBackup);
    removeInterceptor.run();
    simulation.await(file.startLeaseRecovery());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(chain)
        .map(host -> host.listReplicas().get(0))
        .allMatch(replica -> !replica.isSealed() && replica.getLength() == 1500);
    assertThat(file.verifyReplicas()).isEqualTo(1500);
    if (sealedLonger) {
      // A wrong restore by release 0.4.0 leaves such seals.
      for (StorageHost host : chain) {
        simulation.await(host.listReplicas().get(0).seal(1500));
      }
      simulation.runFor(Duration.ofSeconds(2));
    }
    InMemoryKeyValueStore recoveredBackup = cluster.backUpMetadata();
    List<StorageHost> lostHosts =
        cluster.getStorageHosts().stream()
            .filter(host -> !chain.contains(host))
            .skip(runningNodeCount - chain.size())
            .toList();
    lostHosts.forEach(StorageHost::crash);
    if (restarted) {
      chain.forEach(StorageHost::restart);
    }

    cluster.restoreMetadata(rightBackup, lostHosts);

    for (int second = 0; second < 10; second++) {
      assertThat(file.verifyContent()).isEqualTo(1500);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(file.verifyReplicas()).isEqualTo(1500);

    // The copies of the other history have stayed in the quarantine.
    lostHosts.forEach(StorageHost::start);
    cluster.restoreMetadata(recoveredBackup);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(file.verifyReplicas()).isEqualTo(1500);
  }
}
