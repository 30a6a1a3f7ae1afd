package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.Directories;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.LeaseLostException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RestoredWriterIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of());

  /** The writer has a chain that the restored metadata does not know. */
  @Test
  void writerStopsWhenARestoreUndoesItsChainChange(@TempDir Path backupDirectory)
      throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    try (ChainFsClient client = TestFile.connectClient(cluster, Map.of())) {
      TestFile file = new TestFile(client);
      ChainFsOutputStream output = file.createAndFlush(700);
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()))
          .expectSuccess("admin", "backup", backupDirectory);
      file.listHolders(CLUSTER, 0).get(2).kill();
      file.writeBytes(output, 300);
      output.flush();

      cluster.kill();
      LocalNode member = cluster.getNode("metadata-0");
      Directories.deleteRecursively(member.getDataDirectory());
      ClusterRestore.restoreFirstMember(cluster, backupDirectory);
      cluster.start();

      assertThatThrownBy(
              () -> {
                file.writeBytes(output, 100);
                output.flush();
              })
          .isInstanceOf(LeaseLostException.class);
      client.recoverLease(file.getPath());
      assertThat(file.verifyContent()).isEqualTo(1000);
    }
  }
}
