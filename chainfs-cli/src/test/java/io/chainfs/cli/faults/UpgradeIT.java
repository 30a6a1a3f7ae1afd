package io.chainfs.cli.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.MovingTrees;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Precondition;
import io.chainfs.client.Quota;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.metadata.server.MetadataRestore;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.metadata.server.RestoreSurvey;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the killed cluster and the backup that {@code create-upgrade-fixture} got from a release.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5})
@Timeout(300)
class UpgradeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static FileChannel portLock;

  @Parameter int formatVersion;
  @TempDir Path directory;
  private LocalCluster cluster;

  /** The fixture fixes the ports and the cluster's UUID, so concurrent builds must take turns. */
  @BeforeAll
  static void lockPorts() throws IOException {
    portLock =
        FileChannel.open(
            Path.of(
                System.getProperty("java.io.tmpdir"),
                "chainfs-upgrade-" + System.getProperty("user.name") + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    portLock.lock();
  }

  @AfterAll
  static void unlockPorts() throws IOException {
    portLock.close();
  }

  @BeforeEach
  void extractFixture() throws Exception {
    String fixture = "src/test/fixtures/format-%d.tar.gz".formatted(formatVersion);
    Process tar = new ProcessBuilder("tar", "-xzf", fixture, "-C", directory.toString()).start();
    String errorOutput = new String(tar.getErrorStream().readAllBytes(), UTF_8);
    assertThat(tar.waitFor()).as(errorOutput).isZero();
    // The fixture's nodes were sized for a large host, but its data never fills their caches.
    Path manifest = directory.resolve("cluster/cluster.json");
    Files.writeString(
        manifest,
        Files.readString(manifest)
            .replaceAll("\"memory_bytes\"[ :]+\\d+", "\"memory_bytes\":" + (384 << 20)));
    cluster =
        LocalCluster.prepare(
            directory.resolve("cluster"),
            new ClusterSpec(4, 3, ClusterSpec.ANY_PORT, Map.of()),
            /* temporary= */ true);
  }

  @AfterEach
  void killCluster() throws IOException {
    cluster.kill();
  }

  @Test
  void killedClusterOpensWhole() throws IOException {
    cluster.start();
    try (ChainFsClient client = connectClient()) {
      verifyFiles(client, "/sealed");
      verifyFiles(client, "/open");
      assertThat(client.getStatus("/sealed/small"))
          .extracting(FileStatus::owner, FileStatus::group, FileStatus::mode)
          .containsExactly("alice", "ingest", 0640);
      assertThatThrownBy(() -> client.open("/deleted")).isInstanceOf(PathNotFoundException.class);
      assertThatThrownBy(() -> client.append("/open/small")).isInstanceOf(LeaseHeldException.class);
      await().atMost(TIMEOUT).until(() -> !client.getStatus("/open/recovering").open());
      if (formatVersion >= 2) {
        verifyPoliciesAndTrash(client);
      }
      if (formatVersion >= 5) {
        verifySnapshot(client);
      }
      verifyReplacement(client);
      verifyResume(client);
    }

    // The second start reads the migrated state, with files still open.
    cluster.kill();
    cluster.start();
    try (ChainFsClient client = connectClient()) {
      for (String parent : List.of("/sealed", "/open")) {
        for (String path : listExpectedPaths(parent)) {
          client.recoverLease(path);
          appendRecord(client, path);
          await()
              .atMost(TIMEOUT)
              .untilAsserted(
                  () -> assertThat(client.getAdmin().checkFile(path).getProblemsList()).isEmpty());
        }
      }
      cluster.getNode("storage-0").kill();
      cluster.getNode("storage-1").kill();
      verifyFiles(client, "/sealed");
      verifyFiles(client, "/open");
    }
  }

  @Test
  void gatewayAndAtomicAppendWaitForFinalization() throws IOException {
    assumeThat(formatVersion).as("the last level without these features").isEqualTo(4);
    cluster.start();
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", cluster.getUri().toString()));
    try (ChainFsClient client = connectClient();
        PortReservations ports = new PortReservations()) {
      assertThatThrownBy(() -> client.appendStaged("/sealed/small"))
          .hasMessageContaining("featureLevel=5");
      assertThatThrownBy(() -> client.withPreconditions(new Precondition("/sealed/small")))
          .hasMessageContaining("featureLevel=4 is below 5");
      assertThatThrownBy(() -> client.takeOver("/open/small", null, client.getLastStamp()))
          .hasMessageContaining("featureLevel=5");
      assertThat(
              runner.expectError(
                  1, "gateway", "--listen", "127.0.0.1:" + ports.reserveNonEphemeralPorts(1)))
          .contains("below featureLevel=5", "admin upgrade --finalize");
    }
  }

  @Test
  void backupRestores() throws IOException {
    List<LocalNode> members = cluster.getNodes(ServerRole.METADATA);
    for (LocalNode member : members) {
      Directories.deleteRecursively(member.getDataDirectory());
    }
    MetadataRestore.restoreDirectory(
        members.get(0).getSettings(),
        directory.resolve("backup"),
        new RestoreSurvey.NodeList(
            ClusterRestore.startStorageNodes(cluster),
            List.of(),
            List.of(),
            /* acceptDataLoss= */ false));
    for (LocalNode member : members.subList(1, members.size())) {
      MetadataServer.format(member.getSettings());
    }
    for (LocalNode member : members) {
      cluster.startNode(member);
    }
    // From format 5, the running nodes wait until the move of the fixture's directory is accepted.
    for (LocalNode node : cluster.getNodes(ServerRole.STORAGE)) {
      cluster.awaitReady(node);
    }
    cluster.start();

    try (ChainFsClient client = connectClient()) {
      appendRecord(client, "/sealed/appended");
      verifyFiles(client, "/sealed");
      client.recoverLease("/open/bulk");
      verifyFile(client, "/open/bulk");

      assertThat(client.getUsage("/sealed").length())
          .isEqualTo(client.listDirectory("/sealed").stream().mapToLong(FileStatus::length).sum());
      byte[] content = Files.readAllBytes(getExpectedFile("/open/bulk"));
      client.truncate("/open/bulk", content.length - 1);
      client.concat("/sealed/small", List.of("/open/bulk"));
      Files.write(
          getExpectedFile("/sealed/small"),
          Arrays.copyOf(content, content.length - 1),
          StandardOpenOption.APPEND);
      verifyFile(client, "/sealed/small");
    }
  }

  @Test
  void wholeWalkReportsAMovingDirectoryDespiteArrivalsBeforeFinalization() throws IOException {
    cluster.start();
    try (ChainFsClient client = connectClient()) {
      assertThat(MovingTrees.walkTree(client, 40, 40))
          .last()
          .asString()
          .as("the last event of the walk")
          .contains("changed during every listing");
    }
  }

  @Test
  void wholeWalkReportsAConcatenatedFileBeforeFinalization() throws IOException {
    cluster.start();
    try (ChainFsClient client = connectClient()) {
      for (String name : List.of("a/all", "m", "z/part")) {
        client.create("/compacted/" + name).close();
      }
      List<IOException> errors = new ArrayList<>();

      new RemotePath(client, "/compacted")
          .visitWholeTree(
              errors::add,
              status -> {
                if (status.getName().equals("m")) {
                  client.concat("/compacted/a/all", List.of("/compacted/z/part"));
                }
              });

      assertThat(errors).as("the errors of the walk").isNotEmpty();
    }
  }

  private void verifyPoliciesAndTrash(ChainFsClient client) throws IOException {
    DirectoryUsage usage = client.getUsage("/managed");
    assertThat(usage.quota()).isEqualTo(new Quota(1L << 30, 100L));
    assertThat(usage.retention()).isNotNull();
    client.getTrash().restore("/managed/trashed");
    try (InputStream input = client.open("/managed/trashed")) {
      assertThat(input.readAllBytes())
          .isEqualTo(Files.readAllBytes(getExpectedFile("/sealed/blocks")));
    }
  }

  private void verifySnapshot(ChainFsClient client) throws IOException {
    try (InputStream input = client.open("/managed/.snapshot/nightly/only-in-snapshot")) {
      assertThat(input.readAllBytes())
          .isEqualTo(Files.readAllBytes(getExpectedFile("/sealed/small")));
    }
  }

  private ChainFsClient connectClient() throws IOException {
    return ChainFsClient.connect(cluster.getUri(), Map.of("security.user", "root"));
  }

  private void appendRecord(ChainFsClient client, String path) throws IOException {
    byte[] record = "appended after the upgrade\n".getBytes(UTF_8);
    try (ChainFsOutputStream output = client.append(path)) {
      output.write(record);
    }
    Files.write(getExpectedFile(path), record, StandardOpenOption.APPEND);
  }

  private void verifyFiles(ChainFsClient client, String parent) throws IOException {
    List<String> paths = listExpectedPaths(parent);
    assertThat(client.listDirectory(parent)).extracting(FileStatus::path).isEqualTo(paths);
    for (String path : paths) {
      verifyFile(client, path);
    }
  }

  private void verifyFile(ChainFsClient client, String path) throws IOException {
    byte[] expected = Files.readAllBytes(getExpectedFile(path));
    assertThat(client.getStatus(path).length()).as(path).isEqualTo(expected.length);
    try (InputStream input = client.open(path)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected))
          .as("first different offset of %s", path)
          .isEqualTo(-1);
    }
  }

  private List<String> listExpectedPaths(String parent) throws IOException {
    try (Stream<Path> files = Files.list(getExpectedFile(parent))) {
      return files.map(file -> parent + "/" + file.getFileName()).sorted().toList();
    }
  }

  private Path getExpectedFile(String path) {
    return directory.resolve("expected" + path);
  }

  private static void verifyResume(ChainFsClient client) throws IOException {
    UUID writerId = UUID.randomUUID();
    try (ChainFsOutputStream output = client.openResumable("/resumed", writerId)) {
      output.write(1);
    }
    client.resume("/resumed", writerId, 1).close();
  }

  private static void verifyReplacement(ChainFsClient client) throws IOException {
    client.create("/replaced/file", CreateOptions.DEFAULT.withMode(0640)).close();
    CreateOptions options = CreateOptions.DEFAULT.withOverwrite(true);
    try (StagedFile published = client.createStaged("/replaced/file", options);
        StagedFile discarded = client.createStaged("/replaced/file", options)) {
      published.getOutput().write(new byte[10]);
      discarded.getOutput().write(new byte[20]);
      published.publish();
    }
    assertThat(client.listDirectory("/replaced"))
        .singleElement()
        .extracting(FileStatus::length, FileStatus::mode)
        .containsExactly(10L, 0640);
    assertThatThrownBy(() -> client.createStaged("/open/small", options))
        .isInstanceOf(LeaseHeldException.class);
  }
}
