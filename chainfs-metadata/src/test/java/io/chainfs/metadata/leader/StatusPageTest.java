package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.status.StatusMonitor;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.transport.simulation.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status page shows no figure that it does not know. */
class StatusPageTest {
  private final LeaderFixture cluster = new LeaderFixture(4);

  @ParameterizedTest
  @ValueSource(strings = {"/new", "/existing", "/absent/parent/new"})
  void searchFindsTheWriterOfAStagedFile(String path) {
    cluster.writeClosedFile("/existing");
    CreateRequest.Builder request =
        CreateRequest.newBuilder().setPath(path).setOverwrite(true).setCreateParents(true);
    cluster.simulation.await(
        cluster.channel.mutate(
            NamespaceMethods.CREATE_STAGED,
            call -> request.setCall(call).build(),
            LeaderFixture.CALL_TIMEOUT));

    assertThat(cluster.renderStatusPage(path)).contains("\"File\">" + path + "</td>");
  }

  @Test
  void writerHasNoFiguresUntilItReportsToThisLeader() {
    OpenWriterResponse writer = cluster.createFile("/log");
    String[] unreportedCells = {"\"Flush rate\">-<", "\"Reported\">not yet<"};
    assertThat(cluster.renderStatusPage("/log")).contains(unreportedCells);

    cluster.call(
        NamespaceMethods.RENEW_LEASES,
        RenewLeasesRequest.newBuilder().addHandles(writer.getHandle()).build());
    assertThat(cluster.renderStatusPage("/log"))
        .contains("\"Flush rate\">0.0/s<", "\"Reported\">3 s ago<");

    cluster.changeLeader();
    assertThat(cluster.renderStatusPage("/log")).contains(unreportedCells);
  }

  @Test
  void unreachableNodeHasNoStreams() {
    cluster.nodes.get(0).tailStreamCount = 77;
    assertThat(cluster.renderStatusPage("")).contains("77 streams");

    cluster.nodes.get(0).process.crash();
    cluster.runForSeconds(5);

    assertThat(cluster.renderStatusPage(""))
        .contains("\"Streams\">-<")
        .doesNotContain("77 streams", "\"Streams\">77<");
  }

  @Test
  void repairDoesNotWaitForADecommissionedNode() {
    FakeStorageNode node = cluster.getMembers(cluster.writeClosedFile("/file")).get(0);
    cluster.call(
        AdminMethods.DECOMMISSION_NODE,
        DecommissionNodeRequest.newBuilder().setNode(node.address).build());
    cluster.runForSeconds(10);
    assertThat(cluster.listNodes(NodeState.NODE_DECOMMISSIONED)).containsExactly(node);

    node.process.crash();
    cluster.runForSeconds(5);

    assertThat(cluster.renderStatusPage("")).contains("Repair:</strong> idle", "Healthy:");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void searchWithoutALeaderSaysSo(int outageSeconds) {
    cluster.createFile("/log");
    List<String> addresses = cluster.getSummary().getMemberAddressesList();
    StatusMonitor monitor = new StatusMonitor(cluster.clientProcess, () -> addresses);
    cluster.runForSeconds(3);
    cluster.metadataProcesses.forEach(SimulatedProcess::crash);
    cluster.runForSeconds(outageSeconds);

    assertThat(cluster.simulation.await(monitor.renderPage("/log")))
        .contains("<h2>Writer</h2><p>No metadata leader answers, so the writer is unknown.</p>");
  }
}
