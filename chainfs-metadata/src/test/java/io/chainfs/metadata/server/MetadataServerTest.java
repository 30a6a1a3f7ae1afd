package io.chainfs.metadata.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.FileDamage;
import io.chainfs.metadata.log.MemberAddresses;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.member.TestGroup;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.HeartbeatRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SurveyNodeResponse;
import io.chainfs.protocol.message.UpgradeRequest;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.Addresses;
import io.chainfs.transport.netty.TlsContext;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class MetadataServerTest {
  private static final long BOOT_ID = 1;
  private static final NodeLoad NODE_LOAD =
      NodeLoad.newBuilder().setCapacityBytes(1L << 40).setAvailableBytes(1L << 40).build();

  @TempDir Path directory;
  private final List<MetadataServer> servers = new ArrayList<>();
  private final List<String> storageAddresses =
      Stream.generate(MemberAddresses::findFreeAddress).limit(3).toList();
  private ServerFixture fixture;
  private volatile long witnessedIndex;
  private volatile boolean nodesSilent;
  private volatile long reportedIndex;
  private volatile long storedReplicaId;
  private volatile long registeringStorageId;
  private volatile Authority authority = Authority.getDefaultInstance();

  @AfterEach
  void closeAll() {
    stopServers();
    fixture.close();
  }

  @Test
  void newGroupAnswersClientsBeforeAnyStorageNodeRegisters() throws IOException {
    fixture = new ServerFixture(directory, 1);
    MetadataServer.format(fixture.getSettings(0));
    servers.add(MetadataServer.start(fixture.getSettings(0)));

    Network network = fixture.createNetwork(Settings.empty());
    PinnedNetwork pinned = new PinnedNetwork(network, ClusterLocator.of(fixture.getAddresses()));
    MetadataChannel channel = new MetadataChannel(pinned, new RpcClient(pinned));
    PathRequest root = PathRequest.newBuilder().setPath("/").build();

    assertThat(
            Tasks.await(
                    Tasks.startCall(
                        network.getEventLoop(),
                        () ->
                            channel.call(
                                NamespaceMethods.GET_STATUS, root, Duration.ofSeconds(30))))
                .getDirectory())
        .isTrue();
  }

  @Test
  void identifiersAreNotReissuedAfterTheLossOfAllUnsyncedState() throws IOException {
    startGroup(1);
    Path image = directory.resolve("image");
    Pipeline first = createFile("/first");
    // The working store is never synced, and the other files are synced before the response.
    copyDirectory(
        fixture.getDirectory(0),
        image,
        path -> !path.toString().matches(".*/(working-store|checkpoint).*"));
    stopServers();
    FileUtils.deleteFully(fixture.getDirectory(0));
    Files.move(image, fixture.getDirectory(0));
    startServers();

    assertIdentifiersIncrease(first, createFile("/second"));
    assertThat(fixture.listRoot()).containsExactly("/first", "/second");
  }

  @Test
  void restoredGroupAcceptsNewerWitnessesAndReissuesNoIdentifier() throws IOException {
    startGroup(3);
    createFile("/before");
    Path backup = downloadBackup();
    Pipeline previous = createFile("/after");

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      stopServers();
      restoreGroup(backup);
      registerNodes();
      assertThat(fixture.listRoot()).containsExactly("/before");
      Pipeline current = createFile("/after");
      assertIdentifiersIncrease(previous, current);
      previous = current;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSkipsTheIdentifiersThatANodeReports(boolean onlyReplicaIsAhead) throws IOException {
    startGroup(3);
    createFile("/before");
    Path backup = downloadBackup();
    stopServers();
    long futureReplicaId = (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) * 1024;
    storedReplicaId = futureReplicaId;
    reportedIndex = onlyReplicaIsAhead ? 0 : futureReplicaId;

    restoreGroup(backup);

    assertThat(createFile("/after").getMembers(0).getReplicaId()).isGreaterThan(futureReplicaId);
  }

  @Test
  void secondRestoreOfOneBackupReissuesNoIdentifier() throws IOException {
    startGroup(3);
    createFile("/before");
    Path earlierBackup = downloadBackup();
    stopServers();
    storedReplicaId = (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) * 1024;
    restoreGroup(earlierBackup);
    registerNodes();
    FileUtils.deleteFully(earlierBackup);
    Path backup = downloadBackup();
    stopServers();
    restoreGroup(backup);
    Pipeline discarded = createFile("/discarded");
    stopServers();

    restoreGroupOnceNodesAnswer(backup);

    assertIdentifiersIncrease(discarded, createFile("/after"));
  }

  @Test
  void restoreOfAnOlderBackupWaitsForAWitnessAndSkipsTheDiscardedIdentifiers() throws IOException {
    startGroup(3);
    createFile("/before");
    Path backup = downloadBackup();
    stopServers();
    // Release 0.4.0 took such a floor from a clock that was a day ahead.
    storedReplicaId = (System.currentTimeMillis() + Duration.ofDays(1).toMillis()) * 1024;
    restoreGroup(backup);
    Pipeline discarded = createFile("/discarded");
    stopServers();
    storedReplicaId = 0;

    restoreGroupOnceNodesAnswer(backup);

    assertIdentifiersIncrease(discarded, createFile("/after"));
  }

  private void restoreGroupOnceNodesAnswer(Path backup) throws IOException {
    nodesSilent = true;
    assertThatThrownBy(() -> restoreGroup(backup))
        .hasMessageContaining("nothing was restored")
        .hasMessageContainingAll(storageAddresses.toArray(String[]::new));
    nodesSilent = false;
    restoreGroup(backup);
  }

  @Test
  void groupIsRestoredFromTheLogOfItsOnlySurvivor() throws IOException {
    startGroup(3);
    fixture.createDirectory("/logged");
    Path survivor = directory.resolve("survivor");
    copyDirectory(fixture.getDirectory(fixture.awaitLeader()), survivor, path -> true);
    stopServers();

    assertThat(restoreGroup(survivor).logTerm()).isPositive();

    assertThat(fixture.listRoot()).containsExactly("/logged");
  }

  @Test
  void damagedOrIncompleteBackupIsRefused() throws IOException {
    startGroup(1);
    fixture.createDirectory("/directory");
    Path backup = downloadBackup();
    assertThatThrownBy(this::downloadBackup).hasMessageContaining("is not empty");
    stopServers();
    assertRestoreFails(backup, "is already formatted");
    FileUtils.deleteFully(fixture.getDirectory(0));

    Path table =
        DurableFiles.listDirectory(backup).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(table);
    content[10] ^= 1;
    Files.write(table, content);
    assertRestoreFails(backup, "checksum mismatch");
    Files.delete(table);
    assertRestoreFails(backup, "is missing");
    assertRestoreFails(directory.resolve("absent"), "is not a complete backup");
    assertThatThrownBy(this::startServers).hasMessageContaining("is not formatted");
  }

  @Test
  void everyDamageToABackupFileIsRefused() throws IOException {
    startGroup(1);
    createFile("/file");
    Path backup = downloadBackup();
    stopServers();
    FileUtils.deleteFully(fixture.getDirectory(0));
    Random random = new Random(Long.getLong("chainfs.fault.seed", 1));
    for (Path file : DurableFiles.listDirectory(backup)) {
      byte[] content = Files.readAllBytes(file);
      for (FileDamage damage : content.length == 0 ? new FileDamage[0] : FileDamage.values()) {
        damage.damageFile(file, random);
        assertRestoreFails(backup, file.getFileName().toString());
        Files.write(file, content);
      }
    }
    MetadataRestore.Report report = restoreMember(0, backup);
    assertThat(report.fileCount()).isEqualTo(1);
    assertThat(report.storageNodeCount()).isEqualTo(3);
  }

  @Test
  void directoryWithoutAnyEntryIsNotRestored() throws IOException {
    fixture = new ServerFixture(directory, 3);
    MetadataServer.format(fixture.getSettings(1));
    assertRestoreFails(fixture.getDirectory(1), "was never complete");
  }

  @Test
  void metadataAndBackupsAreInaccessibleToOtherUsers() throws IOException {
    startGroup(1);
    fixture.createDirectory("/directory");
    Path backup = downloadBackup();
    List<Path> paths = new ArrayList<>(DurableFiles.listDirectory(backup));
    paths.addAll(List.of(backup, fixture.getDirectory(0)));
    for (Path path : paths) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("%s", path)
          .endsWith("------");
    }
  }

  @Test
  void fullDiskErrorNamesTheDirectory() {
    fixture = new ServerFixture(directory, 1);
    Throwable error =
        new CompletionException("log failed", new IOException("No space left on device"));
    assertThat(FullDiskErrors.describeError(error, fixture.getSettings(0)).orElseThrow())
        .hasMessageContaining("metadata.directory " + fixture.getDirectory(0) + " is full");
    assertThat(
            FullDiskErrors.describeError(
                new IOException("Input/output error"), fixture.getSettings(0)))
        .isEmpty();
  }

  @Test
  void fatalErrorTerminatesTheServer() throws IOException {
    startGroup(1);
    authority =
        fixture.callLeader(MembershipMethods.REGISTER_NODE, createRegistration(0)).getAuthority();
    witnessedIndex = 1_000_000;

    fixture.callMember(0, MembershipMethods.REGISTER_NODE, createRegistration(0));

    assertThatThrownBy(servers.get(0)::awaitTermination)
        .hasMessageContaining("has witnessed log index 1000000");
  }

  @Test
  void httpEndpointServesReadinessMetricsAndTheStatusPage() throws IOException {
    String httpAddress = MemberAddresses.findFreeAddress();
    startGroup(1, Map.of("http.address", httpAddress));

    assertThat(fetchPage(httpAddress, "/ready")).isNotEmpty();
    assertThat(fetchPage(httpAddress, "/metrics")).contains("chainfs_raft_voting 1");
    assertThat(fetchPage(httpAddress, "/")).contains("ChainFS");
  }

  @Test
  void raftPortRequiresANodeCertificate() throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    fixture = new ServerFixture(directory, 3);
    formatAndStart(issueCertificate("CN=metadata,OU=node", authority));
    Network network =
        fixture.createNetwork(Settings.of(issueCertificate("CN=operator,OU=admin", authority)));
    MetadataBackup.download(network, fixture.getAddresses(), directory.resolve("backup"));

    String raftAddress =
        "127.0.0.1:" + (Addresses.parse(fixture.getAddresses().get(0)).getPort() + 1);

    for (int methodId = 450; methodId <= 456; methodId++) {
      RpcMethod<Empty, Empty> method =
          new RpcMethod<>(methodId, "Raft", Role.USER, Empty.parser(), Empty.parser());
      assertThatThrownBy(
              () -> callAddress(network, raftAddress, method, Empty.getDefaultInstance()))
          .hasMessageContaining("requires role=NODE");
    }
  }

  @Test
  void relayedCallKeepsTheIdentityOfItsCertificate() throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    fixture = new ServerFixture(directory, 3);
    formatAndStart(issueCertificate("CN=metadata,OU=node", authority));
    Network admin =
        fixture.createNetwork(Settings.of(issueCertificate("CN=operator,OU=admin", authority)));
    Network user =
        fixture.createNetwork(Settings.of(issueCertificate("CN=alice,OU=user", authority)));
    RpcMethod<Empty, Empty> relayCall =
        new RpcMethod<>(470, "RelayCall", Role.USER, Empty.parser(), Empty.parser());

    for (String address : fixture.getAddresses()) {
      String path = "/" + fixture.getAddresses().indexOf(address);
      TestGroup.awaitCondition()
          .ignoreException(ChainFsException.class)
          .untilAsserted(() -> relayCreateDirectory(admin, address, path));
      FileInfo status =
          callAddress(
              user,
              address,
              NamespaceMethods.GET_STATUS.withRelayFlag(),
              PathRequest.newBuilder().setPath(path).build());
      assertThat(status.getOwner()).isEqualTo("operator");
      assertThatThrownBy(() -> relayCreateDirectory(user, address, path + "/denied"))
          .hasMessageContaining("alice");
      assertThatThrownBy(
              () ->
                  callAddress(
                      admin, address, relayCall.withRelayFlag(), Empty.getDefaultInstance()))
          .hasMessageContaining("requires role=NODE");
      assertThatThrownBy(
              () ->
                  callAddress(
                      user,
                      address,
                      GroupMethods.UPGRADE.withRelayFlag(),
                      UpgradeRequest.getDefaultInstance()))
          .hasMessageContaining("requires role=ADMIN");
    }
  }

  private static void relayCreateDirectory(Network network, String address, String path)
      throws IOException {
    CallId.Builder call =
        CallId.newBuilder()
            .setStartElapsedMillis(0)
            .setClientId(path)
            .setSequence(1)
            .setLowestPendingSequence(1);
    callAddress(
        network,
        address,
        NamespaceMethods.CREATE_DIRECTORIES.withRelayFlag(),
        CreateDirectoriesRequest.newBuilder().setCall(call).setPath(path).build());
  }

  private static <Q extends MessageLite, R extends MessageLite> R callAddress(
      Network network, String address, RpcMethod<Q, R> method, Q request) throws IOException {
    return Tasks.await(
        Tasks.startCall(
            network.getEventLoop(),
            () -> new RpcClient(network).call(address, method, request, Duration.ofSeconds(60))));
  }

  private void startGroup(int memberCount) throws IOException {
    startGroup(memberCount, Map.of());
  }

  private void startGroup(int memberCount, Map<String, String> overrides) throws IOException {
    fixture = new ServerFixture(directory, memberCount);
    Network storageNetwork = fixture.createNetwork(Settings.empty());
    for (int index = 0; index < storageAddresses.size(); index++) {
      storageNetwork.listen(
          storageAddresses.get(index), createStorageServer(storageNetwork, index)::accept);
    }
    formatAndStart(overrides);
    fixture.awaitLeader();
  }

  private RpcServer createStorageServer(Network storageNetwork, int nodeIndex) {
    RpcServer storageServer = new RpcServer(storageNetwork.getEventLoop());
    storageServer.register(
        StorageMethods.CHECK_READY,
        (peer, request) ->
            request.getStorageId() == registeringStorageId
                ? CompletableFuture.failedFuture(
                    new ChainFsException(ErrorCode.UNAVAILABLE, "not registered"))
                : CompletableFuture.completedFuture(Empty.getDefaultInstance()));
    storageServer.register(
        StorageMethods.GET_WITNESSED_HISTORY,
        (peer, request) ->
            CompletableFuture.completedFuture(
                Authority.newBuilder()
                    .setClusterId(authority.getClusterId())
                    .setClusterUuid(authority.getClusterUuid())
                    .setFeatureLevel(VersionRange.FEATURE_LEVELS.max())
                    .setLogIndex(reportedIndex)
                    .build()));
    storageServer.register(
        StorageMethods.LIST_REPLICAS,
        (peer, request) -> {
          ListReplicasResponse.Builder page = ListReplicasResponse.newBuilder();
          if (storedReplicaId > request.getStartAfterReplicaId()) {
            page.addReplicasBuilder().setReplicaId(storedReplicaId);
          }
          return CompletableFuture.completedFuture(page.build());
        });
    storageServer.register(
        StorageMethods.SURVEY_NODE,
        (peer, request) ->
            nodesSilent
                ? CompletableFuture.failedFuture(
                    new ChainFsException(ErrorCode.UNAVAILABLE, "silent"))
                : CompletableFuture.completedFuture(
                    SurveyNodeResponse.newBuilder()
                        .setHistory(
                            authority.toBuilder()
                                .setStorageId(nodeIndex + 1L)
                                .setLogIndex(Math.max(reportedIndex, witnessedIndex)))
                        .setAddress(storageAddresses.get(nodeIndex))
                        .setHost("host-" + nodeIndex)
                        .setMaxIdentifier(storedReplicaId)
                        .build()));
    return storageServer;
  }

  private void formatAndStart(Map<String, String> overrides) throws IOException {
    for (int index = 0; index < fixture.getAddresses().size(); index++) {
      MetadataServer.format(fixture.getSettings(index));
      servers.add(MetadataServer.start(fixture.getSettings(index).withOverrides(overrides)));
    }
  }

  private void startServers() throws IOException {
    for (int index = 0; index < fixture.getAddresses().size(); index++) {
      servers.add(MetadataServer.start(fixture.getSettings(index)));
    }
  }

  private void stopServers() {
    servers.forEach(MetadataServer::close);
    servers.clear();
  }

  private MetadataRestore.Report restoreGroup(Path source) throws IOException {
    for (int index = 0; index < 3; index++) {
      FileUtils.deleteFully(fixture.getDirectory(index));
    }
    MetadataServer.format(fixture.getSettings(0));
    MetadataServer.format(fixture.getSettings(1));
    MetadataRestore.Report report = restoreMember(2, source);
    startServers();
    return report;
  }

  private MetadataRestore.Report restoreMember(int memberIndex, Path source) throws IOException {
    return MetadataRestore.restoreDirectory(
        fixture.getSettings(memberIndex),
        source,
        new RestoreSurvey.NodeList(
            authority.getLogIndex() == 0 ? List.of() : storageAddresses,
            List.of(),
            List.of(),
            /* acceptDataLoss= */ false));
  }

  private Path downloadBackup() throws IOException {
    Path backup = directory.resolve("backup");
    MetadataBackup.download(
        fixture.createNetwork(Settings.empty()), fixture.getAddresses(), backup);
    return backup;
  }

  private void registerNodes() throws IOException {
    for (int index = 0; index < storageAddresses.size(); index++) {
      registeringStorageId = index + 1L;
      authority =
          fixture
              .callLeader(MembershipMethods.REGISTER_NODE, createRegistration(index))
              .getAuthority();
      registeringStorageId = 0;
      long logIndex = authority.getLogIndex();
      assertThat(logIndex).isGreaterThanOrEqualTo(witnessedIndex);
      witnessedIndex = logIndex;
      fixture.callLeader(
          MembershipMethods.HEARTBEAT,
          HeartbeatRequest.newBuilder()
              .setClusterId("test-cluster")
              .setStorageId(index + 1L)
              .setBootId(BOOT_ID)
              .setLoad(NODE_LOAD)
              .build());
    }
  }

  /** Registers three storage nodes, and returns the first pipeline of a new file. */
  private Pipeline createFile(String path) throws IOException {
    registerNodes();
    return fixture
        .mutate(
            NamespaceMethods.CREATE,
            call -> CreateRequest.newBuilder().setCall(call).setPath(path).build())
        .getPipeline();
  }

  private RegisterNodeRequest createRegistration(int nodeIndex) {
    return RegisterNodeRequest.newBuilder()
        .setClusterId(authority.getClusterId())
        .setClusterUuid(authority.getClusterUuid())
        .setStorageId(nodeIndex + 1L)
        .setBootId(BOOT_ID)
        .setAddress(storageAddresses.get(nodeIndex))
        .setHost("host-" + nodeIndex)
        .setWitnessedLogIndex(witnessedIndex)
        .setLoad(NODE_LOAD)
        .build();
  }

  private void assertRestoreFails(Path source, String expectedMessage) {
    assertThatThrownBy(() -> restoreMember(0, source))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static void assertIdentifiersIncrease(Pipeline earlier, Pipeline later) {
    assertThat(earlier.getMembersList()).hasSize(3);
    assertThat(later.getBlockId()).isGreaterThan(earlier.getBlockId());
    assertThat(later.getStamp()).isGreaterThan(earlier.getStamp());
    for (ReplicaLocation member : earlier.getMembersList()) {
      assertThat(later.getMembersList())
          .allMatch(other -> other.getReplicaId() > member.getReplicaId());
    }
  }

  private Map<String, String> issueCertificate(String subject, X509Bundle authority)
      throws Exception {
    X509Bundle bundle = new CertificateBuilder().subject(subject).buildIssuedBy(authority);
    Path tlsDirectory = Files.createTempDirectory(directory, "tls");
    Files.writeString(tlsDirectory.resolve(TlsContext.CA_FILE), authority.getCertificatePEM());
    Files.writeString(
        tlsDirectory.resolve(TlsContext.CERTIFICATE_FILE), bundle.getCertificatePEM());
    Files.writeString(tlsDirectory.resolve(TlsContext.KEY_FILE), bundle.getPrivateKeyPEM());
    return Map.of("tls.directory", tlsDirectory.toString());
  }

  private static String fetchPage(String address, String path) throws IOException {
    try (InputStream input = URI.create("http://" + address + path).toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  static void copyDirectory(Path source, Path target, Predicate<Path> filter) throws IOException {
    Files.copy(source, target);
    for (Path entry : DurableFiles.listDirectory(source)) {
      // A running member may rename its temporary file at any time.
      if (filter.test(entry) && !entry.endsWith("replacement.tmp")) {
        copyDirectory(entry, target.resolve(entry.getFileName()), filter);
      }
    }
  }
}
