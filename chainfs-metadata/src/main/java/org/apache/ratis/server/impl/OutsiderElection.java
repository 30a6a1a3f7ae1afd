package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ConfAndTerm;
import org.apache.ratis.server.impl.LeaderElection.Phase;

/**
 * One election of a candidate that its own uncommitted configuration omits. Ratis never runs it,
 * but the other members may need the vote of a leaving member whose log is longer than theirs.
 */
public final class OutsiderElection {
  /** Sends a request to the member that it addresses. */
  public interface Sender {
    CompletableFuture<RequestVoteReplyProto> sendVoteRequest(RequestVoteRequestProto request)
        throws IOException;
  }

  private final RaftServerImpl server;
  private final ServerState state;
  private final Sender sender;
  private long term;
  private boolean votesPending;

  public OutsiderElection(RaftServer.Division division, Sender sender) {
    server = (RaftServerImpl) division;
    state = server.getState();
    this.sender = sender;
    term = state.getCurrentTerm();
  }

  /**
   * Blocks for up to two election timeouts. Does nothing unless the server is such a candidate.
   *
   * @return the term, if its votes are still pending; the server then remains a candidate
   */
  public OptionalLong run() throws IOException, InterruptedException {
    boolean elected = collectVotes(Phase.PRE_VOTE) && collectVotes(Phase.ELECTION);
    synchronized (server) {
      if (!isCandidate()) {
        return OptionalLong.empty();
      }
      if (votesPending) {
        return OptionalLong.of(term);
      }
      if (elected) {
        server.changeToLeader();
      } else {
        server.changeToFollowerAndPersistMetadata(term, false, "lost election");
      }
      return OptionalLong.empty();
    }
  }

  private boolean isCandidate() {
    RaftConfigurationImpl configuration = state.getRaftConf();
    return server.getInfo().isAlive()
        && server.getInfo().isCandidate()
        && state.getCurrentTerm() == term
        && !configuration.containsInConf(server.getId())
        && (configuration.isTransitional() || !state.isConfCommitted());
  }

  private boolean collectVotes(Phase phase) throws IOException, InterruptedException {
    ConfAndTerm election;
    synchronized (server) {
      if (!isCandidate()) {
        return false;
      }
      election = state.initElection(phase);
      term = election.getTerm();
    }
    BlockingQueue<RequestVoteReplyProto> replies = new LinkedBlockingQueue<>();
    Collection<RaftPeer> peers = election.getConf().getOtherPeers(server.getId());
    for (RaftPeer peer : peers) {
      sender
          .sendVoteRequest(
              ServerProtoUtils.toRequestVoteRequestProto(
                  server.getMemberId(),
                  peer.getId(),
                  term,
                  state.getLastEntry(),
                  phase == Phase.PRE_VOTE))
          .exceptionally(error -> RequestVoteReplyProto.getDefaultInstance())
          .thenAccept(replies::add);
    }
    long deadlineNanos =
        System.nanoTime() + server.getRandomElectionTimeout().toLong(TimeUnit.NANOSECONDS);
    Set<RaftPeerId> supporterIds = new HashSet<>();
    for (int replyCount = 0; replyCount < peers.size(); replyCount++) {
      RequestVoteReplyProto reply =
          replies.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        votesPending = phase == Phase.ELECTION;
        return false;
      }
      if (reply.getTerm() > term) {
        adoptTerm(reply.getTerm());
        return false;
      }
      if (reply.getServerReply().getSuccess()) {
        supporterIds.add(RaftPeerId.valueOf(reply.getServerReply().getReplyId()));
        if (election.getConf().hasMajority(supporterIds, server.getId())) {
          return true;
        }
      }
    }
    return false;
  }

  private void adoptTerm(long laterTerm) throws IOException {
    synchronized (server) {
      if (laterTerm > state.getCurrentTerm()) {
        server.changeToFollowerAndPersistMetadata(laterTerm, false, "later term");
      }
    }
  }
}
