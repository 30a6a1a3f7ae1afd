package io.chainfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.metadata.log.MemberAddresses;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class JoinerLevelTest {
  @TempDir Path directory;

  /** Release 0.3.0 has no level in its peer state. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5})
  void serverBelowTheCommittedLevelIsRefused(int peerStateLevel) throws IOException {
    try (ServerFixture fixture = new ServerFixture(directory, 1)) {
      MetadataServer.format(fixture.getSettings(0));
      try (MetadataServer server = MetadataServer.start(fixture.getSettings(0))) {
        fixture.awaitLeader();
        fixture.createDirectory("/before");
        String address = startJoiner(fixture.createNetwork(Settings.empty()), peerStateLevel);
        ReplaceMemberRequest request =
            ReplaceMemberRequest.newBuilder().setNewAddress(address).build();

        assertThatThrownBy(() -> fixture.callLeader(GroupMethods.REPLACE_MEMBER, request))
            .hasMessageContaining(address + " does not support the cluster's featureLevel=6");

        fixture.createDirectory("/after");
        assertThat(fixture.getStatus(0).getMemberAddressesList()).isEqualTo(fixture.getAddresses());
      }
    }
  }

  private static String startJoiner(Network network, int peerStateLevel) throws IOException {
    String address = MemberAddresses.findFreeAddress();
    PeerState state =
        PeerState.newBuilder()
            .setAddress(address)
            .setMemberId("joiner")
            .setMaxFeatureLevel(peerStateLevel)
            .build();

    RpcServer server = new RpcServer(network.getEventLoop());
    server.register(
        RaftMethods.GET_PEER_STATE, (peer, request) -> CompletableFuture.completedFuture(state));

    network.listen(address, server::accept);
    network.listen(GroupPeers.toRaftAddress(address), server::accept);
    return address;
  }
}
