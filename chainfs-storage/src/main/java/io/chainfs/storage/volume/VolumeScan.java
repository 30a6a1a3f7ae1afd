package io.chainfs.storage.volume;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a data directory contains at start. Sealed files are listed, but not opened. */
public final class VolumeScan {
  /** Precedes the name of a replica file while it is copied from another volume. */
  public static final String PARTIAL_COPY_PREFIX = "partial-";

  static final String LOCK_NAME = "volume.lock";

  private static final VolumeMarker NO_MARKER = new VolumeMarker(0, 0, 0, 0, "", false);

  /** The file of a replica that is not finalized. */
  public record OpenFile(ReplicaFileName name, long size) {}

  private final Disk disk;
  private final List<ReplicaFileName> sealedFiles = new ArrayList<>();
  private final List<OpenFile> openFiles = new ArrayList<>();
  private VolumeMarker marker = NO_MARKER;
  private Directory.Space space = new Directory.Space(0, 0);
  private @Nullable ChainFsException failure;
  private Directory.Location location = new Directory.Location("", "", false);

  public VolumeScan(Disk disk) {
    this.disk = disk;
  }

  /** Locks a directory, and makes durable the entries that a killed process has left unsynced. */
  public static void acquireDirectory(Disk disk, Directory directory, String lockName)
      throws IOException {
    if (!directory.tryLock(lockName)) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "directory %s is in use by another storage node, or is configured twice"
              .formatted(disk.getName()));
    }
    directory.sync();
  }

  /** Runs on an I/O thread. An I/O error becomes {@link #getFailure}. */
  public VolumeScan scanDirectory(Directory directory) throws ChainFsException {
    try {
      acquireDirectory(disk, directory, LOCK_NAME);
      VolumeMarker storedMarker = VolumeMarker.read(directory);
      marker = storedMarker == null ? NO_MARKER : storedMarker;
      List<String> fileNames = directory.listFiles();
      ObsoleteFiles.deleteFiles(disk, directory, fileNames);
      for (String fileName : fileNames) {
        ReplicaFileName name = ReplicaFileName.parse(fileName);
        if (name != null && name.isSealed()) {
          sealedFiles.add(name);
        } else if (name != null) {
          try (DiskFile file = directory.open(fileName, Directory.Mode.READ)) {
            openFiles.add(new OpenFile(name, file.getSize()));
          }
        } else if (isPartialCopy(fileName)) {
          directory.delete(fileName);
        }
      }
      location = directory.getLocation();
      space = directory.getSpace();
      sealedFiles.sort(Comparator.comparingLong(ReplicaFileName::replicaId));
    } catch (ChainFsException refusal) {
      throw refusal;
    } catch (IOException error) {
      failure = Volume.createDiskError(disk, error);
    }
    return this;
  }

  private static boolean isPartialCopy(String fileName) {
    return fileName.startsWith(PARTIAL_COPY_PREFIX)
        && ReplicaFileName.parse(fileName.substring(PARTIAL_COPY_PREFIX.length())) != null;
  }

  public Disk getDisk() {
    return disk;
  }

  public Directory.Location getLocation() {
    return location;
  }

  /** Returns whether no node that joined a cluster has left a marker or a replica here. */
  public boolean isUnused() {
    return marker.clusterId().isEmpty() && !hasReplicaFiles();
  }

  public void discardMarker() {
    marker = NO_MARKER;
  }

  public boolean hasReplicaFiles() {
    return !sealedFiles.isEmpty() || !openFiles.isEmpty();
  }

  public boolean hasMarker() {
    return !marker.equals(NO_MARKER);
  }

  /** Returns a marker with zero and empty fields if the directory has none. */
  public VolumeMarker getMarker() {
    return marker;
  }

  public Directory.Space getSpace() {
    return space;
  }

  public List<ReplicaFileName> getSealedFiles() {
    return sealedFiles;
  }

  public List<OpenFile> getOpenFiles() {
    return openFiles;
  }

  public boolean isFailed() {
    return failure != null;
  }

  public Optional<ChainFsException> getFailure() {
    return Optional.ofNullable(failure);
  }
}
