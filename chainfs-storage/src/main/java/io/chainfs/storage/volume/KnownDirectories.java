package io.chainfs.storage.volume;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Refuses a start without one of the node's directories. An unmounted disk looks like an empty one,
 * and starting without it would invalidate replicas that are intact.
 */
public final class KnownDirectories {
  /**
   * The operator creates this file to declare that its directory replaces a lost one. The node
   * removes it, so a declaration cannot cover a later mistake.
   */
  public static final String REPLACEMENT_FILE_NAME = "replaced";

  /** Every journal has this file. */
  public static final String CHECKPOINT_FILE_NAME = "checkpoint";

  /** What a used declaration becomes. Its directory may have been a bare mount point. */
  public static final String USED_DECLARATION_FILE_NAME = "declared";

  /**
   * A configured data directory.
   *
   * @param volumeId 0 if it has no readable marker
   * @param declaredReplaced also true if its files show that it is mounted
   */
  public record DataDirectory(String name, long volumeId, boolean declaredReplaced) {}

  private KnownDirectories() {}

  /**
   * Returns the storage ID on which all directories agree, or 0 if none is formatted. The marker of
   * another node that never joined a cluster is discarded.
   *
   * @param journalStorageId 0 if there is no readable checkpoint
   */
  public static long resolveStorageId(
      long journalStorageId, String journalDirectory, List<VolumeScan> scans)
      throws ChainFsException {
    for (VolumeScan scan : scans) {
      if (scan.isFailed()) {
        // Without its marker, a later start could not tell it from a bare mount point.
        ChainFsException failure = scan.getFailure().orElseThrow();
        throw new ChainFsException(
            failure.getCode(),
            failure.toResponse().getMessage()
                + ". Repair its disk, or remove it from storage.data.directories",
            failure);
      }
    }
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
    return storageId;
  }

  /** Returns the refusal for an empty journal directory beside a formatted data directory. */
  public static ChainFsException createMissingJournalError(String name, long storageId) {
    return new ChainFsException(
        ErrorCode.DISK_FAILED,
        ("the journal of storageId=%d is not in %s. Mount its disk or correct"
                + " storage.journal.directory. If the disk is permanently lost, run 'touch %s/%s'")
            .formatted(storageId, name, name, REPLACEMENT_FILE_NAME));
  }

  /**
   * Throws unless every volume that the journal records is present, replaced or removed. While one
   * is or may be absent, each unknown directory could be its mount point, and needs a declaration.
   *
   * @param journalCurrent false if the node may have volumes beyond {@code knownVolumeIds}
   * @param removedVolumeIds the value of {@code storage.removed.volumes}
   * @param mayHaveMountPoint false for a volume whose known paths have all left the configuration
   */
  public static void checkVolumes(
      Collection<Long> knownVolumeIds,
      boolean journalCurrent,
      List<DataDirectory> directories,
      List<String> removedVolumeIds,
      Predicate<Long> mayHaveMountPoint)
      throws ChainFsException {
    Map<Long, String> namesByVolumeId = new HashMap<>();
    for (DataDirectory directory : directories) {
      String otherName = namesByVolumeId.put(directory.volumeId, directory.name);
      if (otherName != null && directory.volumeId != 0) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "data directories %s and %s both have volumeId=%d, so one is a copy; remove the outdated one from storage.data.directories"
                .formatted(otherName, directory.name, directory.volumeId));
      }
    }
    Set<Long> missingIds = new TreeSet<>(knownVolumeIds);
    directories.forEach(directory -> missingIds.remove(directory.volumeId));
    boolean noMountPoint = journalCurrent && missingIds.stream().noneMatch(mayHaveMountPoint);
    missingIds.removeIf(volumeId -> removedVolumeIds.contains(volumeId.toString()));
    List<DataDirectory> unmarked =
        directories.stream()
            .filter(directory -> !knownVolumeIds.contains(directory.volumeId))
            .toList();
    String replacementFiles =
        unmarked.stream()
            .filter(directory -> !directory.declaredReplaced)
            .map(directory -> directory.name + "/" + REPLACEMENT_FILE_NAME)
            .collect(Collectors.joining(" "));
    if ((noMountPoint && missingIds.isEmpty())
        || (replacementFiles.isEmpty() && missingIds.size() <= unmarked.size())) {
      return;
    }
    if (missingIds.isEmpty()) {
      throw new ChainFsException(
          ErrorCode.DISK_FAILED,
          ("an unknown data directory may be a bare mount point. Mount its disk or remove it from"
                  + " storage.data.directories. If its disk is mounted, run 'touch %s'")
              .formatted(replacementFiles));
    }
    String idList = missingIds.stream().map(Object::toString).collect(Collectors.joining(","));
    throw new ChainFsException(
        ErrorCode.DISK_FAILED,
        ("no data directory has a readable marker with volumeId=%s. Mount its disk or correct"
                + " storage.data.directories.%s To continue without it permanently, remove it"
                + " there and set storage.removed.volumes=%s")
            .formatted(
                idList,
                replacementFiles.isEmpty()
                    ? ""
                    : " If the disk was replaced, run 'touch %s'. Do the same if the mounted disk is an earlier disk of this node."
                        .formatted(replacementFiles),
                idList));
  }

  /** Like {@link #removeDeclaration}, but leaves no used declaration. */
  public static Directory deleteDeclaration(Directory directory) throws IOException {
    directory.delete(REPLACEMENT_FILE_NAME);
    directory.sync();
    return directory;
  }

  /** Blocks until the operator's file is durably renamed, if it exists. */
  public static Directory removeDeclaration(Directory directory) throws IOException {
    try {
      directory.rename(REPLACEMENT_FILE_NAME, USED_DECLARATION_FILE_NAME);
    } catch (NoSuchFileException renamed) {
      // An earlier attempt has failed after its rename.
    }
    directory.sync();
    return directory;
  }
}
