package io.chainfs.metadata.service.namespace;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.state.query.UsageReader.UsageReport;
import io.chainfs.protocol.message.UsageInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds to a usage the flushed bytes of the open files that its caller cannot reach. The leader asks
 * their storage nodes itself, so that the caller learns only the sum.
 */
record PrivateLengths(LeaderServices leader) {
  private static final int MAX_CONCURRENT_FILE_COUNT = 256;

  CompletableFuture<UsageInfo> addFlushedBytes(UsageReport report) {
    UsageInfo info = report.info();
    return sumFiles(report.privateOpenBlocks(), info.getSealedLength())
        .thenApply(length -> info.toBuilder().setSealedLength(length).build());
  }

  private CompletableFuture<Long> sumFiles(List<List<BlockRecord>> files, long initialLength) {
    CompletableFuture<Long> sum = completedFuture(initialLength);
    if (files.isEmpty()) {
      return sum;
    }
    int batchSize = Math.min(files.size(), MAX_CONCURRENT_FILE_COUNT);
    for (List<BlockRecord> blocks : files.subList(0, batchSize)) {
      sum = sum.thenCombine(sumBlocks(blocks), Long::sum);
    }
    return sum.thenCompose(length -> sumFiles(files.subList(batchSize, files.size()), length));
  }

  /** No flush has covered a block that follows an incomplete one. */
  private CompletableFuture<Long> sumBlocks(List<BlockRecord> blocks) {
    if (blocks.isEmpty()) {
      return completedFuture(0L);
    }
    BlockRecord block = blocks.get(0);
    return leader
        .queryFlushedLength(block)
        .thenCompose(
            length ->
                length < block.getCapacity()
                    ? completedFuture(length)
                    : sumBlocks(blocks.subList(1, blocks.size())).thenApply(rest -> length + rest));
  }
}
