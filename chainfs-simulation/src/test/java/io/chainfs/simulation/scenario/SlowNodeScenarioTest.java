package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Slowness that no journal sync shows. */
class SlowNodeScenarioTest extends Scenario {
  private static final int BULK_WRITE_BYTES = 1 << 20;
  private static final int BULK_FILE_BYTES = 64 * BULK_WRITE_BYTES;

  SlowNodeScenarioTest() {
    super(new ClusterOptions().setSeparateDataDiskCount(1));
  }

  @Test
  void nodeThatPausesEveryThreeSecondsStaysExcluded() {
    List<ScenarioFile> logs =
        IntStream.range(0, 12).mapToObj(index -> new ScenarioFile(cluster, "log" + index)).toList();
    startFlushing(logs);
    simulation.runFor(Duration.ofSeconds(3));
    StorageHost slow = logs.get(0).locateChain().get(1);

    for (int round = 0; round < 8; round++) {
      slow.pause();
      simulation.runFor(Duration.ofMillis(700));
      slow.resume();
      simulation.runFor(Duration.ofMillis(2300));
      assertThat(listSlowAddresses()).as("round=%d", round).containsExactly(slow.getAddress());
    }
    assertThat(logs).flatMap(ScenarioFile::locateChain).doesNotContain(slow);
  }

  @Test
  void bulkStreamLeavesAMemberWithASlowDataDisk() {
    ScenarioFile bulk = new ScenarioFile(cluster, "bulk", BULK_FILE_BYTES, BULK_FILE_BYTES);
    writeBulkData(bulk, 24);
    StorageHost slow = bulk.locateChain().get(1);
    slow.getDataDisks().forEach(disk -> disk.setAddedLatency(Duration.ofMillis(400)));

    writeBulkData(bulk, 39);
    assertThat(listSlowAddresses()).containsExactly(slow.getAddress());
    assertThat(bulk.locateChain()).doesNotContain(slow);
    bulk.closeAndVerify();
  }

  private void writeBulkData(ScenarioFile bulk, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      simulation.await(bulk.startWrite(BULK_WRITE_BYTES));
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  private void startFlushing(List<ScenarioFile> logs) {
    for (ScenarioFile log : logs) {
      log.startFlush(10)
          .thenRun(
              () -> simulation.schedule(Duration.ofMillis(10), () -> startFlushing(List.of(log))));
    }
  }

  private List<String> listSlowAddresses() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance()))
        .getNodesList()
        .stream()
        .filter(node -> node.getState() == NodeState.NODE_SLOW)
        .map(NodeInfo::getAddress)
        .toList();
  }
}
