package io.chainfs.metadata.leader.admin;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/** Counts the missing and under-replicated blocks without reading all block records. */
final class BlockCensus {
  private static final int PAGE_SIZE = 128;

  private final StateView view;
  private final NodeRegistry registry;
  private final CyclicCount missingOpenBlocks = new CyclicCount();

  /** Blocks whose only replicas do not count, such as those on decommissioning nodes. */
  private final CyclicCount readableUncountedBlocks = new CyclicCount();

  /** A sum over ascending IDs that is recomputed one page at a time. */
  private static final class CyclicCount {
    long cursor;
    long partialSum;
    long sum;

    void addPage(List<Long> ids, LongUnaryOperator counter) {
      for (long id : ids) {
        partialSum += counter.applyAsLong(id);
        cursor = id;
      }
      if (ids.size() < PAGE_SIZE) {
        sum = partialSum;
        partialSum = 0;
        cursor = 0;
      }
    }
  }

  BlockCensus(LeaderRuntime runtime, NodeRegistry registry) {
    this.registry = registry;
    view = runtime.getView();
    runtime.schedulePeriodic(
        Duration.ofMillis(250),
        () -> runtime.runAfter(runtime.loadBlocks(listUncountedPage()), this::countPages));
  }

  /** Returns the number of blocks without a valid replica on a reachable node. */
  long getMissingCount() {
    return getMissingSealedCount() + missingOpenBlocks.sum;
  }

  /**
   * Returns the number of other blocks with fewer than three. During the repair delay blocks are
   * not in the repair index yet, and one on several unreachable nodes counts for each.
   */
  long getUnderReplicatedCount() {
    long delayedCount =
        registry.getNodes().stream()
            .filter(node -> !node.isReachable() && !node.isDead())
            .mapToLong(node -> view.getReplicaCount(node.getStorageId()))
            .sum();
    return Math.max(
        0,
        Math.min(
            view.getSummary().getBlockCount() - getMissingCount(),
            view.getRepairBacklog() - getMissingSealedCount() + delayedCount));
  }

  private long getMissingSealedCount() {
    return Math.max(0, view.getRepairCount(0) - readableUncountedBlocks.sum);
  }

  private List<Long> listUncountedPage() {
    return view.listRepairs(0, readableUncountedBlocks.cursor, PAGE_SIZE);
  }

  private void countPages() {

    readableUncountedBlocks.addPage(listUncountedPage(), blockId -> isMissing(blockId) ? 0 : 1);
    NavigableMap<Long, OpenFile> files = view.getOpenFiles();
    // A stream of a tail map would first count all of its entries.
    missingOpenBlocks.addPage(
        Stream.iterate(
                files.higherKey(missingOpenBlocks.cursor), Objects::nonNull, files::higherKey)
            .limit(PAGE_SIZE)
            .toList(),
        fileId ->
            requireNonNull(files.get(fileId)).getBlockIdsList().stream()
                .filter(this::isMissing)
                .count());
  }

  /** A block without a committed pipeline holds no data. */
  private boolean isMissing(long blockId) {
    BlockRecord block = requireNonNull(view.getBlock(blockId));
    return block.getStamp() != 0
        && Blocks.getValidReplicas(block).stream()
            .map(registry::getNode)
            .noneMatch(Node::isReachable);
  }
}
