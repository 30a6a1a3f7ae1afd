package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Removes the files of deleted replicas from one volume, in bounded batches with pauses. */
final class FileDeletionQueue {
  private static final Duration BATCH_DELAY = Duration.ofMillis(10);
  private static final int MAX_BATCH_FILE_COUNT = 128;
  private static final long MAX_BATCH_BYTES = 32 << 20;

  /** On a file system that is mounted with {@code discard}, a deletion occupies the device. */
  private static final long MAX_PACED_BATCH_BYTES = 8 << 20;

  private static final long PACED_BACKLOG_MILLIS = 10_000;
  private static final long MAX_PACED_DELAY_MILLIS = 500;
  private static final Duration YIELD_DELAY = Duration.ofSeconds(1);

  private final Volume volume;
  private final EventLoop loop;
  private final Set<StoredReplica> replicas = new LinkedHashSet<>();
  private boolean running;

  FileDeletionQueue(Volume volume, EventLoop loop) {
    this.volume = volume;
    this.loop = loop;
  }

  void add(StoredReplica replica) {
    replicas.add(replica);
    scheduleBatch(BATCH_DELAY);
  }

  /** Returns the replicas whose removal is not yet durable. */
  Collection<StoredReplica> getReplicas() {
    return replicas;
  }

  private void scheduleBatch(Duration delay) {
    if (!running && !replicas.isEmpty()) {
      running = true;
      loop.schedule(delay, this::startBatch);
    }
  }

  private boolean isPaced() {
    return (volume.getStore().getBulkPacer().isActive()
            || volume.getWriteQueue().hasPriorityWrites())
        && volume.getAvailableBytes() > volume.getCapacityBytes() / 10;
  }

  /** The paced rate is proportional to the backlog, unless flushes wait for the disk. */
  private Duration computeDelay(int deletedCount) {
    if (!isPaced() || deletedCount == 0) {
      return BATCH_DELAY;
    }
    if (volume.getWriteQueue().hasPriorityWrites()) {
      return YIELD_DELAY;
    }
    long delayMillis = PACED_BACKLOG_MILLIS * deletedCount / (deletedCount + replicas.size());
    return BATCH_DELAY.plusMillis(Math.min(delayMillis, MAX_PACED_DELAY_MILLIS));
  }

  private void startBatch() {
    if (!volume.isInService()) {
      return;
    }
    List<StoredReplica> batch = new ArrayList<>();
    long maxBatchBytes = isPaced() ? MAX_PACED_BATCH_BYTES : MAX_BATCH_BYTES;
    long byteCount = 0;
    for (StoredReplica replica : replicas) {
      if (batch.size() == MAX_BATCH_FILE_COUNT || byteCount >= maxBatchBytes) {
        break;
      }
      ReplicaWriter writer = replica.getWriter();
      if (writer == null || !writer.isWriting()) {
        batch.add(replica);
        byteCount += replica.getStoredLength();
      }
    }
    List<ReplicaFileName> names = batch.stream().map(StoredReplica::getName).toList();
    volume
        .getDisk()
        .call(Disk.Queue.WRITE, directory -> deleteFiles(directory, names))
        .whenComplete(
            loop.guardCallback(
                (space, error) -> {
                  if (error != null) {
                    volume.fail(error);
                    return;
                  }
                  volume.setSpace(space);
                  batch.forEach(replicas::remove);
                  running = false;
                  scheduleBatch(computeDelay(batch.size()));
                }));
  }

  private static Directory.Space deleteFiles(Directory directory, List<ReplicaFileName> names)
      throws IOException {
    for (ReplicaFileName name : names) {
      directory.delete(name.toOpen().toString());
      if (name.isSealed()) {
        directory.delete(name.toString());
      }
    }
    directory.sync();
    return directory.getSpace();
  }
}
