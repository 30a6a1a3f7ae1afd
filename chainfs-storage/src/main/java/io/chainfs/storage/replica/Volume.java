package io.chainfs.storage.replica;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One data directory: its identity, health and free space. */
final class Volume {
  /** The delay before an operation that lacked space is repeated, and between space checks. */
  static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Duration BLOCKED_WRITE_DURATION = Duration.ofSeconds(2);

  private final JournaledReplicaStore store;
  private final Disk disk;
  private final long reservedBytes;
  private final boolean cacheBypassEnabled;
  private final FileWriteQueue writeQueue;
  private final FileDeletionQueue deletionQueue;
  private VolumeMarker marker;
  private CompletableFuture<Void> markerUpdate = CompletableFuture.completedFuture(null);
  private Directory.Space space;
  private long spaceCheckNanos;
  private boolean checkingSpace;
  private long unwrittenBytes;
  private boolean failed;

  Volume(JournaledReplicaStore store, VolumeScan scan, Settings settings) {
    this.store = store;
    disk = scan.getDisk();
    marker = scan.getMarker();
    space = scan.getSpace();
    failed = scan.isFailed();
    spaceCheckNanos = store.getLoop().nanoTime();
    reservedBytes = settings.get(StoreSettings.RESERVED_SIZE);
    cacheBypassEnabled = settings.get(StoreSettings.CACHE_BYPASS);
    writeQueue =
        new FileWriteQueue(this, store.getLoop(), settings.get(StoreSettings.DISK_THREADS));
    deletionQueue = new FileDeletionQueue(this, store.getLoop());
  }

  JournaledReplicaStore getStore() {
    return store;
  }

  Disk getDisk() {
    return disk;
  }

  /** Filling and freeing the page cache delays flushes. See journal/disk-scheduling.md. */
  Directory.Mode chooseAppendMode(boolean direct) {
    return cacheBypassEnabled && (!direct || store.getBulkPacer().areFlushesFrequent())
        ? Directory.Mode.APPEND_UNCACHED
        : Directory.Mode.APPEND;
  }

  FileWriteQueue getWriteQueue() {
    return writeQueue;
  }

  FileDeletionQueue getDeletionQueue() {
    return deletionQueue;
  }

  VolumeMarker getMarker() {
    return marker;
  }

  boolean isFailed() {
    return failed;
  }

  boolean isInService() {
    return !failed && store.isRunning();
  }

  /** Takes the volume out of service until the process restarts. */
  void fail(Throwable error) {
    if (!failed) {
      failed = true;
      store.onVolumeFailed(this, createDiskError(disk, error));
    }
  }

  static ChainFsException createDiskError(Disk disk, Throwable error) {
    if (error instanceof ChainFsException coded) {
      return coded;
    }
    return new ChainFsException(
        error instanceof ResourceExhaustedException ? ErrorCode.NO_SPACE : ErrorCode.DISK_FAILED,
        "I/O error in directory %s: %s".formatted(disk.getName(), error),
        error);
  }

  /** Reports a blocked disk as a slow sync, so that chains leave before the buffer is full. */
  void reportBlockedWrite(NodeLoad.Builder load) {
    long runningNanos = writeQueue.getLatencyMeter().getRunningNanos();
    if (!failed && runningNanos > BLOCKED_WRITE_DURATION.toNanos()) {
      load.setSyncLatencyMicros(Math.max(load.getSyncLatencyMicros(), runningNanos / 1000));
    }
  }

  long getCapacityBytes() {
    return failed ? 0 : space.capacityBytes();
  }

  /** Returns the free space beyond the reserve and the accepted bytes that await write-back. */
  long getAvailableBytes() {
    return failed ? 0 : Math.max(0, space.usableBytes() - reservedBytes - unwrittenBytes);
  }

  void requireSpace(int byteCount) throws ChainFsException {
    if (byteCount > getAvailableBytes()) {
      refreshSpace();
      throw new ChainFsException(
          ErrorCode.NO_SPACE,
          "data directory %s is full: usableBytes=%d, storage.reserved.size=%d"
              .formatted(disk.getName(), space.usableBytes(), reservedBytes));
    }
  }

  void addUnwrittenBytes(int delta) {
    unwrittenBytes += delta;
  }

  void setSpace(Directory.Space measuredSpace) {
    space = measuredSpace;
    spaceCheckNanos = store.getLoop().nanoTime();
  }

  /** Measures the free space in the background, unless the last measurement is recent. */
  void refreshSpace() {
    long ageNanos = store.getLoop().nanoTime() - spaceCheckNanos;
    if (checkingSpace || !isInService() || ageNanos < RETRY_DELAY.toNanos()) {
      return;
    }
    checkingSpace = true;
    disk.call(Disk.Queue.READ, Directory::getSpace)
        .whenComplete(
            (measuredSpace, error) -> {
              checkingSpace = false;
              if (error == null) {
                setSpace(measuredSpace);
              } else {
                fail(error);
              }
            });
  }

  boolean isUpdatingMarker() {
    return !markerUpdate.isDone();
  }

  /** Copies the node's durable state into the marker, after earlier updates. Never fails. */
  CompletableFuture<Void> updateMarker() {
    markerUpdate = markerUpdate.thenCompose(unused -> writeMarker());
    return markerUpdate;
  }

  private CompletableFuture<Void> writeMarker() {
    if (!isInService()) {
      return CompletableFuture.completedFuture(null);
    }
    VolumeMarker next =
        new VolumeMarker(
            marker.storageId(),
            marker.volumeId(),
            store.getDurableSequence(),
            store.getWitnessedLogIndex(),
            store.getClusterId());
    return disk.call(Disk.Queue.WRITE, next::write)
        .handle(
            (written, error) -> {
              if (error == null) {
                marker = next;
                store.getJournal().getEncoder().setVolumeSequence(next.volumeId(), next.sequence());
              } else if (!(error instanceof ResourceExhaustedException)) {
                fail(error);
              }
              return null;
            });
  }
}
