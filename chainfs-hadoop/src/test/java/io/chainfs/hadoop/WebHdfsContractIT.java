package io.chainfs.hadoop;

import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.apache.hadoop.fs.contract.ContractOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs Hadoop's contract tests through {@code webhdfs://} against a gateway, or against the server
 * at the system property {@code webhdfs.address}.
 */
class WebHdfsContractIT extends ContractSuite {
  private static final List<String> ENABLED_OPTIONS =
      List.of(
          // An upload appears atomically at its end.
          ContractOptions.CREATE_VISIBILITY_DELAYED,
          ContractOptions.IS_CASE_SENSITIVE,
          ContractOptions.RENAME_RETURNS_FALSE_IF_DEST_EXISTS,
          ContractOptions.RENAME_RETURNS_FALSE_IF_SOURCE_MISSING,
          ContractOptions.SUPPORTS_APPEND,
          ContractOptions.SUPPORTS_ATOMIC_DIRECTORY_DELETE,
          ContractOptions.SUPPORTS_ATOMIC_RENAME,
          ContractOptions.SUPPORTS_BLOCK_LOCALITY,
          ContractOptions.SUPPORTS_CONCAT,
          ContractOptions.SUPPORTS_GETFILESTATUS,
          ContractOptions.SUPPORTS_POSITIONED_READABLE,
          ContractOptions.SUPPORTS_SEEK,
          ContractOptions.SUPPORTS_SETTIMES,
          ContractOptions.SUPPORTS_STRICT_EXCEPTIONS,
          ContractOptions.SUPPORTS_UNIX_PERMISSIONS,
          ContractOptions.TEST_ROOT_TESTS_ENABLED);

  /** Hadoop's client fails these against HDFS too. */
  private static final Set<String> CLIENT_FAILURES =
      Set.of(
          "testLeaseRecovery",
          "testLeaseRecoveryFileNotExist",
          "testLeaseRecoveryFileOnDirectory",
          "testSeekReadClosedFile",
          "testEOFRanges",
          "testNegativeSeek",
          "testReadFullyPastEOF",
          "testSeekPastEndOfFileThenReseekAndRead");

  @RegisterExtension
  static final ExecutionCondition APPLICABLE_TESTS =
      context -> {
        String name = context.getTestMethod().map(Method::getName).orElse("");
        if (name.equals("testSyncable")) {
          return ConditionEvaluationResult.disabled("needs the status of an unfinished upload");
        }
        return CLIENT_FAILURES.contains(name)
            ? ConditionEvaluationResult.disabled("fails against HDFS")
            : ConditionEvaluationResult.enabled("");
      };

  private static PortReservations ports;
  private static GatewayServer gateway;
  private static String address;

  @BeforeAll
  static void startGateway() throws IOException {
    ports = new PortReservations();
    String gatewayAddress = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
    gateway =
        GatewayServer.start(
            SharedCluster.CLUSTER.getUri().toString(), gatewayAddress, Settings.of(Map.of()));
    address = System.getProperty("webhdfs.address", gatewayAddress);
  }

  @AfterAll
  static void stopGateway() throws IOException {
    gateway.close();
    ports.close();
  }

  @Override
  AbstractFSContract createSuiteContract(Configuration configuration) {
    AbstractFSContract contract =
        new AbstractFSContract(configuration) {
          @Override
          public FileSystem getTestFileSystem() throws IOException {
            return getFileSystem(URI.create("webhdfs://" + address));
          }

          @Override
          public String getScheme() {
            return "webhdfs";
          }

          @Override
          public Path getTestPath() {
            return new Path("/test");
          }
        };
    ENABLED_OPTIONS.forEach(option -> configuration.setBoolean(contract.getConfKey(option), true));
    return contract;
  }
}
