package io.chainfs.cli.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The traversal of {@code chmod -R} and {@code chown -R}. */
class AttributeCommandIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  /** Rotates {@code /logs/b} between its listing and its change. */
  @Command(name = "chmod")
  static final class RotatingCommand extends AttributeCommand {
    @Parameters(index = "0")
    String mode;

    @Override
    protected void runCommand() throws IOException {
      applyChange(
          entry -> {
            if (entry.path().equals("/logs/b")) {
              entry.client().rename("/logs/b", "/logs/b.1");
              entry.client().create("/logs/b").close();
            }
            entry.client().setMode(entry.path(), Integer.parseInt(mode, 8));
          });
    }
  }

  @Test
  void recursiveChangeReportsARotatedFileAndContinues() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      for (String path : List.of("/logs/a", "/logs/b", "/logs/c")) {
        client.create(path).close();
      }
      StringWriter errorOutput = new StringWriter();

      int exitCode =
          new CommandLine(new RotatingCommand())
              .setErr(new PrintWriter(errorOutput))
              .execute("--uri", CLUSTER.getUri().toString(), "-R", "700", "/logs");

      assertThat(exitCode).isOne();
      assertThat(errorOutput.toString()).hasLineCount(1).contains("/logs/b was replaced");
      assertThat(client.getStatus("/logs/c").mode()).isEqualTo(0700);
    }
  }
}
