package io.chainfs.metadata.leader.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.leader.node.NodeListener;
import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.protocol.message.NodeLoad;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private record SingleNodeSet(NodeStatus node) implements NodeSet<NodeStatus> {
    @Override
    public void addListener(NodeListener<? super NodeStatus> listener) {}

    @Override
    public NodeStatus findNode(long storageId) {
      return node;
    }

    @Override
    public List<NodeStatus> getNodes() {
      return List.of(node);
    }

    @Override
    public boolean hasSeveralRacks() {
      return false;
    }

    @Override
    public boolean canSpanThreeRacks() {
      return false;
    }
  }

  @Test
  void returnsTheFirstSampleIfNoNodeMatchesAtTheSecond() {
    NodeStatus node = createServingNode();
    NodeSelector<NodeStatus> selector = new NodeSelector<>(new Random(1), new SingleNodeSet(node));
    AtomicBoolean responsive = new AtomicBoolean(true);

    assertThat(selector.findLightlyLoadedNode(candidate -> responsive.getAndSet(false)))
        .isSameAs(node);
  }

  private static NodeStatus createServingNode() {
    return new NodeStatus(
        NodeRecord.getDefaultInstance(),
        NodeLoad.getDefaultInstance(),
        NodeView.Liveness.SERVING,
        /* isLivenessKnown= */ true,
        /* isRunningButUnreachable= */ false,
        /* hasSentHeartbeat= */ true,
        /* isProbing= */ false,
        /* isResponsive= */ true,
        /* isSlow= */ false,
        /* isDraining= */ false,
        /* isInMaintenance= */ false,
        /* isComparisonPending= */ false,
        /* admissionProbability= */ 1,
        /* streamCount= */ 0,
        /* comparisonId= */ 0);
  }
}
