package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as a majority has missed the leader for one election timeout, or for a
 * quarter of it if the leader refuses connections. Ratis looks only once per random timeout, and so
 * takes up to 2.8 of them. The query of the peers serves as the pre-vote, and selects one
 * candidate. If it fails, the timer of Ratis still applies.
 */
final class ElectionStarter {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionStarter.class);
  private static final Comparator<PeerState> CANDIDATE_ORDER =
      Comparator.comparingLong(PeerState::getLastTerm)
          .thenComparingLong(PeerState::getLastIndex)
          .thenComparing(PeerState::getMemberId);

  private final PeerClient peerClient;
  private final RaftNode node;
  private final Supplier<PeerState> ownState;
  private List<CompletableFuture<PeerState>> queries = List.of();

  private CompletableFuture<Boolean> leaderRefusal = CompletableFuture.completedFuture(false);

  ElectionStarter(PeerClient peerClient, RaftNode node, Supplier<PeerState> ownState) {
    this.peerClient = peerClient;
    this.node = node;
    this.ownState = ownState;
  }

  /** Evaluates the answers to the previous call's queries. Does not wait for peers. */
  void advanceRound() throws IOException {
    probeLeader();
    if (!node.isLeaderSilent()) {
      queries = List.of();
      return;
    }
    PeerState own = ownState.get();
    if (isSelected(
        own,
        queries.stream().map(query -> query.getNow(PeerState.getDefaultInstance())).toList())) {
      LOG.info("Starting an election, because the leader of term {} is silent", own.getTerm());
      node.startElection();
    }
    queries =
        own.getVotersList().stream()
            .filter(voter -> !voter.getMemberId().equals(own.getMemberId()))
            .map(
                voter ->
                    peerClient
                        .queryPeer(voter.getAddress())
                        .exceptionally(error -> PeerState.getDefaultInstance()))
            .toList();
  }

  private void probeLeader() {
    String leaderAddress = node.getLeaderAddress();
    if (leaderAddress.isEmpty() || !node.hasMissedHeartbeats()) {
      node.setLeaderDown(false);
      leaderRefusal = CompletableFuture.completedFuture(false);
    } else if (leaderRefusal.isDone()) {
      node.setLeaderDown(leaderRefusal.join());
      leaderRefusal =
          peerClient
              .queryPeer(leaderAddress)
              .handle(
                  (state, error) ->
                      error != null
                          && ChainFsException.from(error).getCode() == ErrorCode.UNAVAILABLE);
    }
  }

  /** Returns whether a majority misses the leader, and {@code own} has the latest log among it. */
  static boolean isSelected(PeerState own, List<PeerState> answers) {
    List<PeerState> eligibleVoters =
        answers.stream()
            .filter(
                peer ->
                    peer.getLeaderSilent()
                        && peer.getTerm() == own.getTerm()
                        && GroupPeers.containsId(own.getVotersList(), peer.getMemberId()))
            .toList();
    return GroupPeers.hasMajority(
            own,
            id ->
                id.equals(own.getMemberId())
                    || eligibleVoters.stream().anyMatch(peer -> peer.getMemberId().equals(id)))
        && eligibleVoters.stream().allMatch(peer -> CANDIDATE_ORDER.compare(peer, own) < 0);
  }
}
