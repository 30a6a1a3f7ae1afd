package io.chainfs.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignaledClusterTest {
  @Test
  void signalsTheProcessesOfTheManifest(@TempDir Path directory) throws IOException {
    Process process = new ProcessBuilder("sleep", "600").start();
    try {
      URI uri = URI.create("zk+hierarchical://127.0.0.1:1/ledgers");
      Node node =
          new Node("storage-0", NodeRole.STORAGE, "127.0.0.1:2", directory, process.pid(), true);
      SignaledCluster.writeManifest(directory, uri, List.of(node));
      SignaledCluster cluster = SignaledCluster.readManifest(directory);
      assertThat(cluster.getUri()).isEqualTo(uri);
      assertThat(cluster.listNodes()).containsExactly(node);

      cluster.pauseNode(node.name());
      cluster.killNode(node.name());

      assertThat(cluster.isRunning(node.name())).isFalse();
      assertThatIOException()
          .isThrownBy(() -> cluster.resumeNode(node.name()))
          .withMessage("storage-0 is not running");
    } finally {
      process.destroyForcibly();
    }
  }
}
