package io.chainfs.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileChecksum;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ChecksumIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("block.size", "2MiB"));

  @Test
  void checksumCoversSealedAndOpenBlocksAndSurvivesANodeFailure() throws IOException {
    byte[] content = new byte[(5 << 20) + 17];
    new Random(1).nextBytes(content);
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      try (OutputStream output = client.create("/file")) {
        output.write(content, 0, 5000);
      }
      try (OutputStream output = client.append("/file")) {
        output.write(content, 5000, content.length - 5000);
        output.flush();
        for (int length :
            new int[] {0, 1, 4096, 4097, 5000, 5001, 3 << 20, content.length - 1, content.length}) {
          assertThat(client.getChecksum("/file", length))
              .isEqualTo(computeChecksum(content, length));
        }
      }
      CLUSTER.getCluster().getNode("storage-0").kill();
      CLUSTER.getCluster().getNode("storage-1").kill();

      assertThat(client.getChecksum("/file")).isEqualTo(computeChecksum(content, content.length));
    }
  }

  @Test
  void commandPrintsTheStandardCheckValue() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create("/digits")) {
      output.write("123456789".getBytes(UTF_8));
      client.create("/empty").close();
    }
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));

    assertThat(runner.expectSuccess("checksum", "/digits", "/empty"))
        .isEqualTo("e3069283 9 /digits\n00000000 0 /empty\n");
    assertThat(runner.expectJson("checksum", "/digits").at("/entries/0/crc32c").asText())
        .isEqualTo("e3069283");
    assertThat(runner.expectError(1, "checksum", "/")).contains("directory");
  }

  private static FileChecksum computeChecksum(byte[] content, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, length);
    return new FileChecksum(length, (int) checksum.getValue());
  }
}
