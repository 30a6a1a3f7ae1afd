package io.chainfs.bench.explain;

import io.chainfs.bench.backend.RecoveryEvent;
import io.chainfs.client.BlockLocation;
import io.chainfs.protocol.message.Stall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives each instant of a slow flush to the first {@link Cause} that was active on its path. */
final class Attribution {
  private final Explanation explanation = new Explanation();
  private final Map<Long, IntervalSet> chainChangesByBlock = new HashMap<>();
  private final IntervalSet clientPauses;
  private final Map<String, NodeStalls> stallsByAddress;

  Attribution(
      IntervalSet clientPauses,
      List<RecoveryEvent> recoveries,
      Map<String, NodeStalls> stallsByAddress) {
    this.clientPauses = clientPauses;
    this.stallsByAddress = stallsByAddress;
    for (RecoveryEvent recovery : recoveries) {
      chainChangesByBlock
          .computeIfAbsent(recovery.blockId(), absent -> new IntervalSet())
          .addInterval(
              recovery.endNanos() - recovery.getTotalDuration().toNanos(), recovery.endNanos());
    }
  }

  Explanation getExplanation() {
    return explanation;
  }

  void addFile(SlowFlushes flushes, List<BlockLocation> blocks) {
    explanation.flushCount += flushes.flushCount;
    double weight =
        (double) flushes.totalNanos
            / flushes.samples.stream().mapToLong(SlowFlushes.Flush::getDurationNanos).sum();
    for (SlowFlushes.Flush flush : flushes.samples) {
      // Includes a block that ends where the flush starts.
      List<BlockLocation> usedBlocks =
          blocks.stream()
              .filter(block -> block.offset() < flush.endOffset())
              .filter(block -> block.offset() + block.length() >= flush.startOffset())
              .toList();
      addFlush(flush, usedBlocks, weight);
    }
  }

  private void addFlush(SlowFlushes.Flush flush, List<BlockLocation> blocks, double weight) {
    IntervalSet wait = IntervalSet.of(flush.readyNanos(), flush.endNanos());
    long clientNanos =
        wait.removeInterval(flush.readyNanos(), flush.startNanos())
            + wait.removeOverlap(clientPauses, 0);
    explanation.addTime(Cause.CLIENT_PAUSE, weight * clientNanos);
    // blocks has the final chains, so a chain change has waited for these members.
    addStalls(wait, blocks, Stall.Cause.PAUSE, Cause.NODE_PAUSE, weight);
    for (BlockLocation block : blocks) {
      IntervalSet chainChanges = chainChangesByBlock.get(block.blockId());
      if (chainChanges != null) {
        explanation.addTime(Cause.CHAIN_CHANGE, weight * wait.removeOverlap(chainChanges, 0));
      }
    }
    addStalls(wait, blocks, Stall.Cause.DISK, Cause.DISK, weight);
    addStalls(wait, blocks, Stall.Cause.CREDIT, Cause.CREDIT, weight);
    explanation.addTime(
        flush.first() || blocks.size() > 1 ? Cause.ROLL : Cause.OTHER,
        weight * wait.removeInterval(flush.readyNanos(), flush.endNanos()));
  }

  private void addStalls(
      IntervalSet wait,
      List<BlockLocation> blocks,
      Stall.Cause stallCause,
      Cause cause,
      double weight) {
    for (BlockLocation block : blocks) {
      for (String address : block.addresses()) {
        NodeStalls stalls = stallsByAddress.get(address);
        if (stalls != null) {
          explanation.addNodeTime(
              cause, address, weight * stalls.removeStalls(wait, stallCause, block.blockId()));
        }
      }
    }
  }
}
