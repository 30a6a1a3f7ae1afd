package io.chainfs.metadata.state.lease;

import static io.chainfs.protocol.message.ErrorCode.QUOTA_EXCEEDED;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.UsageTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.QuotaLimits;
import io.chainfs.protocol.message.SetQuotaRequest;
import java.util.List;
import java.util.Locale;

/**
 * Sets and enforces the byte and entry limits of directories. Only growth is ever refused. From
 * feature level 3 on, a byte quota also counts open blocks at their capacity, and the trash.
 *
 * <p>Bytes count before replication, and include staged files. Of several staged replacements of
 * one file, the oldest needs quota only beyond the length that it frees. Chain changes, lease
 * recoveries and closes are never refused.
 *
 * <p>A few idle logs could reserve a whole quota. A new block's share is therefore an eighth of the
 * available bytes, divided by the count of open files below the directory. If that is below the
 * block size, the block gets at most its share, and at most 1 MiB or the file's length.
 */
public final class Quotas {

  /** With this divisor, 2,000 idle writers leave at least a third of the available bytes. */
  private static final int SHARE_DIVISOR = 8;

  private static final long MAX_INITIAL_CAPACITY = 1 << 20;
  private static final long MIN_INITIAL_CAPACITY = 256;

  private final Namespace namespace;
  private final UsageTable usageTable;
  private final LeaseTable leases;
  private final Counters counters;

  public Quotas(Namespace namespace, UsageTable usageTable, LeaseTable leases, Counters counters) {
    this.namespace = namespace;
    this.usageTable = usageTable;
    this.leases = leases;
    this.counters = counters;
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
    checkGrowth(destination, movedPaths, byteDelta, entryDelta, 0);
  }

  /** {@code releasedBytes} is a reservation below the same ancestors that the change ends. */
  public void checkGrowth(
      ResolvedPath destination,
      List<ResolvedPath> movedPaths,
      long byteDelta,
      long entryDelta,
      long releasedBytes)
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
          DirectoryEntry entry = moved.getLastEntry();
          UsageRecord movedUsage = usageTable.getUsage(entry.inode());
          boolean charged =
              moved.isInTrash()
                  && usageTable.listChargedDirectoryIds(entry.getFileId()).contains(directoryId);
          addedBytes +=
              (charged ? 0 : movedUsage.getSealedLength()) + getReservedBytes(entry.getFileId());
          addedEntries += countEntries(movedUsage);
        }
      }
      checkDirectory(directoryId, destination.path(), addedBytes, addedEntries, releasedBytes);
    }
  }

  /** Checks the quota of one ancestor of {@code destination}. */
  public void checkDirectory(
      long directoryId,
      FilePath destination,
      long addedBytes,
      long addedEntries,
      long releasedBytes)
      throws ChainFsException {
    UsageRecord usage = usageTable.getUsageBelow(directoryId);
    QuotaLimits quota = usage.getQuota();
    long reservedBytes = getReservedBytes(directoryId) - releasedBytes;
    if (addedBytes > 0
        && quota.hasMaxBytes()
        && countStoredBytes(usage) + reservedBytes + addedBytes > quota.getMaxBytes()) {
      throw createByteError(directoryId, 0, reservedBytes, destination);
    }
    if (addedEntries > 0
        && quota.hasMaxEntries()
        && countChargedEntries(usage) + addedEntries > quota.getMaxEntries()) {
      throw createError(
          directoryId, countChargedEntries(usage), quota.getMaxEntries(), "entries", destination);
    }
  }

  /**
   * Lowers the capacity of an open file's new block to what its quotas permit beside {@code
   * openBytes}, the capacity that its other open blocks will have.
   */
  public long limitCapacity(long fileId, long openBytes, long requestedCapacity)
      throws ChainFsException {
    OpenFile file = requireNonNull(leases.getFiles().get(fileId));
    long capacity = requestedCapacity;
    for (long id =
            file.hasStaging() ? file.getStaging().getDirectoryId() : namespace.getParentId(fileId);
        id != Namespace.NO_PARENT_ID;
        id = namespace.getParentId(id)) {
      UsageRecord usage = usageTable.getUsageBelow(id);
      if (!usage.getQuota().hasMaxBytes()) {
        continue;
      }
      long fileOffset =
          requireNonNull(namespace.findEntry(fileId)).inode().getSealedLength() + openBytes;
      long ownBytes =
          file.hasStaging() ? fileOffset - leases.getTree().getCreditBytes(fileId) : openBytes;
      long othersBytes = getReservedBytes(id) - getReservedBytes(fileId);
      long availableBytes =
          Math.max(0, usage.getQuota().getMaxBytes() - countStoredBytes(usage))
              - othersBytes
              - ownBytes;
      if (availableBytes <= 0) {
        throw createByteError(id, ownBytes, othersBytes, requireNonNull(leases.findPath(fileId)));
      }
      capacity = Math.min(capacity, availableBytes);
      long shareBytes =
          availableBytes / (SHARE_DIVISOR * leases.getTree().getUsage(id).fileCount());
      if (isReserving() && shareBytes < requestedCapacity) {
        capacity = Math.min(capacity, chooseReducedCapacity(shareBytes, fileOffset));
      }
    }
    return capacity;
  }

  /** Makes a new entry of the trash count toward the byte quotas above its former path. */
  public void chargeTrashEntry(ResolvedPath formerPath, DirectoryEntry entry) {
    if (isReserving()) {
      usageTable.chargeTrashBytes(
          entry,
          formerPath.entries().subList(0, formerPath.getExistingDepth()).stream()
              .map(DirectoryEntry::getFileId)
              .filter(id -> usageTable.getUsageBelow(id).getQuota().hasMaxBytes())
              .toList());
    }
  }

  /**
   * A block at most doubles its file, so that a small or idle file reserves little. The lower bound
   * limits the count of blocks with which a file approaches the quota.
   */
  private static long chooseReducedCapacity(long shareBytes, long fileOffset) {
    return Math.max(
        Math.min(shareBytes, Math.max(MAX_INITIAL_CAPACITY, fileOffset)),
        Math.min(Limits.MIN_BLOCK_BYTES, Math.max(MIN_INITIAL_CAPACITY, fileOffset)));
  }

  private boolean isReserving() {
    return counters.getFeatureLevel().reservesQuota();
  }

  private long getReservedBytes(long fileId) {
    return isReserving() ? leases.getTree().getUsage(fileId).reservedBytes() : 0;
  }

  private static long countStoredBytes(UsageRecord usage) {
    return usage.getSealedLength() + usage.getTrashBytes() + usage.getUploadBytes();
  }

  private static long countEntries(UsageRecord usage) {
    return usage.getFileCount() + usage.getDirectoryCount();
  }

  private static long countChargedEntries(UsageRecord usage) {
    return countEntries(usage) + usage.getUploadEntryCount();
  }

  private ChainFsException createByteError(
      long directoryId, long ownBytes, long othersBytes, FilePath target) {
    UsageRecord usage = usageTable.getUsageBelow(directoryId);
    StringBuilder unit = new StringBuilder("bytes");
    if (othersBytes > 0) {
      unit.append(
          String.format(Locale.ROOT, "; other writers have reserved %d of them", othersBytes));
    }
    if (usage.getTrashBytes() > 0) {
      unit.append(
          String.format(
              Locale.ROOT,
              "; %d of them are in the trash, which 'chainfs trash empty' frees",
              usage.getTrashBytes()));
    }
    if (usage.getUploadBytes() > 0) {
      unit.append(
          String.format(
              Locale.ROOT, "; %d of them are in multipart uploads", usage.getUploadBytes()));
    }
    return createError(
        directoryId,
        countStoredBytes(usage) + ownBytes + othersBytes,
        usage.getQuota().getMaxBytes(),
        unit.toString(),
        target);
  }

  private ChainFsException createError(
      long directoryId, long usedCount, long limit, String unit, FilePath target) {
    return new ChainFsException(
        QUOTA_EXCEEDED,
        String.format(
            Locale.ROOT,
            "quota exceeded for %s: %s uses %d of %d %s",
            target,
            requireNonNull(namespace.findPath(directoryId)).path(),
            usedCount,
            limit,
            unit));
  }
}
