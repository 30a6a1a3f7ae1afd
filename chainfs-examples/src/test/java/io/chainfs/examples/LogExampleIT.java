package io.chainfs.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.TemporaryCluster;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogExampleIT {
  @Test
  void followerSeesTheRecordsOfBothWriters() throws Exception {
    ClusterSpec spec =
        new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, Map.of("storage.journal.size", "8MiB"));
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    try (TemporaryCluster cluster = TemporaryCluster.start(Path.of("target"), spec)) {
      LogExample.runExample(cluster.getCluster().getUri().toString(), "/example.log", output);
    }

    assertThat(output.toString(UTF_8).lines())
        .containsExactly(
            "primary record 0",
            "primary record 1",
            "primary record 2",
            "standby record 0",
            "standby record 1",
            "standby record 2");
  }
}
