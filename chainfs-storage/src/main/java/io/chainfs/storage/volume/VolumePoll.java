package io.chainfs.storage.volume;

import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DirectoryUnavailableException;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One look at the path of a failed volume, on an I/O thread. Unless it puts a volume in service, it
 * leaves no file open, so that the operator can unmount the disk.
 *
 * @param minSequence that of the volume's last marker, so that no older copy returns
 * @param accepted the empty directory that an operator has accepted in its place
 * @param nextMarker the node's current state, or before its acceptance the volume's last marker
 */
record VolumePoll(
    Disk disk,
    NodeDirectory identity,
    long minSequence,
    @Nullable NodeDirectory accepted,
    VolumeMarker nextMarker) {
  sealed interface Result {}

  /** The volume is back. A full disk takes no new marker, but must serve reads and deletions. */
  record Returned(@Nullable VolumeMarker marker) implements Result {}

  record EmptyDirectory(String fileSystemPath) implements Result {}

  record Formatted(VolumeScan scan, VolumeMarker marker) implements Result {}

  /** Throws if the path is unreadable, or has the files of another volume. */
  Result run(Directory directory) throws IOException {
    directory.unlock(VolumeScan.LOCK_NAME);
    try {
      if (holdsVolume(directory, identity, minSequence)) {
        return restoreVolume(directory);
      }
      return accepted != null && isAtLocation(directory, accepted)
          ? formatReplacement(directory, accepted)
          : requireEmpty(directory);
    } catch (IOException error) {
      directory.unlock(VolumeScan.LOCK_NAME);
      throw error;
    }
  }

  private Returned restoreVolume(Directory directory) throws IOException {
    VolumeScan.acquireDirectory(disk, directory, VolumeScan.LOCK_NAME);
    // Only the lock keeps the path from leading elsewhere unnoticed.
    if (!holdsVolume(directory, identity, minSequence)) {
      throw new DirectoryUnavailableException(disk.getName(), null);
    }
    try {
      return new Returned(nextMarker.write(directory));
    } catch (ResourceExhaustedException full) {
      return new Returned(null);
    }
  }

  private Formatted formatReplacement(Directory directory, NodeDirectory replacement)
      throws IOException {
    // An earlier attempt may have failed after it wrote the marker.
    if (!holdsVolume(directory, replacement, 0)) {
      requireEmpty(directory);
    }
    VolumeScan scan = new VolumeScan(disk).scanDirectory(directory);
    if (scan.isFailed()) {
      throw scan.getFailure().orElseThrow();
    }
    if (scan.hasReplicaFiles()
        || (scan.hasMarker() && scan.getMarker().volumeId() != replacement.getId())
        || !isAtLocation(directory, replacement)) {
      throw new DirectoryUnavailableException(disk.getName(), null);
    }
    return new Formatted(scan, nextMarker.withVolumeId(replacement.getId()).write(directory));
  }

  private EmptyDirectory requireEmpty(Directory directory) throws IOException {
    if (directory.listFilesWithoutLock().stream()
        .anyMatch(name -> name.equals(VolumeMarker.NAME) || ReplicaFileName.parse(name) != null)) {
      throw new IOException(disk.getName() + " has the files of another volume, or an older copy");
    }
    return new EmptyDirectory(directory.getLocation().fileSystemPath());
  }

  private static boolean holdsVolume(Directory directory, NodeDirectory expected, long minSequence)
      throws IOException {
    try {
      VolumeMarker stored = VolumeMarker.read(directory);
      return stored != null
          && stored.volumeId() == expected.getId()
          && stored.sequence() >= minSequence
          && isAtLocation(directory, expected);
    } catch (DirectoryUnavailableException absent) {
      return false;
    }
  }

  private static boolean isAtLocation(Directory directory, NodeDirectory expected)
      throws IOException {
    return directory.getLocation().fileSystemPath().equals(expected.getFileSystemPath());
  }
}
