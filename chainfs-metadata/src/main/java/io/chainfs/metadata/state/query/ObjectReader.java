package io.chainfs.metadata.state.query;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.UploadRecord;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.object.AccessKeyTable;
import io.chainfs.metadata.state.object.ObjectPath;
import io.chainfs.metadata.state.object.UploadTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ListPartsRequest;
import io.chainfs.protocol.message.ListPartsResponse;
import io.chainfs.protocol.message.ListUploadsRequest;
import io.chainfs.protocol.message.ListUploadsResponse;
import io.chainfs.protocol.message.ObjectName;
import io.chainfs.protocol.message.UploadInfo;
import java.util.List;

/** Answers the queries of the S3 endpoint from the applied state, with permission checks. */
public record ObjectReader(Tables tables) {
  public FileInfo getStatus(Caller caller, ObjectName name) throws ChainFsException {
    ObjectPath object = ObjectPath.resolve(tables.namespace, caller, name);
    Inode inode = object.requireObject();
    Permissions.checkAccess(caller, inode, Permissions.READ, object.resolved().path());
    return describeInode(name.getKey(), inode).toBuilder()
        .setMoveTimeMillis(object.resolved().getMoveTimeMillis())
        .build();
  }

  public ListDirectoryResponse listObjects(Caller caller, ListObjectsRequest request)
      throws ChainFsException {
    return new ObjectListing(tables, caller, request)
        .readPage(requireBucket(caller, request.getBucket()));
  }

  public ListUploadsResponse listUploads(Caller caller, ListUploadsRequest request)
      throws ChainFsException {
    int pageSize = NamespaceReader.getPageSize(request.getLimit());
    long bucketId = requireBucket(caller, request.getBucket()).getLastEntry().getFileId();
    List<UploadInfo> uploads = tables.uploads.listUploads(caller, bucketId, request, pageSize + 1);
    return ListUploadsResponse.newBuilder()
        .addAllUploads(uploads.subList(0, Math.min(pageSize, uploads.size())))
        .setHasMore(uploads.size() > pageSize)
        .build();
  }

  public ListPartsResponse listParts(Caller caller, ListPartsRequest request)
      throws ChainFsException {
    Arguments.checkRange("limit", request.getLimit(), 0, Limits.MAX_PAGE_ENTRIES);
    Arguments.checkRange("startAfter", request.getStartAfter(), 0, ObjectKeys.MAX_PART_NUMBER);
    ObjectPath object = ObjectPath.resolve(tables.namespace, caller, request.getName());
    UploadRecord upload = tables.uploads.requireUpload(caller, object, request.getUploadId());
    Inode directory = requireNonNull(tables.namespace.findEntry(request.getUploadId())).inode();
    List<DirectoryEntry> parts =
        tables.namespace.listChildren(
            directory, UploadTable.formatPartName(request.getStartAfter()), request.getLimit() + 1);
    ListPartsResponse.Builder page =
        ListPartsResponse.newBuilder()
            .setUpload(upload.getInfo())
            .setAttributes(directory.getObject())
            .setHasMore(parts.size() > request.getLimit());
    parts.stream()
        .limit(request.getLimit())
        .forEach(part -> page.addParts(describeInode(part.name(), part.inode())));
    return page.build();
  }

  public boolean hasExpiredUploads(long retentionMillis) {
    return !tables.uploads.listExpiredUploads(tables.namespace, retentionMillis, 1).isEmpty();
  }

  public AccessKeyTable getAccessKeys() {
    return tables.accessKeys;
  }

  private ResolvedPath requireBucket(Caller caller, String bucket) throws ChainFsException {
    ResolvedPath resolved = tables.namespace.resolvePath(caller, bucket);
    if (!resolved.exists() || !resolved.getLastEntry().isDirectory()) {
      throw ObjectPath.createAbsentBucketError(bucket);
    }
    return resolved;
  }

  private FileInfo describeInode(String path, Inode inode) {
    boolean open = tables.leases.findWriter(inode.getFileId()) != null;
    return Namespace.createFileInfo(path, inode, open, tables.counters).toBuilder()
        .setObject(inode.getObject())
        .build();
  }
}
