package io.chainfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.log.MemberAddresses;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.RestoreSource;
import io.chainfs.metadata.log.member.TestGroup;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CreateBackupRequest;
import io.chainfs.protocol.message.DecommissionNodeRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.ReadBackupRequest;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.testing.ExpectedFailure;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** What operators do to whole members: old directories, restores and changes of the group. */
@Timeout(120)
class GroupOperationsTest {
  @TempDir Path directory;
  private final List<MetadataServer> servers = new ArrayList<>();
  private final String storageAddress = MemberAddresses.findFreeAddress();
  private final String staleStorageAddress = MemberAddresses.findFreeAddress();
  private ServerFixture fixture;
  private volatile Authority witnessed = Authority.getDefaultInstance();
  private Authority staleWitnessed = Authority.getDefaultInstance();

  @AfterEach
  void closeAll() {
    servers.forEach(MetadataServer::close);
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"registration", "heartbeat", "restart"})
  void memberOnAnOldDiskStopsAlthoughItsLogHasPassedTheWitnessedIndex(String contact)
      throws IOException {
    fixture = new ServerFixture(directory, 1);
    rollBackSoleMember(/* toCopy= */ false);
    MetadataServer server = startServer(0);
    registerStaleNode();
    for (int index = 0; index < 20; index++) {
      fixture.createDirectory("/other-" + index);
    }
    assertThat(fixture.getStatus(0).getAppliedLogIndex()).isGreaterThan(witnessed.getLogIndex());

    if (contact.equals("registration")) {
      fixture.callMember(0, MembershipMethods.REGISTER_NODE, createRegistration());
    } else if (contact.equals("heartbeat")) {
      fixture.callMember(
          0,
          MembershipMethods.HEARTBEAT,
          HeartbeatRequest.newBuilder()
              .setClusterId(witnessed.getClusterId())
              .setStorageId(1)
              .setBootId(1)
              .setWitnessedLogIndex(witnessed.getLogIndex())
              .setWitnessedLogTerm(witnessed.getLogTerm())
              .build());
    } else {
      server.close();
      Network network = fixture.createNetwork(Settings.empty());
      RpcServer node = new RpcServer(network.getEventLoop());
      node.register(
          StorageMethods.GET_WITNESSED_HISTORY,
          (peer, request) -> CompletableFuture.completedFuture(witnessed));
      network.listen(storageAddress, node::accept);
      server = startServer(0);
    }

    assertThatThrownBy(server::awaitTermination)
        .hasMessageContaining("has witnessed log index " + witnessed.getLogIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupOnOldCopiesThatReachesNoStorageNodeServesNoOldNamespace(boolean toCopy)
      throws IOException {
    fixture = new ServerFixture(directory, 1);
    rollBackSoleMember(toCopy);

    startServer(0);

    assertNoOldNamespaceIsServed();
  }

  @Test
  void groupOnOldCopiesThatReachesOnlyAStaleStorageNodeServesNoOldNamespace() throws IOException {
    fixture = new ServerFixture(directory, 1);
    rollBackSoleMember(/* toCopy= */ true);
    startServer(0);
    registerStaleNode();

    assertNoOldNamespaceIsServed();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void groupOnDiskSnapshotsThatReachesUpToTwoStaleHostsServesNoOldNamespace(int staleCount)
      throws IOException {
    restartOnDiskSnapshotWithStaleNodes(staleCount);

    assertThatThrownBy(() -> callWithDefaultRequest(NamespaceMethods.LIST_DIRECTORY))
        .hasMessageContaining("may be an old copy");
  }

  @Test
  @ExpectedFailure("listing of the old copy")
  void groupOnDiskSnapshotsThatReachesThreeStaleHostsServesNoOldNamespace() throws IOException {
    restartOnDiskSnapshotWithStaleNodes(3);

    assertNoOldNamespaceIsServed();
  }

  @Test
  void staleNodesAtTheAddressesOfOthersConfirmNoOldLog() throws IOException {
    List<String> addresses = restartOnDiskSnapshotWithStaleNodes(0);

    for (int index = 0; index < 2; index++) {
      fixture.callLeader(
          MembershipMethods.REGISTER_NODE,
          createNumberedRegistration(index, addresses.get(index + 2))
              .setBootId(2)
              .setExpectedBootId(1)
              .build());
    }

    assertThatThrownBy(() -> callWithDefaultRequest(NamespaceMethods.LIST_DIRECTORY))
        .hasMessageContaining("hostCount=2");
  }

  @Test
  void copiedLogAwaitsANodeWhoseAddressAnotherHasTaken() throws IOException {
    startGroup(1);
    List<String> addresses = Stream.generate(MemberAddresses::findFreeAddress).limit(4).toList();
    for (int index = 0; index < addresses.size(); index++) {
      witnessed = registerNumberedNode(index, addresses.get(index));
    }
    restartOnCurrentCopy();
    fixture.callLeader(
        MembershipMethods.REGISTER_NODE,
        createNumberedRegistration(1, addresses.get(0)).setBootId(2).setExpectedBootId(1).build());
    registerNumberedNode(2, addresses.get(2));
    registerNumberedNode(3, addresses.get(3));

    // The address now names the other node, which an operator must not decommission.
    assertThatThrownBy(() -> callWithDefaultRequest(AdminMethods.LIST_OPEN_FILES))
        .hasMessageContaining("[storageId=1 (replaced at %s)]", addresses.get(0));

    fixture.callLeader(
        AdminMethods.DECOMMISSION_NODE, DecommissionNodeRequest.newBuilder().setNode("1").build());
    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  @Test
  void decommissionsReplaceTheMissingWitnesses() throws IOException {
    List<String> addresses = restartOnDiskSnapshotWithStaleNodes(2);
    assertThatThrownBy(() -> callWithDefaultRequest(AdminMethods.LIST_OPEN_FILES))
        .hasMessageContaining("hostCount=2")
        .hasMessageContaining("admin decommission");

    for (String address : addresses.subList(2, 4)) {
      fixture.callLeader(
          AdminMethods.DECOMMISSION_NODE,
          DecommissionNodeRequest.newBuilder().setNode(address).build());
    }

    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  /** Of six nodes, only the first {@code staleCount} run. They have missed /confirmed. */
  private List<String> restartOnDiskSnapshotWithStaleNodes(int staleCount) throws IOException {
    startGroup(1);
    List<String> addresses = Stream.generate(MemberAddresses::findFreeAddress).limit(6).toList();
    for (int index = 0; index < addresses.size(); index++) {
      witnessed = registerNumberedNode(index, addresses.get(index));
    }
    servers.get(0).close();
    Path image = moveDirectory(0);
    MetadataServerTest.copyDirectory(image, fixture.getDirectory(0), path -> true);
    try (MetadataServer server = startServer(0)) {
      for (int index = 0; index < addresses.size(); index++) {
        registerNumberedNode(index, addresses.get(index));
      }
      fixture.createDirectory("/confirmed");
    }
    FileUtils.deleteFully(fixture.getDirectory(0));
    Files.move(image, fixture.getDirectory(0));
    startServer(0);
    for (int index = 0; index < staleCount; index++) {
      registerNumberedNode(index, addresses.get(index));
    }
    return addresses;
  }

  @Test
  void currentCopyServesOnceEveryNodeHasConfirmedItAndThenNeedsOne() throws IOException {
    startGroup(1);
    registerStaleNode();
    registerNode();
    restartOnCurrentCopy();
    registerStaleNode();
    assertThatThrownBy(() -> callWithDefaultRequest(AdminMethods.LIST_OPEN_FILES))
        .hasMessageContaining("[" + storageAddress + "]")
        .hasMessageContaining("admin decommission")
        .hasMessageContaining("--restore");

    registerNode();
    assertThat(fixture.listRoot()).containsExactly("/first");

    servers.get(1).close();
    startServer(0);
    registerStaleNode();
    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void decommissionsReplaceTheAnswersOfAtMostTwoHosts(int silentCount) throws IOException {
    startGroup(1);
    List<String> addresses = new ArrayList<>();
    // Three further nodes remain for chains.
    for (int index = 0; index < silentCount + 3; index++) {
      addresses.add(MemberAddresses.findFreeAddress());
      witnessed = registerNumberedNode(index, addresses.get(index));
    }
    restartOnCurrentCopy();
    for (int index = silentCount; index < addresses.size(); index++) {
      registerNumberedNode(index, addresses.get(index));
    }

    for (String address : addresses.subList(0, silentCount)) {
      CompletableFuture<?> call =
          fixture.callMember(
              0,
              AdminMethods.DECOMMISSION_NODE,
              DecommissionNodeRequest.newBuilder().setNode(address).build());
      if (silentCount == 3) {
        assertThatThrownBy(() -> Tasks.await(call)).hasMessageContaining("silentNodeCount=3");
        return;
      }
      Tasks.await(call);
    }
    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedGroupServesStatusButNoBackupOrNamespaceAdminCall(boolean toCopy)
      throws IOException {
    fixture = new ServerFixture(directory, 1);
    rollBackSoleMember(toCopy);
    startServer(0);
    fixture.callLeader(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance());

    callWithDefaultRequest(AdminMethods.GET_STATUS_REPORT);
    assertThat(callWithDefaultRequest(AdminMethods.LIST_NODES).getNodesList()).hasSize(2);
    for (RpcMethod<?, ?> method :
        List.of(
            GroupMethods.CREATE_BACKUP,
            AdminMethods.LIST_OPEN_FILES,
            AdminMethods.CHECK_FILE,
            AdminMethods.DECLARE_LOST,
            AdminMethods.DECOMMISSION_NODE,
            AdminMethods.SET_MAINTENANCE,
            AdminMethods.ROTATE_TOKEN_KEY,
            AdminMethods.LIST_QUARANTINE,
            AdminMethods.PURGE_QUARANTINE)) {
      assertThatThrownBy(() -> callWithDefaultRequest(method), "methodId=%d", method.id())
          .hasMessageContaining("may be an old copy");
    }
  }

  @Test
  void leaseIsReportedAsLostOnlyAfterANodeHasConfirmedTheLog() throws IOException {
    startGroup(1);
    registerNode();
    servers.get(0).close();
    startServer(0);
    fixture.callLeader(NamespaceMethods.RENEW_LEASES, RenewLeasesRequest.getDefaultInstance());
    WriterHandle handle = WriterHandle.newBuilder().setFileId(1000).setLeaseEpoch(1000).build();
    RenewLeasesRequest renewal = RenewLeasesRequest.newBuilder().addHandles(handle).build();

    assertThatThrownBy(
            () -> Tasks.await(fixture.callMember(0, NamespaceMethods.RENEW_LEASES, renewal)))
        .hasMessageContaining("may be an old copy");

    registerNode();
    assertThat(fixture.callLeader(NamespaceMethods.RENEW_LEASES, renewal).getLostHandlesList())
        .containsExactly(handle);
  }

  @Test
  void emptyNodeRegistersOnlyAfterAKnownNodeHasConfirmedTheLog() throws IOException {
    startGroup(1);
    registerNode();
    servers.get(0).close();
    startServer(0);
    fixture.callLeader(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance());
    RegisterNodeRequest emptyNode =
        RegisterNodeRequest.newBuilder()
            .setStorageId(3)
            .setBootId(1)
            .setAddress(MemberAddresses.findFreeAddress())
            .setHost("new-host")
            .build();

    assertThatThrownBy(
            () -> Tasks.await(fixture.callMember(0, MembershipMethods.REGISTER_NODE, emptyNode)))
        .hasMessageContaining("may be an old copy");
    assertThat(callWithDefaultRequest(AdminMethods.LIST_NODES).getNodesList()).hasSize(1);

    registerNode();
    fixture.callLeader(MembershipMethods.REGISTER_NODE, emptyNode);
    assertThat(callWithDefaultRequest(AdminMethods.LIST_NODES).getNodesList()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupOnCopiesFromBetweenARestoreAndItsFirstStartServesNoOldNamespace(boolean toCopy)
      throws IOException {
    startGroup(1);
    registerNode();
    servers.get(0).close();
    Network network = fixture.createNetwork(Settings.empty());
    RpcServer node = new RpcServer(network.getEventLoop());
    node.register(
        StorageMethods.SURVEY_NODE,
        (peer, request) ->
            CompletableFuture.completedFuture(
                SurveyNodeResponse.newBuilder()
                    .setHistory(witnessed)
                    .setAddress(storageAddress)
                    .setHost("host")
                    .build()));
    network.listen(storageAddress, node::accept);
    restoreDirectory(0, List.of());
    createDirectoryAndRollBack(toCopy);

    startServer(0);

    assertNoOldNamespaceIsServed();
  }

  @Test
  void groupThatHasLostAllStorageNodesServesAfterARestore() throws IOException {
    startGroup(1);
    registerNode();
    servers.get(0).close();
    try (MetadataServer server = startServer(0)) {
      PathRequest root = PathRequest.newBuilder().setPath("/").build();
      TestGroup.awaitCondition()
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () ->
                              Tasks.await(fixture.callMember(0, NamespaceMethods.GET_STATUS, root)))
                      .hasMessageContaining(storageAddress)
                      .hasMessageContaining("--restore"));
    }

    restoreDirectory(0, List.of(storageAddress));
    startServer(0);

    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  private <Q extends MessageLite, R extends MessageLite> R callWithDefaultRequest(
      RpcMethod<Q, R> method) throws IOException {
    return Tasks.await(
        fixture.callMember(0, method, method.requestParser().parseFrom(ByteString.EMPTY)));
  }

  private void assertNoOldNamespaceIsServed() {
    List<String> paths = new ArrayList<>();
    if (catchThrowable(() -> paths.addAll(fixture.listRoot())) == null) {
      assertThat(paths).as("listing of the old copy").contains("/confirmed");
    }
  }

  @Test
  void nodeThatMissedSeveralLeadershipsIsAccepted() throws IOException {
    fixture = new ServerFixture(directory, 1);
    MetadataServer.format(fixture.getSettings(0));
    for (int startCount = 0; startCount < 6; startCount++) {
      try (MetadataServer server = startServer(0)) {
        registerStaleNode();
        fixture.createDirectory("/" + startCount);
        if (startCount % 4 == 1) {
          long previousIndex = witnessed.getLogIndex();
          registerNode();
          assertThat(witnessed.getLogIndex()).isGreaterThan(previousIndex);
        }
      }
    }
  }

  @Test
  void restoredMemberNamesThePeerThatStillHasItsOldDirectory() throws IOException {
    startGroup(2);
    servers.get(0).close();

    Logger logger = (Logger) LoggerFactory.getLogger(TestGroup.class.getPackageName());
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.list = new CopyOnWriteArrayList<>();
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.INFO);
    try {
      restoreMember(0);

      String expected = fixture.getAddresses().get(1) + "], whose directories predate the restore";
      TestGroup.awaitCondition()
          .until(
              () ->
                  appender.list.stream()
                      .anyMatch(event -> event.getFormattedMessage().contains(expected)));
    } finally {
      logger.setLevel(null);
      logger.detachAppender(appender);
    }
  }

  private void restoreGroupAndRollBackLastMember() throws IOException {
    startGroup(3);
    servers.forEach(MetadataServer::close);
    restoreMember(0);
    formatMember(1);
    Path oldDirectory = formatMember(2);
    fixture.createDirectory("/second");
    servers.get(servers.size() - 1).close();
    FileUtils.deleteFully(fixture.getDirectory(2));
    Files.move(oldDirectory, fixture.getDirectory(2));
  }

  @Test
  void damagedMemberFromBeforeARestoreStopsAndKeepsItsFiles() throws IOException {
    restoreGroupAndRollBackLastMember();
    RestoreSource expected = RestoreSource.readMemberDirectory(fixture.getDirectory(2));
    Path damagedFile = expected.checkpointDirectory().resolve("CURRENT");
    String content = Files.readString(damagedFile);
    Files.writeString(damagedFile, "X" + content.substring(1));

    MetadataServer server = startServer(2);
    CompletableFuture<Throwable> failure =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(server::awaitTermination), task -> new Thread(task).start());
    TestGroup.awaitCondition().until(() -> failure.isDone() || Files.notExists(damagedFile));

    assertThat(damagedFile).exists();
    assertThat(failure.join()).hasMessageContaining("predates the restore");
    Files.writeString(damagedFile, content);
    assertThat(RestoreSource.readMemberDirectory(fixture.getDirectory(2))).isEqualTo(expected);
  }

  @Test
  void memberFromBeforeARestoreStopsAndRemainsARestoreSource() throws IOException {
    restoreGroupAndRollBackLastMember();

    assertThatThrownBy(startServer(2)::awaitTermination)
        .hasMessageContaining("predates the restore");
    assertThat(RestoreSource.readMemberDirectory(fixture.getDirectory(2)).checkpointFiles())
        .isNotEmpty();
  }

  @Test
  void restoredGroupStartsAfterAMemberRanOnItsOldDirectory() throws IOException {
    startGroup(3);
    servers.forEach(MetadataServer::close);
    try (MetadataServer old = startServer(2)) {
      formatMember(1);
      TestGroup.awaitCondition().during(Duration.ofSeconds(2)).until(() -> true);
    }

    restoreMember(0);
    formatMember(2);

    assertThat(fixture.listRoot()).containsExactly("/first");
  }

  @Test
  void followerRelaysGroupCommands() throws IOException {
    startGroup(2);
    int follower = 1 - fixture.awaitLeader();
    ReplaceMemberRequest addition =
        ReplaceMemberRequest.newBuilder().setNewAddress(storageAddress).build();

    assertThatThrownBy(
            () ->
                Tasks.await(
                    fixture.callMember(
                        follower, GroupMethods.REPLACE_MEMBER.withRelayFlag(), addition)))
        .hasMessageContaining("no metadata server answers");
    long backupId =
        Tasks.await(
                fixture.callMember(
                    follower,
                    GroupMethods.CREATE_BACKUP.withRelayFlag(),
                    CreateBackupRequest.getDefaultInstance()))
            .getBackupId();
    ReadBackupRequest read = ReadBackupRequest.newBuilder().setBackupId(backupId).build();
    assertThat(fixture.callMember(follower, GroupMethods.READ_BACKUP.withRelayFlag(), read))
        .succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  void repeatedRequestDoesNotSupersedeItsOwnBackup() throws IOException {
    startGroup(1);
    fixture.createDirectory("/directory");
    long backupId = createBackup(1);

    assertThat(createBackup(1)).isEqualTo(backupId);
    assertThat(createBackup(2)).isNotEqualTo(backupId);
  }

  private long createBackup(long requestId) throws IOException {
    CreateBackupRequest request = CreateBackupRequest.newBuilder().setRequestId(requestId).build();
    return Tasks.await(fixture.callMember(0, GroupMethods.CREATE_BACKUP, request)).getBackupId();
  }

  /** Leaves a directory that lacks /confirmed, which the storage node has witnessed. */
  private void rollBackSoleMember(boolean toCopy) throws IOException {
    MetadataServer.format(fixture.getSettings(0));
    try (MetadataServer server = startServer(0)) {
      registerStaleNode();
      registerNode();
    }
    createDirectoryAndRollBack(toCopy);
  }

  /** Without {@code toCopy} no file shows the rollback, as with a snapshot of the disk. */
  private void createDirectoryAndRollBack(boolean toCopy) throws IOException {
    Path image = directory.resolve("image");
    if (toCopy) {
      MetadataServerTest.copyDirectory(fixture.getDirectory(0), image, path -> true);
    } else {
      Files.move(fixture.getDirectory(0), image);
      MetadataServerTest.copyDirectory(image, fixture.getDirectory(0), path -> true);
    }
    try (MetadataServer server = startServer(0)) {
      if (staleWitnessed.getLogIndex() != 0) {
        registerStaleNode();
      }
      registerNode();
      fixture.createDirectory("/confirmed");
      registerNode();
    }
    FileUtils.deleteFully(fixture.getDirectory(0));
    Files.move(image, fixture.getDirectory(0));
  }

  private void restartOnCurrentCopy() throws IOException {
    servers.get(0).close();
    MetadataServerTest.copyDirectory(moveDirectory(0), fixture.getDirectory(0), path -> true);
    startServer(0);
  }

  private void restoreMember(int memberIndex) throws IOException {
    restoreDirectory(memberIndex, List.of());
    startServer(memberIndex);
  }

  private void restoreDirectory(int memberIndex, List<String> lostNames) throws IOException {
    MetadataRestore.restoreDirectory(
        fixture.getSettings(memberIndex),
        moveDirectory(memberIndex),
        new RestoreSurvey.NodeList(List.of(), lostNames, List.of(), /* acceptDataLoss= */ false));
  }

  /** Returns the old directory. */
  private Path formatMember(int memberIndex) throws IOException {
    Path oldDirectory = moveDirectory(memberIndex);
    MetadataServer.format(fixture.getSettings(memberIndex));
    startServer(memberIndex);
    return oldDirectory;
  }

  private Path moveDirectory(int memberIndex) throws IOException {
    return Files.move(fixture.getDirectory(memberIndex), directory.resolve("old-" + memberIndex));
  }

  private void startGroup(int memberCount) throws IOException {
    fixture = new ServerFixture(directory, memberCount);
    for (int index = 0; index < memberCount; index++) {
      MetadataServer.format(fixture.getSettings(index));
      startServer(index);
    }
    fixture.createDirectory("/first");
    long logIndex = fixture.getStatus(fixture.awaitLeader()).getAppliedLogIndex();
    for (int index : IntStream.range(0, memberCount).toArray()) {
      TestGroup.awaitCondition()
          .until(() -> fixture.getStatus(index).getAppliedLogIndex() >= logIndex);
    }
  }

  private MetadataServer startServer(int memberIndex) throws IOException {
    MetadataServer server = MetadataServer.start(fixture.getSettings(memberIndex));
    servers.add(server);
    return server;
  }

  private void registerNode() throws IOException {
    witnessed =
        fixture.callLeader(MembershipMethods.REGISTER_NODE, createRegistration()).getAuthority();
  }

  /** Registers a second node, which witnesses no entry after its first registration. */
  private void registerStaleNode() throws IOException {
    RegisterNodeRequest request =
        createRegistration().toBuilder()
            .setClusterId(staleWitnessed.getClusterId())
            .setClusterUuid(staleWitnessed.getClusterUuid())
            .setStorageId(2)
            .setAddress(staleStorageAddress)
            .setHost("stale-host")
            .setWitnessedLogIndex(staleWitnessed.getLogIndex())
            .setWitnessedLogTerm(staleWitnessed.getLogTerm())
            .build();
    Authority authority =
        fixture.callLeader(MembershipMethods.REGISTER_NODE, request).getAuthority();
    if (staleWitnessed.getLogIndex() == 0) {
      staleWitnessed = authority;
    }
  }

  private Authority registerNumberedNode(int index, String address) throws IOException {
    return fixture
        .callLeader(
            MembershipMethods.REGISTER_NODE, createNumberedRegistration(index, address).build())
        .getAuthority();
  }

  private RegisterNodeRequest.Builder createNumberedRegistration(int index, String address) {
    return createRegistration().toBuilder()
        .setStorageId(index + 1)
        .setAddress(address)
        .setHost("host-" + index)
        .addDirectories("/data");
  }

  private RegisterNodeRequest createRegistration() {
    return RegisterNodeRequest.newBuilder()
        .setClusterId(witnessed.getClusterId())
        .setClusterUuid(witnessed.getClusterUuid())
        .setStorageId(1)
        .setBootId(1)
        .setAddress(storageAddress)
        .setHost("host")
        .setWitnessedLogIndex(witnessed.getLogIndex())
        .setWitnessedLogTerm(witnessed.getLogTerm())
        .build();
  }
}
