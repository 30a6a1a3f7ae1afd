package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.config.Settings;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.LoopbackFixture;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server at {@code oldAddress} has missed the change that replaced it. */
class MembersCommandTest {
  private final String oldAddress = LoopbackFixture.findFreeAddress();
  private final String keptAddress = LoopbackFixture.findFreeAddress();
  private final String newAddress = LoopbackFixture.findFreeAddress();
  private final MemberStatus.Builder oldMember = createStatus(oldAddress, oldAddress, 1);
  private final MemberStatus.Builder keptMember = createStatus(keptAddress, newAddress, 2);
  private final MemberStatus.Builder newMember = createStatus(newAddress, newAddress, 2);

  MembersCommandTest() throws IOException {}

  @ParameterizedTest(name = "wasLeader={0}")
  @ValueSource(booleans = {false, true})
  void removedMemberIsOmitted(boolean wasLeader) throws IOException {
    oldMember.setLeader(wasLeader);
    keptMember.setLeader(true);

    assertThat(listRoles()).isEqualTo(Map.of(keptAddress, "leader", newAddress, "follower"));
  }

  @Test
  void removedMemberIsNoFollowerDuringAnElection() throws IOException {
    assertThat(listRoles())
        .as("role of the removed member")
        .containsEntry(oldAddress, "unconfirmed");
  }

  @Test
  void serverThatWaitsToBeAddedIsListed() throws IOException {
    oldMember.setVoting(false);
    keptMember.setLeader(true);

    assertThat(listRoles()).hasSize(3).containsEntry(oldAddress, "non-voter");
  }

  @Test
  void deposedLeaderHidesNoMember() throws IOException {
    oldMember.setLeader(true);

    assertThat(listRoles())
        .containsOnlyKeys(oldAddress, keptAddress, newAddress)
        .doesNotContainValue("leader");
  }

  private MemberStatus.Builder createStatus(String address, String secondAddress, long term) {
    return MemberStatus.newBuilder()
        .setAddress(address)
        .setClusterUuid("uuid")
        .setVoting(true)
        .setTerm(term)
        .addAllMemberAddresses(List.of(keptAddress, secondAddress));
  }

  /** Returns the role that the command prints for each address. */
  private Map<String, String> listRoles() throws IOException {
    StringWriter output = new StringWriter();
    try (LoopbackFixture fixture = new LoopbackFixture("auto")) {
      Network network = fixture.getTransport().createNetwork(Settings.empty());
      for (MemberStatus status :
          List.of(oldMember.build(), keptMember.build(), newMember.build())) {
        RpcServer server = new RpcServer(network.getEventLoop());
        server.setClusterUuid(status::getClusterUuid);
        server.register(
            GroupMethods.GET_MEMBER_STATUS,
            (peer, request) -> CompletableFuture.completedFuture(status));
        network.listen(status.getAddress(), server::accept);
      }
      String uri = "chainfs://%s,%s".formatted(oldAddress, keptAddress);
      assertThat(
              Main.createCommandLine("admin")
                  .setOut(new PrintWriter(output))
                  .execute("admin", "members", "--json", "--uri", uri))
          .isZero();
    }
    Map<String, String> roles = new HashMap<>();
    CommandRunner.parseJson(output.toString())
        .get("members")
        .forEach(member -> roles.put(member.get("address").asText(), member.get("role").asText()));
    return roles;
  }
}
