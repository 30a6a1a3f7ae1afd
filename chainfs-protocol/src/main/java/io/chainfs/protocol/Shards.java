package io.chainfs.protocol;

/** Assigns blocks to the shards of a storage node. The function is part of the disk format. */
public final class Shards {
  public static final int MAX_SHARD_COUNT = 64;

  private Shards() {}

  /** Nodes with equal shard counts agree, so a shard needs one link for each such neighbor. */
  public static int getShardIndex(long blockId, int shardCount) {
    return (int) ((((blockId * 0x9E3779B97F4A7C15L) >>> 32) * shardCount) >>> 32);
  }
}
