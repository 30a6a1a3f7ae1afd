package io.chainfs.storage.volume;

import io.chainfs.protocol.Limits;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DirectoryUnavailableException;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directories of a node: their markers, and the return or replacement of failed ones. It
 * is confined to the loop of shard 0, except where a method says otherwise.
 */
public final class VolumeSet {
  /** The log that records which volumes the node has. */
  public interface Registry {
    /** Returns a marker with the node's current durable state. */
    VolumeMarker createMarker(long volumeId);

    void recordMarker(VolumeMarker marker);

    /**
     * Completes when the removal and all earlier records are durable.
     *
     * @param separateMount whether the successor is on one. No removed volume may then return
     *     without a declaration, because it could be that mount point.
     */
    CompletableFuture<Void> recordRemoval(long volumeId, boolean separateMount);
  }

  private static final Logger LOG = LoggerFactory.getLogger(VolumeSet.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** A volume that keeps failing stays out of service for twice as long each time, up to this. */
  private static final Duration MAX_RESTORE_DELAY = Duration.ofSeconds(16);

  private final EventLoop loop;
  private final VolumeFactory factory;
  private final StartTime startTime;
  private final List<Member> members = new ArrayList<>();
  private volatile List<Volume> volumes = List.of();

  /** Null before {@link #start} and after {@link #stop}. */
  private @Nullable Registry registry;

  public VolumeSet(
      EventLoop loop, List<VolumeScan> scans, VolumeFactory factory, StartTime startTime) {
    this.startTime = startTime;
    this.loop = loop;
    this.factory = factory;
    scans.forEach(scan -> members.add(new Member(scan)));
    publishVolumes();
  }

  /** Returns the current volume of each configured directory, in their order. Thread-safe. */
  public List<Volume> listVolumes() {
    return volumes;
  }

  /** Adds up a value of the volumes, counting each file system once. Thread-safe. */
  public long sumByDevice(ToLongFunction<Volume> value) {
    Map<Device, Long> values = new HashMap<>();
    volumes.forEach(
        volume -> values.merge(volume.getDevice(), value.applyAsLong(volume), Math::max));
    return values.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Marks the volumes whose writes are blocked, unless all are slow: refusing appends would then
   * turn an overload into failures. Fails a volume whose write hangs, unless all are blocked.
   * Thread-safe.
   *
   * @return the shortest time for which a volume has been blocked if all are slow, or 0
   */
  public long checkBlockedWrites() {
    List<Volume> current = volumes;
    if (current.size() > 1
        && current.stream()
            .anyMatch(volume -> !volume.isFailed() && volume.getBlockedNanos() == 0)) {
      current.forEach(VolumeSet::failIfHung);
    }
    List<Volume> usable = current.stream().filter(volume -> !volume.isFailed()).toList();
    boolean allSlow = usable.stream().allMatch(Volume::isSlow);
    current.forEach(
        volume ->
            volume.setBlocked(current.size() > 1 && !allSlow && volume.getBlockedNanos() > 0));
    return allSlow
        ? usable.stream()
            .mapToLong(Volume::getBlockedNanos)
            .filter(nanos -> nanos > 0)
            .min()
            .orElse(0)
        : 0;
  }

  private static void failIfHung(Volume volume) {
    long runningMicros = volume.getLatencyMeter().getOldestTaskNanos() / 1000;
    if (volume.getBlockedNanos() > 0
        && runningMicros > Limits.HUNG_DISK_MICROS
        && !volume.isFailed()) {
      volume.fail(new IOException("a write has been running for " + runningMicros / 1000 + " ms"));
    }
  }

  public Map<Long, String> getPathsByVolumeId() {
    Map<Long, String> paths = new TreeMap<>();
    members.forEach(member -> paths.put(member.volumeId, member.volume.getDisk().getName()));
    return paths;
  }

  /** Returns the durable markers. */
  public List<VolumeMarker> listMarkers() {
    return members.stream().map(member -> member.marker).filter(Objects::nonNull).toList();
  }

  /**
   * Writes the markers of new directories, and starts to watch for failures. An error fails the
   * start, because a directory without a marker cannot be recognized when it returns.
   */
  public CompletableFuture<Void> start(Registry newRegistry) {
    registry = newRegistry;
    members.forEach(Member::watchFailure);
    List<Member> unmarked = members.stream().filter(member -> member.marker == null).toList();
    return updateMarkers(unmarked::contains)
        .thenCompose(
            unused ->
                unmarked.stream()
                    .map(member -> member.volume.getFailure())
                    .filter(Objects::nonNull)
                    .findFirst()
                    .map(CompletableFuture::<Void>failedFuture)
                    .orElse(CompletableFuture.completedFuture(null)));
  }

  public void stop() {
    registry = null;
  }

  /**
   * Copies the node's durable state into every marker, after earlier updates. Never fails, and does
   * not wait for a blocked or failed volume.
   */
  public CompletableFuture<Void> updateMarkers() {
    return CompletableFuture.allOf(
        members.stream()
            .filter(member -> !member.volume.isBlocked())
            .map(member -> completeIfBlocked(member.updateMarker().copy(), member.volume))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> completeIfBlocked(CompletableFuture<Void> update, Volume volume) {
    if (volume.isBlocked() || volume.isFailed()) {
      update.complete(null);
    } else if (!update.isDone() && registry != null) {
      loop.schedule(Volume.RETRY_DELAY, () -> completeIfBlocked(update, volume));
    }
    return update;
  }

  private CompletableFuture<Void> updateMarkers(Predicate<Member> filter) {
    return CompletableFuture.allOf(
        members.stream()
            .filter(filter)
            .map(Member::updateMarker)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Like {@link #updateMarkers()}, but skips the volumes whose previous update is running. */
  public void refreshMarkers() {
    updateMarkers(member -> member.markerUpdate.isDone());
  }

  private void publishVolumes() {
    volumes = members.stream().map(member -> member.volume).toList();
  }

  private VolumeScan scanReplacement(Disk disk, Directory directory) throws IOException {
    directory.open(KnownDirectories.REPLACEMENT_FILE_NAME, Directory.Mode.READ).close();
    if (startTime.isDeclarationStale(
        disk, directory.getModificationNanos(KnownDirectories.REPLACEMENT_FILE_NAME))) {
      throw new IOException("the declaration in %s is stale".formatted(disk.getName()));
    }
    VolumeScan scan = new VolumeScan(disk).scanDirectory(directory);
    if (scan.isFailed() || scan.hasMarker() || scan.hasReplicaFiles()) {
      throw new IOException("the replacement in %s is not empty".formatted(disk.getName()));
    }
    return scan;
  }

  /** The directory is locked and has its volume's marker, but no space for a new one. */
  private static final class MarkerSpaceException extends IOException {
    private static final long serialVersionUID = 1;

    MarkerSpaceException(ResourceExhaustedException cause) {
      super(cause);
    }
  }

  private final class Member {
    private final Volume volume;
    private final long volumeId;
    private final boolean separateMount;

    /** The volumes that this one replaces, until the log has recorded that. */
    private final List<Long> replacedVolumeIds = new ArrayList<>();

    private Duration restoreDelay = Volume.RETRY_DELAY;
    private long restoreNanos;
    private @Nullable VolumeMarker marker;
    private CompletableFuture<Void> markerUpdate = CompletableFuture.completedFuture(null);

    Member(VolumeScan scan) {
      volume = factory.createVolume(scan.getDisk(), scan.getDeviceId(), scan.getSpace());
      separateMount = scan.isOnSeparateMount();
      marker = scan.hasMarker() ? scan.getMarker() : null;
      volumeId = marker == null ? loop.getRandom().nextLong(1, Long.MAX_VALUE) : marker.volumeId();
      restoreNanos = loop.nanoTime() - MAX_RESTORE_DELAY.toNanos();
    }

    CompletableFuture<Void> updateMarker() {
      markerUpdate = markerUpdate.thenCompose(unused -> writeMarker());
      return markerUpdate;
    }

    private CompletableFuture<Void> writeMarker() {
      if (registry == null || volume.isFailed()) {
        return CompletableFuture.completedFuture(null);
      }
      Registry target = registry;
      VolumeMarker next = target.createMarker(volumeId);
      WriteLatencyMeter.Sample sample = volume.getLatencyMeter().startSample(1);
      return volume
          .getDisk()
          .call(loop, Disk.Queue.WRITE, next::write)
          .handle(
              (written, error) -> {
                volume.getLatencyMeter().discardSample(sample);
                if (error == null) {
                  marker = next;
                  target.recordMarker(next);
                } else if (marker == null || !(error instanceof ResourceExhaustedException)) {
                  // A full volume can keep an earlier marker, but must not serve without one.
                  volume.fail(error);
                }
                return null;
              });
    }

    void watchFailure() {
      volume.addFailureListener(
          loop,
          cause -> {
            LOG.error(
                "A data directory is out of service until it works again: {}. To replace it, mount an empty disk and run 'touch {}/{}'",
                cause.getMessage(),
                volume.getDisk().getName(),
                KnownDirectories.REPLACEMENT_FILE_NAME);
            // The volume's writes no longer count against the other volumes of its device.
            volume.getQueue().dispatchRequests(loop);
            boolean repeated = loop.nanoTime() - restoreNanos < MAX_RESTORE_DELAY.toNanos();
            restoreDelay =
                repeated
                    ? Collections.min(List.of(restoreDelay.multipliedBy(2), MAX_RESTORE_DELAY))
                    : Volume.RETRY_DELAY;
            markerUpdate.thenRun(() -> loop.schedule(restoreDelay, this::pollDirectory));
          });
    }

    private void pollDirectory() {
      if (registry == null) {
        return;
      }
      VolumeMarker next = registry.createMarker(volumeId);
      long minSequence = marker == null ? 0 : marker.sequence();
      volume
          .getDisk()
          .call(loop, Disk.Queue.WRITE, directory -> acquireDirectory(directory, next, minSequence))
          .whenComplete(
              loop.guardCallback(
                  (replacement, error) -> {
                    // A full disk takes no new marker, but must serve reads and deletions.
                    boolean full = error instanceof MarkerSpaceException;
                    if ((error != null && !full) || registry == null) {
                      loop.schedule(POLL_INTERVAL, this::pollDirectory);
                    } else if (!full && replacement.isPresent()) {
                      replaceVolume(replacement.get(), registry);
                    } else {
                      if (!full) {
                        marker = next;
                        registry.recordMarker(next);
                      }
                      restoreNanos = loop.nanoTime();
                      volume.restore();
                      recordReturn();
                      commitReplacement(registry);
                    }
                  }));
    }

    /**
     * Locks the directory and writes {@code next} if it is this volume, or returns the scan of its
     * declared replacement. Otherwise it throws, having created no file and left none open, so that
     * the operator can unmount the disk. Runs on an I/O thread.
     */
    private Optional<VolumeScan> acquireDirectory(
        Directory directory, VolumeMarker next, long minSequence) throws IOException {
      directory.unlock(VolumeScan.LOCK_NAME);
      try {
        if (!hasOwnMarker(directory, minSequence)) {
          return Optional.of(scanReplacement(volume.getDisk(), directory));
        }
        VolumeScan.acquireDirectory(volume.getDisk(), directory, VolumeScan.LOCK_NAME);
        if (!hasOwnMarker(directory, minSequence)) {
          throw new DirectoryUnavailableException(volume.getDisk().getName(), null);
        }
        try {
          next.write(directory);
        } catch (ResourceExhaustedException error) {
          throw new MarkerSpaceException(error);
        }
        return Optional.empty();
      } catch (MarkerSpaceException acquired) {
        throw acquired;
      } catch (IOException error) {
        directory.unlock(VolumeScan.LOCK_NAME);
        throw error;
      }
    }

    private boolean hasOwnMarker(Directory directory, long minSequence) throws IOException {
      try {
        VolumeMarker stored = VolumeMarker.read(directory);
        return stored != null && stored.volumeId() == volumeId && stored.sequence() >= minSequence;
      } catch (DirectoryUnavailableException absent) {
        return false;
      }
    }

    private void replaceVolume(VolumeScan scan, Registry target) {
      Member successor = new Member(scan);
      successor.replacedVolumeIds.addAll(replacedVolumeIds);
      if (marker != null) {
        // The log does not know a volume whose first marker has failed.
        successor.replacedVolumeIds.add(volumeId);
      }
      members.set(members.indexOf(this), successor);
      successor.watchFailure();
      successor.updateMarker().thenRun(() -> successor.commitReplacement(target));
    }

    private void recordReturn() {
      if (registry != null && replacedVolumeIds.isEmpty()) {
        startTime.recordReturn(loop, volume.getDisk());
      }
    }

    /** The declaration stays until the log knows the new volume, so a crash needs no operator. */
    private void commitReplacement(Registry target) {
      if (replacedVolumeIds.isEmpty() || volume.isFailed()) {
        return;
      }
      CompletableFuture.allOf(
              replacedVolumeIds.stream()
                  .map(replacedId -> target.recordRemoval(replacedId, separateMount))
                  .toArray(CompletableFuture<?>[]::new))
          .thenCompose(
              unused ->
                  volume
                      .getDisk()
                      .call(loop, Disk.Queue.WRITE, KnownDirectories::removeDeclaration))
          .whenComplete(
              (unused, error) -> {
                if (error == null) {
                  LOG.info("Data directory {} has been replaced", volume.getDisk().getName());
                  replacedVolumeIds.clear();
                  recordReturn();
                  publishVolumes();
                } else {
                  volume.fail(error);
                }
              });
    }
  }
}
