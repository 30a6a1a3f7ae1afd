package io.chainfs.simulation.invariant;

import io.chainfs.protocol.Limits;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.simulation.invariant.PipelineTracker.ObservedPipeline;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P5: a flush returns only after three hosts have acked its bytes under a committed pipeline. */
public final class ThreeCopies implements HistoryListener {
  private final PipelineTracker pipelines;
  private final Map<WriterRecord, Long> verifiedByteCounts = new HashMap<>();

  public ThreeCopies(PipelineTracker pipelines) {
    this.pipelines = pipelines;
  }

  @Override
  public void onFlushReturned(WriterRecord writer, long requestedLength, long length) {
    long blockSize = writer.getBlockSize();
    long byteCount = length - writer.getStartOffset();
    for (int index = (int) (verifiedByteCounts.getOrDefault(writer, 0L) / blockSize);
        index * blockSize < byteCount;
        index++) {
      checkBlock(
          writer,
          writer.getFirstBlockIndex() + index,
          Math.min(blockSize, byteCount - index * blockSize));
    }
    verifiedByteCounts.put(writer, byteCount);
  }

  private void checkBlock(WriterRecord writer, int blockIndex, long length) {
    List<ObservedPipeline> committed =
        pipelines.listCommittedPipelines(writer.getHandle(), blockIndex);
    for (ObservedPipeline pipeline : committed) {
      Collection<Long> ackedLengths = pipeline.ackedLengthsByHost.values();
      if (ackedLengths.size() == Limits.REPLICA_COUNT && Collections.min(ackedLengths) >= length) {
        return;
      }
    }
    throw new Violation(
        this,
        "%s flushed length=%d of blockIndex=%d with committed pipelines %s"
            .formatted(writer, length, blockIndex, committed));
  }
}
