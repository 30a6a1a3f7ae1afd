package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.status.StatusMonitor;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NodeWarnings;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that leave a node in service show in its description and on the status page. */
class NodeWarningScenarioTest extends Scenario {
  private static final Duration REPORT_DURATION = Duration.ofSeconds(15);

  private final StorageHost host = cluster.getStorageHosts().get(0);

  NodeWarningScenarioTest() {
    super(new ClusterOptions().setSeparateDataDiskCount(2));
  }

  @Test
  void failedDiskShowsUntilItReturns() {
    host.getDataDisks().get(0).setUnmounted(true);
    verifyWarning("1 failed disk", "1 failed disk");

    host.getDataDisks().get(0).setUnmounted(false);
    verifyHealth();
  }

  @ParameterizedTest
  @CsvSource({"2, ahead of", "-2, behind"})
  void clockErrorShowsUntilItIsCorrected(int offsetHours, String direction) {
    host.getProcess().jumpClock(Duration.ofHours(offsetHours));
    verifyWarning("its clock is 7200 s " + direction + " the leader's", "1 clock error");

    host.getProcess().jumpClock(Duration.ofHours(-offsetHours));
    verifyHealth();
  }

  @Test
  void pauseDuringAHeartbeatIsNoClockError() {
    SimulatedFrame heartbeat =
        holdNextFrame(
            frame ->
                frame.isRequest(MembershipMethods.HEARTBEAT)
                    && frame.getSource().equals(host.getName()));
    host.pause();
    heartbeat.release();
    simulation.runFor(Duration.ofMinutes(2));
    host.resume();

    for (int step = 0; step < 50; step++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(describeNode().getLoad().getClockOffsetMillis()).isZero();
    }
  }

  private void verifyWarning(String expectedReason, String expectedCause) {
    assertThat(renderStatusPage())
        .contains("Degraded:</strong> " + expectedCause, host.getAddress() + ": degraded");
    assertThat(describeNode().getStateReason()).isEqualTo(expectedReason);
  }

  private void verifyHealth() {
    simulation.runFor(REPAIR_DURATION);
    assertThat(renderStatusPage()).contains("Healthy:");
    assertThat(NodeWarnings.formatState(describeNode())).isEqualTo("healthy");
  }

  private String renderStatusPage() {
    List<String> addresses =
        cluster.getMetadataHosts().stream().map(SimulatedHost::getAddress).toList();
    StatusMonitor monitor =
        new StatusMonitor(cluster.getDefaultClient().getProcess(), () -> addresses);
    simulation.runFor(REPORT_DURATION);
    String page = simulation.await(monitor.renderPage(""));
    monitor.close();
    return page;
  }

  private NodeInfo describeNode() {
    return simulation
        .await(
            cluster
                .getDefaultClient()
                .getClient()
                .call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance()))
        .getNodesList()
        .stream()
        .filter(node -> node.getAddress().equals(host.getAddress()))
        .findFirst()
        .orElseThrow();
  }
}
