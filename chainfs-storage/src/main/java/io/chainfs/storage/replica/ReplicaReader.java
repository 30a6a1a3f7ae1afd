package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs each read where its bytes are: on the event loop, the log's volume or a data volume. */
public final class ReplicaReader {
  /** Followers read a few cached bytes at a time, which costs less than a thread handoff. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private static final int MIN_BULK_BYTES = 256 << 10;
  private static final int MAX_RECENT_REPLICA_COUNT = 1024;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final long SLOW_READ_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLOW_VOLUME_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final Volume logVolume;
  private final long storageId;
  private final boolean cacheBypassEnabled;

  /** The bytes of recent large reads by replica ID, least recently read first. */
  private final Map<Long, Long> readBytesByReplicaId = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<ReplicaRead, Volume> volumesByPendingRead = new LinkedHashMap<>();
  private final Map<Volume, Long> slowReadEndNanosByVolume = new HashMap<>();
  private boolean checkScheduled;
  private @Nullable CompletableFuture<Void> idle;

  public ReplicaReader(
      EventLoop loop,
      ByteBufAllocator allocator,
      Volume logVolume,
      long storageId,
      boolean cacheBypassEnabled) {
    this.cacheBypassEnabled = cacheBypassEnabled;
    this.loop = loop;
    this.allocator = allocator;
    this.logVolume = logVolume;
    this.storageId = storageId;
  }

  public void startRead(StoredReplica replica, ReplicaRead.Request request) {
    ReplicaRead read = new ReplicaRead(replica, request, allocator, storageId);
    Volume volume = read.needsFile() ? replica.getPartition().getVolume() : logVolume;
    volumesByPendingRead.put(read, volume);
    request.result().whenComplete((chunks, error) -> finishRead(read));
    if (replica.getWriter() == null && request.length() >= MIN_BULK_BYTES) {
      if (!request.workClass().verifiesDevice() && volume.getQueue().isLogBusy(loop.nanoTime())) {
        Disk.Task attempt =
            read.createCachedAttempt(() -> submitBulkRead(volume, replica, request, read));
        submitRead(volume, getBulkClass(request, WorkClass.CACHED_READ), read, attempt);
      } else {
        submitBulkRead(volume, replica, request, read);
      }
    } else if (read.needsDisk()) {
      submitRead(volume, request.workClass(), read, read);
    } else if (request.length() > MAX_INLINE_BYTES) {
      logVolume.getDisk().submit(loop, Disk.Queue.READ, read);
    } else {
      read.readFromMemory();
      loop.execute(() -> read.complete(null));
    }
  }

  private void submitBulkRead(
      Volume volume, StoredReplica replica, ReplicaRead.Request request, ReplicaRead read) {
    boolean verifying = request.workClass().verifiesDevice();
    boolean repeated = !verifying && recordBulkRead(replica, request.length());
    // Read-ahead would occupy the device for megabytes at a time, ahead of the log's next write.
    if (cacheBypassEnabled && !repeated && volume.getQueue().isLogBusy(loop.nanoTime())) {
      read.bypassPageCache();
    }
    submitRead(volume, getBulkClass(request, WorkClass.BULK_READ), read, read);
  }

  /** Copies and verifications keep their class. */
  private static WorkClass getBulkClass(ReplicaRead.Request request, WorkClass clientClass) {
    return request.workClass() == WorkClass.READ ? clientClass : request.workClass();
  }

  private void submitRead(Volume volume, WorkClass workClass, ReplicaRead read, Disk.Task task) {
    scheduleCheck();
    volume.submit(
        loop,
        workClass,
        () -> {
          if (read.isFinished() || volume.getQueue().areReadsBlocked(volume)) {
            loop.execute(() -> read.complete(createBlockedError(volume)));
            return null;
          }
          return new TimedRead(volume, task);
        });
  }

  private void scheduleCheck() {
    if (!checkScheduled && !volumesByPendingRead.isEmpty()) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL, this::failBlockedReads);
    }
  }

  /** A pending read holds a share of its connection and of the read buffer, which others need. */
  private void failBlockedReads() {
    checkScheduled = false;
    for (Volume volume : volumesByPendingRead.values().stream().distinct().toList()) {
      volume.getQueue().detectHungReads(loop);
      if (volume.getQueue().areReadsBlocked(volume) && !completesSlowReads(volume)) {
        volumesByPendingRead.entrySet().stream()
            .filter(entry -> entry.getValue() == volume && entry.getKey().needsDisk())
            .map(Map.Entry::getKey)
            .toList()
            .forEach(read -> read.handleError(createBlockedError(volume)));
      }
    }
    scheduleCheck();
  }

  /** Such a volume is slow, not hung. Failing its running reads would discard all its work. */
  private boolean completesSlowReads(Volume volume) {
    Long endNanos = slowReadEndNanosByVolume.get(volume);
    return endNanos != null && loop.nanoTime() - endNanos < SLOW_VOLUME_TIMEOUT_NANOS;
  }

  private static ResourceExhaustedException createBlockedError(Volume volume) {
    return new ResourceExhaustedException(
        "directory %s does not complete reads".formatted(volume.getDisk().getName()), null);
  }

  /** Returns whether the replica has been read whole before, and so is worth caching. */
  private boolean recordBulkRead(StoredReplica replica, long byteCount) {
    long totalBytes = readBytesByReplicaId.merge(replica.getReplicaId(), byteCount, Long::sum);
    if (readBytesByReplicaId.size() > MAX_RECENT_REPLICA_COUNT) {
      readBytesByReplicaId.remove(readBytesByReplicaId.keySet().iterator().next());
    }
    return totalBytes > replica.getLength();
  }

  /** A read that waits in a volume's queue would never complete on a closed disk. */
  public CompletableFuture<Void> awaitPendingReads() {
    idle =
        volumesByPendingRead.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : new CompletableFuture<>();
    return idle;
  }

  private void finishRead(ReplicaRead read) {
    volumesByPendingRead.remove(read);
    if (volumesByPendingRead.isEmpty() && idle != null) {
      idle.complete(null);
    }
  }

  private final class TimedRead implements Disk.Task {
    private final Volume volume;
    private final Disk.Task task;
    private final long startNanos = loop.nanoTime();

    TimedRead(Volume volume, Disk.Task task) {
      this.volume = volume;
      this.task = task;
    }

    @Override
    public void run(Directory directory) throws IOException {
      task.run(directory);
    }

    @Override
    public void complete(@Nullable IOException error) {
      long nowNanos = loop.nanoTime();
      if (nowNanos - startNanos > SLOW_READ_NANOS) {
        slowReadEndNanosByVolume.put(volume, nowNanos);
      }
      task.complete(error);
    }
  }
}
