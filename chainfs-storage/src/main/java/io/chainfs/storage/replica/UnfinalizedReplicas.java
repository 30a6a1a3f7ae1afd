package io.chainfs.storage.replica;

import io.chainfs.storage.cache.PagePool;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The replicas of a shard that are not finalized, and what they occupy in the log and the cache.
 */
public final class UnfinalizedReplicas {
  /** The headroom in a shard's direct memory holds this many pages beside a smaller cache. */
  private static final int MIN_OPEN_REPLICA_LIMIT = 2048;

  /** Bounds the checkpoint's size, and the time for which a rewrite queues behind small files. */
  private static final int MAX_SEALED_REPLICA_LIMIT = 16_384;

  private final LongSupplier clock;
  private final long cacheBytes;

  /** In the order of creation. */
  private final Set<ReplicaWriter> writers = new LinkedHashSet<>();

  /** In the order of sealing. */
  private final Map<ReplicaWriter, Long> sealNanosByWriter = new LinkedHashMap<>();

  private Consumer<ReplicaWriter> retirementListener = writer -> {};
  private long loggedBytes;
  private long cachedBytes;

  public UnfinalizedReplicas(LongSupplier clock, long cacheBytes) {
    this.clock = clock;
    this.cacheBytes = cacheBytes;
  }

  void add(ReplicaWriter writer) {
    writers.add(writer);
    if (writer.getReplica().isSealed()) {
      addSealed(writer);
    }
  }

  void remove(ReplicaWriter writer) {
    writers.remove(writer);
  }

  void addSealed(ReplicaWriter writer) {
    sealNanosByWriter.put(writer, clock.getAsLong());
  }

  void removeSealed(ReplicaWriter writer) {
    sealNanosByWriter.remove(writer);
    retirementListener.accept(writer);
  }

  /** The listener learns of each replica whose file will receive no more writes. */
  void setRetirementListener(Consumer<ReplicaWriter> listener) {
    retirementListener = listener;
  }

  void addBytes(int loggedDelta, int cachedDelta) {
    loggedBytes += loggedDelta;
    cachedBytes += cachedDelta;
  }

  public Collection<ReplicaWriter> getWriters() {
    return writers;
  }

  public Map<ReplicaWriter, Long> getSealNanosByWriter() {
    return sealNanosByWriter;
  }

  public int countOpenReplicas() {
    return writers.size() - sealNanosByWriter.size();
  }

  /** Each open replica can keep a page for its partial last chunk, which no eviction frees. */
  public long getOpenReplicaLimit() {
    return Math.max(MIN_OPEN_REPLICA_LIMIT, cacheBytes / PagePool.PAGE_BYTES);
  }

  /** A sealed replica keeps that page until its file is written. */
  public int getSealedReplicaLimit() {
    return (int) Math.min(MAX_SEALED_REPLICA_LIMIT, getOpenReplicaLimit() / 2);
  }

  public boolean isOpenReplicaLimitReached() {
    return countOpenReplicas() >= getOpenReplicaLimit();
  }

  /** Returns the bytes in whole chunks that the log holds and no file does. */
  public long getLoggedBytes() {
    return loggedBytes;
  }

  public long getCachedBytes() {
    return cachedBytes;
  }

  /** Excludes the page of each replica's partial last chunk, which no eviction frees. */
  public long getCacheCapacityBytes() {
    return Math.max(cacheBytes / 8, cacheBytes - (long) writers.size() * PagePool.PAGE_BYTES);
  }

  /** Returns the cached bytes to rewrite now, while they can still be written from memory. */
  public long getCacheExcessBytes() {
    return cachedBytes - getCacheCapacityBytes() / 8 * 7;
  }

  public boolean isCacheNearlyFull() {
    return getCacheExcessBytes() > 0;
  }
}
