package io.chainfs.storage.disk;

import java.io.IOException;
import java.util.List;

/**
 * Blocking, thread-safe access to a flat directory. Creations, renames and deletions become durable
 * in any order, at the latest in {@link #sync}.
 *
 * <p>While the directory is unlocked, or its path leads to a bare mount point, no change or sync
 * succeeds and no file is reported absent: the error is {@link DirectoryUnavailableException}.
 */
public interface Directory {
  /** How a file is opened. */
  enum Mode {
    READ,
    /** Like {@link #READ}, but bypasses the page cache and its read-ahead where it can. */
    READ_UNCACHED,
    /** Creates the file if it is absent. Writes are durable after {@link DiskFile#sync}. */
    WRITE,
    /** Like {@link #WRITE}, for a file that grows in many steps until it is renamed or deleted. */
    APPEND,
    /**
     * Like {@link #APPEND}, but bypasses the page cache where the file system can. The position and
     * total length of each write are multiples of {@link Disk#PAGE_BYTES}.
     */
    APPEND_UNCACHED,
    /**
     * Each write to the existing file is durable when it returns. Its position, length and buffer
     * address are multiples of {@link Disk#PAGE_BYTES}.
     */
    SYNCHRONOUS;

    public boolean isReadOnly() {
      return this == READ || this == READ_UNCACHED;
    }
  }

  /** The size of the file system, and the part that this process can still allocate. */
  record Space(long capacityBytes, long usableBytes) {}

  /**
   * Where the directory is stored.
   *
   * @param deviceId equal for the directories of one file system
   * @param fileSystemPath the path within that file system, which differs between a mounted disk
   *     and its bare mount point
   * @param separateMount whether the file system is not that of the root directory
   */
  record Location(String deviceId, String fileSystemPath, boolean separateMount) {}

  /**
   * Creates the directory if it is absent and locks the named file until {@link Disk#close}.
   * Precedes all other calls, except those that open a file for reading.
   *
   * @return false if the lock has another holder
   */
  boolean tryLock(String name) throws IOException;

  /** Releases the named lock, if it is held, and closes all retained files. */
  void unlock(String name) throws IOException;

  /** Needs no lock. For an absent directory, returns where it would be created. */
  Location getLocation() throws IOException;

  /**
   * @throws java.nio.file.NoSuchFileException if the file is absent and the mode does not create it
   */
  DiskFile open(String name, Mode mode) throws IOException;

  List<String> listFiles() throws IOException;

  /** Lists whatever the path leads to now, which is nothing if it is absent. Needs no lock. */
  List<String> listFilesWithoutLock() throws IOException;

  /** Atomically replaces {@code target}. */
  void rename(String source, String target) throws IOException;

  /** Has no effect if the file is absent. */
  void delete(String name) throws IOException;

  /**
   * Like {@link #delete}, but may leave the file's space to {@link #freeSpace} or {@link #unlock}.
   * Until then, a reader that has the file open may see it shrink.
   */
  default void unlink(String name) throws IOException {
    delete(name);
  }

  /** Frees about {@code maxBytes} of the unlinked files. Returns whether any remain. */
  default boolean freeSpace(long maxBytes) throws IOException {
    return false;
  }

  void sync() throws IOException;

  Space getSpace() throws IOException;
}
