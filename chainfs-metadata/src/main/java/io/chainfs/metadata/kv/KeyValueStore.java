package io.chainfs.metadata.kv;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The metadata state, ordered by unsigned key bytes and confined to the service's event loop. The
 * first key byte names a table. A crash may lose a suffix of the batches, which the log replays. An
 * I/O error is unchecked, and makes the member stop or rejoin its group.
 */
public interface KeyValueStore {
  /** A put, or a delete if {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent")
  record Mutation(byte[] key, byte @Nullable [] value) {}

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

  /** Atomically applies the mutations in order and records {@code appliedIndex}. */
  void write(List<Mutation> mutations, long appliedIndex);

  /** Returns the index of the last batch, or 0 for an empty store. */
  long getAppliedIndex();
}
