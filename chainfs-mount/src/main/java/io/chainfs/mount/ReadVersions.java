package io.chainfs.mount;

import io.chainfs.client.Precondition;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The version of each file that a thread has opened for reading. A move by copying, as to another
 * file system, reads and then deletes in one thread. Thread-safe. See journal/mount.md.
 */
final class ReadVersions {
  /** The end of a thread is not reported, so further opens evict the oldest. */
  private static final int MAX_VERSION_COUNT = 65_536;

  record Version(long fileId, long length, long truncationCount) {
    /** Returns the condition that {@code path} has this version, and no writer. */
    Precondition createPrecondition(String path) {
      return new Precondition(path, fileId, false, length, truncationCount);
    }
  }

  private record Key(int threadId, Node.@Nullable Location location) {}

  private final Map<Key, Version> versions = new LinkedHashMap<>();

  synchronized void recordVersion(int threadId, Node node, Version version) {
    Key key = new Key(threadId, node.location);
    versions.remove(key);
    versions.put(key, version);
    if (versions.size() > MAX_VERSION_COUNT) {
      versions.remove(versions.keySet().iterator().next());
    }
  }

  synchronized @Nullable Version findVersion(int threadId, Node.Location location) {
    return versions.get(new Key(threadId, location));
  }

  /** For an entry that the thread itself has changed or deleted. */
  synchronized void removeVersion(int threadId, Node.@Nullable Location location) {
    versions.remove(new Key(threadId, location));
  }
}
