package io.chainfs.simulation.history;

import java.util.NavigableMap;
import java.util.TreeMap;

/** What the clients have done to one file. Its path is never reused. */
public final class FileRecord {
  private final String path;
  private final NavigableMap<Long, WriterRecord> writersByEpoch = new TreeMap<>();
  private long flushedLength;
  private boolean deletionRequested;
  private boolean deleted;
  private int unfinishedRecoveryCount;
  private long lastRecoveryEndNanos = -1;

  public FileRecord(String path) {
    this.path = path;
  }

  public String getPath() {
    return path;
  }

  /** Returns the writers whose create or append has returned, by lease epoch. */
  public NavigableMap<Long, WriterRecord> getWriters() {
    return writersByEpoch;
  }

  /** Returns the highest length that a flush or close has returned. */
  public long getFlushedLength() {
    return flushedLength;
  }

  public void recordFlush(long length) {
    flushedLength = Math.max(flushedLength, length);
  }

  public boolean isDeletionRequested() {
    return deletionRequested;
  }

  public void recordDeletionRequest() {
    deletionRequested = true;
  }

  /** Returns whether a deletion has succeeded. */
  public boolean isDeleted() {
    return deleted;
  }

  public void recordDeletion() {
    deleted = true;
  }

  public void recordRecoveryRequest() {
    unfinishedRecoveryCount++;
  }

  /** Only for a successful call. A failed one may still take effect at any later time. */
  public void recordRecoveryEnd(long nowNanos) {
    unfinishedRecoveryCount--;
    lastRecoveryEndNanos = nowNanos;
  }

  public boolean wasRecoveryRequestedSince(long startNanos) {
    return unfinishedRecoveryCount > 0 || lastRecoveryEndNanos >= startNanos;
  }

  @Override
  public String toString() {
    return writersByEpoch.isEmpty()
        ? path
        : path + " (fileId=" + writersByEpoch.firstEntry().getValue().getHandle().getFileId() + ")";
  }
}
