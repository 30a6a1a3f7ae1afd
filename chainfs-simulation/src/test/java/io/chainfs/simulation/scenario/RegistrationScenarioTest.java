package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.PipelineRecovery;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.store.ClusterIdentity;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RegistrationScenarioTest extends Scenario {
  @Test
  void copyOfARunningNodeStopsWithoutDisturbingIt() {
    List<PipelineRecovery> recoveries = new ArrayList<>();
    file.getClient().getClient().setRecoveryListener(recoveries::add);
    file.writeAndFlush(100);
    StorageHost original = file.locateChain().get(0);

    StorageHost copy = cluster.startCopy(original);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(copy.getExitCause().orElseThrow())
        .hasMessageContaining("is in use by the running node at " + original.getAddress());
    file.writeAndFlush(100);
    assertThat(recoveries).isEmpty();
    file.closeAndVerify();
  }

  @Test
  void oneOfTwoCopiesThatStartTogetherRemains() {
    StorageHost original = cluster.getStorageHosts().get(0);
    original.crash();
    List<StorageHost> hosts = List.of(original, cluster.startCopy(original));
    original.start();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(hosts)
        .filteredOn(StorageHost::isRunning)
        .singleElement()
        .matches(StorageHost::isReady);
  }

  @Test
  void disksOfAStoppedNodeMoveToAnotherMachine() {
    file.writeAndFlush(100);
    file.closeAndVerify();
    StorageHost original = file.locateChain().get(0);
    original.losePower();

    StorageHost moved = cluster.startCopy(original);
    simulation.runUntil(moved::isReady);

    assertThat(file.locateChain()).contains(moved);
    file.verifyReplicas();
  }

  @Test
  void rotationInvalidatesTokensWithoutFailingClients() {
    file.writeAndFlush(100);
    ScenarioFile unopened = new ScenarioFile(cluster, "unopened");
    AsyncClient client = cluster.getDefaultClient().getClient();
    ClientHost user = cluster.startClient("user");
    for (ClientHost host : List.of(user, unopened.getClient())) {
      host.getProcess().setIdentity(new PeerIdentity("user", List.of(), Role.ADMIN, true));
    }
    SequentialReader reader = simulation.await(user.open(file.getPath()));
    StateSummary before = cluster.awaitLeader().readState().getSummary();

    simulation.await(client.call(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance()));
    simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<SimulatedFrame> refusal =
        interceptOnce(
            frame -> frame.isResponse(StorageMethods.READ_REPLICA) && frame.getError().isPresent(),
            frame -> {});

    assertThat(simulation.await(reader.readToEnd())).hasSize(100);
    assertThat(refusal)
        .isCompletedWithValueMatching(
            frame -> frame.getError().orElseThrow().getCode() == ErrorCode.PERMISSION_DENIED);
    assertThat(ClusterIdentity.getUuid(cluster.awaitLeader().readState().getSummary()))
        .isEqualTo(ClusterIdentity.getUuid(before));
    for (ScenarioFile openFile : List.of(file, unopened)) {
      openFile.writeAndFlush(BLOCK_BYTES);
      openFile.closeAndVerify();
    }
  }

  @Test
  void lengthSignedWithTheRotatedKeyIsRequestedAgain() {
    // Only a length above the committed one is recorded.
    file.writeAndFlush(50);
    file.writeAndFlush(50);
    for (StorageHost host : file.locateChain()) {
      file.getClient().pause();
      host.restart();
      simulation.runUntil(host::isReady);
    }
    CompletableFuture<byte[]> content = cluster.startClient("reader").readFile(file.getPath());
    SimulatedFrame request =
        holdNextFrame(frame -> frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH));
    Runnable removeInterceptor =
        network.addInterceptor(
            frame -> {
              if (frame.isRequest(NamespaceMethods.RECORD_VISIBLE_LENGTH)) {
                frame.drop();
              }
            });

    simulation.await(
        cluster
            .getDefaultClient()
            .getClient()
            .call(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance()));
    removeInterceptor.run();
    request.release();

    assertThat(simulation.await(content)).hasSize(100);
  }
}
