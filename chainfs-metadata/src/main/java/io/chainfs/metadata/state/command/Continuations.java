package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Changes a chain without a copy, by splitting the first open block at the writer's acked length.
 * The continuation covers exactly the rest of its range, so later blocks keep their file offsets
 * and quotas keep their reservations. See journal/next-block-recovery.md.
 */
final class Continuations {

  private static final int RESERVED_ID_COUNT = 64;
  private static final int MAX_SKIPPED_ID_COUNT = 256;

  private final Tables tables;
  private final WriterCommands writers;

  Continuations(Tables tables, WriterCommands writers) {
    this.tables = tables;
    this.writers = writers;
  }

  /** Skips IDs below a file's next block, for the continuations of its last open one. */
  int reserveIds(OpenBlocks open) {
    int idCount = open.ascendingIds() && !open.blocks().isEmpty() ? RESERVED_ID_COUNT : 0;
    for (int index = 0; index < idCount; index++) {
      tables.counters.issueBlockId();
    }
    return idCount;
  }

  /**
   * Skips block IDs to stay on the shards of the first block, whose links are already connected.
   */
  BlockRecord.Builder createPending(OpenBlocks open, List<Long> storageIds) {
    BlockRecord block = open.blocks().get(0);
    return BlockRecord.newBuilder()
        .setBlockId(
            open.needsReservedId()
                ? takeReservedId(block, open.blocks().get(1), storageIds)
                : issueId(block, storageIds))
        .setPendingContinuation(true);
  }

  private long takeReservedId(BlockRecord block, BlockRecord next, List<Long> storageIds) {
    long firstId = next.getBlockId() - next.getReservedIdCount();
    long blockId =
        LongStream.range(firstId, next.getBlockId())
            .filter(id -> sharesShards(block.getBlockId(), id, storageIds))
            .findFirst()
            .orElse(firstId);
    tables.blocks.updateBlock(
        next.toBuilder().setReservedIdCount((int) (next.getBlockId() - blockId - 1)).build());
    return blockId;
  }

  private long issueId(BlockRecord block, List<Long> storageIds) {
    long blockId = tables.counters.issueBlockId();
    for (int skipCount = 0;
        skipCount < MAX_SKIPPED_ID_COUNT && !sharesShards(block.getBlockId(), blockId, storageIds);
        skipCount++) {
      blockId = tables.counters.issueBlockId();
    }
    return blockId;
  }

  private boolean sharesShards(long blockId, long otherBlockId, List<Long> storageIds) {
    return storageIds.stream()
        .mapToInt(storageId -> requireNonNull(tables.nodes.findNode(storageId)).getShardCount())
        .allMatch(
            count ->
                Shards.getShardIndex(blockId, count) == Shards.getShardIndex(otherBlockId, count));
  }

  /** Returns the file without its pending continuation. */
  OpenFile dropPending(OpenFile file, OpenBlocks open) {
    if (open.continuation() == null) {
      return file;
    }
    tables.blocks.removeBlock(open.continuation().getBlockId());
    return writers.setOpenBlocks(file, file.getBlockIdsList().subList(0, open.blocks().size()));
  }

  void commitPending(OpenFile file, OpenBlocks open, BlockRecord pending, BlockCommit commit)
      throws ChainFsException {
    BlockRecord previous = open.blocks().get(0);
    if (!previous.getContinuable()) {
      throw new ChainFsException(
          ErrorCode.STALE_STAMP,
          "a reader without support for continuations has located blockId="
              + previous.getBlockId());
    }
    long splitLength = commit.getContinuedLength();
    Arguments.checkRange(
        "continuedLength",
        splitLength,
        Math.max(1, previous.getLength()),
        previous.getCapacity() - 1);
    BlockRecord continuation =
        Blocks.commitLength(
            Blocks.commitReplicas(pending, pending.getPendingReplicaIdsList(), commit.getStamp())
                .toBuilder()
                .clearPendingContinuation()
                .setBlockIndex(previous.getBlockIndex() + 1)
                .setCapacity(previous.getCapacity() - splitLength)
                .build(),
            commit.getLength());

    BlockRecord.Builder ended =
        previous.toBuilder().setLength(splitLength).setContinuationStamp(commit.getStamp());
    for (int index = 0; index < previous.getReplicasCount(); index++) {
      ReplicaRecord member = previous.getReplicas(index);
      if (commit.getAfterFailure()
          && Blocks.findUsableReplica(continuation.getReplicasList(), member.getStorageId())
              == null) {
        ended.setReplicas(index, member.toBuilder().setSuspected(true));
      }
    }
    writers.sealBlock(file, ended.build());
    tables.blocks.updateBlock(continuation);

    List<Long> blockIds = new ArrayList<>(List.of(continuation.getBlockId()));
    for (BlockRecord later : open.blocks().subList(1, open.blocks().size())) {
      tables.blocks.updateBlock(later.toBuilder().setBlockIndex(later.getBlockIndex() + 1).build());
      blockIds.add(later.getBlockId());
    }
    writers.setOpenBlocks(
        file.toBuilder().setContinuationCount(file.getContinuationCount() + 1).build(), blockIds);
  }
}
