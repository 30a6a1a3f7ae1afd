package io.chainfs.mount;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source of a copy that replaces a failed rename, as in Python's {@code shutil.move}:
 * after the failure, the thread opens the source and then creates an entry of the same type. The
 * kernel fails some renames itself, so a failed lookup counts too. Thread-safe. See
 * journal/mount.md.
 */
final class CopyDetector {
  /** The end of a thread is not reported, so further threads evict the oldest. */
  private static final int MAX_THREAD_COUNT = 1024;

  private record Lookup(Node directory, Node parent) {}

  /** {@code source} is what the thread has last opened for reading since its failure. */
  private record Failure(@Nullable Node source) {}

  private final Map<Integer, Lookup> lookupsByThreadId = new LinkedHashMap<>();
  private final Map<Integer, Failure> failuresByThreadId = new LinkedHashMap<>();

  /** The kernel fails a lookup with {@code ESTALE} if it cannot move the directory's dentry. */
  synchronized void recordDirectoryLookup(int threadId, Node directory, Node parent) {
    if (!parent.equals(directory.kernelParent)) {
      directory.kernelParent = null;
      putEntry(lookupsByThreadId, threadId, new Lookup(directory, parent));
    }
  }

  /** Only a request for the directory of the thread's last lookup proves that lookup's success. */
  synchronized void recordRequest(int threadId, Node node) {
    Lookup lookup = lookupsByThreadId.remove(threadId);
    if (lookup != null && lookup.directory().equals(node)) {
      node.kernelParent = lookup.parent();
    } else if (lookup != null) {
      recordFailure(threadId);
    }
  }

  /** Keeps the source, because the failure may be that of a lookup of the copy's destination. */
  synchronized void recordFailure(int threadId) {
    if (!failuresByThreadId.containsKey(threadId)) {
      putEntry(failuresByThreadId, threadId, new Failure(null));
    }
  }

  synchronized void recordRead(int threadId, Node node) {
    failuresByThreadId.replace(threadId, new Failure(node));
  }

  /** Returns the source, if the entry that the thread is about to write may be its copy. */
  synchronized @Nullable Node findSource(int threadId, boolean directory) {
    Failure failure = failuresByThreadId.get(threadId);
    Node source = failure == null ? null : failure.source();
    return source != null && source.attributes.directory() == directory ? source : null;
  }

  synchronized void clearFailure(int threadId) {
    failuresByThreadId.remove(threadId);
  }

  private static <V> void putEntry(Map<Integer, V> entries, int threadId, V value) {
    entries.put(threadId, value);
    if (entries.size() > MAX_THREAD_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
  }
}
