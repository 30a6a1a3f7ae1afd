package io.chainfs.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.DirectorySets;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's comparison before finalization, with nodes and records of earlier releases. */
class RecordedDirectoriesTest {
  private final LeaderFixture cluster = new LeaderFixture(3, Map.of(), new VersionRange(4, 4));
  private final RegisterNodeRequest.Builder newNode =
      createRequest(13, "new:1", "first").addDirectories("/data");
  private long bootId;

  /** Each order of the releases occurs in an upgrade, or in its rollback. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void copiedOriginalWaitsUnderANewLeader(boolean recordedSet, boolean reportedSet) {
    registerNode(createNode(11, /* mounted= */ true, recordedSet));
    cluster.changeLeader();
    cluster.runForSeconds(1);

    assertWaits(createNode(11, /* mounted= */ false, reportedSet));
    registerNode(createNode(11, /* mounted= */ true, reportedSet));
  }

  @Test
  void declarationOfAnEarlierReleaseHasNoEffectUnderANewLeader() {
    registerNode(createNode(11, /* mounted= */ true, false));
    cluster.changeLeader();
    cluster.runForSeconds(1);

    assertWaits(createNode(11, /* mounted= */ false, false).addDeclaredDirectories("/data"));
    assertNeedsAcceptance(createNode(12, /* mounted= */ false, false).setDeclaredReplacement(true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatWasFormattedBeforeTheMountNeedsAnAcceptance(boolean hasSet) {
    registerNode(createNode(21, /* mounted= */ false, hasSet));
    assertNeedsAcceptance(createNode(22, /* mounted= */ true, hasSet));
    cluster.changeLeader();
    cluster.runForSeconds(1);

    assertNeedsAcceptance(createNode(21, /* mounted= */ false, hasSet));
  }

  @Test
  void successorAtAnotherAddressRestartsButItsPredecessorWaits() {
    registerNode(createNode(21, /* mounted= */ false, true));
    assertNeedsAcceptance(createNode(22, /* mounted= */ true, true).setAddress("new:1"));

    assertWaits(createNode(21, /* mounted= */ false, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"old journal", "lost journal", "missing volume"})
  void firstRegistrationOfThisReleaseRecordsNoDoubtfulSet(String fault) {
    registerNode(createNode(11, /* mounted= */ true, false).setDurableSequence(5));

    assertNeedsAcceptance(
        createNode(11, /* mounted= */ true, true)
            .setDurableSequence(fault.equals("old journal") ? 4 : 5)
            .setJournalLost(fault.equals("lost journal"))
            .setVolumeMissing(fault.equals("missing volume")));
  }

  @Test
  void knownNodeTakesTheAddressOfAStoppedOne() {
    registerNode(createNode(11, /* mounted= */ true, true));
    registerNode(createNode(12, /* mounted= */ true, true).setAddress("other:1").setHost("second"));

    registerNode(createNode(12, /* mounted= */ true, true).setHost("second"));
    registerNode(createNode(11, /* mounted= */ true, true).setAddress("other:1"));
  }

  @Test
  void knownNodesRotateTheirAddresses() {
    for (int rotation = 0; rotation < 3; rotation++) {
      for (int index = 0; index < 4; index++) {
        registerNode(
            createNode(11 + index, /* mounted= */ true, true)
                .setAddress("dynamic:" + (1 + (index + rotation) % 4))
                .setHost("machine-" + index));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"second,false", "first,true"})
  void emptyNodeWaitsAfterAnotherNodeHasTakenTheAddress(String otherHost, boolean hasDirectories) {
    RegisterNodeRequest.Builder other =
        createRequest(12, "other:1", otherHost).addDirectories("/other");
    registerNode(other);
    registerNode(
        hasDirectories
            ? createNode(11, /* mounted= */ true, false)
            : createRequest(11, "old:1", "first"));
    registerNode(other.setAddress("old:1"));

    assertWaits(newNode);
  }

  @Test
  void nodeThatWasReplacedOnItsOwnHostBlocksNoNewNode() {
    registerNode(createRequest(11, "old:1", "first"));
    assertNeedsAcceptance(createRequest(12, "old:1", "first").addDirectories("/old"));

    registerNode(newNode);
  }

  @Test
  void newNodeWithOtherDirectoriesJoinsOnTheHostOfAStoppedNode() {
    registerNode(createRequest(11, "old:1", "first").addDirectories("/old"));

    registerNode(newNode);
  }

  /** Storage ID 11 has a record without directories, and that of 10 has been removed. */
  @ParameterizedTest
  @CsvSource({"10,old:1", "11,old:1", "11,earlier:1"})
  void nodeWhoseReplacementWasNotRecordedNeedsAnAcceptance(long storageId, String address) {
    RegisterNodeRequest.Builder successor =
        createRequest(12, "other:1", "second").addDirectories("/data");
    registerNode(successor);
    registerNode(createRequest(11, address, "first"));
    registerNode(successor.setAddress("old:1").setHost("first"));

    assertNeedsAcceptance(createRequest(storageId, address, "first").addDirectories("/data"));
  }

  @Test
  void onlyOtherConfiguredPathsCountAsAMove() {
    registerNode(createNode(11, /* mounted= */ true, true));
    NodeDirectory.Builder moved = NodeDirectory.newBuilder().setPath("/moved");
    RegisterNodeRequest.Builder request =
        createRequest(11, "old:1", "first").addDirectories("/moved");

    assertThat(isMoved(createNode(11, /* mounted= */ false, true))).isFalse();
    assertThat(isMoved(request.setJournalFileSystem(encodeSet(moved.setId(7))))).isFalse();
    assertThat(isMoved(request.setJournalFileSystem(encodeSet(moved.setId(11))))).isTrue();
  }

  private boolean isMoved(RegisterNodeRequest.Builder request) {
    assertWaits(request);
    return cluster.getChangedNode(request.getAddress()).getDirectoryChange().getMoved();
  }

  private void assertWaits(RegisterNodeRequest.Builder request) {
    var refusal =
        cluster.callExpectingError(
            MembershipMethods.REGISTER_NODE, request.setBootId(++bootId).build());
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.NOT_REGISTERED);
    assertThat(refusal)
        .hasMessageContainingAll("Mount its disks", "accept-directories " + request.getAddress());
  }

  private void assertNeedsAcceptance(RegisterNodeRequest.Builder request) {
    assertWaits(request);
    CompletableFuture<Empty> acceptance = cluster.acceptDirectories(request.getAddress(), false);
    cluster.simulation.runFor(Duration.ofMillis(20));
    assertThat(acceptance).isNotDone();
    registerNode(request);
    cluster.simulation.await(acceptance);
    registerNode(request);
  }

  /** The node does not answer probes, so it counts as stopped afterward. */
  private void registerNode(RegisterNodeRequest.Builder request) {
    cluster.call(MembershipMethods.REGISTER_NODE, request.setBootId(++bootId).build());
  }

  /** Without a set, the node runs release 0.4.0. */
  private static RegisterNodeRequest.Builder createNode(
      long storageId, boolean mounted, boolean hasSet) {
    RegisterNodeRequest.Builder request =
        createRequest(storageId, "old:1", "first")
            .addDirectories("/data")
            .setUsesSeparateMount(mounted);
    if (mounted) {
      request.addMountedDirectories("/data");
    }
    NodeDirectory.Builder volume =
        NodeDirectory.newBuilder()
            .setPath("/data")
            .setFileSystemPath(mounted ? "/" : "/data")
            .setId(storageId);
    return request.setJournalFileSystem(hasSet ? encodeSet(volume) : "2049/1000000");
  }

  private static String encodeSet(NodeDirectory.Builder volume) {
    return DirectorySets.encode(
        DirectorySet.newBuilder().addVolumes(volume).setJournal(volume.clone().clearId()).build());
  }

  private static RegisterNodeRequest.Builder createRequest(
      long storageId, String address, String host) {
    return RegisterNodeRequest.newBuilder()
        .setStorageId(storageId)
        .setAddress(address)
        .setHost(host);
  }
}
