package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainfs.metadata.service.runtime.FeatureSet;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.testing.ExpectedFailure;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped node has no directories on record, as after a registration below feature level 4. */
class UnrecordedDirectoriesTest {
  private static final long START_TIME_NANOS = 1000;

  private final LeaderFixture fixture = new LeaderFixture(3);
  private final RegisterNodeRequest newNode =
      createRequest(13, "new:1", "first").addDirectories("/data").build();

  @BeforeEach
  void registerStoppedNode() {
    registerNode(createRequest(11, "old:1", "first"));
    fixture.runForSeconds(60);
  }

  @Test
  void emptyNodeIsRefusedAfterAnotherHostHasTakenTheAddress() {
    registerNode(createRequest(12, "other:1", "second"));
    registerNode(createRequest(12, "old:1", "second").setBootId(2));

    assertThat(fixture.callExpectingError(MembershipMethods.REGISTER_NODE, newNode).getCode())
        .isEqualTo(ErrorCode.STORAGE_ID_IN_USE);
  }

  @Test
  void nodeThatWasReplacedOnItsOwnHostBlocksNoNewNode() {
    registerNode(
        createRequest(12, "old:1", "first").addDirectories("/old").setDeclaredReplacement(true));

    assertThat(fixture.call(MembershipMethods.REGISTER_NODE, newNode).hasAuthority()).isTrue();
  }

  @Test
  void newNodeWithOtherDirectoriesJoinsOnTheHostOfAStoppedNode() {
    reportDirectoryAndStop("/old");

    assertThat(fixture.call(MembershipMethods.REGISTER_NODE, newNode).hasAuthority()).isTrue();
  }

  @Test
  void emptyNodeIsRefusedAfterANodeOfItsHostHasTakenTheAddress() {
    reportDirectoryAndStop("/data");
    registerNode(createRequest(12, "other:1", "first").addDirectories("/other"));
    registerNode(createRequest(12, "old:1", "first").addDirectories("/other").setBootId(2));

    assertThat(fixture.callExpectingError(MembershipMethods.REGISTER_NODE, newNode).getCode())
        .isEqualTo(ErrorCode.STORAGE_ID_IN_USE);
  }

  /** Storage ID 11 has a record, and that of 10 has been removed. */
  @ParameterizedTest
  @ValueSource(longs = {10, 11})
  void nodeWhoseReplacementWasNotRecordedNeedsADeclaration(long storageId) {
    registerNode(createRequest(12, "other:1", "second"));
    var authority =
        fixture
            .call(
                MembershipMethods.REGISTER_NODE,
                createRequest(12, "old:1", "first").setBootId(2).build())
            .getAuthority();
    RegisterNodeRequest.Builder request =
        createRequest(storageId, "old:1", "first")
            .setBootId(2)
            .setClusterId(authority.getClusterId())
            .setClusterUuid(authority.getClusterUuid())
            .addDirectories("/data");

    assertThat(
            fixture.callExpectingError(MembershipMethods.REGISTER_NODE, request.build()).getCode())
        .isEqualTo(ErrorCode.STORAGE_ID_IN_USE);
    registerNode(request.setDeclaredReplacement(true));
  }

  @Test
  void nodeWhoseUnrecordedReplacementHasAnotherAddressNeedsADeclaration() {
    fixture.call(MembershipMethods.HEARTBEAT, createHeartbeat().addDirectories("/data").build());
    registerNode(createRequest(10, "earlier:1", "first"));
    fixture.runForSeconds(60);
    RegisterNodeRequest.Builder request =
        createRequest(10, "earlier:1", "first").setBootId(2).addDirectories("/data");

    assertRefused(fixture, request);
    registerNode(request.setDeclaredReplacement(true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heartbeatRecordsTheEvidenceAgainstMountPoints(boolean staleDeclaration) {
    fixture.call(MembershipMethods.HEARTBEAT, createMountedHeartbeat());
    fixture.runForSeconds(60);

    assertRefused(fixture, createMountPointRequest(staleDeclaration));
  }

  @Test
  void copiedOriginalIsRefusedBeforeFinalization() {
    assertRefused(createUnfinalizedCluster(), createMountPointRequest(false));
  }

  @Test
  void staleDeclarationIsRefusedBeforeFinalization() {
    assertRefused(createUnfinalizedCluster(), createMountPointRequest(true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heartbeatGivesANewLeaderTheEvidenceBeforeFinalization(boolean staleDeclaration) {
    LeaderFixture cluster = createUnfinalizedCluster();
    cluster.changeLeader();
    cluster.call(MembershipMethods.HEARTBEAT, createMountedHeartbeat());
    cluster.runForSeconds(60);

    assertRefused(cluster, createMountPointRequest(staleDeclaration));
  }

  @Test
  void startOfANodeWithOtherDirectoriesOutdatesNoDeclarationBeforeFinalization() {
    RegisterNodeRequest request =
        createMountPointRequest(true).setAddress("new:1").setDirectories(0, "/other").build();

    assertThat(
            createUnfinalizedCluster()
                .call(MembershipMethods.REGISTER_NODE, request)
                .hasAuthority())
        .isTrue();
  }

  @Test
  void registrationOfAnOlderReleaseDiscardsTheEvidence() {
    LeaderFixture cluster = createUnfinalizedCluster();
    cluster.call(
        MembershipMethods.REGISTER_NODE, createRequest(11, "old:1", "first").setBootId(3).build());

    assertThat(
            cluster
                .call(MembershipMethods.REGISTER_NODE, createMountPointRequest(false).build())
                .hasAuthority())
        .isTrue();
  }

  @Test
  @ExpectedFailure("refusal of the bare mount point")
  void copiedOriginalIsRefusedByANewLeaderBeforeFinalization() {
    LeaderFixture cluster = createUnfinalizedCluster();
    cluster.changeLeader();

    assertRefused(cluster, createMountPointRequest(false));
  }

  @Test
  @ExpectedFailure("refusal of the bare mount point")
  void staleDeclarationIsRefusedByANewLeaderBeforeFinalization() {
    LeaderFixture cluster = createUnfinalizedCluster();
    cluster.changeLeader();

    assertRefused(cluster, createMountPointRequest(true));
  }

  @Test
  void nodeThatWasFormattedBeforeTheMountIsRefused() {
    assertNodeFormattedBeforeTheMountIsRefused(fixture);
  }

  @Test
  @ExpectedFailure("refusal of the bare mount point")
  void nodeThatWasFormattedBeforeTheMountIsRefusedBeforeFinalization() {
    assertNodeFormattedBeforeTheMountIsRefused(createUnfinalizedCluster());
  }

  /** Storage ID 21 is in the mount point, and its declared successor 22 is on the disk. */
  private static void assertNodeFormattedBeforeTheMountIsRefused(LeaderFixture cluster) {
    RegisterNodeRequest.Builder request =
        createRequest(21, "mounted:1", "second").addDirectories("/data");
    var authority = cluster.call(MembershipMethods.REGISTER_NODE, request.build()).getAuthority();
    cluster.runForSeconds(60);
    cluster.call(
        MembershipMethods.REGISTER_NODE,
        request
            .clone()
            .setStorageId(22)
            .addMountedDirectories("/data")
            .setUsesSeparateMount(true)
            .setDeclaredReplacement(true)
            .build());
    cluster.runForSeconds(60);

    assertRefused(
        cluster,
        request
            .setBootId(2)
            .setClusterId(authority.getClusterId())
            .setClusterUuid(authority.getClusterUuid()));
  }

  private static LeaderFixture createUnfinalizedCluster() {
    LeaderFixture cluster =
        new LeaderFixture(
            3,
            Map.of(),
            new FeatureSet(new VersionRange(3, 3), FeatureSet.CURRENT.commandLevels()));
    cluster.call(
        MembershipMethods.REGISTER_NODE,
        createRequest(11, "old:1", "first")
            .addDirectories("/data")
            .addMountedDirectories("/data")
            .setStartTimeNanos(START_TIME_NANOS)
            .build());
    cluster.runForSeconds(60);
    return cluster;
  }

  /** The mount point of storage ID 11 has a stale declaration, or the original of its files. */
  private static RegisterNodeRequest.Builder createMountPointRequest(boolean staleDeclaration) {
    return createRequest(staleDeclaration ? 12 : 11, "old:1", "first")
        .setBootId(2)
        .addDirectories("/data")
        .setDeclaredReplacement(staleDeclaration)
        .setDeclarationTimeNanos(staleDeclaration ? START_TIME_NANOS - 1 : 0);
  }

  private static void assertRefused(LeaderFixture cluster, RegisterNodeRequest.Builder request) {
    assertThat(catchThrowable(() -> cluster.call(MembershipMethods.REGISTER_NODE, request.build())))
        .as("refusal of the bare mount point")
        .hasMessageContaining("Mount its disks");
  }

  private HeartbeatRequest.Builder createHeartbeat() {
    return fixture.nodes.get(0).createHeartbeat().setStorageId(11).setBootId(1);
  }

  private HeartbeatRequest createMountedHeartbeat() {
    return createHeartbeat()
        .addDirectories("/data")
        .addMountedDirectories("/data")
        .setStartTimeNanos(START_TIME_NANOS)
        .build();
  }

  private void reportDirectoryAndStop(String directory) {
    fixture.call(MembershipMethods.HEARTBEAT, createHeartbeat().addDirectories(directory).build());
    fixture.runForSeconds(60);
  }

  private void registerNode(RegisterNodeRequest.Builder request) {
    fixture.call(MembershipMethods.REGISTER_NODE, request.build());
  }

  private static RegisterNodeRequest.Builder createRequest(
      long storageId, String address, String host) {
    return RegisterNodeRequest.newBuilder()
        .setStorageId(storageId)
        .setBootId(1)
        .setAddress(address)
        .setHost(host);
  }
}
