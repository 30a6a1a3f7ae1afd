package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.WriterContent;
import io.chainfs.bench.support.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** What the history so far says about one data file. */
final class FileModel {
  private static final int BUFFER_BYTES = 16 << 10;

  final String path;

  /** In the order of their leases. */
  final List<WriterModel> writers = new ArrayList<>();

  /** The observation with the highest stamp of each block, while the block was open. */
  final Map<Long, BlockObserved> pipelinesByBlockId = new HashMap<>();

  /** For each replica that has left its pipeline, a stamp under which it was no longer a member. */
  final Map<Long, Long> removalStampsByReplicaId = new HashMap<>();

  /** The highest length that was flushed, or that the file had while it was closed. */
  long durableLength;

  int startedRecoveryCount;

  /** Excludes failed calls, which may still take effect. */
  int completedRecoveryCount;

  boolean deleteRequested;

  FileModel(String path) {
    this.path = path;
  }

  /**
   * Records the length of the file at a time when its first {@code writerCount} leases had ended.
   */
  void recordClosedLength(int writerCount, long length) {
    durableLength = Math.max(durableLength, length);
    for (WriterModel writer : writers.subList(0, writerCount)) {
      writer.closedLength = Math.min(writer.closedLength, length);
    }
  }

  void recordPipeline(BlockObserved pipeline) {
    BlockObserved previous = pipelinesByBlockId.putIfAbsent(pipeline.blockId(), pipeline);
    if (previous != null && previous.stamp() < pipeline.stamp()) {
      pipelinesByBlockId.put(pipeline.blockId(), pipeline);
      previous.replicaIds().stream()
          .filter(replicaId -> !pipeline.replicaIds().contains(replicaId))
          .forEach(replicaId -> removalStampsByReplicaId.putIfAbsent(replicaId, pipeline.stamp()));
    }
  }

  /** Returns the CRC32C of a range of the file as it was under the lease of {@code lastWriter}. */
  long computeChecksum(WriterModel lastWriter, long startOffset, long endOffset) {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[BUFFER_BYTES];
    int lastIndex = writers.indexOf(lastWriter);
    long offset = startOffset;
    for (int index = 0; index <= lastIndex; index++) {
      Content content = WriterContent.create(path, writers.get(index).writerId);
      long limit =
          index == lastIndex ? endOffset : Math.min(endOffset, writers.get(index + 1).startOffset);
      while (offset < limit) {
        int byteCount = (int) Math.min(buffer.length, limit - offset);
        content.fillBuffer(offset, buffer, byteCount);
        checksum.update(buffer, 0, byteCount);
        offset += byteCount;
      }
    }
    return checksum.getValue();
  }
}
