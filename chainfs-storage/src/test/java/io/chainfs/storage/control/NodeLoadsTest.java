package io.chainfs.storage.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.message.NodeLoad;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLoadsTest {
  @Test
  void nodeReportsTheOpenReplicaLimitOfAnyShard() {
    NodeLoad idle = NodeLoad.getDefaultInstance();
    NodeLoad full = NodeLoad.newBuilder().setOpenReplicaLimitReached(true).build();

    assertThat(NodeLoads.mergeLoads(List.of(idle, idle))).isEqualTo(idle);
    assertThat(NodeLoads.mergeLoads(List.of(idle, full, idle))).isEqualTo(full);
  }
}
