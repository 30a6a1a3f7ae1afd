package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.LogPosition;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member out of Raft until its witness check has passed, then enforces the result. Also
 * keeps a stalled member from leading.
 */
public final class VoteGate {
  private static final int PREFERENCE_ELECTION_TIMEOUTS = 20;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private volatile long progressNanos = System.nanoTime();
  private volatile @Nullable VoteFloor floor;
  private volatile LogPosition preferredLogEnd = new LogPosition(0, 0);
  private volatile long preferenceDeadlineNanos = System.nanoTime();

  /**
   * Refuses candidates whose logs end below that of a reachable voter, which may hold entries that
   * this member has silently lost. The preference expires, because that voter may never be elected.
   */
  public void preferLog(LogPosition logEnd, Duration electionTimeout) {
    preferredLogEnd = logEnd;
    preferenceDeadlineNanos =
        System.nanoTime() + electionTimeout.toNanos() * PREFERENCE_ELECTION_TIMEOUTS;
  }

  public void open(VoteFloor floor) {
    this.floor = floor;
  }

  void recordProgress(long nanoTime) {
    progressNanos = nanoTime;
  }

  long getProgressNanos() {
    return progressNanos;
  }

  /** Does no I/O and takes no lock. */
  public boolean isStalled() {
    return System.nanoTime() - getProgressNanos() > STALL_TIMEOUT.toNanos();
  }

  boolean isOpen() {
    return floor != null;
  }

  VoteFloor getFloor() throws ChainFsException {
    VoteFloor current = floor;
    if (current == null) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "the member has not passed its witness check");
    }
    return current;
  }

  void checkCandidate(RequestVoteRequestProto request) throws ChainFsException {
    LogPosition candidateLogEnd =
        new LogPosition(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    if (!getFloor().permitsVote(request)) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "candidate with term="
              + request.getCandidateTerm()
              + " and lastEntry="
              + candidateLogEnd
              + " is below "
              + floor);
    }
    if (candidateLogEnd.compareTo(preferredLogEnd) < 0
        && System.nanoTime() - preferenceDeadlineNanos < 0) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "lastEntry="
              + candidateLogEnd
              + " is below lastEntry="
              + preferredLogEnd
              + " of another voter");
    }
  }

  void checkLeader(long leaderTerm) throws ChainFsException {
    if (leaderTerm < getFloor().committedTerm()) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY, "leaderTerm=" + leaderTerm + " is below " + floor);
    }
  }
}
