package io.chainfs.metadata.log.directory;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.message.StoredLogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the usable part of the log before Ratis opens it. By itself Ratis refuses a torn record in
 * a preallocated segment, and silently drops all records after a length that points past the end.
 */
final class RaftLogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLogRecovery.class);

  private final Path logDirectory;
  private final LogPosition snapshotPosition;
  private final List<SegmentFile> segments;
  private final List<SegmentFile.Prefix> retained = new ArrayList<>();
  private long nextIndex;
  private long lastEntryTerm;
  private @Nullable String damage;

  /** Whether the snapshot came from a leader whose history differs from this log. */
  private boolean superseded;

  /**
   * Reads the log without modifying it.
   *
   * @param acknowledged null if unknown, in which case only a torn last record is accepted
   * @throws CorruptStateException if an acknowledged entry is damaged or missing
   */
  RaftLogRecovery(
      Path logDirectory,
      LogPosition snapshotPosition,
      AcknowledgmentFile.@Nullable Position acknowledged)
      throws IOException {
    this.logDirectory = logDirectory;
    this.snapshotPosition = snapshotPosition;
    segments = SegmentFile.listSegments(logDirectory);
    scanSegments();
    if (superseded || nextIndex <= snapshotPosition.index()) {
      retained.clear();
      nextIndex = snapshotPosition.index() + 1;
    }
    if (acknowledged == null && damage != null) {
      throw new CorruptStateException(damage);
    }
    if (acknowledged != null && !superseded && acknowledged.index() > getLastIndex()) {
      throw new CorruptStateException(
          "%s: the log ends at index %d, below acknowledgedIndex=%d"
              .formatted(
                  requireNonNullElse(damage, logDirectory + " has lost entries"),
                  getLastIndex(),
                  acknowledged.index()));
    }
  }

  long getLastIndex() {
    return nextIndex - 1;
  }

  long getLastTerm() {
    return retained.isEmpty() ? snapshotPosition.term() : lastEntryTerm;
  }

  /** Visits the usable entries in order, including those that the snapshot covers. */
  void readEntries(Consumer<StoredLogEntry> consumer) throws IOException {
    for (SegmentFile.Prefix prefix : retained) {
      prefix.segment().readPrefix(consumer);
    }
  }

  /** Removes everything but the usable entries. */
  void repairFiles() throws IOException {
    if (damage != null) {
      LOG.warn("Discarding the unacknowledged entries after index {}: {}", getLastIndex(), damage);
    }
    List<SegmentFile> discarded = new ArrayList<>(segments);
    retained.forEach(prefix -> discarded.remove(prefix.segment()));
    // Last first, so that an interruption leaves no superseded entries that look like a valid log.
    Collections.reverse(discarded);
    for (SegmentFile segment : discarded) {
      Files.deleteIfExists(segment.file());
      DurableFiles.sync(logDirectory);
    }
    for (SegmentFile.Prefix prefix : retained) {
      prefix.segment().retainPrefix(prefix, prefix.nextIndex() == nextIndex);
    }
  }

  private void scanSegments() throws IOException {
    for (SegmentFile segment : segments) {
      if (segment.startIndex() != nextIndex) {
        if (segment.startIndex() < nextIndex
            || segment.startIndex() > snapshotPosition.index() + 1) {
          damage =
              requireNonNullElse(
                  damage,
                  segment.file()
                      + " follows neither the previous segment nor snapshotIndex="
                      + snapshotPosition.index());
          return;
        }
        // The snapshot covers the gap.
        retained.clear();
      }
      SegmentFile.Prefix prefix =
          segment.readPrefix(
              entry -> {
                compareWithSnapshot(entry);
                lastEntryTerm = entry.getTerm();
              });
      damage =
          prefix.damaged() ? segment.file() + " is corrupt at offset " + prefix.byteCount() : null;
      nextIndex = prefix.nextIndex();
      if (nextIndex > segment.startIndex()) {
        retained.add(prefix);
      }
    }
  }

  private void compareWithSnapshot(StoredLogEntry entry) {
    superseded |=
        entry.getIndex() == snapshotPosition.index() && entry.getTerm() != snapshotPosition.term();
  }
}
