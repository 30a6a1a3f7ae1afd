package io.chainfs.storage.volume;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.storage.disk.Directory;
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

    /** Until then, a new marker in a copy would make the real directory look rolled back. */
    boolean areDirectoriesAccepted();

    void recordRemoval(long volumeId);
  }

  private static final Logger LOG = LoggerFactory.getLogger(VolumeSet.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** A volume that keeps failing stays out of service for twice as long each time, up to this. */
  private static final Duration MAX_RESTORE_DELAY = Duration.ofSeconds(16);

  private final EventLoop loop;
  private final VolumeFactory factory;
  private final List<Member> members = new ArrayList<>();
  private volatile List<Volume> volumes = List.of();

  /** Null before {@link #start} and after {@link #stop}. */
  private @Nullable Registry registry;

  /**
   * @param rolledBackScans get new volume IDs, like empty directories. Replicas will move there
   *     from the journal, so the newer image must not be able to return in their place unnoticed.
   */
  public VolumeSet(
      EventLoop loop,
      List<VolumeScan> scans,
      List<VolumeScan> rolledBackScans,
      VolumeFactory factory) {
    this.loop = loop;
    this.factory = factory;
    for (VolumeScan scan : scans) {
      boolean current = scan.hasMarker() && !rolledBackScans.contains(scan);
      members.add(new Member(scan, current ? scan.getMarker() : null));
    }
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

  /** A proposal is an empty directory at the path of a failed volume, until it is accepted. */
  public List<NodeDirectory> listDirectories(boolean includeProposals) {
    return members.stream()
        .map(
            member ->
                member.proposal != null && (includeProposals || member.proposalAccepted)
                    ? member.proposal
                    : member.identity)
        .toList();
  }

  /** The next poll formats each proposal that is among {@code directories}. */
  public void acceptReplacements(List<NodeDirectory> directories) {
    members.stream()
        .filter(member -> member.proposal != null && directories.contains(member.proposal))
        .forEach(member -> member.proposalAccepted = true);
  }

  /** Returns the paths that are outside the root file system. */
  public List<String> listMountedPaths() {
    return members.stream()
        .filter(member -> member.separateMount)
        .map(member -> member.identity.getPath())
        .toList();
  }

  /** Returns the durable markers. */
  public List<VolumeMarker> listMarkers() {
    return members.stream().map(member -> member.marker).filter(Objects::nonNull).toList();
  }

  /** Starts to watch for failures. */
  public void start(Registry newRegistry) {
    registry = newRegistry;
    members.forEach(Member::watchFailure);
  }

  public boolean hasUnformattedVolume() {
    return members.stream().anyMatch(member -> member.marker == null);
  }

  /** Returns the failure of a volume without a marker. Such a volume never returns to service. */
  public Optional<ChainFsException> findFormatError() {
    return members.stream()
        .filter(member -> member.marker == null)
        .map(member -> member.volume.getFailure())
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Writes the markers of new directories, or fails with {@link #findFormatError}. */
  public CompletableFuture<Void> formatVolumes() {
    return updateMarkers(member -> member.marker == null)
        .thenCompose(
            unused ->
                findFormatError()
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

  /** Like {@link #updateMarkers()}, but formats nothing, and skips updates that are running. */
  public void refreshMarkers() {
    updateMarkers(member -> member.marker != null && member.markerUpdate.isDone());
  }

  private void publishVolumes() {
    volumes = members.stream().map(member -> member.volume).toList();
  }

  private final class Member {
    private final Volume volume;
    private final NodeDirectory identity;
    private final boolean separateMount;

    private Duration restoreDelay = Volume.RETRY_DELAY;
    private long restoreNanos;
    private @Nullable VolumeMarker marker;
    private CompletableFuture<Void> markerUpdate = CompletableFuture.completedFuture(null);
    private @Nullable NodeDirectory proposal;
    private boolean proposalAccepted;

    Member(VolumeScan scan, @Nullable VolumeMarker marker) {
      Directory.Location location = scan.getLocation();
      volume = factory.createVolume(scan.getDisk(), location.deviceId(), scan.getSpace());
      separateMount = location.separateMount();
      this.marker = marker;
      identity =
          NodeDirectory.newBuilder()
              .setPath(scan.getDisk().getName())
              .setFileSystemPath(location.fileSystemPath())
              .setId(marker == null ? createVolumeId() : marker.volumeId())
              .build();
      restoreNanos = loop.nanoTime() - MAX_RESTORE_DELAY.toNanos();
    }

    private long createVolumeId() {
      return loop.getRandom().nextLong(1, Long.MAX_VALUE);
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
      VolumeMarker next = target.createMarker(identity.getId());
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
                "A data directory is out of service until it works again: {}. To replace it, mount an empty disk and run 'chainfs admin accept-directories NODE'",
                cause.getMessage());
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
      if (registry == null || marker == null) {
        return;
      }
      NodeDirectory accepted = proposalAccepted ? proposal : null;
      VolumeMarker nextMarker =
          accepted != null || registry.areDirectoriesAccepted()
              ? registry.createMarker(identity.getId())
              : marker;
      VolumePoll poll =
          new VolumePoll(volume.getDisk(), identity, marker.sequence(), accepted, nextMarker);
      volume
          .getDisk()
          .call(loop, Disk.Queue.WRITE, poll::run)
          .whenComplete(
              loop.guardCallback(
                  (result, error) -> {
                    if (error != null && accepted != null) {
                      LOG.warn(
                          "Cannot format the accepted directory {}: {}",
                          accepted.getPath(),
                          error.toString());
                    }
                    applyPollResult(result);
                  }));
    }

    private void applyPollResult(VolumePoll.@Nullable Result result) {
      if (registry == null) {
        return;
      }
      if (result instanceof VolumePoll.Returned returned) {
        if (returned.marker() != null) {
          marker = returned.marker();
          registry.recordMarker(returned.marker());
        }
        setProposal(null);
        restoreNanos = loop.nanoTime();
        volume.restore();
      } else if (result instanceof VolumePoll.Formatted formatted) {
        Member successor = new Member(formatted.scan(), formatted.marker());
        members.set(members.indexOf(this), successor);
        registry.recordMarker(formatted.marker());
        registry.recordRemoval(identity.getId());
        successor.watchFailure();
        publishVolumes();
        LOG.info("Data directory {} has been replaced", identity.getPath());
      } else {
        if (result instanceof VolumePoll.EmptyDirectory empty) {
          if (proposal == null || !proposal.getFileSystemPath().equals(empty.fileSystemPath())) {
            setProposal(
                identity.toBuilder()
                    .setFileSystemPath(empty.fileSystemPath())
                    .setId(createVolumeId())
                    .build());
          }
        } else if (!proposalAccepted) {
          setProposal(null);
        }
        loop.schedule(POLL_INTERVAL, this::pollDirectory);
      }
    }

    private void setProposal(@Nullable NodeDirectory directory) {
      proposal = directory;
      proposalAccepted = false;
    }
  }
}
