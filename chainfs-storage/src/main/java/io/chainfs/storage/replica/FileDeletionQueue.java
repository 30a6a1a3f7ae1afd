package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes the files of one partition's deleted replicas, in bounded batches. */
public final class FileDeletionQueue {
  /** Lets the deletions of one command share a directory sync. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(10);

  private static final Logger LOG = LoggerFactory.getLogger(FileDeletionQueue.class);
  private static final int MAX_BATCH_FILE_COUNT = 128;
  private static final long LONG_BATCH_BYTES = 32 << 20;

  /** On a file system that is mounted with {@code discard}, a deletion occupies the device. */
  private static final long SHORT_BATCH_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Volume volume;
  private final Set<StoredReplica> replicas = new LinkedHashSet<>();

  /** Those of {@link #replicas} whose removal has failed, with the time of the next attempt. */
  private final Map<StoredReplica, Long> retryNanosByReplica = new HashMap<>();

  private boolean running;
  private boolean enabled;

  /** Whether the files of the previous batch still occupy space. */
  private boolean freeingSpace;

  public FileDeletionQueue(EventLoop loop, Volume volume) {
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

  public void setEnabled(boolean newEnabled) {
    enabled = newEnabled;
    scheduleBatch(BATCH_DELAY);
  }

  private void scheduleBatch(Duration delay) {
    if (enabled && !running && (freeingSpace || !replicas.isEmpty())) {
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
    long nowNanos = loop.nanoTime();
    boolean logBusy = volume.getQueue().isLogBusy(nowNanos);
    long remainingBytes = freeingSpace ? 0 : logBusy ? SHORT_BATCH_BYTES : LONG_BATCH_BYTES;
    for (StoredReplica replica : replicas) {
      if (batch.size() == MAX_BATCH_FILE_COUNT || remainingBytes <= 0) {
        break;
      }
      ReplicaWriter writer = replica.getWriter();
      boolean due = retryNanosByReplica.getOrDefault(replica, nowNanos) - nowNanos <= 0;
      if (due && (writer == null || !writer.isWriting())) {
        batch.add(replica);
        remainingBytes -=
            writer == null ? replica.getStoredLength() : writer.getContent().fileLength;
      }
    }
    return new DeletionTask(batch, logBusy);
  }

  private void finishRemoval(StoredReplica replica, @Nullable IOException error) {
    if (error == null) {
      replicas.remove(replica);
      retryNanosByReplica.remove(replica);
    } else if (retryNanosByReplica.put(replica, loop.nanoTime() + Volume.RETRY_DELAY.toNanos())
        == null) {
      LOG.warn(
          "Cannot delete the file of replicaId={}; retrying: {}",
          replica.getReplicaId(),
          error.toString());
    }
  }

  private final class DeletionTask implements Disk.Task {
    private final List<StoredReplica> batch;
    private final List<ReplicaFileName> names;
    private final boolean logBusy;
    private final Map<StoredReplica, IOException> fileErrors = new HashMap<>();
    private boolean spaceRemains;

    DeletionTask(List<StoredReplica> batch, boolean logBusy) {
      this.logBusy = logBusy;
      this.batch = batch;
      names = batch.stream().map(StoredReplica::getName).toList();
    }

    @Override
    public void run(Directory directory) throws IOException {
      for (int index = 0; index < names.size(); index++) {
        ReplicaFileName name = names.get(index);
        try {
          removeFile(directory, name.toOpen());
          if (name.isSealed()) {
            removeFile(directory, name);
          }
        } catch (RetryableIoException error) {
          throw error;
        } catch (IOException error) {
          // If the whole disk has failed, so does the sync or the next probe.
          fileErrors.put(batch.get(index), error);
        }
      }
      if (!names.isEmpty()) {
        directory.sync();
      }
      spaceRemains = directory.freeSpace(logBusy ? SHORT_BATCH_BYTES : Long.MAX_VALUE);
      volume.setSpace(directory.getSpace());
    }

    private void removeFile(Directory directory, ReplicaFileName name) throws IOException {
      if (logBusy) {
        directory.unlink(name.toString());
      } else {
        directory.delete(name.toString());
      }
    }

    @Override
    public void complete(@Nullable IOException error) {
      running = false;
      if (error == null) {
        batch.forEach(replica -> finishRemoval(replica, fileErrors.get(replica)));
        freeingSpace = spaceRemains;
        Duration delay =
            replicas.size() > retryNanosByReplica.size() ? BATCH_DELAY : Volume.RETRY_DELAY;
        scheduleBatch(freeingSpace ? Duration.ZERO : delay);
      } else if (error instanceof ResourceExhaustedException) {
        scheduleBatch(Volume.RETRY_DELAY);
      } else {
        volume.fail(error);
      }
    }
  }
}
