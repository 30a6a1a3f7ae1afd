package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the under-replicated sealed blocks, repeatedly. Each is in the replica index of an
 * unreachable node or in the repair index. If those indexes have more than {@link
 * #MAX_PASS_BLOCK_COUNT} entries, a pass extrapolates from the first entries of each.
 */
final class UnderReplicationScan {
  private static final int MAX_PASS_BLOCK_COUNT = 8192;
  private static final int PAGE_SIZE = 128;
  private static final Duration STEP_DELAY = Duration.ofMillis(25);
  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  record Result(long blockCount, boolean estimated) {}

  private record Entry(long key, long blockId) {}

  /**
   * @param storageId the unreachable node, or null for a priority of the repair index
   * @param pages lists the entries after a key
   */
  private record Index(
      @Nullable Long storageId, long entryCount, LongFunction<List<Entry>> pages) {}

  private final JobRuntime runtime;
  private final ReplicaView view;
  private final NodeStatusTable nodes;
  private final Predicate<BlockRecord> underReplicated;
  private volatile @Nullable Result result;

  UnderReplicationScan(
      JobRuntime runtime, NodeStatusTable nodes, Predicate<BlockRecord> underReplicated) {
    this.runtime = runtime;
    this.nodes = nodes;
    this.underReplicated = underReplicated;
    view = runtime.getView();
  }

  /** Returns null before the first pass has ended. Thread-safe. */
  @Nullable Result getResult() {
    return result;
  }

  void startPass() {
    new Pass().runStep();
  }

  private Index openRepairIndex(int priority) {
    return new Index(
        null,
        view.getRepairCount(priority),
        cursor ->
            view.listRepairs(priority, cursor, PAGE_SIZE).stream()
                .map(blockId -> new Entry(blockId, blockId))
                .toList());
  }

  private Index openReplicaIndex(long storageId) {
    return new Index(
        storageId,
        view.getReplicaCount(storageId),
        cursor ->
            view.listReplicas(storageId, cursor, PAGE_SIZE).stream()
                .map(replica -> new Entry(replica.replicaId(), replica.blockId()))
                .toList());
  }

  private final class Pass {
    private final Set<Long> unreachableIds;
    private final Deque<Index> indexes = new ArrayDeque<>();
    private final double sampleFraction;
    private double blockCount;
    private boolean estimated;

    // The progress in the first index.
    private long cursor;
    private long examinedCount;
    private long matchCount;

    Pass() {
      List<Long> storageIds =
          nodes.getNodes().stream()
              .filter(node -> !node.isReachable())
              .map(NodeStatus::getStorageId)
              .toList();
      unreachableIds = Set.copyOf(storageIds);
      storageIds.forEach(storageId -> indexes.add(openReplicaIndex(storageId)));
      for (int priority = 0; priority < Limits.REPLICA_COUNT; priority++) {
        indexes.add(openRepairIndex(priority));
      }
      indexes.removeIf(index -> index.entryCount() == 0);
      sampleFraction =
          (double) MAX_PASS_BLOCK_COUNT / indexes.stream().mapToLong(Index::entryCount).sum();
    }

    void runStep() {
      Index index = indexes.peek();
      if (index == null) {
        result = new Result((long) Math.ceil(blockCount), estimated);
        runtime.schedule(PASS_DELAY, UnderReplicationScan.this::startPass);
        return;
      }
      List<Entry> page = index.pages().apply(cursor);
      runtime.runAfter(
          runtime.loadBlocks(page.stream().map(Entry::blockId).toList()),
          () -> {
            countPage(index, page);
            runtime.schedule(STEP_DELAY, this::runStep);
          });
    }

    private void countPage(Index index, List<Entry> page) {
      for (Entry entry : page) {
        BlockRecord block = view.getBlock(entry.blockId());
        if (block != null
            && block.getSealed()
            && underReplicated.test(block)
            && Objects.equals(index.storageId(), findUnreachableHolder(block))) {
          matchCount++;
        }
        cursor = entry.key();
      }
      examinedCount += page.size();
      if (page.size() < PAGE_SIZE) {
        finishIndex((double) matchCount);
      } else if (examinedCount >= sampleFraction * index.entryCount()) {
        estimated |= examinedCount != index.entryCount();
        finishIndex((double) matchCount * index.entryCount() / examinedCount);
      }
    }

    /** A block can be in several indexes, and counts only in that of its first such holder. */
    private @Nullable Long findUnreachableHolder(BlockRecord block) {
      return Blocks.getValidReplicas(block).stream()
          .map(ReplicaRecord::getStorageId)
          .filter(unreachableIds::contains)
          .findFirst()
          .orElse(null);
    }

    private void finishIndex(double indexBlockCount) {
      blockCount += indexBlockCount;
      indexes.remove();
      cursor = 0;
      examinedCount = 0;
      matchCount = 0;
    }
  }
}
