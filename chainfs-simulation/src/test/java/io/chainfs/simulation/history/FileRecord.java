package io.chainfs.simulation.history;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the clients have done to one file. Its path is never reused. */
public final class FileRecord {
  private final String path;
  private final NavigableMap<Long, WriterRecord> writersByEpoch = new TreeMap<>();
  private long flushedLength;
  private final Map<WriterRecord, Long> lengthsAtDeletion = new HashMap<>();
  private int deletionRequestCount;
  private boolean restorable;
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
    return deletionRequestCount > 0;
  }

  public void recordDeletionRequest() {
    deletionRequestCount++;
    restorable = false;
  }

  /** Returns whether a deletion has succeeded. */
  public boolean isDeleted() {
    return deleted;
  }

  /** Of several concurrent deletions, this one may have removed only the parent directory. */
  public void recordDeletion(boolean inTrash) {
    deleted = true;
    if (deletionRequestCount == 1) {
      restorable = inTrash;
      writersByEpoch
          .values()
          .forEach(writer -> lengthsAtDeletion.put(writer, writer.getWrittenLength()));
    }
  }

  /** Returns what the writer had written when the deletion was confirmed, if it was. */
  public long getMaxFlushableLength(WriterRecord writer) {
    return lengthsAtDeletion.getOrDefault(writer, Long.MAX_VALUE);
  }

  public boolean isRestorable() {
    return restorable;
  }

  public void recordRestore() {
    deletionRequestCount = 0;
    deleted = false;
    restorable = false;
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
