package io.chainfs.cli.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs the programs and packages that docs/internals/building.md lists. */
@EnabledIfSystemProperty(
    named = "chainfs.s3.clients",
    matches = "true",
    disabledReason = "needs -Ps3-clients")
class S3ClientsIT extends S3TestBase {
  @ParameterizedTest
  @ValueSource(strings = {"aws", "boto3", "rclone", "polars", "pyarrow", "deltalake"})
  void clientPasses(String name) throws Exception {
    runCheck(name, gateway.getEndpoint().toString());
  }

  @ParameterizedTest
  @CsvSource({
    "aws,12000000",
    "boto3,12000000",
    "rclone,12000000",
    "polars,9000000",
    "pyarrow,6000000",
    "deltalake,400000"
  })
  void clientPassesWhileAGatewayAndAStorageNodeAreKilled(String name, long faultOffset)
      throws Exception {
    LocalNode node = CLUSTER.getCluster().getNodes(ServerRole.STORAGE).get(0);
    Callable<?> fault =
        () -> {
          gateway.getProcess().kill();
          node.kill();
          return null;
        };
    List<Integer> ports =
        List.of(gateway.getEndpoint().getPort(), otherGateway.getEndpoint().getPort());
    try (TcpBalancer balancer = new TcpBalancer(ports, faultOffset, fault)) {
      runCheck(name, balancer.getEndpoint());
      assertThat(node.isRunning()).isFalse();
    } finally {
      gateway.getProcess().kill();
      gateway.getProcess().start();
    }
  }

  private void runCheck(String name, String endpoint) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Objects.requireNonNull(
                System.getProperty("chainfs.s3.python"), "-Dchainfs.s3.python is missing"),
            "src/test/python/check_s3.py",
            name,
            bucket);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(variable -> variable.matches("(?i)AWS_.*|RCLONE_.*|.*_proxy"));
    environment.putAll(
        Map.of(
            "AWS_ENDPOINT_URL", endpoint,
            "AWS_ACCESS_KEY_ID", key.accessKeyId(),
            "AWS_SECRET_ACCESS_KEY", key.secretAccessKey(),
            "AWS_REGION", "us-east-1",
            "AWS_DEFAULT_REGION", "us-east-1",
            "AWS_EC2_METADATA_DISABLED", "true",
            "AWS_CONFIG_FILE", "/dev/null",
            "AWS_SHARED_CREDENTIALS_FILE", "/dev/null"));
    Process process = builder.redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
