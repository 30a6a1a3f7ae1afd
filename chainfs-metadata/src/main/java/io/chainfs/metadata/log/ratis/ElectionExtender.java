package io.chainfs.metadata.log.ratis;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.Candidacy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a candidate in its term while a disk delays the votes of reachable members. A vote takes
 * several syncs, and Ratis would raise the term after each election timeout, so that every vote
 * arrived too late. Only {@link #checkPreVote} is thread-safe.
 */
final class ElectionExtender {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionExtender.class);

  private final RaftTransport transport;
  private final long electionTimeoutNanos;
  private final Map<RaftPeerId, CompletableFuture<Boolean>> probes = new HashMap<>();
  private final Map<RaftPeerId, Boolean> probeResults = new HashMap<>();
  private final Map<RaftPeerId, CompletableFuture<RequestVoteReplyProto>> replies = new HashMap<>();

  /** The voters that have granted their vote, or whose first request is pending. Never grows. */
  private final Set<RaftPeerId> expectedVoterIds = ConcurrentHashMap.newKeySet();

  private @Nullable Candidacy candidacy;

  ElectionExtender(RaftTransport transport, long electionTimeoutNanos) {
    this.transport = transport;
    this.electionTimeoutNanos = electionTimeoutNanos;
  }

  /** The timer of a voter expires during an extended election, and it would raise the term. */
  void checkPreVote(RequestVoteRequestProto request) throws ChainFsException {
    RaftPeerId requestorId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    if (request.getPreVote() && expectedVoterIds.contains(requestorId)) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "this member is a candidate and waits for delayed votes");
    }
  }

  /** Returns whether the election is extended. Does not wait for peers. */
  boolean advanceElection(RaftServer.Division division) throws IOException {
    if (candidacy == null) {
      long term = division.getInfo().getCurrentTerm();
      if (!division.getInfo().isCandidate()) {
        probes.clear();
        probeResults.clear();
      } else if (hasDelayedVote(term)) {
        extendElection(division, term);
      }
    }
    if (candidacy != null && !(candidacy.isActive() && countVotes(candidacy))) {
      candidacy.becomeFollower();
      candidacy = null;
      expectedVoterIds.clear();
      replies.clear();
    }
    return candidacy != null;
  }

  /** This member must have requested votes in {@code term}. */
  void extendElection(RaftServer.Division division, long term) {
    Candidacy extended = new Candidacy(division, term);
    if (extended.tryStopElectionThread()) {
      LOG.info("Extending the election of term {}, because a vote is delayed", term);
      candidacy = extended;
      expectedVoterIds.addAll(extended.getOtherVoterIds());
    }
  }

  private boolean hasDelayedVote(long term) {
    boolean delayed = false;
    for (RaftTransport.PendingVote vote : transport.getPendingVotes(term)) {
      probeVoter(vote.voterId());
      delayed |=
          probeResults.getOrDefault(vote.voterId(), false)
              && System.nanoTime() - vote.startNanos() >= electionTimeoutNanos / 2;
    }
    return delayed;
  }

  /** Returns false if a voter has refused, or too few are left for a majority. */
  private boolean countVotes(Candidacy current) {
    Set<RaftPeerId> supporterIds = new HashSet<>();
    boolean refused = false;
    for (RaftPeerId voterId : current.getOtherVoterIds()) {
      CompletableFuture<RequestVoteReplyProto> reply = replies.get(voterId);
      if (reply == null) {
        // A voter repeats its answer within a term.
        replies.put(voterId, sendRequest(current.createRequest(voterId)));
      } else if (!reply.isDone()) {
        probeVoter(voterId);
        if (!probeResults.getOrDefault(voterId, true)) {
          expectedVoterIds.remove(voterId);
        }
      } else if (reply.isCompletedExceptionally()) {
        // The request is repeated, because the voter may restart before the others answer. Its gate
        // then refuses this term, so that only a new election obtains its vote.
        refused |=
            reply.handle((answer, error) -> ChainFsException.from(error).getCode()).join()
                == ErrorCode.STALE_HISTORY;
        expectedVoterIds.remove(voterId);
        replies.remove(voterId);
      } else if (current.isGranted(reply.join())) {
        supporterIds.add(voterId);
      } else {
        refused = true;
      }
    }
    if (current.hasMajority(supporterIds)) {
      current.tryBecomeLeader();
      return true;
    }
    supporterIds.addAll(expectedVoterIds);
    return !refused && current.hasMajority(supporterIds);
  }

  private CompletableFuture<RequestVoteReplyProto> sendRequest(RequestVoteRequestProto request) {
    try {
      return transport.sendVoteRequest(request);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Records the result of the previous probe and sends the next one. A probe needs no disk. */
  private void probeVoter(RaftPeerId voterId) {
    CompletableFuture<Boolean> probe = probes.get(voterId);
    if (probe != null) {
      if (!probe.isDone()) {
        return;
      }
      probeResults.put(voterId, probe.join());
    }
    probes.put(
        voterId,
        transport
            .queryTerm(voterId)
            .handle((answer, error) -> error == null)
            .completeOnTimeout(false, electionTimeoutNanos, TimeUnit.NANOSECONDS));
  }
}
