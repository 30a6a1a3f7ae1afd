package io.chainfs.metadata.kv;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a {@link KeyValueStore} or of one of its snapshots. */
public interface KeyValueReader {
  /** Receives the entries of a scan, and must not write to the store. */
  interface Visitor {
    /** Returns false to end the scan. */
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(byte[] key);

  /** Visits the keys in {@code [startKey, endKey)} in ascending order. */
  void scan(byte[] startKey, byte[] endKey, Visitor visitor);

  /**
   * Runs {@code lookups} on several threads, and waits for them. A lookup only reads. A store may
   * skip lookups, and ignores their failures.
   */
  default void prefetch(List<Runnable> lookups) {}

  /** Reads the keys into the store's cache on other threads. The result completes on any thread. */
  default CompletableFuture<Void> loadKeys(List<byte[]> keys) {
    return CompletableFuture.completedFuture(null);
  }
}
