package io.chainfs.metadata.log.ratis;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.impl.ElectionRound;

/**
 * Requests and counts the votes of one round. A vote takes several syncs, so a round with a fixed
 * timeout would elect nobody on a slow disk. It therefore continues after its timeout while no
 * voter has refused and a majority answers probes, which need no disk.
 *
 * <p>Runs on the election thread; {@link #expectsVoteOf} is thread-safe.
 */
final class VoteCount {
  enum Outcome {
    PENDING,
    WON,
    /** The majority includes a member that may have lost entries that it had acknowledged. */
    WON_WITH_COPY,
    /** The candidate becomes a follower, and waits for its election timer. */
    LOST,
    /** The candidate starts another pre-vote at once. */
    TIMED_OUT
  }

  private enum VoterState {
    PENDING,
    GRANTED,
    REFUSED,
    /** Its request is still repeated, because it may return before a hung voter answers. */
    UNREACHABLE
  }

  private final ElectionRound round;
  private final RaftTransport transport;
  private final boolean candidateFromCopy;
  private final long probeTimeoutNanos;
  private final List<Voter> voters;
  private long replyTerm;

  VoteCount(
      ElectionRound round,
      RaftTransport transport,
      boolean candidateFromCopy,
      long probeTimeoutNanos) {
    this.candidateFromCopy = candidateFromCopy;
    this.round = round;
    this.transport = transport;
    this.probeTimeoutNanos = probeTimeoutNanos;
    voters = round.createRequests().stream().map(Voter::new).toList();
  }

  /** {@code replyListener} runs on any thread when one of these requests has ended. */
  void sendRequests(Runnable replyListener) {
    for (Voter voter : voters) {
      voter.reply = transport.sendVoteRequest(voter.request);
      voter.reply.whenComplete((reply, error) -> replyListener.run());
    }
  }

  /** Does not wait for peers. {@code timedOut} tells that the round's timeout has expired. */
  Outcome countVotes(boolean timedOut) {
    voters.forEach(voter -> voter.updateState(timedOut));
    if (!round.isActive() || replyTerm > round.getTerm()) {
      return Outcome.LOST;
    }
    if (hasMajority(voter -> voter.state == VoterState.GRANTED)) {
      if (round.isPreVote() || hasOriginalMajority(voter -> voter.state == VoterState.GRANTED)) {
        return Outcome.WON;
      }
      return !timedOut && hasOriginalMajority(Voter::isExpected)
          ? Outcome.PENDING
          : Outcome.WON_WITH_COPY;
    }
    if (!timedOut) {
      // After a split vote, only the random timeouts of the rounds separate the candidates.
      return voters.stream().allMatch(voter -> voter.requestEnded)
              || !hasMajority(voter -> voter.state != VoterState.REFUSED)
          ? Outcome.LOST
          : Outcome.PENDING;
    }
    // A voter that has refused this term may grant the next, which could replace a hung voter.
    return !round.isPreVote()
            && voters.stream().noneMatch(voter -> voter.state == VoterState.REFUSED)
            && hasMajority(Voter::isExpected)
        ? Outcome.PENDING
        : Outcome.TIMED_OUT;
  }

  /** Returns the highest term of a reply, or 0. */
  long getReplyTerm() {
    return replyTerm;
  }

  /** Returns whether an active vote relies on {@code voterId}. */
  boolean expectsVoteOf(RaftPeerId voterId) {
    return !round.isPreVote()
        && round.isActive()
        && voters.stream().anyMatch(voter -> voter.id.equals(voterId) && voter.isExpected());
  }

  private boolean hasMajority(Predicate<Voter> counted) {
    return hasMajority(true, counted);
  }

  private boolean hasOriginalMajority(Predicate<Voter> counted) {
    return hasMajority(!candidateFromCopy, counted.and(voter -> !voter.fromCopy));
  }

  private boolean hasMajority(boolean candidateCounted, Predicate<Voter> counted) {
    return round.hasMajority(
        Stream.concat(
                Stream.of(round.getCandidateId()).filter(id -> candidateCounted),
                voters.stream().filter(counted).map(voter -> voter.id))
            .toList());
  }

  private final class Voter {
    final RequestVoteRequestProto request;
    final RaftPeerId id;
    volatile VoterState state = VoterState.PENDING;
    boolean fromCopy;

    /** As of {@link #updateState}. The future may since hold a vote that is not counted yet. */
    boolean requestEnded;

    CompletableFuture<RaftTransport.VoteReply> reply = new CompletableFuture<>();
    CompletableFuture<?> probe = CompletableFuture.completedFuture(true);

    Voter(RequestVoteRequestProto request) {
      this.request = request;
      id = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    }

    boolean isExpected() {
      VoterState current = state;
      return current == VoterState.PENDING || current == VoterState.GRANTED;
    }

    void updateState(boolean repeatRequest) {
      requestEnded = reply.isDone();
      if (!requestEnded) {
        sendProbe();
      } else if (!reply.isCompletedExceptionally()) {
        RequestVoteReplyProto vote = reply.join().vote();
        replyTerm = Math.max(replyTerm, vote.getTerm());
        fromCopy = reply.join().fromCopy();
        state = vote.getServerReply().getSuccess() ? VoterState.GRANTED : VoterState.REFUSED;
      } else {
        ErrorCode code =
            reply.handle((answer, error) -> ChainFsException.from(error).getCode()).join();
        if (code == ErrorCode.STALE_HISTORY) {
          state = VoterState.REFUSED;
        } else if (code != ErrorCode.TIMEOUT && code != ErrorCode.OVERLOADED) {
          state = VoterState.UNREACHABLE;
        }
        if (repeatRequest && !round.isPreVote()) {
          // A voter repeats its answer within a term, without another sync.
          reply = transport.sendVoteRequest(request);
        }
      }
    }

    private void sendProbe() {
      if (probe.isCompletedExceptionally()) {
        state = VoterState.UNREACHABLE;
      } else if (probe.isDone() && !round.isPreVote()) {
        probe = transport.queryTerm(id).copy().orTimeout(probeTimeoutNanos, TimeUnit.NANOSECONDS);
      }
    }
  }
}
