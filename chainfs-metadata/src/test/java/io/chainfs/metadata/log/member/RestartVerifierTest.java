package io.chainfs.metadata.log.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.message.PeerState;
import org.junit.jupiter.api.Test;

class RestartVerifierTest {
  private static final PeerState OWN = createState("own", 10).build();

  @Test
  void laterCommittedConfigurationProvesAMissedRemoval() {
    assertThat(provesRemoval(createState("peer", 12))).isTrue();
  }

  @Test
  void uncommittedOrOutdatedConfigurationProvesNoRemoval() {
    assertThat(provesRemoval(createState("peer", 12).setCommittedIndex(11))).isFalse();
    assertThat(provesRemoval(createState("peer", 8))).isFalse();
    assertThat(provesRemoval(createState("peer", 12).addAllVoters(OWN.getVotersList()))).isFalse();
  }

  @Test
  void otherGroupOrFailedQueryProvesNoRemoval() {
    assertThat(provesRemoval(createState("peer", 12).setClusterUuid("other-uuid"))).isFalse();
    assertThat(provesRemoval(createState("peer", 1001).setFoundingIndex(1000))).isFalse();
    assertThat(provesRemoval(PeerState.newBuilder())).isFalse();
  }

  private static boolean provesRemoval(PeerState.Builder peer) {
    return RestartVerifier.provesMissedRemoval(peer.build(), OWN);
  }

  private static PeerState.Builder createState(String memberId, long configurationIndex) {
    return PeerState.newBuilder()
        .setClusterId("test-cluster")
        .setClusterUuid("test-uuid")
        .setMemberId(memberId)
        .addVoters(GroupPeers.create(memberId, memberId + ":1"))
        .setConfigurationIndex(configurationIndex)
        .setCommittedIndex(configurationIndex)
        .setLastIndex(configurationIndex);
  }
}
