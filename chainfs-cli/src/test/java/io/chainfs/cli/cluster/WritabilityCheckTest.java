package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WritabilityCheckTest {
  private static final int NODE_COUNT = 6;
  private static final int NO_ANSWER = -1;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  /** Returns the counts in order, and fails the test after the last one. */
  private record ScriptedLeader(NodeState state, Deque<Integer> counts)
      implements WritabilityCheck.Leader {
    @Override
    public Optional<Integer> countWritableNodes() {
      return Optional.of(counts.remove()).filter(count -> count != NO_ANSWER);
    }

    @Override
    public Optional<List<NodeInfo>> listNodes() {
      return Optional.of(
          Collections.nCopies(NODE_COUNT, NodeInfo.newBuilder().setState(state).build()));
    }
  }

  @Test
  void waitsForALeaderThatDoesNotAnswer() throws IOException {
    runCheck(LONG_TIMEOUT, NodeState.NODE_HEALTHY, NO_ANSWER, NO_ANSWER, NO_ANSWER, NODE_COUNT);
  }

  @Test
  void waitsForUnreachableNodesUntilOneChainIsWritable() throws IOException {
    runCheck(LONG_TIMEOUT, NodeState.NODE_UNREACHABLE, 5, 0, 2, 3);
  }

  @Test
  void fullClusterFailsWithoutAFurtherWait() {
    assertThatThrownBy(() -> runCheck(LONG_TIMEOUT, NodeState.NODE_FULL, 0, 0))
        .hasMessageContaining("only 0 storage nodes accept writes");
  }

  @Test
  void timeoutNamesASilentLeaderInsteadOfACount() {
    assertThatThrownBy(() -> runCheck(Duration.ZERO, NodeState.NODE_HEALTHY, NO_ANSWER, NO_ANSWER))
        .hasMessageContaining("no metadata leader answers");
  }

  /** The wait for all nodes consumes the first count. */
  private static void runCheck(Duration chainTimeout, NodeState state, Integer... counts)
      throws IOException {
    ScriptedLeader leader = new ScriptedLeader(state, new ArrayDeque<>(List.of(counts)));
    new WritabilityCheck(leader, URI.create("chainfs://local"), Duration.ZERO, chainTimeout)
        .awaitWritableNodes(NODE_COUNT);
    assertThat(leader.counts()).isEmpty();
  }
}
