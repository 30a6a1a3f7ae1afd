package io.chainfs.metadata.service;

import static io.chainfs.metadata.service.ReleaseCluster.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.service.runtime.ServiceSettings;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.PathCondition;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetRetentionRequest;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.protocol.message.UpgradeStatus;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the feature levels of 0.4.0 and of this release side by side, under load. */
class RollingUpgradeTest {
  private static final String NODE_ADDRESS = "storage-1:1";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final VersionRange OLD_RELEASE = new VersionRange(2, 4);
  private static final VersionRange NEW_RELEASE = VersionRange.FEATURE_LEVELS;

  private final ReleaseCluster cluster = new ReleaseCluster();
  private final Simulation simulation = cluster.simulation;
  private final MetadataChannel channel = cluster.channel;
  private boolean loadRunning = true;
  private int directoryCount;

  @BeforeEach
  void startOldRelease() throws IOException {
    cluster.startMembers(OLD_RELEASE);
    simulation.await(createDirectory(TIMEOUT));
  }

  @Test
  void upgradeRollsForwardAndBackUntilItIsFinalized() throws IOException {
    List<CompletableFuture<Empty>> writers = Stream.generate(this::runWriter).limit(8).toList();
    cluster.restartMembers(ADDRESSES.subList(0, 2), NEW_RELEASE);
    assertThat(simulation.awaitFailure(finalizeUpgrade(false)))
        .hasMessageContaining("metadata-2:1 supports only featureLevel=4");
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    assertThat(simulation.awaitFailure(proposeLevel5Command()))
        .hasMessageContaining("needs featureLevel=5");
    cluster.restartMembers(ADDRESSES, OLD_RELEASE);
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);

    assertThat(simulation.await(finalizeUpgrade(true)).getCommittedLevel()).isEqualTo(6);
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    simulation.await(proposeLevel5Command());
    assertThatThrownBy(() -> cluster.restartMembers(ADDRESSES, OLD_RELEASE))
        .hasMessageContaining("has formatVersion=6");

    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    loadRunning = false;
    writers.forEach(simulation::await);
    simulation.await(createDirectory(TIMEOUT));
    assertThat(cluster.leaderContext.getView().getSummary().getDirectoryCount())
        .isEqualTo(directoryCount)
        .isGreaterThan(1000);
  }

  @Test
  void preconditionsAreRefusedBeforeFinalization() throws IOException {
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    PathCondition condition = PathCondition.newBuilder().setPath("/absent").build();
    CompletableFuture<Empty> result =
        channel.mutate(
            NamespaceMethods.CREATE_DIRECTORIES,
            call ->
                CreateDirectoriesRequest.newBuilder()
                    .setCall(call.toBuilder().addPreconditions(condition))
                    .setPath("/conditional")
                    .build(),
            TIMEOUT);
    assertThat(simulation.awaitFailure(result)).hasMessageContaining("needs featureLevel=5");
  }

  @Test
  void moveToTheTrashEndsTheLeaseBeforeTheUpgradeIsFinalized() throws IOException {
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    simulation.await(
        channel.mutate(
            NamespaceMethods.CREATE,
            call -> CreateRequest.newBuilder().setCall(call).setPath("/log").build(),
            TIMEOUT));
    simulation.await(
        channel.mutate(
            NamespaceMethods.DELETE,
            call ->
                DeleteRequest.newBuilder().setCall(call).setPath("/log").setUseTrash(true).build(),
            TIMEOUT));

    assertThat(cluster.leaderContext.getView().getSummary().getFormatVersion()).isEqualTo(4);
    assertThat(cluster.leaderContext.getView().getOpenFiles()).isEmpty();
  }

  @Test
  void concurrentRenamesCannotExpireProtectedFilesBeforeFinalization() throws IOException {
    MetadataChannel user = startUserWithRetentionRule();
    CompletableFuture<Empty> first = renamePath(user, "/shared/protected", "/shared/renamed");
    CompletableFuture<Empty> second = renamePath(user, "/shared/renamed", "/expiring/moved");
    simulation.runUntil(() -> first.isDone() && second.isDone());
    assertThat(second).isCompletedExceptionally();
    simulation.await(renamePath(user, "/shared/own", "/expiring/own"));
  }

  @Test
  void backdatingNeedsTheAccessToDeleteBeforeFinalization() throws IOException {
    MetadataChannel user = startUserWithRetentionRule();
    SetAttributesRequest.Builder request =
        SetAttributesRequest.newBuilder().setPath("/expiring/protected/file");
    simulation.await(
        channel.mutate(
            NamespaceMethods.CREATE,
            call ->
                CreateRequest.newBuilder()
                    .setCall(call)
                    .setPath(request.getPath())
                    .setCreateParents(true)
                    .build(),
            TIMEOUT));
    simulation.await(
        channel.mutate(
            NamespaceMethods.SET_ATTRIBUTES,
            call -> request.clone().setCall(call).setOwner("user").build(),
            TIMEOUT));
    simulation.await(
        channel.mutate(
            NamespaceMethods.SET_ATTRIBUTES,
            call ->
                request.clone().setCall(call).setPath("/expiring/protected").setMode(0755).build(),
            TIMEOUT));
    assertThat(
            simulation.awaitFailure(
                user.mutate(
                    NamespaceMethods.SET_ATTRIBUTES,
                    call -> request.setCall(call).setModificationTimeMillis(0).build(),
                    TIMEOUT)))
        .hasMessageContaining("needs write access");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileClosedWhileTheClockWasBehindKeepsItsFullAgeBeforeFinalization(boolean newLeader)
      throws IOException {
    Duration maxAge = Duration.ofMinutes(5);
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    setRetention("/", maxAge);
    simulation.runFor(maxAge.multipliedBy(2));
    WriterHandle handle = closeFileWithClockLag("/log", maxAge);
    if (newLeader) {
      cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    }

    simulation.runFor(maxAge.minusMinutes(1));
    assertThat(((MetadataState) cluster.leaderContext.getView()).isDeleted(handle.getFileId()))
        .isFalse();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(((MetadataState) cluster.leaderContext.getView()).isDeleted(handle.getFileId()))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeBetweenTheRetentionScanAndItsCommandKeepsTheFullAge(boolean changesPolicy)
      throws IOException {
    Duration maxAge = Duration.ofMinutes(5);
    Duration clockOffset = Duration.ofHours(2);
    Duration scanInterval = Settings.empty().get(ServiceSettings.EXPIRY_INTERVAL);
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    setRetention("/", maxAge);
    long fileId = closeFileWithClockLag("/log", clockOffset).getFileId();
    MetadataState state = (MetadataState) cluster.leaderContext.getView();
    simulation.runFor(maxAge.minus(scanInterval));
    closeFileWithClockLag("/source", Duration.ZERO);
    // The next entry ends the last scan that finds the file too young.
    long previousIndex = state.getAppliedIndex();
    simulation.runUntil(() -> state.getAppliedIndex() > previousIndex);
    // A commit takes at least 400 microseconds, so the change is in flight during the next scan.
    simulation.runFor(scanInterval.minusNanos(100_000));

    Command.Builder change = Command.newBuilder();
    Duration remainingAge = changesPolicy ? maxAge.multipliedBy(2) : maxAge;
    if (changesPolicy) {
      change
          .getSetRetentionBuilder()
          .setPath("/")
          .getRetentionBuilder()
          .setMaxAgeMillis(maxAge.plus(remainingAge).toMillis());
    } else {
      change.getConcatBuilder().setTarget("/log").addSources("/source");
    }
    jumpClocks(clockOffset.negated());
    CompletableFuture<?> result =
        cluster.leaderContext.propose(change.build(), RequestClass.NAMESPACE);
    simulation.runFor(Duration.ofNanos(50_000));
    jumpClocks(clockOffset);
    simulation.await(result);

    simulation.runFor(remainingAge.minusMinutes(1));
    assertThat(state.isDeleted(fileId)).as("early expiry").isFalse();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(state.isDeleted(fileId)).isTrue();
  }

  @Test
  void correctedClockDelaysNoLaterExpiryBeforeFinalization() throws IOException {
    Duration maxAge = Duration.ofMinutes(5);
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    setRetention("/", maxAge);
    closeFileWithClockLag("/early", Duration.ofDays(1));
    long fileId = closeFileWithClockLag("/log", Duration.ZERO).getFileId();
    MetadataState state = (MetadataState) cluster.leaderContext.getView();

    simulation.runFor(maxAge.minusMinutes(1));
    assertThat(state.isDeleted(fileId)).as("early expiry").isFalse();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(state.isDeleted(fileId)).isTrue();
  }

  @Test
  void oldOrSilentStorageNodePreventsFinalization() throws IOException {
    SimulatedProcess node = simulation.startProcess("storage-1");
    RpcServer server = new RpcServer(node.getEventLoop());
    server.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) ->
            CompletableFuture.completedFuture(Authority.newBuilder().setFeatureLevel(4).build()));
    node.listen(NODE_ADDRESS, server::accept);

    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    assertThat(simulation.awaitFailure(finalizeUpgrade(true)))
        .hasMessageContaining(NODE_ADDRESS + " supports only");
    node.crash();
    assertThat(simulation.awaitFailure(finalizeUpgrade(false)))
        .hasMessageContaining("does not answer");
    simulation.await(finalizeUpgrade(true));
    assertThat(cluster.leaderContext.createAuthority(1).getFeatureLevel()).isEqualTo(6);
  }

  private MetadataChannel startUserWithRetentionRule() throws IOException {
    cluster.restartMembers(ADDRESSES, NEW_RELEASE);
    for (String path : List.of("/shared/own", "/expiring", "/shared/protected/child")) {
      int mode = path.contains("protected") ? 0700 : 0777;
      simulation.await(
          channel.mutate(
              NamespaceMethods.CREATE_DIRECTORIES,
              call ->
                  CreateDirectoriesRequest.newBuilder()
                      .setCall(call)
                      .setPath(path)
                      .setMode(mode)
                      .build(),
              TIMEOUT));
    }
    setRetention("/expiring", Duration.ofSeconds(1));
    SimulatedProcess user = simulation.startProcess("user");
    user.setIdentity(new PeerIdentity("user", List.of(), Role.USER, true));
    MetadataChannel userChannel =
        new MetadataChannel(user.getEventLoop(), new RpcClient(user), ADDRESSES);
    // Finds the leader, so that later calls arrive together.
    simulation.await(renamePath(userChannel, "/shared/own", "/shared/own"));
    return userChannel;
  }

  private WriterHandle closeFileWithClockLag(String path, Duration offset) {
    jumpClocks(offset.negated());
    WriterHandle handle =
        simulation
            .await(
                channel.mutate(
                    NamespaceMethods.CREATE,
                    call -> CreateRequest.newBuilder().setCall(call).setPath(path).build(),
                    TIMEOUT))
            .getHandle();
    simulation.await(
        channel.mutate(
            NamespaceMethods.COMMIT,
            call ->
                CommitRequest.newBuilder()
                    .setCall(call)
                    .setHandle(handle)
                    .setCloseFile(true)
                    .build(),
            TIMEOUT));
    jumpClocks(offset);
    return handle;
  }

  private void jumpClocks(Duration offset) {
    cluster.processes.values().forEach(process -> process.jumpClock(offset));
  }

  private void setRetention(String path, Duration maxAge) {
    simulation.await(
        channel.mutate(
            NamespaceMethods.SET_RETENTION,
            call ->
                SetRetentionRequest.newBuilder()
                    .setCall(call)
                    .setPath(path)
                    .setRetention(RetentionRule.newBuilder().setMaxAgeMillis(maxAge.toMillis()))
                    .build(),
            TIMEOUT));
  }

  private static CompletableFuture<Empty> renamePath(
      MetadataChannel caller, String source, String destination) {
    return caller.mutate(
        NamespaceMethods.RENAME,
        call ->
            RenameRequest.newBuilder()
                .setCall(call)
                .setSource(source)
                .setDestination(destination)
                .build(),
        TIMEOUT);
  }

  private CompletableFuture<Empty> runWriter() {
    return createDirectory(Duration.ofSeconds(3))
        .thenCompose(
            result ->
                loadRunning
                    ? cluster
                        .client
                        .getEventLoop()
                        .sleep(Duration.ofMillis(50))
                        .thenCompose(unused -> runWriter())
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<Empty> createDirectory(Duration timeout) {
    String path = "/" + directoryCount++;
    return channel.mutate(
        NamespaceMethods.CREATE_DIRECTORIES,
        call -> CreateDirectoriesRequest.newBuilder().setCall(call).setPath(path).build(),
        timeout);
  }

  private CompletableFuture<?> proposeLevel5Command() {
    Command.Builder command = Command.newBuilder();
    command.getUpdateReplicationBuilder();
    return cluster.leaderContext.propose(command.build(), RequestClass.BACKGROUND);
  }

  private CompletableFuture<UpgradeStatus> finalizeUpgrade(boolean skipUnreachable) {
    return channel.call(
        GroupMethods.UPGRADE,
        UpgradeRequest.newBuilder()
            .setFinalize(true)
            .setSkipUnreachableNodes(skipUnreachable)
            .build(),
        TIMEOUT);
  }
}
