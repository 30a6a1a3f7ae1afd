package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterIdentityTest {
  private static final long UNKNOWN_STORAGE_ID = 99;

  private final LeaderFixture cluster = new LeaderFixture(3);
  private final FakeStorageNode node = cluster.nodes.get(0);
  private final String clusterUuid = cluster.getSummary().getClusterUuid();

  @Test
  void uuidSurvivesAnElection() {
    cluster.changeLeader();

    assertThat(cluster.getSummary().getClusterUuid()).hasSize(36).isEqualTo(clusterUuid);
  }

  @Test
  void foreignNodeWithALongerHistoryDoesNotCountAsAWitness() {
    String foreignUuid = new UUID(1, 2).toString();

    assertRefused(createRegistration().setClusterUuid(foreignUuid).setWitnessedLogIndex(1 << 30));
    assertRefused(
        createRegistration().setStorageId(UNKNOWN_STORAGE_ID).setWitnessedLogIndex(1 << 30));
    HeartbeatRequest heartbeat =
        node.createHeartbeat().setClusterUuid(foreignUuid).setWitnessedLogIndex(1 << 30).build();
    assertThat(cluster.callExpectingError(MembershipMethods.HEARTBEAT, heartbeat).getCode())
        .isEqualTo(ErrorCode.WRONG_CLUSTER);

    assertThat(cluster.getEventCount(LeaderEvent.NODE_AHEAD_OF_LEADER)).isZero();
  }

  @Test
  void recordedVersion1NodeReceivesTheUuid() {
    assertAccepted(createRegistration());
  }

  @Test
  void unrecordedNodeWithTheUuidRegisters() {
    assertAccepted(
        createRegistration()
            .setStorageId(UNKNOWN_STORAGE_ID)
            .setAddress("other:1")
            .setClusterUuid(clusterUuid));
  }

  private RegisterNodeRequest.Builder createRegistration() {
    return node.createRegistration().setClusterId(LeaderFixture.CLUSTER_ID);
  }

  private void assertAccepted(RegisterNodeRequest.Builder request) {
    assertThat(
            cluster
                .call(MembershipMethods.REGISTER_NODE, request.build())
                .getAuthority()
                .getClusterUuid())
        .isEqualTo(clusterUuid);
  }

  private void assertRefused(RegisterNodeRequest.Builder request) {
    assertThat(
            cluster.callExpectingError(MembershipMethods.REGISTER_NODE, request.build()).getCode())
        .isEqualTo(ErrorCode.WRONG_CLUSTER);
  }
}
