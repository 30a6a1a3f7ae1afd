package io.chainfs.mount;

import io.chainfs.client.FileStatus;
import io.chainfs.client.Precondition;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Stands in for a disabled trash. A move by copying reads a file and then deletes it, so a
 * permanent deletion is refused once if the file has changed since this mount's last open for
 * reading, or since any within an hour. After a failed rename, which {@code shutil.move} answers
 * with a copy, the first open counts, and a file that was not opened is refused too. Thread-safe.
 * See journal/bugs/mount-deletion-loses-log.md.
 */
final class DeletionGuard {
  private static final int MAX_ENTRY_COUNT = 65_536;
  private static final long MAX_MOVE_NANOS = TimeUnit.HOURS.toNanos(1);

  /** The content of a file at an open for reading. */
  record Version(long length, long truncationCount) {}

  /** Until {@code protectedNanos}, an earlier open with another version may belong to a move. */
  private record Read(Version version, long sequence, long timeNanos, long protectedNanos) {}

  private final Map<Long, Read> readsByFileId = new LinkedHashMap<>();
  private final Map<Long, Long> moveSequencesByFileId = new LinkedHashMap<>();
  private long lastSequence;

  /** {@code pathIds} has the file's ID, and then those of its ancestors. */
  synchronized void recordRead(List<Long> pathIds, Version version) {
    Read previous = readsByFileId.get(pathIds.get(0));
    long moveSequence = findMoveSequence(pathIds);
    if (moveSequence == 0 || previous == null || previous.sequence() < moveSequence) {
      long nowNanos = System.nanoTime();
      long protectedNanos = nowNanos;
      if (previous != null) {
        protectedNanos =
            previous.version().equals(version)
                ? previous.protectedNanos()
                : previous.timeNanos() + MAX_MOVE_NANOS;
      }
      putEntry(
          readsByFileId,
          pathIds.get(0),
          new Read(version, ++lastSequence, nowNanos, protectedNanos));
    }
  }

  /** Records a rename that has failed, or that the kernel may fail without sending it. */
  synchronized void recordFailedMove(long fileId) {
    putEntry(moveSequencesByFileId, fileId, ++lastSequence);
  }

  /**
   * Returns the condition under which the closed file can be deleted permanently.
   *
   * @throws ErrnoException with {@code EBUSY} if it may have bytes that its copy lacks. A repeated
   *     call succeeds.
   */
  synchronized Precondition checkDeletion(List<Long> pathIds, FileStatus file)
      throws ErrnoException {
    Read read = readsByFileId.get(file.fileId());
    long moveSequence = findMoveSequence(pathIds);
    boolean copied =
        read == null
            ? moveSequence == 0
            : read.sequence() > moveSequence
                && System.nanoTime() - read.protectedNanos() >= 0
                && read.version().equals(new Version(file.length(), file.truncationCount()));
    if (!copied && file.length() > 0) {
      readsByFileId.remove(file.fileId());
      pathIds.forEach(moveSequencesByFileId::remove);
      throw new ErrnoException(
          Errno.EBUSY,
          file.path() + " may have bytes that its copy lacks, and trash.retention is 0");
    }
    return new Precondition(
        file.path(), file.fileId(), false, file.length(), file.truncationCount());
  }

  /** Returns that of the latest failed move of the file or an ancestor, or 0. */
  private long findMoveSequence(List<Long> pathIds) {
    return pathIds.stream()
        .mapToLong(id -> moveSequencesByFileId.getOrDefault(id, 0L))
        .max()
        .orElse(0);
  }

  private static <V> void putEntry(Map<Long, V> entries, long fileId, V value) {
    entries.remove(fileId);
    entries.put(fileId, value);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
