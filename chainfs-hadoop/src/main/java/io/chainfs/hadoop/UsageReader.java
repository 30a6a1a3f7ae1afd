package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Quota;
import io.chainfs.protocol.Limits;
import java.io.IOException;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.QuotaUsage;

/**
 * One query for the totals of a tree, in the units of HDFS: space includes all replicas, and the
 * entries include the directory itself.
 */
final class UsageReader {
  private static final long NO_QUOTA = -1;

  private final ChainFsClient client;

  UsageReader(ChainFsClient client) {
    this.client = client;
  }

  /** Takes one metadata call, and counts what the quota counts. */
  QuotaUsage readQuotaUsage(String path) throws IOException {
    DirectoryUsage usage = client.getUsage(path);
    return new QuotaUsage.Builder()
        .fileAndDirectoryCount(usage.fileCount() + usage.directoryCount())
        .spaceConsumed(convertToSpace(usage.getChargedBytes()))
        .quota(getEntryQuota(usage.quota()))
        .spaceQuota(getSpaceQuota(usage.quota()))
        .build();
  }

  /** Includes the flushed bytes of open files. */
  ContentSummary readContentSummary(String path) throws IOException {
    DirectoryUsage usage = client.getUsage(path, LengthMode.FLUSHED);
    return new ContentSummary.Builder()
        .length(usage.length())
        .fileCount(usage.fileCount())
        .directoryCount(usage.directoryCount())
        .spaceConsumed(convertToSpace(usage.length()))
        .quota(getEntryQuota(usage.quota()))
        .spaceQuota(getSpaceQuota(usage.quota()))
        .build();
  }

  private static long getEntryQuota(Quota quota) {
    return quota.maxEntries() == null
        ? NO_QUOTA
        : Math.min(quota.maxEntries(), Long.MAX_VALUE - 1) + 1;
  }

  private static long getSpaceQuota(Quota quota) {
    return quota.maxBytes() == null ? NO_QUOTA : convertToSpace(quota.maxBytes());
  }

  private static long convertToSpace(long byteCount) {
    return Math.min(byteCount, Long.MAX_VALUE / Limits.REPLICA_COUNT) * Limits.REPLICA_COUNT;
  }
}
