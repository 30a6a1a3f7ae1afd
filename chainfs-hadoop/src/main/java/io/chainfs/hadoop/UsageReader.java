package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Quota;
import java.io.IOException;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.QuotaUsage;

/**
 * One query for the totals of a tree, in the units of HDFS: space includes all replicas, and the
 * entries include the directory itself.
 */
final class UsageReader {
  private final ChainFsClient client;

  UsageReader(ChainFsClient client) {
    this.client = client;
  }

  /** Takes one metadata call, and counts what the quota counts. */
  QuotaUsage readQuotaUsage(String path) throws IOException {
    DirectoryUsage usage = client.getUsage(path);
    return new QuotaUsage.Builder()
        .fileAndDirectoryCount(usage.fileCount() + usage.directoryCount())
        .spaceConsumed(Quota.convertToSpace(usage.getChargedBytes()))
        .quota(usage.quota().getHdfsNameQuota())
        .spaceQuota(usage.quota().getHdfsSpaceQuota())
        .build();
  }

  /** Includes the flushed bytes of open files. */
  ContentSummary readContentSummary(String path) throws IOException {
    DirectoryUsage usage = client.getUsage(path, LengthMode.FLUSHED);
    return new ContentSummary.Builder()
        .length(usage.length())
        .fileCount(usage.fileCount())
        .directoryCount(usage.directoryCount())
        .spaceConsumed(Quota.convertToSpace(usage.length()))
        .quota(usage.quota().getHdfsNameQuota())
        .spaceQuota(usage.quota().getHdfsSpaceQuota())
        .build();
  }
}
