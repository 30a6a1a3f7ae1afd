package io.chainfs.cli.sync;

import io.chainfs.client.FileStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The copies whose paths have left the source. A concat may have moved their originals' bytes to
 * another file, so each stays until the mirror has the source's earlier changes. Thread-safe.
 */
final class DeferredDeletions {
  /** The path of {@code copyId} was absent from the source before {@code absenceNanos}. */
  private record Deletion(long copyId, long absenceNanos, long changeNanos, boolean released) {}

  private final Map<String, Deletion> deletionsByPath = new HashMap<>();

  /** Returns whether {@code copy} may be deleted now. Otherwise, a later job repeats this call. */
  synchronized boolean requestDeletion(String path, FileStatus copy, long changeNanos) {
    long absenceNanos = System.nanoTime();
    Deletion previous = deletionsByPath.get(path);
    if (previous != null && previous.copyId() == copy.fileId()) {
      if (previous.released()) {
        return true;
      }
      absenceNanos = previous.absenceNanos();
    }
    long oldestNanos = Math.min(changeNanos, getChangeNanos(path));
    deletionsByPath.put(
        path, new Deletion(copy.fileId(), absenceNanos, oldestNanos, /* released= */ false));
    return false;
  }

  synchronized long getChangeNanos(String path) {
    Deletion deletion = deletionsByPath.get(path);
    return deletion == null ? Job.NO_CHANGE : deletion.changeNanos();
  }

  synchronized void removeDeletion(String path) {
    deletionsByPath.remove(path);
  }

  /** Returns the jobs of the deletions that were requested before {@code copiedNanos}. */
  synchronized List<Job> releaseDeletions(long copiedNanos) {
    List<Job> jobs = new ArrayList<>();
    deletionsByPath.replaceAll(
        (path, deletion) -> {
          if (deletion.released() || deletion.absenceNanos() >= copiedNanos) {
            return deletion;
          }
          jobs.add(new Job(path, Job.Pool.SCAN, deletion.changeNanos()));
          return new Deletion(
              deletion.copyId(),
              deletion.absenceNanos(),
              deletion.changeNanos(),
              /* released= */ true);
        });
    return jobs;
  }

  synchronized boolean isEmpty() {
    return deletionsByPath.isEmpty();
  }

  synchronized long findOldestChangeNanos() {
    return deletionsByPath.values().stream()
        .mapToLong(Deletion::changeNanos)
        .min()
        .orElse(Job.NO_CHANGE);
  }
}
