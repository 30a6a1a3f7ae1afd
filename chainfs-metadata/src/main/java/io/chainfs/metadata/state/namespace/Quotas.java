package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.QuotaLimits;
import io.chainfs.protocol.message.SetQuotaRequest;
import java.util.List;

/** Sets and enforces the byte and entry limits of directories. Only growth is ever refused. */
public final class Quotas {
  private final Namespace namespace;
  private final UsageTable usageTable;

  public Quotas(Namespace namespace, UsageTable usageTable) {
    this.namespace = namespace;
    this.usageTable = usageTable;
  }

  public void setQuota(Caller caller, SetQuotaRequest request) throws ChainFsException {
    QuotaLimits quota = request.getQuota();
    Arguments.checkRange("maxBytes", quota.getMaxBytes(), 0, Long.MAX_VALUE);
    Arguments.checkRange("maxEntries", quota.getMaxEntries(), 0, Long.MAX_VALUE);
    long directoryId =
        namespace.resolvePath(caller, request.getPath()).requireDirectory().getFileId();
    usageTable.storeUsage(
        directoryId, usageTable.getUsageBelow(directoryId).toBuilder().setQuota(quota).build());
  }

  /**
   * Checks the quotas of the existing ancestors of {@code destination}. Each gains the two deltas,
   * and those of {@code movedPaths} that it does not contain yet.
   */
  public void checkGrowth(
      ResolvedPath destination, List<ResolvedPath> movedPaths, long byteDelta, long entryDelta)
      throws ChainFsException {
    int ancestorCount = Math.min(destination.entries().size(), destination.path().getDepth());
    for (int depth = 0; depth < ancestorCount; depth++) {
      long directoryId = destination.entries().get(depth).getFileId();
      UsageRecord usage = usageTable.getUsageBelow(directoryId);
      if (!usage.hasQuota()) {
        continue;
      }
      long addedBytes = byteDelta;
      long addedEntries = entryDelta;
      for (ResolvedPath moved : movedPaths) {
        if (depth > moved.getExistingDepth()
            || moved.entries().get(depth).getFileId() != directoryId
            || moved.isInTrash()) {
          UsageRecord movedUsage = usageTable.getUsage(moved.getLastEntry().inode());
          addedBytes += movedUsage.getSealedLength();
          addedEntries += countEntries(movedUsage);
        }
      }
      QuotaLimits quota = usage.getQuota();
      if (addedBytes > 0
          && quota.hasMaxBytes()
          && usage.getSealedLength() + addedBytes > quota.getMaxBytes()) {
        throw createError(
            directoryId, "bytes", quota.getMaxBytes(), usage.getSealedLength(), destination);
      }
      if (addedEntries > 0
          && quota.hasMaxEntries()
          && countEntries(usage) + addedEntries > quota.getMaxEntries()) {
        throw createError(
            directoryId, "entries", quota.getMaxEntries(), countEntries(usage), destination);
      }
    }
  }

  /**
   * Lowers the capacity of a file's new block to what its quotas leave beside {@code openBytes},
   * the capacity of its open blocks. Other files' open blocks do not count, because most of them
   * are never filled.
   */
  public long limitCapacity(long fileId, long openBytes, long requestedCapacity)
      throws ChainFsException {
    long capacity = requestedCapacity;
    for (long id = namespace.getParentId(fileId);
        id != Namespace.NO_PARENT_ID;
        id = namespace.getParentId(id)) {
      UsageRecord usage = usageTable.getUsageBelow(id);
      if (usage.getQuota().hasMaxBytes()) {
        long usedBytes = usage.getSealedLength() + openBytes;
        capacity = Math.min(capacity, usage.getQuota().getMaxBytes() - usedBytes);
        if (capacity <= 0) {
          throw createError(
              id,
              "bytes",
              usage.getQuota().getMaxBytes(),
              usedBytes,
              requireNonNull(namespace.findPath(fileId)));
        }
      }
    }
    return capacity;
  }

  private static long countEntries(UsageRecord usage) {
    return usage.getFileCount() + usage.getDirectoryCount();
  }

  private ChainFsException createError(
      long directoryId, String unit, long limit, long usedCount, ResolvedPath target) {
    return new ChainFsException(
        QUOTA_EXCEEDED,
        "quota exceeded for %s: %s uses %d of %d %s"
            .formatted(
                target.path(),
                requireNonNull(namespace.findPath(directoryId)).path(),
                usedCount,
                limit,
                unit));
  }
}
