package io.chainfs.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataChannelTest {
  private static final List<String> ADDRESSES =
      List.of("metadata-0:1", "metadata-1:1", "metadata-2:1");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation = new Simulation(1);
  private final List<SimulatedProcess> members = ADDRESSES.stream().map(this::startMember).toList();
  private final SimulatedProcess client = simulation.startProcess("client");
  private final MetadataChannel channel =
      new MetadataChannel(client.getEventLoop(), new RpcClient(client), ADDRESSES.subList(0, 1));
  private final List<CallId> receivedCalls = new ArrayList<>();
  private String leaderAddress = ADDRESSES.get(0);
  private long elapsedMillis;
  private List<String> reportedMembers = ADDRESSES;
  private boolean followersRelay;
  private Duration responseDelay = Duration.ZERO;

  @Test
  void followerRedirectsToTheLeaderUnderTheSameCallId() {
    leaderAddress = ADDRESSES.get(2);
    simulation.await(sendMutation());
    assertThat(receivedCalls).hasSize(2).containsOnly(receivedCalls.get(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callReachesTheNewLeaderSoonAfterTheElection(boolean frozen) {
    simulation.await(sendMutation());
    if (frozen) {
      members.get(0).pause();
    } else {
      members.get(0).crash();
    }
    CompletableFuture<Empty> mutation = sendMutation();
    simulation.runFor(Duration.ofMillis(1100));
    assertThat(mutation).isNotDone();

    leaderAddress = ADDRESSES.get(2);
    simulation.runFor(Duration.ofMillis(300));
    assertThat(mutation).isCompleted();
  }

  @Test
  void slowLeaderReceivesTheRequestOnce() {
    responseDelay = Duration.ofMillis(Limits.MAX_WAIT_MILLIS);
    simulation.await(sendMutation());
    assertThat(receivedCalls).hasSize(1);
  }

  @Test
  void lowestPendingSequenceCoversEveryUnfinishedMutation() {
    simulation.await(CompletableFuture.allOf(sendMutation(), sendMutation()));
    simulation.await(sendMutation());
    assertThat(receivedCalls).extracting(CallId::getSequence).containsExactly(1L, 2L, 3L);
    assertThat(receivedCalls)
        .extracting(CallId::getLowestPendingSequence)
        .containsExactly(1L, 1L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterMutationNamesAnAbandonedOneBehindAPendingOne(boolean timedOut) {
    followersRelay = true;
    responseDelay = Duration.ofSeconds(5);
    AtomicBoolean canceled = new AtomicBoolean();
    sendMutation();
    channel.mutate(
        NamespaceMethods.DELETE,
        call -> DeleteRequest.newBuilder().setCall(call).build(),
        timedOut ? Duration.ofSeconds(1) : TIMEOUT,
        canceled::get);
    simulation.runFor(Duration.ofSeconds(3));
    canceled.set(!timedOut);
    channel.endCanceledCalls();
    receivedCalls.clear();
    responseDelay = Duration.ZERO;

    simulation.await(sendMutation());
    simulation.await(sendMutation());

    assertThat(receivedCalls).extracting(CallId::getLowestPendingSequence).containsOnly(1L);
    assertThat(receivedCalls)
        .extracting(CallId::getAbandonedSequencesList)
        .containsExactly(List.of(2L), List.of());
  }

  @Test
  void serviceThatWasNeverReachableFailsBeforeTheTimeout() {
    members.forEach(SimulatedProcess::crash);
    assertThat(simulation.awaitFailure(sendMutation()))
        .hasMessageContainingAll("cannot reach", ADDRESSES.get(0), "refused");
    assertThat(Duration.ofNanos(simulation.nanoTime())).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void timeoutNamesTheRefusalThatTheLastAttemptDidNotAwait() {
    SimulatedProcess leader = simulation.startProcess("leader");
    RpcServer server = new RpcServer(leader.getEventLoop());
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) -> CompletableFuture.completedFuture(MemberStatus.getDefaultInstance()));
    server.register(
        NamespaceMethods.DELETE,
        (peer, request) -> {
          CompletableFuture<Empty> refusal = new CompletableFuture<>();
          ChainFsException error = new ChainFsException(ErrorCode.UNAVAILABLE, "unconfirmed log");
          leader
              .getEventLoop()
              .schedule(Duration.ofSeconds(4), () -> refusal.completeExceptionally(error));
          return refusal;
        });
    leader.listen("leader:1", server::accept);

    assertThat(
            simulation.awaitFailure(
                sendMutation(
                    new MetadataChannel(
                        client.getEventLoop(), new RpcClient(client), List.of("leader:1")))))
        .hasMessageContainingAll("no response", "unconfirmed log");
  }

  @Test
  void outageAfterFirstContactIsRetriedUntilTheTimeout() {
    simulation.await(sendMutation());
    members.forEach(SimulatedProcess::crash);
    assertThat(simulation.awaitFailure(sendMutation()).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(Duration.ofNanos(simulation.nanoTime())).isBetween(TIMEOUT, TIMEOUT.plusSeconds(1));
  }

  @Test
  void mutationIsNotResentAfterAPauseBeyondItsTimeout() {
    leaderAddress = "";
    CompletableFuture<Empty> mutation = sendMutation();
    simulation.runFor(Duration.ofSeconds(1));
    client.pause();
    simulation.runFor(Duration.ofHours(3));
    receivedCalls.clear();
    client.resume();

    assertThat(simulation.awaitFailure(mutation).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(receivedCalls).isEmpty();
  }

  @Test
  void newMutationThatCarriedAnOutdatedClockIsSentAgain() {
    MetadataChannel clientChannel = createClientChannel();
    elapsedMillis = 5;
    simulation.await(sendMutation(clientChannel));
    elapsedMillis = 9;

    simulation.await(sendMutation(clientChannel));

    assertThat(receivedCalls).extracting(CallId::getSequence).containsExactly(1L, 2L, 3L);
    assertThat(receivedCalls).extracting(CallId::getStartElapsedMillis).containsExactly(5L, 5L, 9L);
  }

  @Test
  void expiredMutationOfASuspendedMachineFails() {
    MetadataChannel clientChannel = createClientChannel();
    leaderAddress = "";
    CompletableFuture<Empty> mutation = sendMutation(clientChannel);
    simulation.runFor(Duration.ofSeconds(1));

    client.jumpClock(Duration.ofHours(3));
    elapsedMillis = Duration.ofHours(3).toMillis();
    leaderAddress = ADDRESSES.get(0);

    assertThat(simulation.awaitFailure(mutation).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    assertThat(receivedCalls).extracting(CallId::getSequence).containsOnly(1L);
  }

  @Test
  void idleClientLearnsOfAMovedMemberFromItsSibling() {
    reportedMembers = ADDRESSES.subList(0, 1);
    PinnedNetwork network = new PinnedNetwork(client, ClusterLocator.of(reportedMembers));
    MetadataChannel active = new MetadataChannel(network, new RpcClient(network));
    simulation.await(sendMutation(active));
    PinnedNetwork sibling = network.createSibling(client, active.listMemberAddresses());
    MetadataChannel idle = new MetadataChannel(sibling, new RpcClient(sibling));
    reportedMembers = ADDRESSES;
    simulation.await(
        active.call(GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance(), TIMEOUT));
    leaderAddress = ADDRESSES.get(1);
    members.get(0).crash();

    simulation.await(sendMutation(idle));

    assertThat(idle.listMemberAddresses()).contains(leaderAddress);
  }

  @Test
  void memberThatTheLeaderNoLongerListsIsForgotten() {
    channel.refreshMembers(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(2));
    reportedMembers = ADDRESSES.subList(0, 2);

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(channel.listMemberAddresses()).isEqualTo(reportedMembers);
  }

  @Test
  void closeFailsPendingAndLaterCalls() {
    CompletableFuture<Empty> pending = sendMutation();
    channel.close();
    assertThat(pending).isCompletedExceptionally();
    assertThat(sendMutation()).isCompletedExceptionally();
  }

  private MetadataChannel createClientChannel() {
    PinnedNetwork network = new PinnedNetwork(client, ClusterLocator.of(ADDRESSES));
    return new MetadataChannel(network, new RpcClient(network));
  }

  private CompletableFuture<Empty> sendMutation() {
    return sendMutation(channel);
  }

  private static CompletableFuture<Empty> sendMutation(MetadataChannel channel) {
    return channel.mutate(
        NamespaceMethods.DELETE, call -> DeleteRequest.newBuilder().setCall(call).build(), TIMEOUT);
  }

  private SimulatedProcess startMember(String address) {
    SimulatedProcess process = simulation.startProcess(address.substring(0, address.indexOf(':')));
    RpcServer server = new RpcServer(process.getEventLoop());
    server.setClusterUuid(() -> "uuid");
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            CompletableFuture.completedFuture(
                MemberStatus.newBuilder()
                    .setAddress(address)
                    .setLeaderAddress(leaderAddress)
                    .addAllMemberAddresses(reportedMembers)
                    .setClusterUuid("uuid")
                    .setElapsedMillis(elapsedMillis)
                    .build()));
    server.register(
        NamespaceMethods.DELETE,
        (peer, request) -> {
          receivedCalls.add(request.getCall());
          if (!address.equals(leaderAddress) && !followersRelay) {
            throw new ChainFsException(
                ErrorResponse.newBuilder()
                    .setCode(ErrorCode.NOT_LEADER)
                    .setLeaderAddress(leaderAddress)
                    .build());
          }
          if (request.getCall().getStartElapsedMillis() < elapsedMillis) {
            throw new ChainFsException(ErrorCode.CALL_EXPIRED, "expired");
          }
          return process
              .getEventLoop()
              .sleep(responseDelay)
              .thenApply(unused -> Empty.getDefaultInstance());
        });
    process.listen(address, server::accept);
    return process;
  }
}
