package io.chainfs.metadata.log.ratis;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * What a member learned from witnesses at its start. Its own log may have been rolled back, so it
 * compares candidates with these values as well.
 *
 * @param committedIndex the highest index that a witness has seen committed
 * @param committedTerm the highest term in which a witness has seen an entry committed
 * @param votedTerm the highest term in which the member may have cast a vote that it has lost
 */
public record VoteFloor(long committedIndex, long committedTerm, long votedTerm) {
  /** For a new member ID, which has never acknowledged or voted. */
  public static final VoteFloor NONE = new VoteFloor(0, 0, 0);

  /** Applies to the member's own candidacy too, in which it votes for itself. */
  boolean permitsVote(RequestVoteRequestProto request) {
    return request.getCandidateLastEntry().getIndex() >= committedIndex
        && request.getCandidateLastEntry().getTerm() >= committedTerm
        && (request.getPreVote() || request.getCandidateTerm() > votedTerm);
  }
}
