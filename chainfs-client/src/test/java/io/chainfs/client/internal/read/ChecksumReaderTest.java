package io.chainfs.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.FileChecksum;
import io.chainfs.protocol.message.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ChecksumReaderTest {
  private final FakeCluster cluster = new FakeCluster(1 << 20);

  @Test
  void checksumSpansSeveralPagesOfBlocks() {
    cluster.addSealedBlocks(500, 10);

    assertThat(cluster.simulation.await(requestChecksum())).isEqualTo(computeExpectedChecksum());
  }

  @Test
  void checksumIsAssembledFromReplicasThatAreCorruptInDifferentChunks() {
    cluster.addSealedBlocks(2, 20_000);
    for (int index = 0; index < 3; index++) {
      cluster.nodes.get(index).corruptOffset = 4096L * index;
    }

    assertThat(cluster.simulation.await(requestChecksum())).isEqualTo(computeExpectedChecksum());
  }

  @Test
  void chunkThatIsCorruptOnEveryReplicaFailsTheChecksum() {
    cluster.addSealedBlocks(1, 20_000);
    cluster.nodes.forEach(node -> node.corruptOffset = 10_000);

    assertThat(cluster.simulation.awaitFailure(requestChecksum()).getCode())
        .isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
  }

  private CompletableFuture<FileChecksum> requestChecksum() {
    return cluster.openReader().computeChecksum(Long.MAX_VALUE, FileChecksum::new);
  }

  private FileChecksum computeExpectedChecksum() {
    CRC32C checksum = new CRC32C();
    long length = 0;
    for (FakeCluster.Block block : cluster.blocks) {
      checksum.update(FakeNode.generateContent(block.blockId, 0, block.length));
      length += block.length;
    }
    return new FileChecksum(length, (int) checksum.getValue());
  }
}
