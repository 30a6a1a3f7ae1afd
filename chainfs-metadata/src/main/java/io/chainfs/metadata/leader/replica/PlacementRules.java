package io.chainfs.metadata.leader.replica;

import static io.chainfs.protocol.Limits.REPLICA_COUNT;

import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.BlockRecord;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The host, rack and maintenance rules, applied to the nodes that already hold a block. */
public final class PlacementRules {
  private static final Comparator<List<NodeView>> QUALITY =
      Comparator.<List<NodeView>>comparingInt(List::size)
          .thenComparing(nodes -> countOutsideMaintenance(nodes) > 0)
          .thenComparing(nodes -> countRacks(nodes) > 1)
          .thenComparingLong(PlacementRules::countOutsideMaintenance)
          .thenComparingInt(PlacementRules::countRacks);

  private PlacementRules() {}

  public static int countHosts(List<? extends NodeView> nodes) {
    return (int) nodes.stream().map(NodeView::getHost).distinct().count();
  }

  static int countRacks(List<NodeView> nodes) {
    return (int) nodes.stream().map(NodeView::getRack).distinct().count();
  }

  /**
   * Returns whether {@code holders} are on enough hosts, but all in one named rack, although a node
   * outside it can take a copy.
   */
  static boolean needsOtherRack(NodeSet<?> nodes, BlockRecord block, List<NodeView> holders) {
    return nodes.hasSeveralRacks()
        && countRacks(holders) == 1
        && countHosts(holders) >= REPLICA_COUNT
        && !holders.get(0).getRack().isEmpty()
        && nodes.getNodes().stream()
            .anyMatch(node -> addsRack(holders, node) && node.acceptsCopy(block.getLength()));
  }

  static boolean addsRack(List<NodeView> holders, NodeView node) {
    return holders.stream()
        .noneMatch(
            holder ->
                holder.getRack().equals(node.getRack()) || holder.getHost().equals(node.getHost()));
  }

  /**
   * Returns the best three or fewer holders on distinct hosts. Earlier ones win a tie. Three that
   * are all in maintenance count as two, because they may be stopped together.
   */
  static List<NodeView> selectHolders(List<NodeView> holders) {
    List<NodeView> selected =
        holders.size() <= REPLICA_COUNT && countHosts(holders) == holders.size()
            ? holders
            : extendSelection(List.of(), holders);
    return countOutsideMaintenance(selected) == 0 ? limitToTwo(selected) : selected;
  }

  static List<NodeView> limitToTwo(List<NodeView> holders) {
    return holders.stream().limit(REPLICA_COUNT - 1).toList();
  }

  private static List<NodeView> extendSelection(
      List<NodeView> selected, List<NodeView> candidates) {
    List<NodeView> best = selected;
    for (int index = 0; selected.size() < REPLICA_COUNT && index < candidates.size(); index++) {
      List<NodeView> extended =
          Stream.concat(selected.stream(), Stream.of(candidates.get(index))).toList();
      if (countHosts(extended) == extended.size()) {
        List<NodeView> completed =
            extendSelection(extended, candidates.subList(index + 1, candidates.size()));
        best = QUALITY.compare(completed, best) > 0 ? completed : best;
      }
    }
    return best;
  }

  private static long countOutsideMaintenance(List<NodeView> nodes) {
    return nodes.stream().filter(node -> !node.isInMaintenance()).count();
  }
}
