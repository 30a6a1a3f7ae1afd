package io.chainfs.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.Shell;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.error.CursorExpiredException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExpiredTailIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("watch.retention", "1s"));

  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void tailContinuesWithTheCurrentFile() throws IOException {
    CommandRunner commands = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      writeLog(client, '1');
      try (CommandRunner.Execution tail = commands.startCommand("tail", "-F", "/log")) {
        await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("1"));
        Map<String, Long> variables = Map.of("PID", tail.process().pid());
        Shell.runScript(variables, "kill -STOP $PID");
        try {
          client.rename("/log", "/log.1");
          writeLog(client, '2');
          String cursor = client.getWatchCursor();
          client.createDirectories("/later/events");
          await()
              .atMost(TIMEOUT)
              .untilAsserted(
                  () ->
                      assertThatThrownBy(() -> client.watch("/log", cursor).close())
                          .isInstanceOf(CursorExpiredException.class));
        } finally {
          Shell.runScript(variables, "kill -CONT $PID");
        }
        await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("12"));
        assertThat(tail.errorFile()).content().contains("may have been skipped");
        client.rename("/log", "/log.2");
        writeLog(client, '3');
        await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("123"));
      }
    }
  }

  private static void writeLog(ChainFsClient client, char content) throws IOException {
    try (OutputStream output = client.create("/log")) {
      output.write(content);
    }
  }
}
