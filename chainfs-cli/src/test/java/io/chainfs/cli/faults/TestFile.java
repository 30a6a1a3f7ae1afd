package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.Content;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/** A file of generated content under a unique path. */
final class TestFile {
  static final int BLOCK_BYTES = 1 << 20;

  private final ChainFsClient client;
  private final String path = "/" + UUID.randomUUID();
  private final Content content = new Content(path);

  TestFile(ChainFsClient client) {
    this.client = client;
  }

  /** Connects with the addresses of all members, so that any of them may be down. */
  static ChainFsClient connectClient(LocalCluster cluster, Map<String, String> settings)
      throws IOException {
    String addresses =
        cluster.getNodes(ServerRole.METADATA).stream()
            .map(LocalNode::getAddress)
            .collect(Collectors.joining(","));
    return ChainFsClient.connect("chainfs://" + addresses, settings);
  }

  String getPath() {
    return path;
  }

  /** Creates the file, flushes {@code length} bytes and leaves it open. */
  ChainFsOutputStream createAndFlush(int length) throws IOException {
    ChainFsOutputStream output =
        client.create(path, CreateOptions.DEFAULT.withBlockSize(BLOCK_BYTES));
    writeBytes(output, length);
    output.flush();
    return output;
  }

  void writeBytes(ChainFsOutputStream output, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    content.fillBuffer(output.getLength(), bytes, byteCount);
    output.write(bytes);
  }

  /** Reads the file to EOF, verifies every byte and returns their count. */
  int verifyContent() throws IOException {
    return verifyContent(client);
  }

  int verifyContent(ChainFsClient reader) throws IOException {
    try (ChainFsInputStream input = reader.open(path)) {
      byte[] bytes = input.readAllBytes();
      content.verifyBuffer(0, bytes, bytes.length);
      return bytes.length;
    }
  }

  LocatedBlock locateBlock(int blockIndex) throws IOException {
    LocateBlocksRequest request =
        LocateBlocksRequest.newBuilder().setSupportsContinuations(true).setPath(path).build();
    return client
        .getAdmin()
        .callLeader(NamespaceMethods.LOCATE_BLOCKS, request)
        .getBlocks(blockIndex);
  }

  /** Returns the nodes with the block's replicas, in chain order if the block is open. */
  List<LocalNode> listHolders(ClusterFixture cluster, int blockIndex) throws IOException {
    List<LocalNode> holders =
        locateBlock(blockIndex).getReplicasList().stream()
            .map(replica -> cluster.getNodeByAddress(replica.getAddress()))
            .toList();
    assertThat(holders).hasSize(3).doesNotHaveDuplicates();
    return holders;
  }

  void awaitFullReplication() throws IOException {
    Polling.waitUntil(
        Duration.ofSeconds(90), () -> client.getAdmin().checkFile(path).getProblemsCount() == 0);
    assertThat(client.getAdmin().checkFile(path).getProblemsList()).isEmpty();
  }
}
