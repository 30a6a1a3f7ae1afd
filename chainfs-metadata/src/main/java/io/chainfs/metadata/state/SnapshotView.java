package io.chainfs.metadata.state;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.kv.KeyValueReader;
import io.chainfs.metadata.kv.StoreSnapshot;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.query.Prefetcher;
import io.chainfs.metadata.state.replica.RepairIndex;
import io.chainfs.metadata.state.replica.ReplicaIndex;
import io.chainfs.metadata.state.replica.ReplicaIndex.DeletionBatch;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of snapshots of the state. Confined to the reading event loop. */
public final class SnapshotView implements ReplicaView {
  /** The state between two log entries. */
  public record Snapshot(
      StoreSnapshot store, StateSummary summary, NavigableMap<Long, NodeRecord> nodes) {}

  private final RecordStore records = new RecordStore(new CurrentReader(), 0);
  private final ReplicaIndex replicas = new ReplicaIndex(records, new Notifications());
  private final RepairIndex repairs = new RepairIndex(records);
  private Snapshot snapshot;

  public SnapshotView(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Before the next read, the caller must pass each new repair to {@link #recordRepair}. */
  public void advanceTo(Snapshot next) {
    release();
    snapshot = next;
  }

  public void recordRepair(long blockId, int priority) {
    repairs.extendRange(priority, blockId);
  }

  public void release() {
    snapshot.store().release();
  }

  @Override
  public StateSummary getSummary() {
    return snapshot.summary();
  }

  @Override
  public @Nullable NodeRecord getNode(long storageId) {
    return snapshot.nodes().get(storageId);
  }

  @Override
  public Collection<NodeRecord> getNodes() {
    return snapshot.nodes().values();
  }

  @Override
  public @Nullable BlockRecord getBlock(long blockId) {
    return records.get(Table.BLOCKS, Table.BLOCKS.createKey(blockId));
  }

  @Override
  public CompletableFuture<Void> loadBlocks(List<Long> blockIds) {
    return Prefetcher.loadBlocks(records, getSummary(), blockIds);
  }

  @Override
  public ReplicaLocation getLocation(ReplicaRecord replica) {
    return NodeTable.getLocation(
        replica,
        requireNonNullElse(getNode(replica.getStorageId()), NodeRecord.getDefaultInstance()));
  }

  @Override
  public long getReplicaCount(long storageId) {
    return replicas.getReplicaCount(storageId);
  }

  @Override
  public @Nullable BlockRecord findBlockOfReplica(long storageId, long replicaId) {
    long blockId = replicas.findBlockId(storageId, replicaId);
    return blockId == 0 ? null : getBlock(blockId);
  }

  @Override
  public List<IndexedReplica> listReplicas(long storageId, long startAfterReplicaId, int limit) {
    return replicas.listReplicas(storageId, startAfterReplicaId, limit);
  }

  @Override
  public long getRepairBacklog() {
    return repairs.getBacklog();
  }

  @Override
  public long getRepairCount(int priority) {
    return repairs.getBlockCount(priority);
  }

  @Override
  public List<Long> listRepairs(int priority, long startAfterBlockId, int limit) {
    return repairs.listBlockIds(priority, startAfterBlockId, limit);
  }

  @Override
  public long getDeletionBacklog(long storageId) {
    return replicas.getDeletionBacklog(storageId);
  }

  @Override
  public DeletionBatch listDeletions(long storageId, int limit) {
    return replicas.listDeletions(storageId, limit);
  }

  @Override
  public boolean hasUnfencedDeletions() {
    Key prefix = Table.UNFENCED_DELETIONS.prefix();
    return !records.scan(Table.UNFENCED_DELETIONS, prefix, prefix.getPrefixEnd(), 1).isEmpty();
  }

  @Override
  public List<QuarantineRecord> listQuarantine(
      long storageId, long startAfterReplicaId, int limit) {
    return Quarantine.listRecords(records, storageId, startAfterReplicaId, limit);
  }

  private final class CurrentReader implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return snapshot.store().get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
      snapshot.store().scan(startKey, endKey, visitor);
    }

    @Override
    public CompletableFuture<Void> loadKeys(List<byte[]> keys) {
      return snapshot.store().loadKeys(keys);
    }
  }
}
