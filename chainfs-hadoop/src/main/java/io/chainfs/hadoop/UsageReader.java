package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.client.error.PathNotFoundException;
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
  private long length;
  private long fileCount;
  private long directoryCount;

  UsageReader(ChainFsClient client) {
    this.client = client;
  }

  /** Takes one metadata call, and omits open blocks. */
  QuotaUsage readQuotaUsage(String path) throws IOException {
    DirectoryUsage usage = client.getUsage(path);
    return new QuotaUsage.Builder()
        .fileAndDirectoryCount(usage.fileCount() + usage.directoryCount())
        .spaceConsumed(convertToSpace(usage.length()))
        .quota(getEntryQuota(usage.quota()))
        .spaceQuota(getSpaceQuota(usage.quota()))
        .build();
  }

  /** Lists the tree, so that the flushed bytes of open files count. */
  ContentSummary readContentSummary(String path) throws IOException {
    Quota quota = client.getUsage(path).quota();
    addTree(client.getStatus(path));
    return new ContentSummary.Builder()
        .length(length)
        .fileCount(fileCount)
        .directoryCount(directoryCount)
        .spaceConsumed(convertToSpace(length))
        .quota(getEntryQuota(quota))
        .spaceQuota(getSpaceQuota(quota))
        .build();
  }

  private void addTree(FileStatus root) throws IOException {
    if (!root.directory()) {
      length += root.length();
      fileCount++;
      return;
    }
    directoryCount++;
    try {
      DirectoryPage page = null;
      do {
        page = client.listDirectory(root.path(), page == null ? "" : page.nextStartAfter(), 0);
        for (FileStatus entry : page.entries()) {
          addTree(entry);
        }
      } while (page.hasMore());
    } catch (PathNotFoundException e) {
      // A directory that was deleted meanwhile has no further entries.
    }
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
