package io.chainfs.metadata.state.replica;

import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.Empty;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The under-replicated sealed blocks, ordered by counted replicas and then by block ID. */
public final class RepairIndex {
  private final RecordStore records;

  // Per priority, a block ID range that contains all rows. Scans narrow it, so that later scans
  // skip the tombstones of repaired blocks. It affects no result.
  private final long[] lowestBlockIds = new long[Limits.REPLICA_COUNT];
  private final long[] highestBlockIds = new long[Limits.REPLICA_COUNT];

  public RepairIndex(RecordStore records) {
    this.records = records;
    Arrays.fill(highestBlockIds, Long.MAX_VALUE);
  }

  public void addBlock(int priority, long blockId) {
    if (records.getRowCount(Table.REPAIRS, priority) == 0) {
      lowestBlockIds[priority] = blockId;
      highestBlockIds[priority] = blockId;
    }
    extendRange(priority, blockId);
    records.put(
        Table.REPAIRS,
        Table.REPAIRS.createKey(priority).append(blockId),
        Empty.getDefaultInstance());
    records.addRowCount(Table.REPAIRS, priority, 1);
  }

  /** An index over snapshots must be told of each row that a later snapshot has added. */
  public void extendRange(int priority, long blockId) {
    lowestBlockIds[priority] = Math.min(lowestBlockIds[priority], blockId);
    highestBlockIds[priority] = Math.max(highestBlockIds[priority], blockId);
  }

  public void removeBlock(int priority, long blockId) {
    records.delete(Table.REPAIRS.createKey(priority).append(blockId));
    records.addRowCount(Table.REPAIRS, priority, -1);
  }

  public long getBlockCount(int priority) {
    return records.getRowCount(Table.REPAIRS, priority);
  }

  public long getBacklog() {
    return IntStream.range(0, Limits.REPLICA_COUNT).mapToLong(this::getBlockCount).sum();
  }

  public List<Long> listBlockIds(int priority, long startAfterBlockId, int limit) {
    if (limit <= 0
        || startAfterBlockId >= highestBlockIds[priority]
        || records.getRowCount(Table.REPAIRS, priority) == 0) {
      return List.of();
    }
    long firstBlockId = Math.max(startAfterBlockId + 1, lowestBlockIds[priority]);
    Key prefix = Table.REPAIRS.createKey(priority);
    Key end = prefix.append(highestBlockIds[priority]).getSuccessor();
    List<Long> blockIds =
        records.scan(Table.REPAIRS, prefix.append(firstBlockId), end, limit).stream()
            .map(row -> row.key().getLongAfter(prefix))
            .toList();
    if (firstBlockId == lowestBlockIds[priority]) {
      lowestBlockIds[priority] = blockIds.get(0);
    }
    if (blockIds.size() < limit) {
      highestBlockIds[priority] =
          blockIds.isEmpty() ? startAfterBlockId : blockIds.get(blockIds.size() - 1);
    }
    return blockIds;
  }
}
