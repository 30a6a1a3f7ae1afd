package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ConfAndTerm;
import org.apache.ratis.server.impl.LeaderElection.Phase;

/**
 * A pre-vote or a vote of this candidate. Replaces {@link LeaderElection}, which changes the term
 * and the role without the server's lock. Each change here checks under that lock that the round is
 * still active. Thread-safe.
 */
public final class ElectionRound {
  /** Ratis always counts the ID that it is given as its own. */
  private static final RaftPeerId ABSENT_ID = RaftPeerId.valueOf("absent");

  private final RaftServerImpl server;
  private final ServerState state;
  private final Phase phase;
  private final long term;
  private final RaftConfigurationImpl configuration;

  private ElectionRound(RaftServer.Division division, Phase phase) throws IOException {
    assert Thread.holdsLock(division);
    server = (RaftServerImpl) division;
    state = server.getState();
    this.phase = phase;
    ConfAndTerm election = state.initElection(phase);
    term = election.getTerm();
    configuration = election.getConf();
  }

  /** The caller holds the lock of {@code candidate}. */
  public static ElectionRound startPreVote(RaftServer.Division candidate) throws IOException {
    return new ElectionRound(candidate, Phase.PRE_VOTE);
  }

  /** Raises the term and writes the vote file. The caller holds the lock of {@code candidate}. */
  public static ElectionRound startVote(RaftServer.Division candidate) throws IOException {
    return new ElectionRound(candidate, Phase.ELECTION);
  }

  public long getTerm() {
    return term;
  }

  public boolean isPreVote() {
    return phase == Phase.PRE_VOTE;
  }

  /** The result is stable only under the server's lock. */
  public boolean isActive() {
    return server.getInfo().isAlive()
        && server.getInfo().isCandidate()
        && state.getCurrentTerm() == term
        && state.getRaftConf().equals(configuration);
  }

  /** Returns one request for each other voter. */
  public List<RequestVoteRequestProto> createRequests() {
    return configuration.getOtherPeers(server.getId()).stream()
        .map(
            peer ->
                ServerProtoUtils.toRequestVoteRequestProto(
                    server.getMemberId(), peer.getId(), term, state.getLastEntry(), isPreVote()))
        .toList();
  }

  public RaftPeerId getCandidateId() {
    return server.getId();
  }

  /** Counts the candidate only if {@code voterIds} contains it. */
  public boolean hasMajority(Collection<RaftPeerId> voterIds) {
    return configuration.hasMajority(voterIds::contains, ABSENT_ID);
  }

  /** A majority must have granted this vote. Call it at most once. */
  public void becomeLeader() {
    synchronized (server) {
      if (isActive()) {
        server.changeToLeader();
      }
    }
  }

  /** Adopts {@code replyTerm} if it is higher than the round's. */
  public void becomeFollower(long replyTerm) throws IOException {
    synchronized (server) {
      if (isActive()) {
        server.changeToFollowerAndPersistMetadata(
            Math.max(term, replyTerm), false, "lost election");
      }
    }
  }
}
