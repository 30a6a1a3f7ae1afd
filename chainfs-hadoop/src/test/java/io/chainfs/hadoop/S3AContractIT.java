package io.chainfs.hadoop;

import com.google.protobuf.ByteString;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Hadoop's contract tests over S3A and the S3 endpoint. With the system property {@code
 * chainfs.s3a.faults}, the gateway and a storage node are killed during some of the tests.
 */
@EnabledIfSystemProperty(
    named = "chainfs.s3.clients",
    matches = "true",
    disabledReason = "needs -Ps3-clients")
class S3AContractIT extends ContractSuite {
  private static final String BUCKET = "contract";
  private static final String SECRET = UUID.randomUUID().toString();
  private static final int TESTS_PER_FAULT = 25;

  private static final List<String> ENABLED_OPTIONS =
      Arrays.asList(
          ContractOptions.CREATE_FILE_UNDER_FILE_ALLOWED,
          ContractOptions.CREATE_VISIBILITY_DELAYED,
          ContractOptions.IS_BLOBSTORE,
          ContractOptions.IS_CASE_SENSITIVE,
          ContractOptions.REJECTS_SEEK_PAST_EOF,
          ContractOptions.RENAME_CREATES_DEST_DIRS,
          ContractOptions.RENAME_REMOVE_DEST_IF_EMPTY_DIR,
          ContractOptions.SUPPORTS_GETFILESTATUS,
          ContractOptions.SUPPORTS_SEEK,
          ContractOptions.SUPPORTS_SEEK_ON_CLOSED_FILE,
          ContractOptions.SUPPORTS_STRICT_EXCEPTIONS,
          ContractOptions.SUPPORTS_UNBUFFER,
          ContractOptions.TEST_ROOT_TESTS_ENABLED,
          ContractOptions.VECTOR_IO_EARLY_EOF_CHECK);

  /** S3A itself has no leases, reports every file as encrypted, and answers the others false. */
  private static final Pattern CLIENT_DIFFERENCES =
      Pattern.compile(
          "test(FsIsEncrypted|LeaseRecovery.*|RenameDirIntoExistingDir|RmNonEmptyRootDirNonRecursive)");

  @RegisterExtension
  static final ExecutionCondition APPLICABLE_TESTS =
      context ->
          CLIENT_DIFFERENCES
                  .matcher(context.getTestMethod().map(Method::getName).orElse(""))
                  .matches()
              ? ConditionEvaluationResult.disabled("S3A differs")
              : ConditionEvaluationResult.enabled("");

  private static final ExecutorService FAULT_EXECUTOR = Executors.newSingleThreadExecutor();
  private static PortReservations ports;
  private static TemporaryCluster cluster;
  private static String address;
  private static volatile Process gateway;
  private static Future<?> fault = CompletableFuture.completedFuture(null);
  private static int testCount;

  @BeforeAll
  static void startServers() throws IOException {
    ports = new PortReservations();
    address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
    cluster =
        TemporaryCluster.start(
            Paths.get("target"),
            new ClusterSpec(4, 1, ClusterSpec.ANY_PORT, SharedCluster.SETTINGS));
    try (ChainFsClient client = ChainFsClient.connect(cluster.getCluster().getUri())) {
      client.createDirectories("/" + BUCKET);
      client
          .getObjects()
          .createAccessKey(
              AccessKey.newBuilder()
                  .setAccessKeyId("KEY")
                  .setSecret(ByteString.copyFromUtf8(SECRET))
                  .setUser("hadoop")
                  .build());
    }
    startGateway();
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (PortReservations reservations = ports;
        TemporaryCluster servers = cluster) {
      fault.get();
    } finally {
      FAULT_EXECUTOR.shutdown();
      gateway.destroyForcibly();
    }
  }

  @BeforeEach
  void scheduleFault() throws Exception {
    if (Boolean.getBoolean("chainfs.s3a.faults") && ++testCount % TESTS_PER_FAULT == 0) {
      fault.get();
      LocalNode node =
          cluster.getCluster().getNodes(ServerRole.STORAGE).get(testCount / TESTS_PER_FAULT % 4);
      int delayMillis = new Random(testCount).nextInt(300);
      fault =
          FAULT_EXECUTOR.submit(
              () -> {
                Thread.sleep(delayMillis);
                node.kill();
                gateway.destroyForcibly().waitFor();
                startGateway();
                cluster.getCluster().startNode(node);
                return null;
              });
    }
  }

  @Override
  AbstractFSContract createSuiteContract(Configuration configuration) {
    configuration.set("fs.s3a.endpoint", "http://" + address);
    configuration.set("fs.s3a.endpoint.region", "us-east-1");
    configuration.setBoolean("fs.s3a.path.style.access", true);
    configuration.set(
        "fs.s3a.aws.credentials.provider", "org.apache.hadoop.fs.s3a.SimpleAWSCredentialsProvider");
    configuration.set("fs.s3a.access.key", "KEY");
    configuration.set("fs.s3a.secret.key", SECRET);
    configuration.set("fs.s3a.buffer.dir", "target/s3a");
    configuration.set("fs.s3a.input.stream.type", "classic");
    AbstractFSContract contract =
        new AbstractFSContract(configuration) {
          @Override
          public FileSystem getTestFileSystem() throws IOException {
            return getFileSystem(URI.create("s3a://" + BUCKET));
          }

          @Override
          public String getScheme() {
            return "s3a";
          }

          @Override
          public Path getTestPath() {
            return new Path("/test");
          }
        };
    ENABLED_OPTIONS.forEach(option -> configuration.setBoolean(contract.getConfKey(option), true));
    return contract;
  }

  private static void startGateway() throws IOException {
    gateway =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                "io.chainfs.cli.Main",
                "gateway",
                "--uri",
                cluster.getCluster().getUri().toString(),
                "--s3-listen",
                address)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(Paths.get("target/s3a-gateway.log").toFile()))
            .start();
  }
}
