package io.chainfs.client;

import io.chainfs.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a directory. A null value is unlimited.
 *
 * @param maxBytes for the sum of the file lengths below the directory, before replication
 * @param maxEntries for the number of files and directories below the directory
 */
public record Quota(@Nullable Long maxBytes, @Nullable Long maxEntries) {
  public static final Quota UNLIMITED = new Quota(null, null);

  private static final long HDFS_NO_QUOTA = -1;

  /** Returns the name quota as HDFS reports it: with the directory itself, or -1. */
  public long getHdfsNameQuota() {
    return maxEntries == null ? HDFS_NO_QUOTA : Math.min(maxEntries, Long.MAX_VALUE - 1) + 1;
  }

  /** Returns the space quota as HDFS reports it: with all replicas, or -1. */
  public long getHdfsSpaceQuota() {
    return maxBytes == null ? HDFS_NO_QUOTA : convertToSpace(maxBytes);
  }

  /** Returns the size of all replicas of {@code byteCount} bytes, without overflow. */
  public static long convertToSpace(long byteCount) {
    return Math.min(byteCount, Long.MAX_VALUE / Limits.REPLICA_COUNT) * Limits.REPLICA_COUNT;
  }
}
