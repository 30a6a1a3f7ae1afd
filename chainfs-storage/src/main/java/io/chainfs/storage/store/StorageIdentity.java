package io.chainfs.storage.store;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.volume.VolumeScan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that the configured directories belong to one node. The leader checks that none lacks. */
final class StorageIdentity {
  private StorageIdentity() {}

  /**
   * Returns the storage ID on which all directories agree, or 0 if none is formatted. The marker of
   * another node that never joined a cluster is discarded.
   *
   * @param journalStorageId 0 if there is no readable checkpoint
   */
  static long resolveStorageId(
      long journalStorageId, String journalDirectory, List<VolumeScan> scans)
      throws ChainFsException {
    requireReadable(scans);
    long storageId = journalStorageId;
    String source = "journal directory " + journalDirectory;
    for (VolumeScan scan :
        scans.stream().sorted(Comparator.comparing(VolumeScan::isUnused)).toList()) {
      long markerStorageId = scan.getMarker().storageId();
      String description = "data directory " + scan.getDisk().getName();
      if (storageId == 0) {
        storageId = markerStorageId;
        source = description;
      } else if (scan.isUnused() && markerStorageId != storageId) {
        scan.discardMarker();
      } else if (scan.hasMarker() && markerStorageId != storageId) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "%s has storageId=%d, but %s has storageId=%d; they belong to different storage nodes"
                .formatted(description, markerStorageId, source, storageId));
      }
    }
    for (VolumeScan scan : scans) {
      if (storageId == 0 && !scan.getSealedFiles().isEmpty()) {
        throw new ChainFsException(
            ErrorCode.DISK_FAILED,
            ("data directory %s has replica files, but no directory has a readable storage ID;"
                    + " empty it to format the node")
                .formatted(scan.getDisk().getName()));
      }
    }
    requireDistinctVolumes(scans);
    return storageId;
  }

  private static void requireReadable(List<VolumeScan> scans) throws ChainFsException {
    for (VolumeScan scan : scans) {
      if (scan.isFailed()) {
        ChainFsException failure = scan.getFailure().orElseThrow();
        throw new ChainFsException(
            failure.getCode(),
            failure.toResponse().getMessage()
                + ". Mount or repair its disk, and check that the directory exists and belongs to the node's user; or remove it from storage.data.directories",
            failure);
      }
    }
  }

  private static void requireDistinctVolumes(List<VolumeScan> scans) throws ChainFsException {
    Map<Long, String> namesByVolumeId = new HashMap<>();
    for (VolumeScan scan : scans) {
      long volumeId = scan.getMarker().volumeId();
      String otherName = namesByVolumeId.put(volumeId, scan.getDisk().getName());
      if (otherName != null && scan.hasMarker()) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "data directories %s and %s both have volumeId=%d, so one is a copy; remove the outdated one from storage.data.directories"
                .formatted(otherName, scan.getDisk().getName(), volumeId));
      }
    }
  }
}
