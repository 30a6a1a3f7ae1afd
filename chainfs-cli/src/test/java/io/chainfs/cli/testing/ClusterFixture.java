package io.chainfs.cli.testing;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.cluster.TemporaryCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real processes for the tests of one class. Register it in a static field:
 *
 * <pre>
 * &#64;RegisterExtension
 * static final ClusterFixture CLUSTER = new ClusterFixture(5, 3, Map.of("block.size", "1MiB"));
 * </pre>
 *
 * <p>Each test starts with all nodes running and resumed; files of earlier tests remain. The logs
 * of a failed test are copied to {@code target/cluster-logs}.
 */
public final class ClusterFixture
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private static final Path BUILD_DIRECTORY = Path.of("target");

  private final ClusterSpec spec;
  private TemporaryCluster temporaryCluster;

  public ClusterFixture(int storageNodeCount, int metadataNodeCount, Map<String, String> settings) {
    this(storageNodeCount, metadataNodeCount, settings, /* tls= */ false);
  }

  public ClusterFixture(
      int storageNodeCount, int metadataNodeCount, Map<String, String> settings, boolean tls) {
    // With the default cache, a restart needs free memory that concurrent tests may have taken.
    Map<String, String> defaults =
        Map.of("storage.journal.size", "8MiB", "storage.cache.size", "256MiB");
    spec =
        new ClusterSpec(storageNodeCount, metadataNodeCount, ClusterSpec.ANY_PORT, defaults, tls)
            .withSettings(settings);
  }

  public LocalCluster getCluster() {
    return temporaryCluster.getCluster();
  }

  public URI getUri() {
    return getCluster().getUri();
  }

  /** Returns the node that a block location names. */
  public LocalNode getNodeByAddress(String address) {
    return getCluster().getNodes().stream()
        .filter(node -> node.getAddress().equals(address))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no node has address " + address));
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    temporaryCluster = TemporaryCluster.start(BUILD_DIRECTORY.resolve("clusters"), spec);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    for (LocalNode node : getCluster().getNodes()) {
      if (node.isRunning()) {
        node.resume();
      }
    }
    getCluster().start();
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isEmpty()) {
      return;
    }
    Path logDirectory =
        BUILD_DIRECTORY
            .resolve("cluster-logs")
            .resolve(context.getRequiredTestClass().getSimpleName())
            .resolve(context.getRequiredTestMethod().getName());
    Files.createDirectories(logDirectory);
    for (LocalNode node : getCluster().getNodes()) {
      Files.copy(
          node.getLogFile(),
          logDirectory.resolve(node.getName() + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (temporaryCluster != null) {
      temporaryCluster.close();
    }
  }
}
