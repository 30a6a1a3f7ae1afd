package io.chainfs.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.transport.netty.LoopbackFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class StartErrorLogIT {
  @TempDir Path directory;
  private final CommandRunner runner = new CommandRunner(Map.of());

  @ParameterizedTest
  @ValueSource(strings = {"metadata", "storage"})
  void invalidSettingIsLogged(String role) throws IOException {
    runner.expectError(2, role, "--log-directory", directory, "--set", "unknown.key=1");

    assertThat(Files.readString(directory.resolve(role + ".log")))
        .containsSubsequence("ERROR", "unknown.key");
  }

  @Test
  void unusableDataDirectoryIsLogged() throws IOException {
    Path dataDirectory = Files.createFile(directory.resolve("disk1")).resolve("chainfs");

    CommandRunner.Result result =
        runner.runCommand(
            "storage",
            "--log-directory=" + directory,
            "--set=listen.address=" + LoopbackFixture.findFreeAddress(),
            "--set=metadata.addresses=" + LoopbackFixture.findFreeAddress(),
            "--set=storage.journal.size=64MiB",
            "--set=storage.journal.directory=" + directory.resolve("journal"),
            "--set=storage.data.directories=" + dataDirectory);

    assertThat(result.exitCode()).isOne();
    assertThat(Files.readString(directory.resolve("storage.log")))
        .containsSubsequence("ERROR", "disk1");
  }
}
