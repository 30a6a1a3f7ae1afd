package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.chainfs.protocol.message.ReplicaLocation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownNodesTest {
  private static final List<ReplicaLocation> NODES =
      List.of(
          ReplicaLocation.newBuilder().setStorageId(1).setAddress("storage-1:7400").build(),
          ReplicaLocation.newBuilder().setStorageId(2).setAddress("storage-2:7400").build());

  @Test
  void intactContentHasItsNodes() throws IOException {
    assertThat(KnownNodes.decodeNodes(KnownNodes.encodeNodes(NODES))).isEqualTo(NODES);
    assertThat(KnownNodes.decodeNodes(KnownNodes.encodeNodes(List.of()))).isEmpty();
  }

  @Test
  void everyFlippedBitAndTruncationIsDetected() {
    byte[] content = KnownNodes.encodeNodes(NODES);
    for (int bitIndex = 0; bitIndex < 8 * content.length; bitIndex++) {
      byte[] damaged = content.clone();
      damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      byte[] truncated = Arrays.copyOf(content, bitIndex / 8);

      assertThatIOException().isThrownBy(() -> KnownNodes.decodeNodes(damaged));
      assertThatIOException().isThrownBy(() -> KnownNodes.decodeNodes(truncated));
    }
  }
}
