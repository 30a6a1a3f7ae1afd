package io.chainfs.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderServicesFactory;
import io.chainfs.metadata.log.MemberAddresses;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.MemberFormatter;
import io.chainfs.metadata.log.member.GroupMember;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.metadata.rpc.ServiceMethods;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.metadata.service.runtime.ServiceDependencies;
import io.chainfs.metadata.service.runtime.ServiceMetrics;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.protocol.message.ServerLevel;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.LoopbackFixture;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FinalizationDuringJoinTest {
  private static final int OLD_LEVEL = 4;
  private static final int MAX_ADDITION_COUNT = 5;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final String address = MemberAddresses.findFreeAddress();
  private final LoopbackFixture loopback = new LoopbackFixture("auto");
  private final Network network = loopback.getTransport().createNetwork(Settings.empty());
  private final MetadataChannel channel =
      new MetadataChannel(network.getEventLoop(), new RpcClient(network), List.of(address));

  @TempDir Path directory;

  @AfterEach
  void closeTransport() {
    loopback.close();
  }

  @Test
  void olderJoinerPreventsFinalization() throws IOException {
    Settings settings = createSettings();
    createClusterAtOldLevel(settings);
    try (MetadataServer server = MetadataServer.start(settings)) {
      assertThat(getCommittedLevel()).isEqualTo(OLD_LEVEL);
      CompletableFuture<Void> catchUpStarted = new CompletableFuture<>();
      startCatchUp(startJoiner(catchUpStarted), catchUpStarted);

      Tasks.await(
          callLeader(GroupMethods.UPGRADE, UpgradeRequest.newBuilder().setFinalize(true).build())
              .handle((status, refusal) -> true));

      assertThat(getCommittedLevel())
          .as("the committed level during the catch-up")
          .isEqualTo(OLD_LEVEL);
    }
  }

  @Test
  void olderServerThatJoinsDuringTheQueryOfTheServersPreventsFinalization() throws IOException {
    Settings settings = createSettings();
    createClusterAtOldLevel(settings);
    try (MetadataServer server = MetadataServer.start(settings)) {
      CompletableFuture<Void> catchUpStarted = new CompletableFuture<>();
      String joinerAddress = startJoiner(catchUpStarted);
      CompletableFuture<Authority> history = new CompletableFuture<>();
      CompletableFuture<Void> queryStarted = new CompletableFuture<>();
      registerStorageNode(
          (peer, request) -> {
            queryStarted.complete(null);
            return history;
          });
      var finalization =
          callLeader(GroupMethods.UPGRADE, UpgradeRequest.newBuilder().setFinalize(true).build());
      Tasks.await(CompletableFuture.anyOf(queryStarted, finalization));
      startCatchUp(joinerAddress, catchUpStarted);

      network
          .getEventLoop()
          .execute(
              () ->
                  history.complete(
                      Authority.newBuilder()
                          .setFeatureLevel(VersionRange.FEATURE_LEVELS.max())
                          .build()));

      assertThatThrownBy(() -> Tasks.await(finalization)).hasMessageContaining("cannot finalize");
      assertThat(getCommittedLevel()).isEqualTo(OLD_LEVEL);
    }
  }

  /** Repeats an addition that was refused because a query of the joiner timed out under load. */
  private void startCatchUp(String joinerAddress, CompletableFuture<Void> catchUpStarted)
      throws IOException {
    var request = ReplaceMemberRequest.newBuilder().setNewAddress(joinerAddress).build();
    for (int attempt = 0; attempt < MAX_ADDITION_COUNT && !catchUpStarted.isDone(); attempt++) {
      var addition = callLeader(GroupMethods.REPLACE_MEMBER, request);
      Tasks.await(CompletableFuture.anyOf(catchUpStarted, addition.exceptionally(error -> null)));
    }
    assertThat(catchUpStarted).isCompleted();
  }

  private void registerStorageNode(RpcServer.Handler<Empty, Authority> historyHandler)
      throws IOException {
    String nodeAddress = MemberAddresses.findFreeAddress();
    RpcServer server = new RpcServer(network.getEventLoop());
    server.register(StorageMethods.GET_WITNESSED_HISTORY, historyHandler);
    network.listen(nodeAddress, server::accept);
    Tasks.await(
        callLeader(
            MembershipMethods.REGISTER_NODE,
            RegisterNodeRequest.newBuilder()
                .setStorageId(1)
                .setBootId(1)
                .setAddress(nodeAddress)
                .setHost("storage-host")
                .build()));
  }

  private Settings createSettings() {
    return Settings.of(
        Map.of(
            "cluster.id",
            "test-cluster",
            "listen.address",
            address,
            "metadata.addresses",
            address,
            // A catch-up without progress ends after about 11 election timeouts.
            "metadata.election.timeout",
            "2s",
            "metadata.directory",
            directory.resolve("metadata").toString()));
  }

  private int getCommittedLevel() throws IOException {
    return Tasks.await(callLeader(GroupMethods.UPGRADE, UpgradeRequest.getDefaultInstance()))
        .getCommittedLevel();
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      RpcMethod<Q, R> method, Q request) {
    return Tasks.startCall(
        network.getEventLoop(), () -> channel.call(method, request, CALL_TIMEOUT));
  }

  /** Returns the address of a mock of 0.3.0 that holds the first request of its catch-up. */
  private String startJoiner(CompletableFuture<Void> catchUpStarted) throws IOException {
    String joinerAddress = MemberAddresses.findFreeAddress();
    PeerState state =
        PeerState.newBuilder()
            .setAddress(joinerAddress)
            .setMemberId("joiner")
            .setMaxFeatureLevel(OLD_LEVEL)
            .build();
    ServerLevel level = ServerLevel.newBuilder().setFeatureLevel(OLD_LEVEL).build();
    RpcServer server = new RpcServer(network.getEventLoop());
    server.register(
        RaftMethods.GET_PEER_STATE, (peer, request) -> CompletableFuture.completedFuture(state));
    server.register(
        ServiceMethods.GET_FEATURE_LEVEL,
        (peer, request) -> CompletableFuture.completedFuture(level));
    server.register(
        RaftMethods.GET_TERM,
        (peer, request) -> {
          catchUpStarted.complete(null);
          return new CompletableFuture<>();
        });
    network.listen(joinerAddress, server::accept);
    network.listen(GroupPeers.toRaftAddress(joinerAddress), server::accept);
    return joinerAddress;
  }

  private void createClusterAtOldLevel(Settings settings) throws IOException {
    MemberFormatter.format(settings);
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    LoopbackFixture memberLoopback = new LoopbackFixture("auto");
    Network serviceNetwork = memberLoopback.getTransport().createNetwork(settings);
    // The event loops must stop before the member closes its store.
    try (GroupMember member =
            new GroupMember(
                settings,
                serviceNetwork,
                memberLoopback.getTransport().createNetwork(settings),
                serviceNetwork.getEventLoop(),
                new OldLevelHost(serviceNetwork, settings, address),
                failure::complete);
        memberLoopback) {
      member.start();
      try {
        Tasks.await(
            Tasks.startCall(
                network.getEventLoop(),
                () ->
                    channel.mutate(
                        NamespaceMethods.CREATE_DIRECTORIES,
                        call ->
                            CreateDirectoriesRequest.newBuilder()
                                .setCall(call)
                                .setPath("/old")
                                .build(),
                        CALL_TIMEOUT)));
      } finally {
        member.stop();
      }
    }
    assertThat(failure).isNotDone();
  }

  /** Runs a service whose highest feature level is {@code OLD_LEVEL}. */
  private static final class OldLevelHost implements GroupMember.Service {
    private final Network network;
    private final Settings settings;
    private final String address;
    private MetadataService service;

    OldLevelHost(Network network, Settings settings, String address) {
      this.network = network;
      this.settings = settings;
      this.address = address;
    }

    @Override
    public void start(GroupMember member, String clusterId) throws IOException {
      MeterRegistry registry = new SimpleMeterRegistry();
      RpcServer server = new RpcServer(network.getEventLoop());
      service =
          new MetadataService(
              new ServiceDependencies(
                  network,
                  network,
                  member.getLog(),
                  settings,
                  clusterId,
                  registry,
                  new ServiceMetrics(registry),
                  new Random(1),
                  new VersionRange(2, OLD_LEVEL)),
              member.getStore(),
              server,
              new LeaderServicesFactory(settings, registry));
      service.start();
      server.register(
          GroupMethods.GET_MEMBER_STATUS,
          (peer, request) -> CompletableFuture.completedFuture(member.getStatus()));
      network.listen(address, server::accept);
    }

    @Override
    public List<String> getWitnessAddresses() {
      return service.getWitnessAddresses();
    }

    @Override
    public String getClusterUuid() {
      return service.getClusterUuid();
    }

    @Override
    public int getFeatureLevel() {
      return service.getFeatureLevel();
    }

    @Override
    public boolean containsEntry(Authority history) {
      return service.containsEntry(history);
    }

    @Override
    public boolean isOwnNode(Authority history) {
      return service.isOwnNode(history);
    }
  }
}
