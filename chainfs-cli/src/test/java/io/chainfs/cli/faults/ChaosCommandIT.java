package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.FsckCompleted;
import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.HistoryFile;
import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.TemporaryCluster;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.RequiresFuse;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ChaosCommandIT {
  /** Fits two cores. */
  private static final List<String> SMALL_WORKLOAD =
      List.of(
          "--writers=8",
          "--interval=10ms",
          "--log-size=512KiB",
          "--bulk-size=8MiB",
          "--contended-files=1",
          "--readers=1",
          "--followers=1",
          "--namespace-groups=1",
          "--json");

  private final CommandRunner runner = new CommandRunner(Map.of());

  /** The history and the logs remain after a failure. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path outputDirectory;

  @Test
  void promisesHoldUnderInjectedFaults() throws IOException {
    JsonNode report =
        CommandRunner.parseJson(
            runner.expectSuccess(
                createArguments(
                    "--duration=25s",
                    "--fault-duration=2s",
                    "--storage-nodes=5",
                    "--set=storage.journal.size=8MiB")));

    assertWorkloadRan(report);
    assertThat(report.get("faults")).isNotEmpty();
    assertThat(runner.expectJson("chaos", "--check", report.get("history").asText()))
        .isEqualTo(report);
  }

  @Test
  @ExtendWith(RequiresFuse.class)
  void promisesHoldThroughMounts() throws IOException {
    JsonNode report =
        CommandRunner.parseJson(
            runner.expectSuccess(
                createArguments(
                    "--mount",
                    "--duration=15s",
                    "--fault-duration=2s",
                    "--storage-nodes=5",
                    "--set=storage.journal.size=8MiB")));

    assertWorkloadRan(report);
    assertThat(report.get("faults")).isNotEmpty();
  }

  @Test
  void promisesHoldUnderExternalFaults() throws IOException {
    ClusterSpec spec =
        new ClusterSpec(
            4,
            1,
            ClusterSpec.ANY_PORT,
            Map.of("storage.journal.size", "8MiB", "repair.delay", "2s"));
    try (TemporaryCluster temporary = TemporaryCluster.start(outputDirectory, spec);
        ChainFsClient client = ChainFsClient.connect(temporary.getCluster().getUri());
        CommandRunner.Execution execution =
            runner.startCommand(
                createArguments("--duration=4s", "--uri=" + temporary.getCluster().getUri()))) {
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () -> client.getAdmin().getClusterSummary().getBlockCount() > 8))
          .isTrue();
      temporary.getCluster().getNode("storage-0").kill();

      CommandRunner.Result result = execution.awaitResult();
      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertWorkloadRan(CommandRunner.parseJson(result.output()));
      assertThat(client.listDirectory("/")).isEmpty();
    }
  }

  @Test
  void violationGivesExitCodeOne() throws IOException {
    Path path = outputDirectory.resolve("history");
    try (HistoryFile history = new HistoryFile(path)) {
      for (Event event :
          List.of(
              new RunStarted(0, true, 0, 60_000),
              new FsckCompleted(List.of("blockId=1 is missing")),
              new RunEnded())) {
        history.appendEntry(new HistoryEntry(0, event));
      }
    }
    CommandRunner.Result result = runner.runCommand("chaos", "--check", path);
    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("blockId=1 is missing");
  }

  @Test
  void refusesConflictingOptions() throws IOException {
    assertThat(runner.expectError(2, "chaos", "--check=history", "--faults=kill"))
        .contains("--faults cannot be combined with --check");
  }

  private Object[] createArguments(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("chaos", "--output-directory=" + outputDirectory));
    arguments.addAll(SMALL_WORKLOAD);
    arguments.addAll(List.of(options));
    return arguments.toArray();
  }

  private static void assertWorkloadRan(JsonNode report) {
    assertThat(report.get("verified_bytes").asLong()).isPositive();
    for (String call :
        List.of(
            "flush", "read", "follow", "append", "recover_lease", "audit_replicas", "namespace")) {
      assertThat(report.get("calls").path(call).asLong()).as(call).isPositive();
    }
  }
}
