package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFaultIT {
  @Test
  void writersRecoverFromOneWayPartition(@TempDir Path directory) throws IOException {
    JsonNode report =
        new CommandRunner(Map.of())
            .expectJson(
                "bench",
                "wal",
                "--storage-nodes=4",
                "--metadata-nodes=1",
                "--temporary-directory=" + directory,
                "--set=storage.journal.size=8MiB",
                "--writers=12",
                "--interval=50ms",
                "--warmup=0s",
                "--duration=8s",
                "--fault=partition@500ms,peers=storage,direction=outbound");

    assertThat(report.at("/recoveries/count").asInt()).isPositive();
    assertThat(report.get("error_count").asInt()).isZero();
  }
}
