package io.chainfs.metadata.state.store;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ClientExpiryCheck;
import io.chainfs.metadata.message.ClientRecord;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.ConcatRecord;
import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.message.Int64Record;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.QueueBounds;
import io.chainfs.metadata.message.ReclaimTask;
import io.chainfs.metadata.message.ReplicaIndexRecord;
import io.chainfs.metadata.message.Revocation;
import io.chainfs.metadata.message.SnapshotItem;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.SnapshotRoot;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.message.UnfencedDeletion;
import io.chainfs.metadata.message.UploadRecord;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.message.UsageScan;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.UploadInfo;

/**
 * A key range of the store with values of type {@code M}.
 *
 * <p>The first key byte names the table. A number is a byte count and that many big-endian bytes,
 * and text is UTF-8. The remaining key components are:
 *
 * <pre>
 * S, a        none
 * D           parent ID, name
 * I, O, o, c  file ID
 * j           file ID of a concat's source
 * F           file ID, end offset; from a file's second sealed block on
 * G           file ID, block index; the value is the file offset
 * A, L, r     directory ID
 * J           user length, user, path, NUL, inverted trash ID; also under the empty user
 * B           block ID
 * N, n        storage ID; n is the tombstone of a removed decommissioned node
 * R, Z        storage ID, replica ID
 * P           counted replicas, block ID
 * X           storage ID, queue position; the value is a replica ID
 * H, T, W     0, queue position
 * E, e        0, queue position
 * V           unlinked file ID, block ID
 * Y           deletion ID
 * m           upload ID
 * M           bucket ID, user, key, NUL, upload ID
 * k           access key ID
 * x           certificate ID
 * h           last log index of a past leadership; the value is its history ID
 * s           snapshot ID
 * l           snapshot ID, kind, ID
 * d, f, u     key in D, F or A, NUL, 8 bytes of snapshot ID
 * C           client key: user, NUL, client ID
 * K           client key length, client key, sequence
 * Q           table (X, T, W, H or E), first key component
 * U           table (R, P or x), first key component
 * </pre>
 *
 * @param cached whether decoded values are kept in the record cache
 */
public record Table<M extends MessageLite>(
    Key prefix, Class<M> type, Parser<M> parser, boolean cached) {
  public static final Table<StateSummary> SUMMARY =
      new Table<>('S', StateSummary.class, StateSummary.parser(), false);
  public static final Table<Inode> DIRECTORY_ENTRIES =
      new Table<>('D', Inode.class, Inode.parser(), true);
  public static final Table<InodeLink> INODE_LINKS =
      new Table<>('I', InodeLink.class, InodeLink.parser(), true);
  public static final Table<UsageRecord> USAGE =
      new Table<>('A', UsageRecord.class, UsageRecord.parser(), true);
  public static final Table<UsageScan> USAGE_SCAN =
      new Table<>('a', UsageScan.class, UsageScan.parser(), false);
  public static final Table<RetentionRule> RETENTION_RULES =
      new Table<>('L', RetentionRule.class, RetentionRule.parser(), true);
  public static final Table<TrashRecord> TRASH_QUEUE =
      new Table<>('H', TrashRecord.class, TrashRecord.parser(), false);
  public static final Table<TrashRecord> TRASH_INDEX =
      new Table<>('J', TrashRecord.class, TrashRecord.parser(), false);
  public static final Table<ExtentRecord> FILE_BLOCKS =
      new Table<>('F', ExtentRecord.class, ExtentRecord.parser(), false);
  public static final Table<Int64Record> BLOCK_OFFSETS =
      new Table<>('G', Int64Record.class, Int64Record.parser(), false);
  public static final Table<ConcatRecord> CONCATS =
      new Table<>('j', ConcatRecord.class, ConcatRecord.parser(), true);
  public static final Table<OpenFile> OPEN_FILES =
      new Table<>('O', OpenFile.class, OpenFile.parser(), false);
  public static final Table<BlockRecord> BLOCKS =
      new Table<>('B', BlockRecord.class, BlockRecord.parser(), true);
  public static final Table<NodeRecord> NODES =
      new Table<>('N', NodeRecord.class, NodeRecord.parser(), false);
  public static final Table<NodeRecord> DECOMMISSIONED_NODES =
      new Table<>('n', NodeRecord.class, NodeRecord.parser(), false);
  public static final Table<ReplicaIndexRecord> REPLICAS =
      new Table<>('R', ReplicaIndexRecord.class, ReplicaIndexRecord.parser(), false);
  public static final Table<Empty> REPAIRS = new Table<>('P', Empty.class, Empty.parser(), false);
  public static final Table<Int64Record> DELETIONS =
      new Table<>('X', Int64Record.class, Int64Record.parser(), false);
  public static final Table<QuarantineRecord> QUARANTINE =
      new Table<>('Z', QuarantineRecord.class, QuarantineRecord.parser(), false);
  public static final Table<ReclaimTask> RECLAIM_TASKS =
      new Table<>('T', ReclaimTask.class, ReclaimTask.parser(), false);
  public static final Table<BlockRecord> REVOKED_BLOCKS =
      new Table<>('V', BlockRecord.class, BlockRecord.parser(), false);
  public static final Table<Revocation> REVOCATIONS =
      new Table<>('W', Revocation.class, Revocation.parser(), true);
  public static final Table<UnfencedDeletion> UNFENCED_DELETIONS =
      new Table<>('Y', UnfencedDeletion.class, UnfencedDeletion.parser(), false);
  public static final Table<Int64Record> HISTORIES =
      new Table<>('h', Int64Record.class, Int64Record.parser(), false);
  public static final Table<EventRecord> EVENTS =
      new Table<>('e', EventRecord.class, EventRecord.parser(), false);
  public static final Table<UploadRecord> UPLOADS =
      new Table<>('m', UploadRecord.class, UploadRecord.parser(), false);
  public static final Table<UploadInfo> UPLOAD_INDEX =
      new Table<>('M', UploadInfo.class, UploadInfo.parser(), false);
  public static final Table<AccessKey> ACCESS_KEYS =
      new Table<>('k', AccessKey.class, AccessKey.parser(), false);
  public static final Table<Empty> REVOKED_CERTIFICATES =
      new Table<>('x', Empty.class, Empty.parser(), false);
  public static final Table<ClientRecord> CLIENTS =
      new Table<>('C', ClientRecord.class, ClientRecord.parser(), true);
  public static final Table<CommandResult> CALL_RESULTS =
      new Table<>('K', CommandResult.class, CommandResult.parser(), false);
  public static final Table<ClientExpiryCheck> CLIENT_EXPIRY_CHECKS =
      new Table<>('E', ClientExpiryCheck.class, ClientExpiryCheck.parser(), true);
  public static final Table<SnapshotRoot> SNAPSHOT_ROOTS =
      new Table<>('r', SnapshotRoot.class, SnapshotRoot.parser(), false);
  public static final Table<SnapshotRecord> SNAPSHOTS =
      new Table<>('s', SnapshotRecord.class, SnapshotRecord.parser(), false);
  public static final Table<SnapshotItem> SNAPSHOT_ITEMS =
      new Table<>('l', SnapshotItem.class, SnapshotItem.parser(), false);
  public static final Table<Inode> SAVED_ENTRIES =
      new Table<>('d', Inode.class, Inode.parser(), false);
  public static final Table<ExtentRecord> SAVED_EXTENTS =
      new Table<>('f', ExtentRecord.class, ExtentRecord.parser(), false);
  public static final Table<UsageRecord> SAVED_USAGE =
      new Table<>('u', UsageRecord.class, UsageRecord.parser(), false);
  public static final Table<Int64Record> DEFERRED_DELETIONS =
      new Table<>('o', Int64Record.class, Int64Record.parser(), false);
  public static final Table<Int64Record> DEFERRED_CLOSES =
      new Table<>('c', Int64Record.class, Int64Record.parser(), false);
  static final Table<QueueBounds> QUEUE_BOUNDS =
      new Table<>('Q', QueueBounds.class, QueueBounds.parser(), true);
  static final Table<Int64Record> ROW_COUNTS =
      new Table<>('U', Int64Record.class, Int64Record.parser(), true);

  private Table(char id, Class<M> type, Parser<M> parser, boolean cached) {
    this(new Key(new byte[] {(byte) id}), type, parser, cached);
  }

  public Key createKey(long firstComponent) {
    return prefix.append(firstComponent);
  }

  /** Returns the key of a row that describes the rows of {@code table} under {@code partition}. */
  Key createPartitionKey(Table<?> table, long partition) {
    return prefix.append(table.prefix.getBytes()[0]).append(partition);
  }
}
