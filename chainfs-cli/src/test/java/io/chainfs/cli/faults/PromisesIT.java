package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scenario on real processes for each promise. */
@Timeout(180)
class PromisesIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(4, 3, Map.of());

  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(30);

  private ChainFsClient client;
  private ChainFsClient otherClient;
  private TestFile file;

  @BeforeEach
  void connectClients() throws IOException {
    client = TestFile.connectClient(CLUSTER.getCluster(), Map.of());
    otherClient = TestFile.connectClient(CLUSTER.getCluster(), Map.of());
    file = new TestFile(client);
  }

  @AfterEach
  void closeClients() {
    client.close();
    otherClient.close();
  }

  @Test
  void p1FlushedAndClosedBytesAreReadableFromEachReplicaAlone() throws IOException {
    // Without a fourth node, repair cannot create another source for the reads.
    CLUSTER.getCluster().getNode("storage-3").kill();
    file.createAndFlush(TestFile.BLOCK_BYTES + 700).abort();
    TestFile closedFile = new TestFile(client);
    closedFile.createAndFlush(5000).close();
    List<LocalNode> holders = file.listHolders(CLUSTER, 1);

    for (LocalNode survivor : holders) {
      List<LocalNode> others = holders.stream().filter(node -> !node.equals(survivor)).toList();
      for (LocalNode node : others) {
        node.pause();
      }
      assertThat(file.verifyContent(otherClient)).isEqualTo(TestFile.BLOCK_BYTES + 700);
      assertThat(closedFile.verifyContent(otherClient)).isEqualTo(5000);
      for (LocalNode node : others) {
        node.resume();
      }
    }
  }

  @Test
  void p2ReaderSeesEveryFlushOrFails() throws IOException {
    ChainFsOutputStream output = file.createAndFlush(TestFile.BLOCK_BYTES - 3000);
    for (int index = 0; index < 30; index++) {
      file.writeBytes(output, 300);
      output.flush();
      if (index == 20) {
        file.listHolders(CLUSTER, 1).get(0).kill();
      }
      assertThat(file.verifyContent(otherClient)).isEqualTo(output.getLength());
      assertThat(otherClient.getStatus(file.getPath()).length()).isEqualTo(output.getLength());
    }
    output.abort();
    for (LocalNode node : file.listHolders(CLUSTER, 1)) {
      node.kill();
    }
    assertReadFails();
  }

  @Test
  void p3SecondWriterIsRefusedUntilRecoveryFencesTheFirst() throws IOException {
    ChainFsOutputStream first = file.createAndFlush(700);
    assertThatThrownBy(() -> otherClient.append(file.getPath()))
        .isInstanceOf(LeaseHeldException.class);
    assertThatThrownBy(
            () -> otherClient.create(file.getPath(), CreateOptions.DEFAULT.withOverwrite(true)))
        .isInstanceOf(LeaseHeldException.class);
    first.write(new byte[900]);

    otherClient.recoverLease(file.getPath());
    try (ChainFsOutputStream second = otherClient.append(file.getPath())) {
      assertThatThrownBy(first::flush).isInstanceOf(LeaseLostException.class);
      assertThatThrownBy(first::close).isInstanceOf(LeaseLostException.class);
      file.writeBytes(second, 100);
    }
    assertThat(file.verifyContent()).isEqualTo(800);
  }

  @Test
  void p4CrashWithUnequalReplicasLeavesPrefix() throws IOException {
    ChainFsOutputStream output = file.createAndFlush(700);
    List<LocalNode> chain = file.listHolders(CLUSTER, 0);
    findSpareNode(chain).kill();
    chain.get(2).pause();
    file.writeBytes(output, 3 * TestFile.BLOCK_BYTES);
    assertStalls(output.flushAsync());
    output.abort();
    chain.get(2).kill();
    CLUSTER.getCluster().start();

    otherClient.recoverLease(file.getPath());
    int length = file.verifyContent();
    assertThat(length).isBetween(700, (int) output.getLength());
    List<LocalNode> holders = new ArrayList<>(file.listHolders(CLUSTER, 0));
    holders.retainAll(chain.subList(0, 2));
    for (LocalNode node : holders) {
      node.kill();
    }
    assertThat(file.verifyContent()).as("length on the replica that was behind").isEqualTo(length);
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "next-block"})
  void p5FlushStallsUntilThirdNodeReturns(String logRecovery) throws Exception {
    reconnectWriter(logRecovery);
    ChainFsOutputStream output = file.createAndFlush(700);
    List<LocalNode> chain = file.listHolders(CLUSTER, 0);
    LocalNode spare = findSpareNode(chain);
    spare.kill();
    chain.get(2).kill();
    file.writeBytes(output, 900);
    CompletableFuture<Long> flush = output.flushAsync();
    assertStalls(flush);

    CLUSTER.getCluster().startNode(spare);
    assertThat(flush.get()).isEqualTo(1600);
    assertThat(file.listHolders(CLUSTER, 0))
        .containsExactlyInAnyOrder(chain.get(0), chain.get(1), spare);
    chain.get(0).kill();
    chain.get(1).kill();
    assertThat(file.verifyContent(otherClient)).isEqualTo(1600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "next-block"})
  void p6StaleReplicaIsNotServedCountedOrTrusted(String logRecovery) throws IOException {
    reconnectWriter(logRecovery);
    ChainFsOutputStream output = file.createAndFlush(700);
    ReplicaLocation staleReplica = file.locateBlock(0).getReplicas(0);
    LocalNode staleNode = CLUSTER.getNodeByAddress(staleReplica.getAddress());
    staleNode.kill();
    file.writeBytes(output, 900);
    output.flush();
    output.abort();
    List<LocalNode> chain = file.listHolders(CLUSTER, 0);
    for (LocalNode node : chain) {
      node.kill();
    }
    CLUSTER.getCluster().startNode(staleNode);
    CLUSTER.getCluster().awaitReady(staleNode);

    LocatedBlock block = file.locateBlock(0);
    assertThat(block.getReplicasList()).doesNotContain(staleReplica);
    assertLengthRefused(block, staleReplica, block.getStamp());
    assertReadFails();
    assertThat(otherClient.recoverLease(file.getPath(), Duration.ofSeconds(1)).closed()).isFalse();

    CLUSTER.getCluster().start();
    otherClient.recoverLease(file.getPath());
    assertThat(file.verifyContent()).isEqualTo(1600);
    assertThat(file.locateBlock(0).getReplicasList()).doesNotContain(staleReplica);
  }

  @Test
  void p6ReplicaRefusesRequestWithNewerStamp() throws IOException {
    file.createAndFlush(700).abort();
    LocatedBlock block = file.locateBlock(0);
    assertLengthRefused(block, block.getReplicas(0), block.getStamp() + 1);
  }

  @Test
  void p7RenameSurvivesFailoverAndIsAppliedOnce() throws IOException {
    String source = file.getPath();
    String destination = source + "-renamed";
    file.createAndFlush(700).close();
    RenameRequest rename =
        RenameRequest.newBuilder()
            .setCall(
                CallId.newBuilder()
                    .setStartElapsedMillis(0)
                    .setClientId("retrying-client")
                    .setSequence(1)
                    .setLowestPendingSequence(1))
            .setSource(source)
            .setDestination(destination)
            .build();
    client.getAdmin().callLeader(NamespaceMethods.RENAME, rename);
    LocalNode oldLeader = CLUSTER.getCluster().findLeader().orElseThrow();
    oldLeader.pause();

    assertThat(otherClient.getStatus(destination).length()).isEqualTo(700);
    otherClient.rename(destination, source);
    otherClient.getAdmin().callLeader(NamespaceMethods.RENAME, rename);
    assertThat(file.verifyContent(otherClient)).isEqualTo(700);

    oldLeader.resume();
    PathRequest request = PathRequest.newBuilder().setPath(destination).build();
    assertThatThrownBy(
            () ->
                client
                    .getAdmin()
                    .callServer(
                        oldLeader.getAddress(), NamespaceMethods.GET_STATUS, request, RPC_TIMEOUT))
        .as("a read from the deposed leader")
        .isInstanceOf(ChainFsException.class);
  }

  /** Neither value of the setting has an effect. */
  private void reconnectWriter(String logRecovery) throws IOException {
    client.close();
    client =
        TestFile.connectClient(
            CLUSTER.getCluster(), Map.of("client.write.log.recovery", logRecovery));
    file = new TestFile(client);
  }

  private static LocalNode findSpareNode(List<LocalNode> chain) {
    return CLUSTER.getCluster().getNodes(ServerRole.STORAGE).stream()
        .filter(node -> !chain.contains(node))
        .findFirst()
        .orElseThrow();
  }

  private static void assertStalls(CompletableFuture<Long> flush) {
    assertThatThrownBy(() -> flush.get(1500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  private void assertReadFails() throws IOException {
    try (ChainFsClient reader =
        TestFile.connectClient(CLUSTER.getCluster(), Map.of("client.read.timeout", "2s"))) {
      assertThatThrownBy(() -> file.verifyContent(reader))
          .isInstanceOfSatisfying(
              ChainFsException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.BLOCK_UNAVAILABLE));
    }
  }

  private void assertLengthRefused(LocatedBlock block, ReplicaLocation replica, long stamp) {
    GetReplicaLengthRequest request =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(replica.getReplicaId())
            .setStamp(stamp)
            .setToken(block.getToken())
            .build();
    assertThatThrownBy(
            () ->
                otherClient
                    .getAdmin()
                    .callServer(
                        replica.getAddress(),
                        StorageMethods.GET_REPLICA_LENGTH,
                        request,
                        RPC_TIMEOUT))
        .isInstanceOfSatisfying(
            ChainFsException.class,
            error ->
                assertThat(error.getCode())
                    .isIn(ErrorCode.STALE_REPLICA, ErrorCode.REPLICA_UNKNOWN));
  }
}
