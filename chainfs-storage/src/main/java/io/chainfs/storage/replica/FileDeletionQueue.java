package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes the files of one partition's deleted replicas, in bounded batches. */
final class FileDeletionQueue {
  /** Lets the deletions of one command share a directory sync. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(10);

  private static final int MAX_BATCH_FILE_COUNT = 128;
  private static final long LONG_BATCH_BYTES = 32 << 20;

  /** On a file system that is mounted with {@code discard}, a deletion occupies the device. */
  private static final long SHORT_BATCH_BYTES = 8 << 20;

  private final EventLoop loop;
  private final Volume volume;
  private final Set<StoredReplica> replicas = new LinkedHashSet<>();
  private boolean running;
  private boolean enabled;

  FileDeletionQueue(EventLoop loop, Volume volume) {
    this.loop = loop;
    this.volume = volume;
  }

  void add(StoredReplica replica) {
    replicas.add(replica);
    scheduleBatch(BATCH_DELAY);
  }

  /** Returns the replicas whose removal is not yet durable. */
  Collection<StoredReplica> getReplicas() {
    return replicas;
  }

  void setEnabled(boolean newEnabled) {
    enabled = newEnabled;
    scheduleBatch(BATCH_DELAY);
  }

  private void scheduleBatch(Duration delay) {
    if (enabled && !running && !replicas.isEmpty()) {
      running = true;
      loop.schedule(delay, () -> volume.submit(loop, WorkClass.DELETION, this::createTask));
    }
  }

  private Disk.@Nullable Task createTask() {
    if (!enabled || volume.isFailed()) {
      running = false;
      return null;
    }
    List<StoredReplica> batch = new ArrayList<>();
    long remainingBytes =
        volume.getQueue().isLogBusy(loop.nanoTime()) ? SHORT_BATCH_BYTES : LONG_BATCH_BYTES;
    for (StoredReplica replica : replicas) {
      if (batch.size() == MAX_BATCH_FILE_COUNT || remainingBytes <= 0) {
        break;
      }
      ReplicaWriter writer = replica.getWriter();
      if (writer == null || !writer.isWriting()) {
        batch.add(replica);
        remainingBytes -= replica.getStoredLength();
      }
    }
    return new DeletionTask(batch);
  }

  private final class DeletionTask implements Disk.Task {
    private final List<StoredReplica> batch;
    private final List<ReplicaFileName> names;

    DeletionTask(List<StoredReplica> batch) {
      this.batch = batch;
      names = batch.stream().map(StoredReplica::getName).toList();
    }

    @Override
    public void run(Directory directory) throws IOException {
      for (ReplicaFileName name : names) {
        directory.delete(name.toOpen().toString());
        if (name.isSealed()) {
          directory.delete(name.toString());
        }
      }
      directory.sync();
      volume.setSpace(directory.getSpace());
    }

    @Override
    public void complete(@Nullable IOException error) {
      running = false;
      if (error == null) {
        batch.forEach(replicas::remove);
        scheduleBatch(BATCH_DELAY);
      } else if (error instanceof ResourceExhaustedException) {
        scheduleBatch(Volume.RETRY_DELAY);
      } else {
        volume.fail(error);
      }
    }
  }
}
