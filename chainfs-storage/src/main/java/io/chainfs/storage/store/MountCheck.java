package io.chainfs.storage.store;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.log.LogReplay;
import io.chainfs.storage.replica.ReplayedState;
import io.chainfs.storage.volume.KnownDirectories;
import io.chainfs.storage.volume.VolumeScan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides from the log of shard 0 and the markers whether a directory may be a bare mount point.
 */
record MountCheck(
    String journalName,
    JournalScan journal,
    LogReplay replay,
    ReplayedState state,
    List<VolumeScan> scans) {
  /**
   * What the stores keep from the check.
   *
   * @param mayHideJournal see {@link io.chainfs.storage.volume.VolumeMarker}
   */
  record Result(
      Set<Long> replacedVolumeIds,
      boolean mayHideJournal,
      String journalFileSystem,
      List<String> mountedDirectories,
      List<String> declaredDirectories) {}

  /** Returns whether the journal is that of a refused start, beside the data of the real node. */
  boolean isJournalAbandoned() {
    return replay.getLossReason().isEmpty()
        && state.getNodeState().clusterId().isEmpty()
        && scans.stream()
            .anyMatch(
                scan ->
                    !scan.getMarker().clusterId().isEmpty()
                        && scan.getMarker().storageId() != replay.getStorageId());
  }

  /** Returns the storage ID, or 0 if the node is new. */
  long checkDirectories(List<String> removedVolumeIds) throws ChainFsException {
    boolean abandoned = isJournalAbandoned();
    long storageId =
        KnownDirectories.resolveStorageId(
            abandoned ? 0 : replay.getStorageId(), journalName, scans);
    if (storageId == 0) {
      return 0;
    }
    if (!journal.isDeclaredReplaced()) {
      if (abandoned || !journal.hasJournalFiles()) {
        throw KnownDirectories.createMissingJournalError(journalName, storageId);
      }
      if (isJournalSuperseded()) {
        checkSupersededJournal();
      }
    }
    if (replay.getLossReason().isPresent()) {
      requireDeclaredDataDirectories(replay.getLossReason().get());
    }
    VolumePaths paths = new VolumePaths(journal.fileNames());
    KnownDirectories.checkVolumes(
        state.getVolumeIds(),
        replay.getLossReason().isEmpty() && !isJournalSuperseded(),
        scans.stream()
            .map(
                scan ->
                    new KnownDirectories.DataDirectory(
                        scan.getDisk().getName(),
                        scan.getMarker().volumeId(),
                        scan.isDeclaredReplaced() || isMounted(scan)))
            .toList(),
        removedVolumeIds,
        volumeId -> paths.mayHaveMountPoint(volumeId, scans));
    requireCurrentDataDirectories();
    return storageId;
  }

  /**
   * Only the journal records which markers are current, and a mount point may hold an earlier one.
   * The journal's own directory is checked against the markers instead.
   */
  private void requireDeclaredDataDirectories(String lossReason) throws ChainFsException {
    String replacementFiles = formatMissingDeclarations(scan -> true);
    if (!replacementFiles.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.DISK_FAILED,
          ("the journal in %s is lost (%s), so a data directory cannot be distinguished from its"
                  + " bare mount point. Mount its disk. If all data disks are mounted, run"
                  + " 'touch %s', which keeps their replicas")
              .formatted(journalName, lossReason, replacementFiles));
    }
  }

  /** A mount point may hold the original of the files that were copied onto its disk. */
  private void requireCurrentDataDirectories() throws ChainFsException {
    String replacementFiles = formatMissingDeclarations(this::isRolledBack);
    if (!replacementFiles.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.DISK_FAILED,
          ("a data directory of this node is older than the journal in %s records, so it may be a"
                  + " bare mount point. Mount its disks. If all data disks are mounted, run"
                  + " 'touch %s', which keeps their replicas")
              .formatted(journalName, replacementFiles));
    }
  }

  boolean isRolledBack(VolumeScan scan) {
    return scan.getMarker().sequence() < state.getVolumeSequence(scan.getMarker().volumeId());
  }

  private String formatMissingDeclarations(Predicate<VolumeScan> filter) {
    return scans.stream()
        .filter(filter)
        .filter(scan -> !scan.isDeclaredReplaced() && !isJournalDirectory(scan))
        .map(scan -> scan.getDisk().getName() + "/" + KnownDirectories.REPLACEMENT_FILE_NAME)
        .collect(Collectors.joining(" "));
  }

  Result createResult() {
    return new Result(
        listReplacedVolumes(),
        journal.isOnSeparateMount()
            && (journal.isDeclaredReplaced() || journal.hasUsedDeclaration()),
        // After a reboot without the disk, another file system can have its device number.
        journal.deviceId() + "/" + journal.space().capacityBytes(),
        listDirectories(journal.isOnSeparateMount(), VolumeScan::isOnSeparateMount),
        listDirectories(journal.isDeclaredReplaced(), VolumeScan::isDeclaredReplaced));
  }

  private List<String> listDirectories(boolean includeJournal, Predicate<VolumeScan> filter) {
    return Stream.concat(
            includeJournal ? Stream.of(journalName) : Stream.<String>empty(),
            scans.stream().filter(filter).map(scan -> scan.getDisk().getName()))
        .distinct()
        .toList();
  }

  /**
   * Returns the absent volumes that may return without a declaration. If a volume has returned now,
   * those that vanished with it are hidden by its mount, and are not among them. Any of them could
   * be the mount point of a new volume on a separate mount.
   */
  private Set<Long> listReplacedVolumes() {
    if (scans.stream().anyMatch(scan -> scan.isOnSeparateMount() && isNewVolume(scan))) {
      return Set.of();
    }
    Set<Long> volumeIds = new TreeSet<>(state.getReplacedVolumeIds());
    List<Long> presentIds =
        scans.stream()
            .filter(VolumeScan::hasMarker)
            .map(scan -> scan.getMarker().volumeId())
            .toList();
    if (state.getVolumeIds().containsAll(presentIds)) {
      volumeIds.addAll(state.getVolumeIds());
    }
    presentIds.forEach(volumeIds::remove);
    return volumeIds;
  }

  private boolean isNewVolume(VolumeScan scan) {
    long volumeId = scan.getMarker().volumeId();
    return !state.getVolumeIds().contains(volumeId)
        && !state.getReplacedVolumeIds().contains(volumeId);
  }

  private boolean isJournalSuperseded() {
    return scans.stream().anyMatch(this::isNewerThanJournal);
  }

  private boolean isNewerThanJournal(VolumeScan scan) {
    return scan.getMarker().sequence() > replay.getSequence();
  }

  private boolean isJournalDirectory(VolumeScan scan) {
    return scan.getDisk().getName().equals(journalName);
  }

  private boolean isMounted(VolumeScan scan) {
    if (isJournalDirectory(scan)) {
      return true;
    }
    if (!scan.hasMarker()) {
      // A directory with the node's other files has lost only its marker.
      return scan.hasReplicaFiles();
    }
    return state.getReplacedVolumeIds().contains(scan.getMarker().volumeId())
        && !scan.hasUsedDeclaration();
  }

  private void checkSupersededJournal() throws ChainFsException {
    for (VolumeScan scan : scans) {
      if (scan.hasJournal() && !isJournalDirectory(scan)) {
        throw createSupersededJournalError(scan.getDisk().getName() + " has another journal");
      }
    }
    boolean mayBeHidden = scans.stream().anyMatch(scan -> scan.getMarker().mayHideJournal());
    if (journal.hasUsedDeclaration() || mayBeHidden) {
      throw createSupersededJournalError("it may have been created in a bare mount point");
    }
  }

  private ChainFsException createSupersededJournalError(String reason) {
    return new ChainFsException(
        ErrorCode.DISK_FAILED,
        ("the journal in %s is damaged or older than the data directories, and %s. Mount its disk or"
                + " correct storage.journal.directory. To use this journal, run 'touch %s/%s'")
            .formatted(journalName, reason, journalName, KnownDirectories.REPLACEMENT_FILE_NAME));
  }
}
