package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.object.AccessLimits;
import io.chainfs.metadata.state.object.ObjectPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import io.chainfs.protocol.message.PublishRequest;
import io.chainfs.protocol.message.QuotaLimits;

/** The mutations of the S3 endpoint. Each validates completely before its first write. */
final class ObjectCommands {
  private static final int MAX_ATTRIBUTE_BYTES = 16 << 10;
  private static final int GROUP_WRITE_BIT = 0020;

  private final Tables tables;
  private final Namespace namespace;
  private final NamespaceCommands commands;
  private final StagedAppendCommands stagedAppends;
  private final UploadCommands uploads;

  ObjectCommands(
      Tables tables,
      NamespaceCommands commands,
      StagedAppendCommands stagedAppends,
      UploadCommands uploads) {
    this.tables = tables;
    namespace = tables.namespace;
    this.commands = commands;
    this.stagedAppends = stagedAppends;
    this.uploads = uploads;
  }

  FileInfo changeObject(Caller caller, ChangeObjectRequest request, long timeMillis)
      throws ChainFsException {
    checkSize(request.getAttributes());
    ObjectPath object = ObjectPath.resolve(namespace, caller, request.getName());
    checkCondition(caller, object, request);
    Inode inode =
        switch (request.getChange()) {
          case PUT_OBJECT -> putObject(caller, object, request, timeMillis);
          case PUT_DIRECTORY -> putDirectory(caller, object, request.getAttributes(), timeMillis);
          case DELETE_OBJECT -> {
            deleteObject(caller, object, usesTrash(object, request), timeMillis);
            yield Inode.getDefaultInstance();
          }
          case START_UPLOAD -> uploads.startUpload(caller, object, request, timeMillis);
          case PUT_PART -> uploads.putPart(caller, object, request, timeMillis);
          case COMPLETE_UPLOAD -> uploads.completeUpload(caller, object, request, timeMillis);
          case ABORT_UPLOAD -> {
            uploads.releaseUpload(
                tables.uploads.requireUpload(caller, object, request.getUploadId()));
            yield Inode.getDefaultInstance();
          }
          case CHANGE_UNSPECIFIED, UNRECOGNIZED ->
              throw new ChainFsException(
                  ErrorCode.INVALID_ARGUMENT, "unknown change=" + request.getChangeValue());
        };
    return describeInode(inode);
  }

  static void checkSize(ObjectAttributes attributes) throws ChainFsException {
    Arguments.checkLimit(
        "attribute size in bytes", attributes.getSerializedSize(), MAX_ATTRIBUTE_BYTES);
  }

  /**
   * Only an unchanged upload has an ETag. Other content may be a log that its reader has missed.
   */
  static boolean usesTrash(ObjectPath object, ChangeObjectRequest request) {
    Inode inode = object.resolved().getLastEntry().inode();
    return request.getUseTrash()
        && object.exists()
        && !inode.getDirectory()
        && inode.getObject().getEtag().isEmpty();
  }

  /** Omits the headers, because the retry cache stores the result. */
  private FileInfo describeInode(Inode inode) {
    return Namespace.createFileInfo("", inode, /* open= */ false, tables.counters).toBuilder()
        .setObject(ObjectAttributes.newBuilder().setEtag(inode.getObject().getEtag()))
        .build();
  }

  private void checkCondition(Caller caller, ObjectPath object, ChangeObjectRequest request)
      throws ChainFsException {
    FilePath path = object.resolved().path();
    if (request.getExpectAbsent() && object.exists()) {
      throw new ChainFsException(ErrorCode.PRECONDITION_FAILED, "the object exists: " + path);
    }
    boolean ignoresEtag =
        request.getChange() == ChangeObjectRequest.Change.DELETE_OBJECT
            && !object.exists()
            && !tables.counters.getFeatureLevel().checksObjectDeletions();
    if (!request.hasExpectedEtag() || ignoresEtag) {
      return;
    }
    Inode inode = object.requireObject();
    if (request.getExpectedEtag().equals("*")) {
      return;
    }
    Permissions.checkAccess(caller, inode, Permissions.READ, path);
    // The length of an open file is unknown here. A staged append leaves it unchanged.
    if (tables.leases.isOpen(inode.getFileId())) {
      tables.leases.checkClosed(object.resolved());
    }
    String etag = ObjectKeys.getEtag(describeInode(inode), inode.getSealedLength());
    if (!etag.equals(request.getExpectedEtag())) {
      throw new ChainFsException(ErrorCode.PRECONDITION_FAILED, path + " has etag=" + etag);
    }
  }

  private Inode putObject(
      Caller caller, ObjectPath object, ChangeObjectRequest request, long timeMillis)
      throws ChainFsException {
    OpenFile file = uploads.requireFinishedFile(caller, request);
    if (file.getStaging().getAppend()) {
      long targetId = file.getStaging().getDirectoryId();
      if (object.requireObject().getFileId() != targetId) {
        throw new ChainFsException(
            ErrorCode.LEASE_LOST, "lease lost: the file was renamed during the append");
      }
      tables.writerRecords.checkNotSuspended(object.resolved());
      Inode target = object.requireObject();
      if (!restrictFile(target, caller, request).equals(target)) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT, "an append cannot make its object private");
      }
      stagedAppends.publishAppend(file, timeMillis);
      // As in Amazon S3, an append keeps the headers.
      DirectoryEntry appended = requireNonNull(namespace.findEntry(targetId));
      return target.hasObject() && tables.counters.getFeatureLevel().dropsStaleHeaders()
          ? storeAttributes(
              appended,
              ObjectAttributes.newBuilder()
                  .addAllHeaders(target.getObject().getHeadersList())
                  .build())
          : appended.inode();
    }
    PublishRequest publication =
        PublishRequest.newBuilder()
            .setPath(ObjectKeys.getPath(request.getName()))
            .setKeepAttributes(true)
            .build();
    commands.publishFile(caller, file, publication, usesTrash(object, request), timeMillis);
    DirectoryEntry entry = tables.getEntry(file);
    Inode published =
        restrictFile(entry.inode(), caller, request).toBuilder()
            .setObject(request.getAttributes())
            .build();
    namespace.updateInode(entry, published);
    return published;
  }

  private static Inode restrictFile(Inode file, Caller caller, ChangeObjectRequest request) {
    return request.hasAccessLimit()
        ? AccessLimits.restrictFile(file, request.getAccessLimit(), caller.getUser())
        : file;
  }

  private Inode putDirectory(
      Caller caller, ObjectPath object, ObjectAttributes attributes, long timeMillis)
      throws ChainFsException {
    ResolvedPath resolved = object.resolved();
    Inode deepest = resolved.getLastEntry().inode();
    Permissions.checkAccess(caller, deepest, Permissions.WRITE, resolved.path());
    commands.createDirectories(
        caller,
        CreateDirectoriesRequest.newBuilder()
            .setPath(resolved.path().toString())
            .setMode(deriveDirectoryMode(deepest))
            .build(),
        timeMillis);
    ResolvedPath created =
        namespace.resolvePath(Caller.getDefaultInstance(), resolved.path().toString());
    return storeAttributes(created.getLastEntry(), attributes);
  }

  private Inode storeAttributes(DirectoryEntry entry, ObjectAttributes attributes) {
    Inode inode = entry.inode().toBuilder().setObject(attributes).build();
    namespace.updateInode(entry, inode);
    return inode;
  }

  private void deleteObject(Caller caller, ObjectPath object, boolean useTrash, long timeMillis)
      throws ChainFsException {
    if (!object.exists()) {
      return;
    }
    ResolvedPath resolved = object.resolved();
    DirectoryEntry entry = resolved.getLastEntry();
    resolved.checkUnlink(caller);
    if (entry.inode().getChildCount() > 0 || protectsUpload(resolved)) {
      namespace.updateInode(entry, entry.inode().toBuilder().clearObject().build());
      return;
    }
    SnapshotCommands.checkDeletion(tables, resolved);
    if (!entry.isDirectory() && tables.counters.getFeatureLevel().checksObjectDeletions()) {
      tables.leases.checkClosed(resolved);
      tables.writerRecords.checkNotSuspended(resolved);
    }
    int lastDepth = resolved.getExistingDepth();
    int firstDepth = lastDepth;
    while (firstDepth - 1 > object.bucketDepth()
        && isImplicit(caller, getAncestor(resolved, firstDepth - 1))) {
      firstDepth--;
    }
    // A running upload to another key creates these directories again when it is published.
    for (int depth = lastDepth; depth >= firstDepth; depth--) {
      if (resolved.entries().get(depth).isDirectory()) {
        tables.leases.detachStagedFiles(resolved.entries().get(depth));
      }
    }
    // One deletion covers a writer's ancestors too, so that none appears absent before the fence.
    boolean hasWriter = tables.leases.getTree().containsInode(entry.getFileId());
    for (int depth = hasWriter ? firstDepth : lastDepth; depth >= firstDepth; depth--) {
      String path = getAncestor(resolved, depth).path().toString();
      commands.deletePath(
          caller,
          DeleteRequest.newBuilder()
              .setPath(path)
              .setRecursive(true)
              .setUseTrash(useTrash && depth == lastDepth)
              .build(),
          timeMillis);
    }
  }

  /** Returns whether a running upload would create the empty directory again with more access. */
  private boolean protectsUpload(ResolvedPath resolved) throws ChainFsException {
    Inode entry = resolved.getLastEntry().inode();
    return tables.counters.getFeatureLevel().recordsPrivateAncestors()
        && tables.leases.getTree().containsInode(entry.getFileId())
        && AccessLimits.isPrivateDirectory(
            entry, resolved.requireParent().inode(), NamespaceCommands.DEFAULT_FILE_MODE);
  }

  /** Returns whether the directory has one child, and nothing that an upload would not restore. */
  private boolean isImplicit(Caller caller, ResolvedPath resolved) throws ChainFsException {
    Inode directory = resolved.getLastEntry().inode();
    Inode parent = resolved.requireParent().inode();
    boolean ownerIsIrrelevant =
        directory.getOwner().equals(caller.getUser())
            || directory.getOwner().equals(parent.getOwner())
            || (directory.getMode() & GROUP_WRITE_BIT) != 0;
    QuotaLimits quota = tables.usage.getUsageBelow(directory.getFileId()).getQuota();
    if (directory.getChildCount() > 1
        || directory.hasObject()
        || tables.snapshots.containsRoot(directory.getFileId())
        || !ownerIsIrrelevant
        || !directory.getGroup().equals(parent.getGroup())
        || directory.getMode() != deriveDirectoryMode(parent)
        || quota.hasMaxBytes()
        || quota.hasMaxEntries()
        || tables.retention.findRule(directory.getFileId()) != null) {
      return false;
    }
    try {
      resolved.checkUnlink(caller);
      return true;
    } catch (ChainFsException denial) {
      return false;
    }
  }

  private static ResolvedPath getAncestor(ResolvedPath resolved, int depth) {
    return new ResolvedPath(
        new FilePath(resolved.path().names().subList(0, depth)),
        resolved.entries().subList(0, depth + 1));
  }

  private static int deriveDirectoryMode(Inode parent) {
    return Permissions.deriveParentMode(parent.getMode(), NamespaceCommands.DEFAULT_FILE_MODE);
  }
}
