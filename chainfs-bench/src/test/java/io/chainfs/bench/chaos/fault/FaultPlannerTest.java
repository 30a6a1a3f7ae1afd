package io.chainfs.bench.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultPlannerTest {
  private static final List<Node> NODES =
      IntStream.range(0, 9)
          .mapToObj(
              index ->
                  new Node(
                      "node-" + index,
                      index < 3 ? NodeRole.METADATA : NodeRole.STORAGE,
                      "",
                      Path.of(""),
                      0,
                      true))
          .toList();

  private final FaultPlanner planner = new FaultPlanner(EnumSet.allOf(FaultKind.class), 1);

  @Test
  void destroysAtMostTwoCopiesIncludingUndetectedCorruption() {
    Set<Node> corruptedNodes = new HashSet<>();
    for (int round = 0; round < 1000; round++) {
      List<FaultPlanner.PlannedFault> faults = planDestructiveStorageFaults(true);
      faults.stream()
          .filter(fault -> fault.kind() == FaultKind.CORRUPT)
          .forEach(fault -> corruptedNodes.addAll(fault.nodes()));
      Set<Node> damagedNodes = new HashSet<>(corruptedNodes);
      faults.forEach(fault -> damagedNodes.addAll(fault.nodes()));
      assertThat(damagedNodes).hasSizeLessThanOrEqualTo(2);
    }
    assertThat(corruptedNodes).hasSize(1);
  }

  @Test
  void destroysNoCopyBeforeRepair() {
    for (int round = 0; round < 1000; round++) {
      assertThat(planDestructiveStorageFaults(false)).isEmpty();
    }
  }

  @Test
  void usesEveryKindBeforeRepeatingOne() {
    assertThat(
            Stream.generate(() -> planner.planRound(NODES, Optional.empty(), true).get(0).kind())
                .limit(FaultKind.values().length))
        .containsExactlyInAnyOrder(FaultKind.values());
  }

  private List<FaultPlanner.PlannedFault> planDestructiveStorageFaults(boolean repaired) {
    return planner.planRound(NODES, Optional.empty(), repaired).stream()
        .filter(
            fault -> fault.kind().destroysData() && fault.nodes().get(0).role() == NodeRole.STORAGE)
        .toList();
  }
}
