package io.chainfs.metadata.log.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.message.PeerState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionStarterTest {
  private final PeerState first = createFollower("a", 10);
  private final PeerState second = createFollower("b", 10);

  @Test
  void selectsOneFollowerWithTheLatestLog() {
    assertThat(ElectionStarter.isSelected(second, List.of(first))).isTrue();
    assertThat(ElectionStarter.isSelected(first, List.of(second))).isFalse();

    PeerState longer = createFollower("a", 11);
    assertThat(ElectionStarter.isSelected(longer, List.of(second))).isTrue();
    assertThat(ElectionStarter.isSelected(second, List.of(longer))).isFalse();
  }

  @Test
  void followerThatAloneMissesTheLeaderStartsNoElection() {
    for (PeerState peer :
        List.of(
            PeerState.getDefaultInstance(),
            first.toBuilder().setLeaderSilent(false).build(),
            first.toBuilder().setTerm(4).build(),
            createFollower("0-removed", 10))) {
      assertThat(ElectionStarter.isSelected(second, List.of(peer))).as(peer.toString()).isFalse();
    }
  }

  private static PeerState createFollower(String memberId, long lastIndex) {
    PeerState.Builder state =
        PeerState.newBuilder()
            .setMemberId(memberId)
            .setTerm(3)
            .setLastTerm(3)
            .setLastIndex(lastIndex)
            .setLeaderSilent(true);
    List.of("a", "b", "c").forEach(id -> state.addVoters(GroupPeers.create(id, id + ":1")));
    return state.build();
  }
}
