package io.chainfs.metadata.leader.placement;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the bytes that pipeline rebuilds copy in the whole cluster. The copy for a failed chain is
 * always admitted. One for a chain that may still work is admitted only within the budget, so that
 * wrong suspicions cannot cause the overload that produces more of them.
 */
public final class CopyBudget {
  /** A copy that is not committed stays charged for this long, which bounds the rate of waste. */
  private static final Duration CHARGE_DURATION = Duration.ofSeconds(3);

  /** The cost of a rebuild's calls and syncs. */
  private static final long MIN_CHARGE_BYTES = 256 << 10;

  private static final class Copy {
    final List<Node> targets;
    final long byteCount;
    long chargedBytes;

    Copy(List<Node> targets, long length) {
      this.targets = targets;
      byteCount = targets.size() * length;
      chargedBytes = Math.max(MIN_CHARGE_BYTES, byteCount);
    }
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final long budgetBytesPerNode;
  private final Counter wastedBytes;

  /** The copies of pending pipelines, by block ID. */
  private final Map<Long, Copy> copies = new HashMap<>();

  private long chargedBytes;

  public CopyBudget(LeaderRuntime runtime, NodeRegistry registry, Settings settings) {
    this.runtime = runtime;
    this.registry = registry;
    budgetBytesPerNode = settings.get(LeaderSettings.REBUILD_BUDGET);
    wastedBytes =
        runtime.getContext().getMeterRegistry().counter("chainfs.leader.wasted.copy.bytes");
  }

  /**
   * Charges the copies that rebuild {@code block} on {@code chain}.
   *
   * @throws ChainFsException with {@code LIMIT_EXCEEDED} if the request is speculative and exceeds
   *     the budget
   */
  public void admitRebuild(BlockRecord block, AllocatePipelineRequest request, List<Node> chain)
      throws ChainFsException {
    long length = Math.max(0, Math.min(request.getAckedLength(), block.getCapacity()));
    Copy copy = new Copy(chain.stream().filter(node -> !isHolder(block, node)).toList(), length);
    if (request.getSpeculative() && chargedBytes > 0) {
      long budgetBytes =
          budgetBytesPerNode * registry.getNodes().stream().filter(Node::isServing).count();
      if (chargedBytes + copy.chargedBytes > budgetBytes) {
        runtime.countEvent(LeaderEvent.REBUILD_COPY_REFUSED);
        throw new ChainFsException(
            ErrorCode.LIMIT_EXCEEDED,
            "the copy of blockId=%d must wait: chargedBytes=%d budgetBytes=%d"
                .formatted(block.getBlockId(), chargedBytes, budgetBytes));
      }
    }
    runtime.countEvents(LeaderEvent.REBUILD_COPY_STARTED, copy.targets.size());
    chargedBytes += copy.chargedBytes;
    Copy superseded = copies.put(block.getBlockId(), copy);
    if (superseded != null) {
      recordWaste(superseded);
    }
    scheduleExpiry(block.getBlockId(), copy);
  }

  /** Takes a block whose pipeline was committed or that was sealed. */
  public void recordCommit(BlockRecord block) {
    Copy copy = copies.remove(block.getBlockId());
    if (copy != null && copy.targets.stream().allMatch(target -> isHolder(block, target))) {
      releaseCharge(copy);
    } else if (copy != null) {
      recordWaste(copy);
    }
  }

  private void scheduleExpiry(long blockId, Copy copy) {
    runtime.schedule(
        CHARGE_DURATION,
        () -> {
          releaseCharge(copy);
          if (runtime.getView().getBlock(blockId) == null && copies.remove(blockId, copy)) {
            recordWaste(copy);
          } else if (copy.equals(copies.get(blockId))) {
            scheduleExpiry(blockId, copy);
          }
        });
  }

  private void releaseCharge(Copy copy) {
    chargedBytes -= copy.chargedBytes;
    copy.chargedBytes = 0;
  }

  private void recordWaste(Copy copy) {
    runtime.countEvents(LeaderEvent.REBUILD_COPY_WASTED, copy.targets.size());
    wastedBytes.increment((double) copy.byteCount);
  }

  private static boolean isHolder(BlockRecord block, Node node) {
    return Blocks.getValidReplicas(block).stream()
        .anyMatch(replica -> replica.getStorageId() == node.getStorageId());
  }
}
