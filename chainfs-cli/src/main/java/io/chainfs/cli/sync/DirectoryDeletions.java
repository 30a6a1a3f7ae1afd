package io.chainfs.cli.sync;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a copy from moving into a directory between the check of that directory's files and its
 * deletion. Thread-safe.
 */
final class DirectoryDeletions {
  interface Mutation {
    void apply() throws IOException;
  }

  /** Spans the check and the deletion of one directory. */
  final class Deletion implements AutoCloseable {
    private final String path;
    private boolean outdated;

    private Deletion(String path) {
      this.path = path;
    }

    /** Fails with a conflict if an entry may have moved into the directory since the start. */
    synchronized void finishDeletion(Mutation deletion) throws IOException {
      if (outdated) {
        throw FileCopy.createConflictError(path);
      }
      deletion.apply();
    }

    private boolean containsPath(String otherPath) {
      return otherPath.startsWith(path + "/");
    }

    private synchronized void markOutdated() {
      outdated = true;
    }

    @Override
    public void close() {
      synchronized (DirectoryDeletions.this) {
        deletions.remove(this);
      }
    }
  }

  private final List<Deletion> deletions = new ArrayList<>();
  private final List<String> targetPaths = new ArrayList<>();

  synchronized Deletion startDeletion(String path) {
    Deletion deletion = new Deletion(path);
    if (targetPaths.stream().anyMatch(deletion::containsPath)) {
      deletion.markOutdated();
    }
    deletions.add(deletion);
    return deletion;
  }

  void runRename(String targetPath, Mutation rename) throws IOException {
    List<Deletion> affected;
    synchronized (this) {
      targetPaths.add(targetPath);
      affected = deletions.stream().filter(deletion -> deletion.containsPath(targetPath)).toList();
    }
    try {
      affected.forEach(Deletion::markOutdated);
      rename.apply();
    } finally {
      synchronized (this) {
        targetPaths.remove(targetPath);
      }
    }
  }
}
