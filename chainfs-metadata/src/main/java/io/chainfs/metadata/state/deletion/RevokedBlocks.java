package io.chainfs.metadata.state.deletion;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Revocation;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.RetryCache;
import io.chainfs.metadata.state.store.Table;
import java.util.List;

/**
 * The open blocks of deleted files, by the inode that the delete unlinked. They are kept as long as
 * call results, and longer if their deletion is unfenced, so that any leader can fence them.
 */
public final class RevokedBlocks {
  private final RecordStore records;
  private final Counters counters;
  private final UnfencedDeletions unfencedDeletions;
  private final DurableQueue<Revocation> revocations;

  public RevokedBlocks(
      RecordStore records, Counters counters, UnfencedDeletions unfencedDeletions) {
    this.unfencedDeletions = unfencedDeletions;
    this.records = records;
    this.counters = counters;
    revocations = new DurableQueue<>(records, Table.REVOCATIONS, 0);
  }

  public void addBlocks(long deletedFileId, List<BlockRecord> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    Revocation.Builder revocation =
        Revocation.newBuilder().setDeletedFileId(deletedFileId).setExpiryMillis(getExpiryMillis());
    for (BlockRecord block : blocks) {
      records.put(Table.REVOKED_BLOCKS, createKey(deletedFileId, block.getBlockId()), block);
      revocation.addBlockIds(block.getBlockId());
    }
    revocations.add(revocation.build());
  }

  public List<BlockRecord> listBlocks(long deletedFileId, long startAfterBlockId, int limit) {
    Key start = createKey(deletedFileId, startAfterBlockId + 1);
    Key end = Table.REVOKED_BLOCKS.createKey(deletedFileId).getPrefixEnd();
    return records.scan(Table.REVOKED_BLOCKS, start, end, limit).stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  public List<Long> listDeletedFileIds() {
    return revocations.listFirst(Integer.MAX_VALUE).stream()
        .map(Revocation::getDeletedFileId)
        .distinct()
        .toList();
  }

  /** Removes expired revocations until about {@code maxBlockCount} blocks are removed. */
  public void expireBlocks(int maxBlockCount) {
    for (int blockCount = 0; blockCount < maxBlockCount; ) {
      Revocation revocation = revocations.getFirst();
      if (revocation == null || revocation.getExpiryMillis() > counters.getElapsedMillis()) {
        return;
      }
      if (unfencedDeletions.containsFile(revocation.getDeletedFileId())) {
        revocations.add(revocation.toBuilder().setExpiryMillis(getExpiryMillis()).build());
      } else {
        for (long blockId : revocation.getBlockIdsList()) {
          records.delete(createKey(revocation.getDeletedFileId(), blockId));
        }
      }
      blockCount += revocation.getBlockIdsCount();
      revocations.removeFirst();
    }
  }

  private long getExpiryMillis() {
    return counters.getElapsedMillis() + RetryCache.RETENTION.toMillis();
  }

  private static Key createKey(long deletedFileId, long blockId) {
    return Table.REVOKED_BLOCKS.createKey(deletedFileId).append(blockId);
  }
}
