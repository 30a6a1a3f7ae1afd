package io.chainfs.metadata.kv;

import io.chainfs.metadata.message.StateDigest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The recent values of a store's running digest, by log index. The digest chains every batch to all
 * earlier ones, so two members that have once written different records differ for good.
 * Thread-safe.
 */
public final class DigestHistory {
  /** The digest of a store in which it has not been started. */
  public static final long NO_DIGEST = 0;

  /** Several seconds at the highest rate of log entries. */
  private static final int CAPACITY = 16_384;

  private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();

  /** Returns the digest after a batch. It does not depend on the order of {@code mutations}. */
  public static long computeDigest(
      long previousDigest, long index, List<KeyValueStore.Mutation> mutations) {
    long sum = index;
    for (KeyValueStore.Mutation mutation : mutations) {
      byte[] value = mutation.hashedValue();
      long valueHash = value == null ? Long.MIN_VALUE : ChecksumTrailer.computeChecksum(value);
      sum += mixBits(mixBits(ChecksumTrailer.computeChecksum(mutation.key())) + valueHash);
    }
    return mixBits(previousDigest + sum) | 1;
  }

  /**
   * Returns the last digest at or below {@code index}, or the default instance if it is unknown.
   */
  public synchronized StateDigest findDigest(long index) {
    Map.Entry<Long, Long> entry = digestsByIndex.floorEntry(index);
    return entry == null
        ? StateDigest.getDefaultInstance()
        : StateDigest.newBuilder().setIndex(entry.getKey()).setValue(entry.getValue()).build();
  }

  /** Returns whether this store had another digest at the same index. */
  public boolean conflictsWith(StateDigest other) {
    StateDigest own = findDigest(other.getIndex());
    return own.getIndex() == other.getIndex() && own.getValue() != other.getValue();
  }

  synchronized void recordDigest(long index, long digest) {
    if (digest != NO_DIGEST && index > 0) {
      digestsByIndex.put(index, digest);
      if (digestsByIndex.size() > CAPACITY) {
        digestsByIndex.pollFirstEntry();
      }
    }
  }

  synchronized void clear() {
    digestsByIndex.clear();
  }

  /** The SplitMix64 function. It is part of the stored format. */
  private static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
