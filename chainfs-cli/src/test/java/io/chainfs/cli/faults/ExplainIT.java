package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExplainIT {
  /** Without a spare node, the paused member stays in every chain. */
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  @Test
  void benchmarkNamesThePausedNode() throws IOException {
    JsonNode report =
        new CommandRunner(Map.of())
            .expectJson(
                "bench",
                "wal",
                "--directory=" + CLUSTER.getCluster().getDirectory(),
                "--writers=4",
                "--processes=2",
                "--warmup=2s",
                "--duration=4s",
                "--explain-above=500ms",
                "--fault=freeze@1s,duration=1s,target=storage-1");

    JsonNode slowFlushes = report.get("slow_flushes");
    assertThat(slowFlushes.get("count").asLong()).isGreaterThanOrEqualTo(4);
    assertThat(slowFlushes.at("/percent_by_cause/node_pause").asDouble()).isPositive();
    assertThat(slowFlushes.get("percent_by_node").fieldNames())
        .toIterable()
        .contains(CLUSTER.getCluster().getNode("storage-1").getAddress());
  }
}
