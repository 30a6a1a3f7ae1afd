package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.certs.CertificateAuthority;
import io.chainfs.cli.certs.CertificateRequest;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.CommandRunner.Execution;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.LengthMode;
import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters with their own CAs, and a directory of each test's own at the same path in both. */
@Timeout(300)
abstract class SyncTestBase {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension
  static final ClusterFixture PRIMARY = new ClusterFixture(3, 1, Map.of(), /* tls= */ true);

  @RegisterExtension
  static final ClusterFixture MIRROR = new ClusterFixture(3, 1, Map.of(), /* tls= */ true);

  @TempDir Path temporaryDirectory;
  final Map<String, String> settings = new HashMap<>();
  ChainFsClient source;
  ChainFsClient mirror;
  CommandRunner runner;
  String root;
  String sourceUri;
  String mirrorUri;

  @BeforeEach
  void connectClients(TestInfo test) throws IOException {
    declareCluster("primary", PRIMARY.getCluster());
    declareCluster("mirror", MIRROR.getCluster());
    root = "/" + test.getTestMethod().orElseThrow().getName();
    sourceUri = "chainfs://primary" + root;
    mirrorUri = "chainfs://mirror" + root;
    source = ChainFsClient.connect(sourceUri, settings);
    mirror = ChainFsClient.connect(mirrorUri, settings);
    source.createDirectories(root);
  }

  @AfterEach
  void closeClients() {
    source.close();
    mirror.close();
  }

  void declareCluster(String name, LocalCluster cluster) throws IOException {
    Settings client = Settings.load(cluster.getClientConfigurationFile().orElseThrow(), Map.of());
    settings.put("clusters." + name + ".addresses", cluster.getUri().getAuthority());
    settings.put("clusters." + name + ".tls.directory", client.asMap().get("tls.directory"));
    Path configurationFile = temporaryDirectory.resolve("client.properties");
    Settings.of(settings).store(configurationFile);
    runner = new CommandRunner(Map.of("CHAINFS_CONFIG", configurationFile.toString()));
  }

  Object[] createArguments(Object... options) {
    return Stream.concat(Stream.of("sync", sourceUri, mirrorUri), Stream.of(options)).toArray();
  }

  JsonNode runSync(Object... options) throws IOException {
    return runner.expectJson(createArguments(options));
  }

  Execution startSync(Object... options) throws IOException {
    return runner.startCommand(createArguments(options));
  }

  void writeFile(ChainFsClient client, String name, String content) throws IOException {
    try (ChainFsOutputStream output =
        client.create(root + "/" + name, CreateOptions.DEFAULT.withOverwrite(true))) {
      output.write(content.getBytes(UTF_8));
    }
  }

  static void flushText(ChainFsOutputStream output, String text) throws IOException {
    output.write(text.getBytes(UTF_8));
    output.flush();
  }

  String readFile(ChainFsClient client, String name) throws IOException {
    try (InputStream input = client.open(root + "/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  /** Restores the newest trash entry of the mirror's {@code name} elsewhere, and returns it. */
  String readTrashedFile(String name) throws IOException {
    String path = "/restored" + root + "/" + name;
    mirror.getTrash().restore(root + "/" + name, 0, path);
    try (InputStream input = mirror.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    } finally {
      mirror.delete(path);
    }
  }

  /** Returns everything that a sync preserves, by relative path. */
  static Map<String, String> describeTree(ChainFsClient client, String path) throws IOException {
    Map<String, String> entries = new TreeMap<>();
    new RemotePath(client, path)
        .visitTree(
            LengthMode.SEALED,
            status ->
                entries.put(
                    status.path().substring(path.length()),
                    "%s:%s %o %s %s %s"
                        .formatted(
                            status.owner(),
                            status.group(),
                            status.mode(),
                            status.modificationTime(),
                            status.accessTime(),
                            status.directory() ? "directory" : client.getChecksum(status.path()))));
    return entries;
  }

  void assertTreesEqual() throws IOException {
    assertThat(describeTree(mirror, root)).isEqualTo(describeTree(source, root));
  }

  void waitUntilTreesEqual() throws IOException {
    pollCondition(() -> describeTree(mirror, root).equals(describeTree(source, root)));
    assertTreesEqual();
  }

  void waitUntilMirrorHas(String name, String expected) throws IOException {
    pollCondition(() -> readFile(mirror, name).equals(expected));
    assertThat(readFile(mirror, name)).isEqualTo(expected);
  }

  static String issueUserCertificate(ClusterFixture cluster) throws IOException {
    return CertificateAuthority.open(cluster.getCluster().getDirectory().resolve("tls"))
        .issueCertificate(
            new CertificateRequest(Role.USER, "user", List.of(), List.of(), Duration.ofDays(1)))
        .toAbsolutePath()
        .toString();
  }

  static void waitUntil(Polling.Condition condition) throws IOException {
    assertThat(pollCondition(condition)).isTrue();
  }

  /** An error, such as an absent file, counts as false. */
  private static boolean pollCondition(Polling.Condition condition) throws IOException {
    return Polling.waitUntil(
        TIMEOUT,
        () -> {
          try {
            return condition.isSatisfied();
          } catch (ChainFsException e) {
            return false;
          }
        });
  }
}
