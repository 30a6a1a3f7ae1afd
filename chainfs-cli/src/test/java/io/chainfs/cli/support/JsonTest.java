package io.chainfs.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.message.ReplicaReport;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonTest {
  record Block(long blockId, long length) {}

  @Test
  void blockIdThatADoubleWouldRoundIsAString() throws IOException {
    long blockId = BlockIds.getReplacementId(7);

    assertThat(Json.format(new Block(blockId, 1))).contains("\"block_id\":\"4611686018427387911\"");
    assertThat(Json.format(ReplicaReport.newBuilder().setBlockId(blockId).build()))
        .contains("\"block_id\":\"4611686018427387911\"");
  }

  @Test
  void otherValuesStayNumbers() throws IOException {
    assertThat(Json.format(new Block((1L << 53) - 1, Long.MAX_VALUE)))
        .isEqualTo("{\"block_id\":9007199254740991,\"length\":9223372036854775807}");
  }
}
