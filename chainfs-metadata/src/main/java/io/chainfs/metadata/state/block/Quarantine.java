package io.chainfs.metadata.state.block;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Each node's stored replicas that no block references and no committed deletion names. */
public final class Quarantine {
  private final RecordStore records;
  private final Counters counters;
  private final NodeTable nodes;

  public Quarantine(RecordStore records, Counters counters, NodeTable nodes) {
    this.records = records;
    this.counters = counters;
    this.nodes = nodes;
  }

  /**
   * The rule below level 5: {@code block} lacks replicas and the node has a complete copy. That is
   * one which a restore left behind, or one on a returned disk whose successors have all gone.
   */
  public static boolean isAdoptable(
      BlockRecord block,
      long storageId,
      ReplicaReport replica,
      StateSummary summary,
      LongPredicate isNodeReplaced) {
    boolean lastCopy =
        FeatureLevel.of(summary).reportsUnavailableReplicas()
            && Blocks.getValidReplicas(block).stream()
                .allMatch(valid -> isNodeReplaced.test(valid.getStorageId()));
    boolean restored =
        replica.getReplicaId() <= summary.getRestoreFloor()
            && Blocks.getValidReplicas(block).size() < Limits.REPLICA_COUNT;
    return (lastCopy || restored) && isCompleteCopy(block, storageId, replica);
  }

  /** Returns whether the quarantined replica could become its node's replica of {@code block}. */
  public static boolean isCompleteCopy(BlockRecord block, long storageId, ReplicaReport replica) {
    return block.getSealed()
        && replica.getSealed()
        && Blocks.isIntact(block, replica)
        && Blocks.findUsableReplica(block.getReplicasList(), storageId) == null;
  }

  /** Returns a record that locates a quarantined replica, and does not count. */
  public static ReplicaRecord createRecord(long storageId, ReplicaReport replica) {
    return ReplicaRecord.newBuilder()
        .setReplicaId(replica.getReplicaId())
        .setStorageId(storageId)
        .setState(ReplicaState.REPLICA_PENDING)
        .build();
  }

  /**
   * Returns whether the replica may be the only copy of flushed bytes, so that it never expires. An
   * unknown block may have been discarded by a restore, or dropped after {@code declare-lost}.
   *
   * @param block the replica's block, if that exists
   */
  public static boolean isKeptUntilPurge(
      ReplicaReport replica, @Nullable BlockRecord block, StateSummary summary) {
    return summary.hasReversibleRestoreMillis()
        || (block == null
            ? !replica.getSealed() || replica.getReplicaId() <= summary.getRestoreFloor()
            : block.getSealed() && replica.getLength() > block.getLength());
  }

  /** Returns the time until the replica expires. */
  public static long getRemainingMillis(
      QuarantineRecord record,
      @Nullable BlockRecord block,
      StateSummary summary,
      long retentionMillis) {
    return isKeptUntilPurge(record.getReplica(), block, summary)
        ? Long.MAX_VALUE
        : Math.max(0, retentionMillis - (summary.getElapsedMillis() - record.getStartMillis()));
  }

  /** A replica that is quarantined already keeps its start time. */
  public void addReplica(long storageId, ReplicaReport replica) {
    QuarantineRecord previous = removeReplica(storageId, replica.getReplicaId());
    records.put(
        Table.QUARANTINE,
        createKey(storageId, replica.getReplicaId()),
        QuarantineRecord.newBuilder()
            .setReplica(replica)
            .setStartMillis(
                previous == null ? counters.getElapsedMillis() : previous.getStartMillis())
            .build());
    nodes.addQuarantineUsage(storageId, 1, replica.getLength());
    counters.reserveIdentifiers(replica);
  }

  public @Nullable QuarantineRecord findRecord(long storageId, long replicaId) {
    return records.get(Table.QUARANTINE, createKey(storageId, replicaId));
  }

  /** Returns the removed record, or null if the replica is not quarantined. */
  public @Nullable QuarantineRecord removeReplica(long storageId, long replicaId) {
    QuarantineRecord record = findRecord(storageId, replicaId);
    if (record != null) {
      records.delete(createKey(storageId, replicaId));
      nodes.addQuarantineUsage(storageId, -1, -record.getReplica().getLength());
    }
    return record;
  }

  public static List<QuarantineRecord> listRecords(
      RecordStore records, long storageId, long startAfterReplicaId, int limit) {
    return records
        .scan(
            Table.QUARANTINE,
            createKey(storageId, startAfterReplicaId).getSuccessor(),
            Table.QUARANTINE.createKey(storageId).getPrefixEnd(),
            limit)
        .stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  private static Key createKey(long storageId, long replicaId) {
    return Table.QUARANTINE.createKey(storageId).append(replicaId);
  }
}
