package io.chainfs.mount;

import io.chainfs.client.FileStatus;
import io.chainfs.client.Precondition;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The renames that snapshots forbid, or that a {@linkplain CopyDetector copy} has replaced.
 * Python's {@code shutil.move} copies and deletes after any error, so that thread may delete only
 * the content that it has copied. Thread-safe. See journal/snapshots.md.
 */
final class RefusedRenames {
  /** The end of a thread is not reported, so further refusals evict the oldest. */
  private static final int MAX_RENAME_COUNT = 1024;

  /** {@code copiedByPath} has the state of each file when the thread last opened it. */
  private record Rename(int threadId, String sourcePath, Map<String, Precondition> copiedByPath) {}

  private final Deque<Rename> renames = new ArrayDeque<>();

  synchronized void recordRefusal(int threadId, FileStatus source) {
    endRename(threadId, source.path());
    if (renames.size() == MAX_RENAME_COUNT) {
      renames.removeFirst();
    }
    renames.addLast(new Rename(threadId, source.path(), new HashMap<>()));
    recordOpen(threadId, source);
  }

  synchronized boolean hasRefusal(int threadId) {
    return renames.stream().anyMatch(rename -> rename.threadId() == threadId);
  }

  synchronized boolean coversPath(int threadId, String path) {
    return findRename(threadId, path) != null;
  }

  /** {@code status} must precede the reads of the new descriptor. */
  synchronized void recordOpen(int threadId, FileStatus status) {
    Rename rename = findRename(threadId, status.path());
    if (rename != null && !status.directory()) {
      Precondition unchanged =
          new Precondition(
              status.path(), status.fileId(), false, status.length(), status.truncationCount());
      rename.copiedByPath().put(status.path(), unchanged);
    }
  }

  /**
   * Returns the condition that a file is closed and equals its copy, or null without a refusal.
   *
   * @throws ErrnoException with {@code EBUSY} if the thread has not opened the file
   */
  synchronized @Nullable Precondition takeCondition(int threadId, String path)
      throws ErrnoException {
    Rename rename = findRename(threadId, path);
    Precondition condition = rename == null ? null : rename.copiedByPath().remove(path);
    if (rename != null && condition == null) {
      throw refuseDeletion(threadId, path);
    }
    return condition;
  }

  /** Ends the move with an error. The thread can repeat the deletion if it intends the loss. */
  synchronized ErrnoException refuseDeletion(int threadId, String path) {
    renames.remove(findRename(threadId, path));
    return new ErrnoException(
        Errno.EBUSY, path + " has a writer, or has changed since its copy after a refused rename");
  }

  synchronized void endRename(int threadId, String sourcePath) {
    renames.removeIf(
        rename -> rename.threadId() == threadId && rename.sourcePath().equals(sourcePath));
  }

  private @Nullable Rename findRename(int threadId, String path) {
    return renames.stream()
        .filter(rename -> rename.threadId() == threadId)
        .filter(rename -> (path + "/").startsWith(rename.sourcePath() + "/"))
        .findFirst()
        .orElse(null);
  }
}
