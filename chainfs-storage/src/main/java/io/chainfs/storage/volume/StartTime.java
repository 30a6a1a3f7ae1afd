package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of the node's latest start that left no declaration pending, or of a later return of a
 * directory to service. A mount has hidden any older declaration from the node, so it is stale. All
 * times are file modification times.
 */
public final class StartTime {
  private static final Logger LOG = LoggerFactory.getLogger(StartTime.class);

  private final List<Disk> disks;
  private final AtomicLong timeNanos = new AtomicLong();

  /** While the node runs, one directory's return does not outdate another's declaration. */
  private final Map<Disk, Long> timeNanosByDisk = new ConcurrentHashMap<>();

  private boolean started;

  public StartTime(List<Disk> disks) {
    this.disks = disks;
  }

  public long getNanos() {
    return timeNanos.get();
  }

  public void advanceTo(long recordedNanos) {
    advanceTo(recordedNanos, disks);
  }

  private void advanceTo(long recordedNanos, List<Disk> startedDisks) {
    timeNanos.accumulateAndGet(recordedNanos, Math::max);
    startedDisks.forEach(disk -> timeNanosByDisk.merge(disk, recordedNanos, Math::max));
  }

  /** Logs a warning if the result is true. Thread-safe. */
  public boolean isDeclarationStale(Disk disk, long declarationNanos) {
    long startNanos = timeNanosByDisk.getOrDefault(disk, 0L);
    boolean stale = declarationNanos < startNanos;
    if (stale) {
      LOG.warn(
          "Ignoring {}/{}: it is older than the node's last start or the directory's last return, at epochSecond={}",
          disk.getName(),
          KnownDirectories.REPLACEMENT_FILE_NAME,
          startNanos / 1_000_000_000);
    }
    return stale;
  }

  /** Records the current time in each directory. Never fails, so a node with a full disk starts. */
  public CompletableFuture<Void> recordStart(EventLoop loop) {
    started = true;
    return CompletableFuture.allOf(
        disks.stream()
            .map(disk -> recordStart(loop, disk, disks))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> recordStart(EventLoop loop, Disk disk, List<Disk> startedDisks) {
    return disk.call(loop, Disk.Queue.WRITE, Directory::recordStartTime)
        .thenAccept(recordedNanos -> advanceTo(recordedNanos, startedDisks))
        .exceptionally(
            error -> {
              LOG.warn("Cannot record the start time in {}: {}", disk.getName(), error.toString());
              return null;
            });
  }

  /**
   * Records that {@code returnedDisk} is in service again. Has no effect before {@link
   * #recordStart(EventLoop)}, because a restart still needs the pending declarations.
   */
  public void recordReturn(EventLoop loop, Disk returnedDisk) {
    if (started) {
      disks.forEach(disk -> recordStart(loop, disk, List.of(returnedDisk)));
    }
  }
}
