package io.chainfs.cli.sync;

import io.chainfs.cli.transfer.ProgressBar;
import io.chainfs.config.Units;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Counts and shows what a sync does. Thread-safe. */
final class SyncReport {
  enum Change {
    CREATE,
    APPEND,
    REPLACE,
    RENAME,
    DELETE,
    ATTRIBUTES,
    /** A file was not copied, because the destination's retention policy has expired it. */
    EXPIRED
  }

  /** The counts of files and directories. One entry can have several changes. */
  record Summary(
      long createdCount,
      long appendedCount,
      long replacedCount,
      long renamedCount,
      long deletedCount,
      long expiredCount,
      long copiedBytes,
      long errorCount) {
    String formatText() {
      return "%d created, %d appended, %d replaced, %d renamed, %d deleted, %s copied"
              .formatted(
                  createdCount,
                  appendedCount,
                  replacedCount,
                  renamedCount,
                  deletedCount,
                  Units.formatSize(copiedBytes))
          + (expiredCount == 0
              ? ""
              : "; " + expiredCount + " omitted, as older than the destination's retention");
    }
  }

  private final ProgressBar progress;
  private final Consumer<String> changePrinter;
  private final Map<Change, Long> changeCounts = new ConcurrentHashMap<>();
  private final LongAdder copiedBytes = new LongAdder();

  SyncReport(ProgressBar progress, Consumer<String> changePrinter) {
    this.progress = progress;
    this.changePrinter = changePrinter;
  }

  void recordChange(Change change, Object path) {
    changeCounts.merge(change, 1L, Long::sum);
    changePrinter.accept(change.name().toLowerCase(Locale.ROOT) + " " + path);
  }

  void addExpectedBytes(long byteCount) {
    progress.addFile(byteCount);
  }

  void addCopiedBytes(long byteCount) {
    copiedBytes.add(byteCount);
    progress.addTransferredBytes(byteCount);
  }

  long getCopiedBytes() {
    return copiedBytes.sum();
  }

  Summary createSummary(long errorCount) {
    return new Summary(
        getCount(Change.CREATE),
        getCount(Change.APPEND),
        getCount(Change.REPLACE),
        getCount(Change.RENAME),
        getCount(Change.DELETE),
        getCount(Change.EXPIRED),
        getCopiedBytes(),
        errorCount);
  }

  private long getCount(Change change) {
    return changeCounts.getOrDefault(change, 0L);
  }
}
