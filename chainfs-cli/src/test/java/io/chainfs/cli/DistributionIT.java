package io.chainfs.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DistributionIT {
  private static final String TARBALL = System.getProperty("chainfs.distribution");

  @Test
  void hasTheNewestVersionOfTheChangelog() throws IOException {
    String version =
        Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
            .filter(line -> line.startsWith("## "))
            .findFirst()
            .orElseThrow()
            .substring(3);
    assertThat(TARBALL).endsWith("chainfs-" + version + ".tar.gz");
    assertThat(new CommandRunner(Map.of()).expectSuccess("--version")).contains(version);
  }

  @Test
  void containsTheChangelogAndTheExample() throws IOException {
    Process tar = new ProcessBuilder(List.of("tar", "-tzf", TARBALL)).start();
    assertThat(new String(tar.getInputStream().readAllBytes(), UTF_8))
        .contains(
            "/CHANGELOG.md\n", "/examples/consistent_webhdfs.py\n", "/python/pyproject.toml\n");
  }
}
