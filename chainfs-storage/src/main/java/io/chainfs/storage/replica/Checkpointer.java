package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.journal.CheckpointFile;
import io.chainfs.storage.journal.CheckpointHeader;
import io.chainfs.storage.journal.Journal;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a checkpoint after each quarter of the journal, and then releases journal space.
 *
 * <p>Replay normally starts two checkpoints back, which gives write-back half of the journal to
 * move an append into its file. The checkpoint includes older bytes that are still buffered, so
 * recycling never waits for a data disk.
 */
final class Checkpointer {
  /** The number of checkpoints at which replay may start, including the new one. */
  static final int HISTORY_LENGTH = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private final JournaledReplicaStore store;
  private final Journal journal;
  private final Disk disk;
  private final Counter checkpointCounter;
  private final Counter fullJournalCounter;

  /** The journal positions of the latest checkpoints, newest first. */
  private final long[] positions = new long[HISTORY_LENGTH];

  private long releasedPosition;
  private boolean running;

  Checkpointer(JournaledReplicaStore store, Journal journal, Disk disk, MeterRegistry meters) {
    this.store = store;
    this.journal = journal;
    this.disk = disk;
    checkpointCounter = meters.counter("chainfs.storage.checkpoints");
    fullJournalCounter = meters.counter("chainfs.storage.journal.stalls");
  }

  void startIfDue() {
    boolean due = journal.getEndPosition() - positions[0] >= journal.getCapacityBytes() / 4;
    if (running || journal.isStopped() || !(due || journal.isFull())) {
      return;
    }
    running = true;
    CompletableFuture<Void> earlierRecords = journal.isFull() ? null : journal.sync();
    journal.closeBatch();
    System.arraycopy(positions, 0, positions, 1, positions.length - 1);
    positions[0] = journal.getEndPosition();
    int replayAge = chooseReplayAge();
    WriteTask task =
        new WriteTask(
            journal.createCheckpointHeader(positions[replayAge]), store.takeSnapshot(replayAge));
    if (earlierRecords == null || replayAge == 0) {
      disk.submit(Disk.Queue.WRITE, task);
      return;
    }
    earlierRecords.whenComplete(
        store
            .getLoop()
            .guardCallback(
                (unused, error) -> {
                  if (error == null) {
                    disk.submit(Disk.Queue.WRITE, task);
                  } else {
                    task.snapshot.release();
                  }
                }));
  }

  private int chooseReplayAge() {
    if (journal.isFull()) {
      // Some batches cannot be written first, so the checkpoint must not depend on any.
      fullJournalCounter.increment();
      return 0;
    }
    long minPosition = positions[0] - journal.getCapacityBytes() / 16 * 11;
    int age = HISTORY_LENGTH - 1;
    while (positions[age] < Math.max(minPosition, releasedPosition)) {
      age--;
    }
    return age;
  }

  private void finishCheckpoint() {
    running = false;
    startIfDue();
  }

  private final class WriteTask implements Disk.Task {
    private final CheckpointHeader header;
    private final StoreSnapshot snapshot;

    WriteTask(CheckpointHeader header, StoreSnapshot snapshot) {
      this.header = header;
      this.snapshot = snapshot;
    }

    @Override
    public void run(Directory directory) throws IOException {
      CheckpointFile.write(directory, header, snapshot::writeRecords);
    }

    @Override
    public void complete(@Nullable IOException error) {
      snapshot.release();
      if (error == null) {
        checkpointCounter.increment();
        releasedPosition = header.startPosition();
        journal.releaseSpace(releasedPosition);
        store.refreshMarkers();
        finishCheckpoint();
      } else if (error instanceof ResourceExhaustedException) {
        LOG.warn("The checkpoint in {} is delayed: {}", disk.getName(), error.getMessage());
        store.getLoop().schedule(Volume.RETRY_DELAY, Checkpointer.this::finishCheckpoint);
      } else {
        store.onJournalFailed(error);
      }
    }
  }
}
