package io.chainfs.metadata.state.object;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.UploadRecord;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.UsageTable;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListUploadsRequest;
import io.chainfs.protocol.message.UploadInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The multipart uploads by ID, which is the order of their starts, and an index by bucket and key.
 * The index has each upload under its user, and under the empty user for administrators.
 */
public record UploadTable(RecordStore records, UsageTable usage, Counters counters) {
  /** The names of parts sort as their numbers do. */
  public static String formatPartName(int partNumber) {
    return String.format(Locale.ROOT, "%05d", partNumber);
  }

  /** Updates neither the index nor the quotas. */
  public void storeUpload(UploadRecord upload) {
    records.put(Table.UPLOADS, Table.UPLOADS.createKey(upload.getInfo().getUploadId()), upload);
  }

  public void addUpload(UploadRecord upload) {
    storeUpload(upload);
    listIndexKeys(upload).forEach(key -> records.put(Table.UPLOAD_INDEX, key, upload.getInfo()));
    // chargeQuotas takes an absent record for a freed directory.
    upload.getQuotaDirectoryIdsList().forEach(id -> usage.storeUsage(id, usage.getUsageBelow(id)));
    chargeQuotas(upload, 0, 1);
  }

  /** Releases the quota of the upload and of all its parts, which must still be linked. */
  public void removeUpload(UploadRecord upload) {
    UsageRecord parts = usage.getUsageBelow(upload.getInfo().getUploadId());
    chargeQuotas(upload, -parts.getSealedLength(), -1 - parts.getFileCount());
    records.delete(Table.UPLOADS.createKey(upload.getInfo().getUploadId()));
    listIndexKeys(upload).forEach(records::delete);
  }

  /** Makes the upload count toward the quotas of {@code directoryIds}, and returns its record. */
  public UploadRecord moveCharge(UploadRecord upload, List<Long> directoryIds) {
    if (upload.getQuotaDirectoryIdsList().equals(directoryIds)) {
      return upload;
    }
    UploadRecord moved =
        upload.toBuilder().clearQuotaDirectoryIds().addAllQuotaDirectoryIds(directoryIds).build();
    removeUpload(upload);
    addUpload(moved);
    UsageRecord parts = usage.getUsageBelow(upload.getInfo().getUploadId());
    chargeQuotas(moved, parts.getSealedLength(), parts.getFileCount());
    return moved;
  }

  public void chargeQuotas(UploadRecord upload, long byteCount, long entryCount) {
    for (long directoryId : upload.getQuotaDirectoryIdsList()) {
      UsageRecord record = records.get(Table.USAGE, Table.USAGE.createKey(directoryId));
      if (record != null) {
        usage.storeUsage(
            directoryId,
            record.toBuilder()
                .setUploadBytes(record.getUploadBytes() + byteCount)
                .setUploadEntryCount(record.getUploadEntryCount() + entryCount)
                .build());
      }
    }
  }

  /** Upload IDs are guessable, so only the user who started an upload may use it. */
  public UploadRecord requireUpload(Caller caller, ObjectPath object, long uploadId)
      throws ChainFsException {
    UploadRecord upload = records.get(Table.UPLOADS, Table.UPLOADS.createKey(uploadId));
    if (upload == null
        || upload.getBucketId() != object.getBucket().getFileId()
        || !upload.getInfo().getKey().equals(object.key())) {
      throw new ChainFsException(
          ErrorCode.UPLOAD_NOT_FOUND,
          "no upload with uploadId=" + uploadId + " for " + object.resolved().path());
    }
    if (caller.getRestricted() && !caller.getUser().equals(upload.getInfo().getUser())) {
      throw Permissions.createDenial(caller, object.resolved().path(), "did not start the upload");
    }
    return upload;
  }

  /**
   * Lists the uploads that are too old, or else those whose bucket is deleted. Uses the state's
   * monotonic clock, so a wrong wall clock aborts nothing.
   */
  public List<UploadRecord> listExpiredUploads(
      Namespace namespace, long retentionMillis, int limit) {
    Key prefix = Table.UPLOADS.prefix();
    List<UploadRecord> uploads =
        records.scan(Table.UPLOADS, prefix, prefix.getPrefixEnd(), limit).stream()
            .map(RecordStore.Row::value)
            .filter(
                upload ->
                    counters.getElapsedMillis() - upload.getElapsedMillis() >= retentionMillis)
            .toList();
    return uploads.isEmpty() && counters.getFeatureLevel().checksObjectDeletions()
        ? listOrphanedUploads(namespace, limit)
        : uploads;
  }

  /** Lists uploads that no call can reach anymore. Costs one seek for each bucket with uploads. */
  private List<UploadRecord> listOrphanedUploads(Namespace namespace, int limit) {
    List<UploadRecord> uploads = new ArrayList<>();
    Key prefix = Table.UPLOAD_INDEX.prefix();
    Key start = prefix;
    while (uploads.size() < limit) {
      List<RecordStore.Row<UploadInfo>> rows =
          records.scan(Table.UPLOAD_INDEX, start, prefix.getPrefixEnd(), 1);
      if (rows.isEmpty()) {
        break;
      }
      long bucketId = rows.get(0).key().getLongAfter(prefix);
      if (namespace.findPath(bucketId) == null) {
        Key bucketKey = createBucketKey(bucketId, "");
        records
            .scan(Table.UPLOAD_INDEX, bucketKey, bucketKey.getPrefixEnd(), limit - uploads.size())
            .forEach(
                row ->
                    uploads.add(
                        records.getExisting(
                            Table.UPLOADS, Table.UPLOADS.createKey(row.value().getUploadId()))));
      }
      start = Table.UPLOAD_INDEX.createKey(bucketId + 1);
    }
    return uploads;
  }

  public List<UploadInfo> listUploads(
      Caller caller, long bucketId, ListUploadsRequest request, int limit) {
    Key bucketKey = createBucketKey(bucketId, caller.getRestricted() ? caller.getUser() : "");
    Key prefix = bucketKey.append(request.getPrefix());
    Key cursor =
        createIndexKey(bucketKey, request.getStartAfterKey(), request.getStartAfterUploadId());
    Key start = cursor.compareTo(prefix) < 0 ? prefix : cursor.getSuccessor();
    return records.scan(Table.UPLOAD_INDEX, start, prefix.getPrefixEnd(), limit).stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  private static List<Key> listIndexKeys(UploadRecord upload) {
    UploadInfo info = upload.getInfo();
    return Stream.of("", info.getUser())
        .map(
            user ->
                createIndexKey(
                    createBucketKey(upload.getBucketId(), user), info.getKey(), info.getUploadId()))
        .toList();
  }

  private static Key createBucketKey(long bucketId, String user) {
    return Table.UPLOAD_INDEX.createKey(bucketId).append(user.length()).append(user);
  }

  private static Key createIndexKey(Key bucketKey, String key, long uploadId) {
    return bucketKey.append(key + "\0").append(uploadId);
  }
}
