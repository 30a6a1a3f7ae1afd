package io.chainfs.storage.replica;

import io.chainfs.storage.journal.Journal;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Accounts for buffered bytes and decides when each replica is written to its file.
 *
 * <p>Open replicas are written round-robin, at a rate proportional to the journal's, so that one
 * round takes one <i>cycle</i> of journal bytes. File syncs are therefore evenly spaced, even if
 * all replicas were created at the same time.
 */
final class WriteBackPolicy {
  /** Lets small files share a directory sync, and short-lived ones skip the disk. */
  private static final Duration FINALIZATION_DELAY = Duration.ofMillis(50);

  /** How long after a journaled append the short sync step applies. */
  private static final Duration SHORT_SYNC_STEP_PERIOD = Duration.ofMillis(20);

  private static final int SHORT_SYNC_STEP_BYTES = 512 << 10;
  private static final int LONG_SYNC_STEP_BYTES = 2 << 20;

  /** Backlogs on the links outlast a full buffer, and an overload moves from node to node. */
  private static final Duration LAG_REPORTING_PERIOD = Duration.ofSeconds(30);

  private static final int LARGE_WRITE_BYTES = 1 << 20;
  private static final int SMALL_WRITE_BYTES = 16 << 10;

  private final EventLoop loop;
  private final Journal journal;
  private final Runnable saturationListener;
  private final long bufferBytes;
  private final Set<ReplicaWriter> openWriters = new LinkedHashSet<>();
  private final Set<ReplicaWriter> sealedWriters = new LinkedHashSet<>();
  private long journaledBytes;
  private long directBytes;
  private long journalPosition;
  private double dueWriteCount;
  private long shortSyncStepEndNanos;
  private long lagEndNanos;
  private boolean journaledAppendSeen;
  private boolean finalizationScheduled;
  private boolean journaledSaturationReported;
  private boolean directSaturationReported;

  WriteBackPolicy(EventLoop loop, Journal journal, long bufferBytes, Runnable saturationListener) {
    this.loop = loop;
    this.journal = journal;
    this.bufferBytes = bufferBytes;
    this.saturationListener = saturationListener;
    shortSyncStepEndNanos = loop.nanoTime();
    lagEndNanos = shortSyncStepEndNanos;
  }

  void onJournaledAppend() {
    journaledAppendSeen = true;
  }

  /**
   * Returns the most bytes that one file sync may cover. They enter the device queue together, so
   * the step is short while flushes wait for journal writes.
   */
  int getSyncStepBytes() {
    return loop.nanoTime() - shortSyncStepEndNanos < 0
        ? SHORT_SYNC_STEP_BYTES
        : LONG_SYNC_STEP_BYTES;
  }

  long getBufferedBytes() {
    return journaledBytes + directBytes;
  }

  boolean hasRecentlyLagged() {
    return isBufferNearlyFull() || loop.nanoTime() - lagEndNanos < 0;
  }

  /** Write-back that keeps up leaves the buffer at most half full. */
  boolean isBehindSchedule() {
    return journaledBytes > bufferBytes / 8 * 5;
  }

  boolean isBufferNearlyFull() {
    return journaledBytes > bufferBytes / 4 * 3;
  }

  /** After returning true, calls the saturation listener once the result changes. */
  boolean checkSaturation(boolean direct) {
    boolean saturated = isSaturated(direct);
    directSaturationReported |= saturated && direct;
    if (saturated && !direct) {
      journaledSaturationReported = true;
      recordLag();
    }
    return saturated;
  }

  private boolean isSaturated(boolean direct) {
    return direct
        ? directBytes >= bufferBytes / 2 || journaledBytes >= bufferBytes
        : journaledBytes >= bufferBytes || journal.isSaturated();
  }

  /** Applies a change in a writer's buffered bytes, and queues it according to its state. */
  void updateWriter(ReplicaWriter writer, int journaledDelta, int directDelta) {
    journaledBytes += journaledDelta;
    directBytes += directDelta;
    if (!writer.canStartWrite()) {
      openWriters.remove(writer);
      sealedWriters.remove(writer);
      getQueue(writer).remove(writer);
      reportEndOfSaturation();
    } else if (writer.hasUrgentBytes()) {
      getQueue(writer).addUrgent(writer);
    } else if (writer.getDirectBytes() > 0) {
      getQueue(writer).addDirect(writer);
    } else if (writer.getWritableBytes() >= Math.min(LARGE_WRITE_BYTES, bufferBytes / 4)) {
      getQueue(writer).addBackground(writer);
    } else if (writer.canFinalize()) {
      sealedWriters.add(writer);
      scheduleFinalization();
    } else {
      openWriters.add(writer);
    }
    if (isBufferNearlyFull()) {
      recordLag();
      writeAll(sealedWriters);
      writeAll(openWriters);
    }
  }

  void onJournalProgress() {
    if (journaledAppendSeen) {
      journaledAppendSeen = false;
      shortSyncStepEndNanos = loop.nanoTime() + SHORT_SYNC_STEP_PERIOD.toNanos();
    }
    long cycleBytes = Math.min(bufferBytes, journal.getCapacityBytes() / 2);
    long addedBytes = journal.getEndPosition() - journalPosition;
    journalPosition += addedBytes;
    dueWriteCount += Math.min(1, (double) addedBytes / cycleBytes) * openWriters.size();
    for (; dueWriteCount >= 1 && !openWriters.isEmpty(); dueWriteCount--) {
      ReplicaWriter writer = openWriters.iterator().next();
      openWriters.remove(writer);
      if (writer.getWritableBytes() >= Math.min(SMALL_WRITE_BYTES, bufferBytes / 16)) {
        getQueue(writer).addBackground(writer);
      } else {
        // Copying a few chunks into checkpoints costs less than a file sync.
        openWriters.add(writer);
      }
    }
    reportEndOfSaturation();
  }

  private void recordLag() {
    lagEndNanos = loop.nanoTime() + LAG_REPORTING_PERIOD.toNanos();
  }

  private void scheduleFinalization() {
    if (!finalizationScheduled) {
      finalizationScheduled = true;
      loop.schedule(
          FINALIZATION_DELAY,
          () -> {
            finalizationScheduled = false;
            writeAll(sealedWriters);
          });
    }
  }

  private void reportEndOfSaturation() {
    boolean directEnded = directSaturationReported && !isSaturated(true);
    boolean journaledEnded = journaledSaturationReported && !isSaturated(false);
    if (directEnded || journaledEnded) {
      directSaturationReported &= !directEnded;
      journaledSaturationReported &= !journaledEnded;
      saturationListener.run();
    }
  }

  private static void writeAll(Set<ReplicaWriter> writers) {
    writers.forEach(writer -> getQueue(writer).addBackground(writer));
    writers.clear();
  }

  private static FileWriteQueue getQueue(ReplicaWriter writer) {
    return writer.getReplica().getVolume().getWriteQueue();
  }
}
