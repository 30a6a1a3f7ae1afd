package io.chainfs.metadata.state.store;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.FileIdGap;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.message.StateSummaryOrBuilder;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.List;

/** The summary record: identifier counters, object counts, the token key and the state's clock. */
public final class Counters {
  /** The first file ID, which is that of the root directory. */
  public static final long ROOT_ID = 1;

  /** Keeps the allowance for drift from accumulating until the wall clock jumps. */
  private static final long MAX_SLEW_INTERVAL_MILLIS = 60_000;

  /** Spreads the 31 bits of a history ID over 2^35 block IDs. */
  private static final long BLOCK_ID_SKIP_FACTOR = 16;

  /** Snapshots' file IDs follow this one, and stay below 2^53, which JSON numbers hold exactly. */
  private static final long SNAPSHOT_FILE_ID_BASE = 1L << 52;

  private static final long MAX_SNAPSHOT_FILE_ID = (1L << 53) - 1;

  private final RecordStore records;
  private final StateSummary.Builder summary;

  public Counters(RecordStore records) {
    this.records = records;
    StateSummary stored = records.get(Table.SUMMARY, Table.SUMMARY.prefix());

    summary = stored == null ? StateSummary.newBuilder().setFormatVersion(1) : stored.toBuilder();
  }

  public long issueFileId() {
    return summary.setLastFileId(getLastFileId() + 1).getLastFileId();
  }

  public long getLastFileId() {
    return Math.max(ROOT_ID, summary.getLastFileId());
  }

  /** Other gaps change the IDs of all files in snapshots, so they must precede the first one. */
  public void setFileIdGaps(List<FileIdGap> gaps) {
    summary.clearFileIdGaps().addAllFileIdGaps(gaps);
  }

  /** Returns the position of an ID among the issued ones, from 1. */
  public long getFileIdIndex(long fileId) {
    long index = fileId;
    for (FileIdGap gap : summary.getFileIdGapsList()) {
      index -= gap.getStart() < fileId ? gap.getLength() : 0;
    }
    return index;
  }

  /** The inverse of {@link #getFileIdIndex}. */
  public long getFileIdAt(long index) {
    long fileId = index;
    for (FileIdGap gap : summary.getFileIdGapsList()) {
      fileId += gap.getStart() < fileId ? gap.getLength() : 0;
    }
    return fileId;
  }

  /** Refuses {@code count} more IDs for snapshots if they would exceed their range. */
  public void checkSnapshotFileIds(long count) throws ChainFsException {
    Arguments.checkLimit(
        "the snapshot's last file ID", getLastSnapshotFileId() + count, MAX_SNAPSHOT_FILE_ID);
  }

  /** The floor skips the IDs of the history that the latest restore has discarded. */
  private long getLastSnapshotFileId() {
    return SNAPSHOT_FILE_ID_BASE + getRestoreFloor() + summary.getSnapshotFileIdCount();
  }

  /** Reserves the {@code count} IDs above the result. */
  public long reserveSnapshotFileIds(long count) {
    long base = getLastSnapshotFileId();
    summary.setSnapshotFileIdCount(summary.getSnapshotFileIdCount() + count);
    return base;
  }

  public long issueSnapshotId() {
    return summary.setLastSnapshotId(getLastSnapshotId() + 1).getLastSnapshotId();
  }

  public long getLastSnapshotId() {
    return summary.getLastSnapshotId();
  }

  public void addSnapshotCount(int delta) {
    summary.setSnapshotCount(summary.getSnapshotCount() + delta);
  }

  public void addSnapshotBytes(long delta) {
    summary.setSnapshotBytes(summary.getSnapshotBytes() + delta);
  }

  public long issueBlockId() {
    return summary.setLastBlockId(summary.getLastBlockId() + 1).getLastBlockId();
  }

  public long issueReplicaId() {
    return summary.setLastReplicaId(summary.getLastReplicaId() + 1).getLastReplicaId();
  }

  /** Issues a generation stamp or a lease epoch. */
  public long issueStamp() {
    return summary.setLastStamp(summary.getLastStamp() + 1).getLastStamp();
  }

  void raiseIdentifiers(long floor) {
    summary
        .setLastFileId(Math.max(floor, summary.getLastFileId()))
        .setLastBlockId(Math.max(floor, summary.getLastBlockId()))
        .setLastReplicaId(Math.max(floor, summary.getLastReplicaId()))
        .setLastStamp(Math.max(floor, summary.getLastStamp()));
  }

  /** Returns the count that clients see. A reader fails once it changes. */
  public long getTruncationCount(Inode file) {
    return summary.getTruncationCountBase() + file.getTruncationCount();
  }

  /** Returns whether the writer of a closed file has not finished, and may still resume. */
  public boolean isSuspended(Inode file) {
    return file.getWriterOrigin().hasResumeDeadlineMillis()
        && summary.getElapsedMillis() <= file.getWriterOrigin().getResumeDeadlineMillis();
  }

  public void recordRestore(long floor) {
    if (getFeatureLevel().allowsSnapshots() && floor > getLastFileId()) {
      summary.addFileIdGaps(
          FileIdGap.newBuilder().setStart(getLastFileId()).setLength(floor - getLastFileId()));
    }
    raiseIdentifiers(floor);
    // The increment orders the source's own quarantine records before the restore.
    long restoreMillis = summary.getElapsedMillis() + 1;
    summary
        .setRestoreFloor(floor)
        .setTruncationCountBase(floor)
        .setElapsedMillis(restoreMillis)
        .setReversibleRestoreMillis(restoreMillis);
  }

  public void setRestoreSourceOutdated(boolean outdated) {
    summary.setRestoreSourceOutdated(outdated);
  }

  public void recordBlockFloor(long blockFloor) {
    summary
        .setRestoreBlockFloor(blockFloor)
        .setLastBlockId(Math.max(blockFloor, summary.getLastBlockId()));
  }

  /** Returns whether the ID, or the one that it replaces, was issued before the latest restore. */
  public static boolean isRestoredBlockId(long blockId, StateSummaryOrBuilder summary) {
    return BlockIds.getOriginalId(blockId)
        <= Math.max(summary.getRestoreFloor(), summary.getRestoreBlockFloor());
  }

  public boolean isRestoredBlockId(long blockId) {
    return isRestoredBlockId(blockId, summary);
  }

  /** Returns whether the history that the latest restore discarded still has its replicas. */
  public boolean isRestoreReversible() {
    return summary.hasReversibleRestoreMillis();
  }

  public void recordQuarantinePurge(long quarantineStartMillis) {
    if (quarantineStartMillis >= summary.getReversibleRestoreMillis()) {
      finishRestore();
    }
  }

  /** Keeps the quarantine until the next purge, although one may have followed the restore. */
  public void retainQuarantine() {
    if (!isRestoreReversible()) {
      summary.setReversibleRestoreMillis(summary.getElapsedMillis());
    }
  }

  public void finishRestore() {
    summary.clearReversibleRestoreMillis();
  }

  public long getRestoreFloor() {
    return summary.getRestoreFloor();
  }

  /** Keeps the identifiers of a replica from another history from being issued again. */
  public void reserveIdentifiers(ReplicaReport replica) {
    summary
        .setLastReplicaId(Math.max(replica.getReplicaId(), summary.getLastReplicaId()))
        .setLastBlockId(
            Math.max(BlockIds.getOriginalId(replica.getBlockId()), summary.getLastBlockId()))
        .setLastStamp(Math.max(replica.getStamp(), summary.getLastStamp()));
  }

  public void addInodeCount(Inode inode, int delta) {
    if (inode.getDirectory()) {
      summary.setDirectoryCount(summary.getDirectoryCount() + delta);
    } else {
      summary.setFileCount(summary.getFileCount() + delta);
    }
  }

  public void addBlockCount(int delta) {
    summary.setBlockCount(summary.getBlockCount() + delta);
  }

  public void beginEntry(LogEntry entry) {
    summary.setFormatVersion(Math.max(summary.getFormatVersion(), entry.getFormatVersion()));
    summary.setElapsedMillis(summary.getElapsedMillis() + entry.getElapsedMillis());
    if (recordsFileAges() && !summary.hasFileAgeStartMillis()) {
      summary.setFileAgeStartMillis(getElapsedMillis());
    }
    if (recordsFileAges() && summary.getSlewedTimeMillis() == 0) {
      setSlewedTime(entry.getTimeMillis());
    } else if (recordsFileAges()
        && getElapsedMillis() - summary.getSlewedElapsedMillis() >= MAX_SLEW_INTERVAL_MILLIS) {
      advanceSlewedTime(entry.getTimeMillis());
    }
    if (summary.getTokenKey().isEmpty()) {
      summary.setTokenKey(entry.getTokenKey());
    }
  }

  public int getHistoryId() {
    return summary.getHistoryId();
  }

  /**
   * A fork and a restore each start a leadership. The random skip keeps it from issuing the block
   * IDs of a history that it cannot see, whose replicas would pass for those of its own blocks.
   */
  void startHistory(int historyId, long previousIndex) {
    boolean firstHistory = summary.getHistoryId() == 0 && summary.getRestoreFloor() == 0;
    if (getFeatureLevel().skipsBlockIds() && !firstHistory) {
      summary.setLastBlockId(summary.getLastBlockId() + BLOCK_ID_SKIP_FACTOR * historyId);
    }
    summary
        .setPreviousHistoryId(summary.getHistoryId())
        .setPreviousHistoryIndex(previousIndex)
        .setHistoryId(historyId);
  }

  public void announceTokenKey(ByteString key) {
    summary.setNextTokenKey(key);
  }

  public void activateTokenKey(ByteString key) throws ChainFsException {
    if (!key.equals(summary.getNextTokenKey())) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "a concurrent rotation of the token key has superseded this one");
    }
    if (getFeatureLevel().requiresFileHandles()) {
      summary.setPreviousTokenKey(summary.getTokenKey());
    }
    summary
        .setClusterUuid(ClusterIdentity.getUuid(getSummary()))
        .setTokenKey(key)
        .clearNextTokenKey();
  }

  /** Returns a clock that follows {@code wallMillis}, but gains no more than clocks drift. */
  public long advanceSlewedTime(long wallMillis) {
    long previousMillis = summary.getSlewedTimeMillis();
    long stepMillis = getElapsedMillis() - summary.getSlewedElapsedMillis();
    long maxStepMillis =
        stepMillis + stepMillis / (getFeatureLevel().slewsClockSlowly() ? 1000 : 10);
    setSlewedTime(Math.max(previousMillis, Math.min(wallMillis, previousMillis + maxStepMillis)));
    return summary.getSlewedTimeMillis();
  }

  public void setSlewedTime(long timeMillis) {
    summary.setSlewedTimeMillis(timeMillis).setSlewedElapsedMillis(getElapsedMillis());
  }

  /**
   * Returns whether a change of a file's content sets {@code Inode.modification_elapsed_millis}.
   */
  public boolean recordsFileAges() {
    return getFeatureLevel().recordsFileAges();
  }

  /** Returns the least age of a file that was last changed below feature level 4. */
  public static long getMinUnrecordedAgeMillis(StateSummary summary) {
    return summary.getElapsedMillis() - summary.getFileAgeStartMillis();
  }

  /** Records that the content of {@code file} changes in this log entry. */
  public Inode.Builder recordModification(Inode.Builder file, long timeMillis) {
    if (recordsFileAges()) {
      file.setModificationElapsedMillis(getElapsedMillis()).clearExplicitModificationTime();
    }
    return file.setModificationTimeMillis(timeMillis).clearChangeTimeMillis();
  }

  /** Returns {@code inode} after a change of its name or attributes. */
  public Inode recordChange(Inode inode, long timeMillis) {
    return getFeatureLevel().recordsChangeTimes()
        ? inode.toBuilder().setChangeTimeMillis(timeMillis).build()
        : inode;
  }

  public FeatureLevel getFeatureLevel() {
    return FeatureLevel.of(summary);
  }

  public long getElapsedMillis() {
    return summary.getElapsedMillis();
  }

  public StateSummary getSummary() {
    return summary.build();
  }

  public void storeSummary() {
    records.put(Table.SUMMARY, Table.SUMMARY.prefix(), summary.build());
  }
}
