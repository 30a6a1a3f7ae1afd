package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The candidacy of this member in a term for which it has already requested votes. Lets the caller
 * count those votes instead of Ratis. Never raises the term and casts no vote.
 */
public final class Candidacy {
  private final RaftServerImpl server;
  private final ServerState state;
  private final RaftConfigurationImpl configuration;
  private final long term;

  public Candidacy(RaftServer.Division division, long term) {
    server = (RaftServerImpl) division;
    state = server.getState();
    configuration = state.getRaftConf();
    this.term = term;
  }

  /** A former leader of the term has an entry of it, and must not lead it a second time. */
  public boolean isActive() {
    if (!server.getInfo().isAlive() || !server.getInfo().isCandidate()) {
      return false;
    }
    TermIndex lastEntry = state.getLastEntry();
    return state.getCurrentTerm() == term
        && server.getId().equals(state.getVotedFor())
        && state.getRaftConf().equals(configuration)
        && (lastEntry == null || lastEntry.getTerm() < term);
  }

  /** Keeps Ratis from starting its next round. Returns false if the candidacy has ended. */
  public boolean tryStopElectionThread() {
    synchronized (server) {
      boolean active = isActive();
      if (active) {
        server.getRole().shutdownLeaderElection();
      }
      return active;
    }
  }

  public List<RaftPeerId> getOtherVoterIds() {
    return configuration.getOtherPeers(server.getId()).stream().map(RaftPeer::getId).toList();
  }

  public RequestVoteRequestProto createRequest(RaftPeerId voterId) {
    return ServerProtoUtils.toRequestVoteRequestProto(
        server.getMemberId(), voterId, term, state.getLastEntry(), false);
  }

  /** Like Ratis, a candidate with committed entries ignores a voter whose log is empty. */
  public boolean isGranted(RequestVoteReplyProto reply) {
    return reply.getServerReply().getSuccess()
        && reply.getTerm() == term
        && (state.getLog().getLastCommittedIndex() < RaftLog.LEAST_VALID_LOG_INDEX
            || LeaderElection.nonEmptyLog(reply));
  }

  /** Includes the member's own vote. */
  public boolean hasMajority(Collection<RaftPeerId> voterIds) {
    return configuration.hasMajority(voterIds, server.getId());
  }

  /**
   * Does nothing until the election thread has ended, because it raises the term without a lock.
   */
  public void tryBecomeLeader() {
    synchronized (server) {
      if (!new ElectionControl(server).hasElectionThread() && isActive()) {
        server.changeToLeader();
      }
    }
  }

  public void becomeFollower() throws IOException {
    synchronized (server) {
      if (isActive()) {
        server.changeToFollowerAndPersistMetadata(term, false, "lost election");
      }
    }
  }
}
