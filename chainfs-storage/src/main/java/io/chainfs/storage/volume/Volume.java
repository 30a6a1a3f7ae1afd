package io.chainfs.storage.volume;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DirectoryUnavailableException;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The space, health and fair queue of one directory, which all shards share. Thread-safe. */
public final class Volume {
  /** The delay before an operation that lacked space is repeated, and between space checks. */
  public static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Duration BLOCKED_WRITE_DURATION = Duration.ofSeconds(2);
  private static final Duration INODE_PROBE_INTERVAL = Duration.ofSeconds(10);

  /**
   * Exceeds the temporary files of checkpoints and markers, whose inodes come and go. Applies per
   * log, which needs segments for its queued batches and for records without replica bytes.
   */
  private static final int MIN_FREE_INODE_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Volume.class);

  private final Disk disk;
  private final Device device;
  private final long reservedBytes;
  private final WriteLatencyMeter latencyMeter;

  private final AtomicBoolean checkingSpace = new AtomicBoolean();
  private final List<Consumer<ChainFsException>> failureListeners = new ArrayList<>();
  private final List<Runnable> restoreListeners = new ArrayList<>();

  private volatile @Nullable ChainFsException failure;
  private volatile long nextSpaceCheckNanos;
  private volatile long nextInodeProbeNanos;
  private volatile boolean exhausted;
  private volatile boolean blocked;

  Volume(Disk disk, Device device, long reservedBytes, LongSupplier clock) {
    this.disk = disk;
    this.device = device;
    this.reservedBytes = reservedBytes;
    latencyMeter = new WriteLatencyMeter(clock);
    nextSpaceCheckNanos = clock.getAsLong();
    nextInodeProbeNanos = clock.getAsLong();
  }

  public Disk getDisk() {
    return disk;
  }

  Device getDevice() {
    return device;
  }

  public FairQueue getQueue() {
    return device.queue;
  }

  public WriteLatencyMeter getLatencyMeter() {
    return latencyMeter;
  }

  /** See {@link FairQueue#submit}. */
  public void submit(EventLoop loop, WorkClass workClass, FairQueue.TaskFactory factory) {
    device.queue.submit(loop, this, workClass, factory);
  }

  /** While the volume is failed, its path may lead to other files, so an error proves nothing. */
  IOException translateError(IOException error) {
    return isFailed() && !(error instanceof RetryableIoException)
        ? new DirectoryUnavailableException(disk.getName(), error)
        : error;
  }

  /** Takes the volume out of service until it is restored. A replacement is another instance. */
  public synchronized void fail(Throwable error) {
    if (failure == null) {
      ChainFsException cause = createDiskError(disk, error);
      failure = cause;
      failureListeners.forEach(listener -> listener.accept(cause));
    }
  }

  synchronized void restore() {
    if (failure != null) {
      LOG.info("Directory {} is in service again", disk.getName());
      failure = null;
      restoreListeners.forEach(Runnable::run);
    }
  }

  public boolean isFailed() {
    return failure != null;
  }

  /** Returns why the volume is out of service, or null. */
  public @Nullable ChainFsException getFailure() {
    return failure;
  }

  /** Runs the listener on {@code loop} after each failure, including the current one. */
  public synchronized void addFailureListener(EventLoop loop, Consumer<ChainFsException> listener) {
    Consumer<ChainFsException> notifier = cause -> loop.execute(() -> listener.accept(cause));
    failureListeners.add(notifier);
    if (failure != null) {
      notifier.accept(failure);
    }
  }

  /** Runs the listener on {@code loop} each time that the volume returns to service. */
  public synchronized void addRestoreListener(EventLoop loop, Runnable listener) {
    restoreListeners.add(() -> loop.execute(listener));
  }

  public static ChainFsException createDiskError(Disk disk, Throwable error) {
    if (error instanceof ChainFsException coded) {
      return coded;
    }
    return new ChainFsException(
        error instanceof ResourceExhaustedException ? ErrorCode.NO_SPACE : ErrorCode.DISK_FAILED,
        "I/O error in directory %s: %s".formatted(disk.getName(), error),
        error);
  }

  /** Returns for how long a write has been blocked, or 0. */
  long getBlockedNanos() {
    // The time per file hides a hang in a task with many files.
    long stalledNanos = latencyMeter.getStalledNanos();
    if (stalledNanos / 1000 > Limits.HUNG_DISK_MICROS) {
      return stalledNanos;
    }
    long runningNanos = latencyMeter.getRunningNanos();
    return runningNanos > BLOCKED_WRITE_DURATION.toNanos() ? runningNanos : 0;
  }

  /** Returns whether a write is blocked, or the last finished one was. */
  boolean isSlow() {
    return getBlockedNanos() > 0
        || latencyMeter.getLastDurationNanos() > BLOCKED_WRITE_DURATION.toNanos();
  }

  void setBlocked(boolean blocked) {
    this.blocked = blocked;
  }

  /** See {@link VolumeSet#checkBlockedWrites}. */
  public boolean isBlocked() {
    return blocked;
  }

  public long getCapacityBytes() {
    return isFailed() ? 0 : device.space.capacityBytes();
  }

  /** Returns the free space beyond the reserve and the accepted bytes that no file holds yet. */
  public long getAvailableBytes() {
    return exhausted || isFailed()
        ? 0
        : Math.max(0, device.space.usableBytes() - reservedBytes - device.unwrittenBytes.get());
  }

  public ChainFsException createNoSpaceError() {
    return new ChainFsException(
        ErrorCode.NO_SPACE,
        "directory %s is full%s: usableBytes=%d, unwrittenBytes=%d, storage.reserved.size=%d"
            .formatted(
                disk.getName(),
                exhausted ? " or has no free inodes" : "",
                device.space.usableBytes(),
                device.unwrittenBytes.get(),
                reservedBytes));
  }

  public void addUnwrittenBytes(long delta) {
    device.unwrittenBytes.addAndGet(delta);
  }

  public void setSpace(Directory.Space measuredSpace) {
    device.space = measuredSpace;
  }

  /** Makes the volume count as full or as failed, until the cause has ended. */
  public void recordError(Throwable error) {
    if (error instanceof ResourceExhaustedException exhaustion) {
      recordExhaustion(exhaustion);
    } else {
      fail(error);
    }
  }

  /** Makes the volume count as full, whatever its free bytes, until files can be created again. */
  public void recordExhaustion(ResourceExhaustedException cause) {
    if (!exhausted) {
      LOG.warn("Directory {} accepts no new data: {}", disk.getName(), cause.getMessage());
    }
    exhausted = true;
  }

  /** Measures the free space in the background, unless the last measurement is recent. */
  public void refreshSpace(EventLoop loop) {
    long nowNanos = loop.nanoTime();
    if (isFailed() || nowNanos - nextSpaceCheckNanos < 0 || checkingSpace.getAndSet(true)) {
      return;
    }
    nextSpaceCheckNanos = nowNanos + RETRY_DELAY.toNanos();
    boolean probing = exhausted || nowNanos - nextInodeProbeNanos >= 0;
    if (probing) {
      nextInodeProbeNanos = nowNanos + INODE_PROBE_INTERVAL.toNanos();
    }
    disk.call(loop, Disk.Queue.READ, directory -> measureSpace(directory, probing))
        .whenComplete(
            (measuredSpace, error) -> {
              if (error == null) {
                device.space = measuredSpace;
                if (probing) {
                  exhausted = false;
                }
              } else {
                recordError(error);
              }
              checkingSpace.set(false);
            });
  }

  private Directory.Space measureSpace(Directory directory, boolean probing) throws IOException {
    if (probing) {
      // One more, so that the volume counts as full while it can create no replica file.
      synchronized (device) {
        probeInodes(directory, getReservedInodeCount() + 1);
      }
    }
    return directory.getSpace();
  }

  /**
   * Creates a file without needed content, unless that takes the inodes that a start needs. Runs on
   * an I/O thread.
   */
  public void createFileIfInodesRemain(Directory directory, String name) throws IOException {
    createFile(directory, name, getReservedInodeCount());
  }

  /** Reserves inodes for {@code logCount} logs on this volume's file system. */
  public void setLogCount(int logCount) {
    device.logCount = logCount;
  }

  private int getReservedInodeCount() {
    return MIN_FREE_INODE_COUNT * Math.max(1, device.logCount);
  }

  /** Like {@link #createFileIfInodesRemain}, but leaves only the inode of one checkpoint. */
  public void createRequiredFile(Directory directory, String name) throws IOException {
    createFile(directory, name, 1);
  }

  /** Blocks until no inode probe and no other such operation runs on this file system. */
  public <T> T runExclusively(Directory directory, Disk.Operation<T> operation) throws IOException {
    synchronized (device) {
      return operation.run(directory);
    }
  }

  private void createFile(Directory directory, String name, int freeInodeCount) throws IOException {
    synchronized (device) {
      directory.open(name, Directory.Mode.WRITE).close();
      try {
        probeInodes(directory, freeInodeCount);
      } catch (ResourceExhaustedException error) {
        directory.delete(name);
        throw error;
      }
    }
  }

  /** The JDK does not report free inodes, so the probe creates files. */
  private static void probeInodes(Directory directory, int inodeCount) throws IOException {
    int createdCount = 0;
    try {
      for (; createdCount < inodeCount; createdCount++) {
        directory.open("probe-" + createdCount, Directory.Mode.WRITE).close();
      }
    } finally {
      for (int index = 0; index < createdCount; index++) {
        directory.delete("probe-" + index);
      }
    }
  }
}
