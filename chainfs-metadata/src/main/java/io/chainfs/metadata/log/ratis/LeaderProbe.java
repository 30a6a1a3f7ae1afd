package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a follower check that one port of its leader accepts connections. Heartbeats cannot show
 * that, because the leader opens their connections. A round fails only if this member can connect
 * to that port of a majority, so that its own fault deposes nobody. One thread polls it.
 */
final class LeaderProbe {
  private static final Duration RAFT_PORT_TIMEOUT = Duration.ofSeconds(2);
  private static final int RAFT_PORT_FAILURE_COUNT = 3;

  /** The handshakes of thousands of clients can delay that port of a new leader for seconds. */
  private static final Duration CLIENT_PORT_TIMEOUT = Duration.ofSeconds(5);

  private static final int CLIENT_PORT_FAILURE_COUNT = 6;

  private final MemberContext context;
  private final RaftNode node;
  private final boolean clientPort;
  private final long retryIntervalNanos;
  private long term;
  private long roundNanos = System.nanoTime();
  private int failureCount;

  /** The number of consecutive failed rounds, including this one. */
  private CompletableFuture<Integer> round = CompletableFuture.completedFuture(0);

  LeaderProbe(MemberContext context, RaftNode node, boolean clientPort) {
    this.context = context;
    this.node = node;
    this.clientPort = clientPort;
    retryIntervalNanos =
        clientPort ? CLIENT_PORT_TIMEOUT.toNanos() : node.getElectionTimeoutNanos();
  }

  /** Returns whether the leader of {@code currentTerm} is unreachable. Does not wait for peers. */
  boolean advanceRound(long currentTerm) {
    String leaderAddress = node.getLeaderAddress();
    if (currentTerm != term || leaderAddress.isEmpty() || !node.getInfo().isFollower()) {
      // The first round of a term waits too, so that it does not compete with the failover.
      term = currentTerm;
      roundNanos = System.nanoTime();
      round = CompletableFuture.completedFuture(0);
    }
    failureCount = round.getNow(failureCount);
    if (round.isDone()
        && System.nanoTime() - roundNanos >= (failureCount == 0 ? 2 : 1) * retryIntervalNanos) {
      roundNanos = System.nanoTime();
      int nextCount = failureCount + 1;
      round = runRound(leaderAddress).thenApply(failed -> failed ? nextCount : 0);
    }
    return failureCount >= (clientPort ? CLIENT_PORT_FAILURE_COUNT : RAFT_PORT_FAILURE_COUNT);
  }

  /** Returns whether the round has failed. */
  private CompletableFuture<Boolean> runRound(String leaderAddress) {
    PeerState configuration = node.describeConfiguration(PeerState.newBuilder()).build();
    return configuration.getVotersList().stream()
        .filter(voter -> voter.getAddress().equals(leaderAddress))
        .map(this::probeMember)
        .reduce((first, second) -> first.thenCombine(second, Boolean::logicalOr))
        .orElse(CompletableFuture.completedFuture(true))
        .thenCompose(
            reached ->
                reached
                    ? CompletableFuture.completedFuture(false)
                    : probeMajority(configuration, leaderAddress));
  }

  private CompletableFuture<Boolean> probeMajority(PeerState configuration, String leaderAddress) {
    Map<String, CompletableFuture<Boolean>> probes = new HashMap<>();
    for (GroupPeer voter : configuration.getVotersList()) {
      probes.put(
          voter.getMemberId(),
          voter.getAddress().equals(leaderAddress)
              ? CompletableFuture.completedFuture(false)
              : voter.getMemberId().equals(node.getIdentity().memberId())
                  ? CompletableFuture.completedFuture(true)
                  : probeMember(voter));
    }
    return CompletableFuture.allOf(probes.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                GroupPeers.hasMajority(configuration, id -> requireNonNull(probes.get(id)).join()));
  }

  private CompletableFuture<Boolean> probeMember(GroupPeer member) {
    return context
        .peerClient()
        .probePort(member, clientPort, clientPort ? CLIENT_PORT_TIMEOUT : RAFT_PORT_TIMEOUT);
  }
}
