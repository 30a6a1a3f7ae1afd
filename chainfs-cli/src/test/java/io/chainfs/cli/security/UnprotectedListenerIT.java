package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class UnprotectedListenerIT {
  private final CommandRunner runner = new CommandRunner(Map.of());
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "metadata, listen.address",
    "metadata, http.address",
    "storage, listen.address",
    "storage, http.address"
  })
  void serverRefusesWildcardAddressWithoutTlsOrInsecure(String role, String key)
      throws IOException {
    ClusterSpec spec =
        new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, Map.of("storage.journal.size", "8MiB"));
    LocalNode node =
        LocalCluster.prepare(directory, spec, /* temporary= */ true).getNode(role + "-0");
    String wildcardAddress = node.getSettings().asMap().get(key).replace("127.0.0.1", "0.0.0.0");
    Path configurationFile = directory.resolve("exposed.properties");
    node.getSettings()
        .withOverrides(Map.of(key, wildcardAddress, "advertised.address", node.getAddress()))
        .store(configurationFile);

    CommandRunner.Result result = runner.runCommand(role, "--config", configurationFile);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput())
        .contains("a non-loopback address requires tls.directory or security.insecure=true")
        .doesNotContain("\tat ");
  }
}
