package io.chainfs.metadata.state.replica;

import io.chainfs.metadata.message.AcknowledgeDeletionsCommand;
import io.chainfs.metadata.message.Int64Record;
import io.chainfs.metadata.message.ReplicaIndexRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import java.util.List;

/** Each node's referenced replicas, and its queue of replicas to delete. */
public final class ReplicaIndex {
  /**
   * {@code sealedLength} is the block's length if it is sealed and the replica valid. It is 0
   * otherwise, and in rows that were written below feature level 5.
   */
  public record IndexedReplica(long replicaId, long blockId, long sealedLength) {}

  /** The head of a deletion queue. {@code endPosition} acknowledges it. */
  public record DeletionBatch(List<Long> replicaIds, long endPosition) {}

  private final RecordStore records;
  private final Notifications notifications;

  public ReplicaIndex(RecordStore records, Notifications notifications) {
    this.records = records;
    this.notifications = notifications;
  }

  public void addReplica(ReplicaRecord replica, long blockId, long sealedLength) {
    updateReplica(replica, blockId, sealedLength);
    records.addRowCount(Table.REPLICAS, replica.getStorageId(), 1);
  }

  public void updateReplica(ReplicaRecord replica, long blockId, long sealedLength) {
    records.put(
        Table.REPLICAS,
        createKey(replica.getStorageId(), replica.getReplicaId()),
        ReplicaIndexRecord.newBuilder().setBlockId(blockId).setSealedLength(sealedLength).build());
  }

  public void removeReplica(ReplicaRecord replica) {
    records.delete(createKey(replica.getStorageId(), replica.getReplicaId()));
    records.addRowCount(Table.REPLICAS, replica.getStorageId(), -1);
  }

  public void queueDeletion(long storageId, long replicaId) {
    getDeletionQueue(storageId).add(RecordStore.wrapLong(replicaId));
    notifications.addDeletionQueued(storageId);
  }

  /** Returns 0 if no block references the replica. */
  public long findBlockId(long storageId, long replicaId) {
    ReplicaIndexRecord row = records.get(Table.REPLICAS, createKey(storageId, replicaId));
    return row == null ? 0 : row.getBlockId();
  }

  public long getReplicaCount(long storageId) {
    return records.getRowCount(Table.REPLICAS, storageId);
  }

  public List<IndexedReplica> listReplicas(long storageId, long startAfterReplicaId, int limit) {
    Key prefix = Table.REPLICAS.createKey(storageId);
    return records
        .scan(
            Table.REPLICAS,
            prefix.append(startAfterReplicaId).getSuccessor(),
            prefix.getPrefixEnd(),
            limit)
        .stream()
        .map(
            row ->
                new IndexedReplica(
                    row.key().getLongAfter(prefix),
                    row.value().getBlockId(),
                    row.value().getSealedLength()))
        .toList();
  }

  public long getDeletionBacklog(long storageId) {
    return getDeletionQueue(storageId).getSize();
  }

  public DeletionBatch listDeletions(long storageId, int limit) {
    DurableQueue<Int64Record> queue = getDeletionQueue(storageId);
    List<Long> replicaIds = queue.listFirst(limit).stream().map(Int64Record::getValue).toList();
    return new DeletionBatch(replicaIds, queue.getBounds().getHead() + replicaIds.size());
  }

  public void acknowledgeDeletions(AcknowledgeDeletionsCommand command) throws ChainFsException {
    DurableQueue<Int64Record> queue = getDeletionQueue(command.getStorageId());
    Arguments.checkLimit(
        "acknowledged deletion count",
        command.getEndPosition() - queue.getBounds().getHead(),
        Arguments.MAX_BATCH_SIZE);
    queue.removeBefore(command.getEndPosition());
  }

  public void clearDeletions(long storageId) {
    DurableQueue<Int64Record> queue = getDeletionQueue(storageId);
    queue.removeBefore(queue.getBounds().getTail());
  }

  private DurableQueue<Int64Record> getDeletionQueue(long storageId) {
    return new DurableQueue<>(records, Table.DELETIONS, storageId);
  }

  private static Key createKey(long storageId, long replicaId) {
    return Table.REPLICAS.createKey(storageId).append(replicaId);
  }
}
