package io.chainfs.metadata.kv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata state, ordered by unsigned key bytes and confined to the service's event loop. The
 * first key byte names a table. A crash may lose a suffix of the batches, which the log replays. An
 * I/O error is unchecked, and makes the member stop or rejoin its group.
 */
public interface KeyValueStore extends KeyValueReader {
  /**
   * A put, or a delete if {@code value} is null.
   *
   * @param hashedValue the part of the value in which all members must agree
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Mutation(byte[] key, byte @Nullable [] value, byte @Nullable [] hashedValue) {
    public Mutation(byte[] key, byte @Nullable [] value) {
      this(key, value, value);
    }
  }

  /** Returns the content after the last batch, without waiting for the disk. */
  StoreSnapshot createSnapshot();

  /** Atomically applies the mutations in order and records {@code appliedIndex}. */
  void write(List<Mutation> mutations, long appliedIndex);

  /** Returns the index of the last batch, or 0 for an empty store. */
  long getAppliedIndex();
}
