package io.chainfs.metadata.state.command;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.state.block.BlockTable;
import io.chainfs.protocol.message.RecordVisibleLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;

/** Keeps the lengths that readers have seen of open blocks, so that no later reader sees less. */
public final class VisibleLengths {
  private VisibleLengths() {}

  public static void recordLength(BlockTable blocks, RecordVisibleLengthRequest request) {
    BlockRecord block = blocks.findBlock(request.getBlockId());
    if (block == null || block.getSealed()) {
      return;
    }
    ReplicaLength answer = request.getAnswer();
    BlockRecord.Builder updated =
        block.toBuilder().setVisibleLength(Math.max(block.getVisibleLength(), answer.getLength()));
    // Only log entries of releases up to 0.3.0 have this flag, and they must replay unchanged.
    if (request.getRestartSettled()
        && answer.getRestarted()
        && answer.getStamp() == block.getStamp()) {
      updated.setRestartSettledStamp(block.getStamp());
    }
    blocks.updateBlock(updated.build());
  }
}
