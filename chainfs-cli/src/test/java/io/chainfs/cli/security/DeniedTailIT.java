package io.chainfs.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeniedTailIT extends SecureClusterTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A paused {@code tail} sees no denial, and no event of the rotation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tailContinuesAfterARotationInADeniedDirectory(boolean paused) throws IOException {
    ChainFsClient admin = connectClient(Role.ADMIN, "operator");
    String directory = createDirectory(0755);
    String path = directory + "/log";
    writeFile(admin, path, 0644, "1".getBytes(UTF_8));
    String tlsOption = "--set=tls.directory=" + issueCertificate(Role.USER, "reader");
    try (CommandRunner.Execution tail =
        new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()))
            .startCommand("tail", "-F", path, tlsOption)) {
      await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("1"));
      Map<String, Long> variables = Map.of("PID", tail.process().pid());
      try {
        if (paused) {
          Shell.runScript(variables, "kill -STOP $PID");
        }
        admin.setMode(directory, 0700);
        admin.rename(path, path + ".1");
        writeFile(admin, path, 0644, "2".getBytes(UTF_8));
        if (!paused) {
          await()
              .atMost(TIMEOUT)
              .until(() -> Files.readString(tail.errorFile()).contains("permission denied"));
        }
        admin.setMode(directory, 0755);
      } finally {
        Shell.runScript(variables, "kill -CONT $PID");
      }

      await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("12"));
      assertThat(tail.errorFile()).content().contains("may have been skipped");
    }
  }
}
