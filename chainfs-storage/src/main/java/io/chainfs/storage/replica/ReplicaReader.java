package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs each read where its bytes are: on the event loop, the log's volume or a data volume. */
final class ReplicaReader {
  /** Followers read a few cached bytes at a time, which costs less than a thread handoff. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private static final int MIN_BULK_BYTES = 256 << 10;

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final Volume logVolume;
  private final long storageId;
  private int pendingReadCount;
  private @Nullable CompletableFuture<Void> idle;

  ReplicaReader(EventLoop loop, ByteBufAllocator allocator, Volume logVolume, long storageId) {
    this.loop = loop;
    this.allocator = allocator;
    this.logVolume = logVolume;
    this.storageId = storageId;
  }

  void startRead(StoredReplica replica, ReplicaRead.Request request) {
    ReplicaRead read = new ReplicaRead(replica, request, allocator, storageId);
    pendingReadCount++;
    request.result().whenComplete((chunks, error) -> finishRead());
    if (replica.getWriter() == null
        && request.workClass() == WorkClass.READ
        && request.length() >= MIN_BULK_BYTES) {
      replica.getPartition().getVolume().submit(loop, WorkClass.BULK_READ, () -> read);
    } else if (read.needsFile()) {
      replica.getPartition().getVolume().submit(loop, request.workClass(), () -> read);
    } else if (read.needsLog()) {
      logVolume.submit(loop, request.workClass(), () -> read);
    } else if (request.length() > MAX_INLINE_BYTES) {
      logVolume.getDisk().submit(loop, Disk.Queue.READ, read);
    } else {
      read.readFromMemory();
      loop.execute(() -> read.complete(null));
    }
  }

  /** A read that waits in a volume's queue would never complete on a closed disk. */
  CompletableFuture<Void> awaitPendingReads() {
    idle =
        pendingReadCount == 0 ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
    return idle;
  }

  private void finishRead() {
    if (--pendingReadCount == 0 && idle != null) {
      idle.complete(null);
    }
  }
}
