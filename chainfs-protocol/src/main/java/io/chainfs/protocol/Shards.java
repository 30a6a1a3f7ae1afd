package io.chainfs.protocol;

import io.chainfs.protocol.message.ReplicaLocation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Assigns blocks to the shards of a storage node. The function is part of the disk format. */
public final class Shards {
  public static final int MAX_SHARD_COUNT = 64;

  private static final char SEPARATOR = '#';
  private static final Pattern SHARD_ADDRESS = Pattern.compile("(.*)" + SEPARATOR + "(\\d{1,2})");

  private Shards() {}

  /** Returns the address of the node's shard that holds the block. Shard 0 has no suffix. */
  public static String getShardAddress(ReplicaLocation replica, long blockId) {
    int shardIndex = getShardIndex(blockId, replica.getShardCount());
    return shardIndex == 0 ? replica.getAddress() : replica.getAddress() + SEPARATOR + shardIndex;
  }

  /** Returns the address of the node's probe loop. */
  public static String getProbeAddress(String nodeAddress, int shardCount) {
    return nodeAddress + SEPARATOR + shardCount;
  }

  /** Returns the {@code host:port} of a shard's address. */
  public static String parseNodeAddress(String address) {
    Matcher matcher = SHARD_ADDRESS.matcher(address);
    return matcher.matches() ? matcher.group(1) : address;
  }

  public static int parseShardIndex(String address) {
    Matcher matcher = SHARD_ADDRESS.matcher(address);
    return matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
  }

  /** Nodes with equal shard counts agree, so a shard needs one link for each such neighbor. */
  public static int getShardIndex(long blockId, int shardCount) {
    return (int) ((((blockId * 0x9E3779B97F4A7C15L) >>> 32) * shardCount) >>> 32);
  }
}
