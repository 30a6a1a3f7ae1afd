package io.chainfs.metadata.log;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Keeps a member out of Raft until its witness check has passed, then enforces the result. */
final class VoteGate {
  private volatile @Nullable VoteFloor floor;

  void open(VoteFloor floor) {
    this.floor = floor;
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
    if (!getFloor().permitsVote(request)) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY,
          "candidate with term="
              + request.getCandidateTerm()
              + " and lastEntry="
              + TermIndex.valueOf(request.getCandidateLastEntry())
              + " is below "
              + floor);
    }
  }

  void checkLeader(long leaderTerm) throws ChainFsException {
    if (leaderTerm < getFloor().committedTerm()) {
      throw new ChainFsException(
          ErrorCode.STALE_HISTORY, "leaderTerm=" + leaderTerm + " is below " + floor);
    }
  }
}
