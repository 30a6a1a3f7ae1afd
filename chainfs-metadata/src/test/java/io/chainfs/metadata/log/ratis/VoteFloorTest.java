package io.chainfs.metadata.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VoteFloorTest {
  private final VoteFloor floor = new VoteFloor(100, 5, 6);

  @Test
  void candidateMustHoldTheWitnessedEntry() {
    assertThat(floor.permitsVote(createRequest(7, 5, 100))).isTrue();
    assertThat(floor.permitsVote(createRequest(7, 5, 99))).isFalse();
    assertThat(floor.permitsVote(createRequest(7, 4, 200))).isFalse();
  }

  @Test
  void noVoteIsCastInATermThatPrecedesTheRestart() {
    RequestVoteRequestProto request = createRequest(6, 5, 100);

    assertThat(floor.permitsVote(request)).isFalse();
    assertThat(floor.permitsVote(request.toBuilder().setPreVote(true).build())).isTrue();
  }

  private static RequestVoteRequestProto createRequest(long term, long lastTerm, long lastIndex) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(lastTerm, lastIndex).toProto())
        .build();
  }
}
