package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.message.UploadRecord;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.object.AccessLimits;
import io.chainfs.metadata.state.object.ObjectPath;
import io.chainfs.metadata.state.object.UploadTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.PartReference;
import io.chainfs.protocol.message.UploadInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Multipart uploads. A part is written as a staged file for the upload's key, and then linked into
 * a directory without a parent. No path reaches it there, but its blocks are repaired.
 */
final class UploadCommands {
  /** Bounds the time of the one log entry that moves all blocks. */
  private static final int MAX_BLOCK_COUNT = 4 * Limits.MAX_EDITED_BLOCKS;

  private static final int EXPIRY_STEP_SIZE = 64;

  private final Tables tables;
  private final Namespace namespace;
  private final NamespaceCommands commands;
  private final Reclaimer reclaimer;

  UploadCommands(Tables tables, NamespaceCommands commands, Reclaimer reclaimer) {
    this.tables = tables;
    namespace = tables.namespace;
    this.commands = commands;
    this.reclaimer = reclaimer;
  }

  /** Returns the staged file that {@code request} publishes. */
  OpenFile requireFinishedFile(Caller caller, ChangeObjectRequest request) throws ChainFsException {
    checkFileKey(request);
    OpenFile file = tables.leases.requireStagedFile(caller, request.getHandle());
    Arguments.checkRange("openBlockCount", file.getBlockIdsCount(), 0, 0);
    return file;
  }

  Inode startUpload(Caller caller, ObjectPath object, ChangeObjectRequest request, long timeMillis)
      throws ChainFsException {
    checkFileKey(request);
    ResolvedPath resolved = object.resolved();
    DirectoryEntry ancestor = checkDestination(caller, resolved);
    tables.quotas.checkGrowth(resolved, List.of(), 0, 1);
    Inode directory =
        commands
            .createInode(caller, ancestor, 0700, timeMillis)
            .setDirectory(true)
            .setObject(request.getAttributes())
            .build();
    tables.counters.addInodeCount(directory, 1);
    namespace.addEntry(
        new DirectoryEntry(Namespace.NO_PARENT_ID, ".upload-" + directory.getFileId(), directory));
    UploadRecord upload =
        UploadRecord.newBuilder()
            .setInfo(
                UploadInfo.newBuilder()
                    .setUploadId(directory.getFileId())
                    .setKey(object.key())
                    .setUser(caller.getUser())
                    .setStartTimeMillis(timeMillis))
            .setBucketId(object.getBucket().getFileId())
            .setElapsedMillis(tables.counters.getElapsedMillis())
            .addAllQuotaDirectoryIds(listAncestorIds(resolved))
            .addAllPrivateDepths(listPrivateDepths(object))
            .build();
    tables.uploads.addUpload(upload);
    addAccessLimit(upload, request);
    return directory;
  }

  Inode putPart(Caller caller, ObjectPath object, ChangeObjectRequest request, long timeMillis)
      throws ChainFsException {
    UploadRecord upload = tables.uploads.requireUpload(caller, object, request.getUploadId());
    Arguments.checkRange("partNumber", request.getPartNumber(), 1, ObjectKeys.MAX_PART_NUMBER);
    OpenFile file = requireFinishedFile(caller, request);
    DirectoryEntry staged = tables.getEntry(file);
    DirectoryEntry directory = getDirectory(upload);
    String name = UploadTable.formatPartName(request.getPartNumber());
    Inode replaced = namespace.findChild(directory.getFileId(), name);
    long addedBytes =
        staged.inode().getSealedLength() - (replaced == null ? 0 : replaced.getSealedLength());
    int addedCount = replaced == null ? 1 : 0;
    UsageRecord parts = tables.usage.getUsageBelow(directory.getFileId());
    checkQuotas(
        upload,
        object.resolved(),
        parts.getSealedLength() + addedBytes,
        1 + parts.getFileCount() + addedCount,
        tables.leases.getTree().getUsage(file.getFileId()).reservedBytes());

    // An ancestor of the key may have been created or replaced since the upload started.
    upload = tables.uploads.moveCharge(upload, listAncestorIds(object.resolved()));
    if (replaced != null) {
      namespace.unlinkChild(
          directory, new DirectoryEntry(directory.getFileId(), name, replaced), timeMillis);
      reclaimer.releaseInode(replaced, SnapshotScope.getDefaultInstance());
    }
    tables.leases.removeFile(file.getFileId());
    namespace.removeEntry(staged);
    Inode part = staged.inode().toBuilder().setObject(request.getAttributes()).build();
    namespace.linkChild(directory, name, part, timeMillis);
    tables.uploads.chargeQuotas(upload, addedBytes, addedCount);
    addAccessLimit(upload, request);
    return part;
  }

  private void addAccessLimit(UploadRecord upload, ChangeObjectRequest request) {
    if (request.hasAccessLimit()) {
      tables.uploads.storeUpload(
          upload.toBuilder()
              .setAccessLimit(
                  upload.hasAccessLimit()
                      ? AccessLimits.intersectLimits(
                          upload.getAccessLimit(), request.getAccessLimit())
                      : request.getAccessLimit())
              .build());
    }
  }

  Inode completeUpload(
      Caller caller, ObjectPath object, ChangeObjectRequest request, long timeMillis)
      throws ChainFsException {
    UploadRecord upload = tables.uploads.requireUpload(caller, object, request.getUploadId());
    Arguments.checkRange(
        "blockSize", request.getBlockSize(), Limits.MIN_BLOCK_BYTES, Limits.MAX_BLOCK_BYTES);
    List<DirectoryEntry> parts = requireParts(request);
    ResolvedPath resolved = object.resolved();
    DirectoryEntry ancestor = checkDestination(caller, resolved);
    commands.checkReplacement(caller, resolved, /* overwrite= */ true);
    Inode replaced = resolved.exists() ? resolved.getLastEntry().inode() : null;
    boolean useTrash = ObjectCommands.usesTrash(object, request);
    long length = parts.stream().mapToLong(part -> part.inode().getSealedLength()).sum();
    checkQuotas(
        upload,
        resolved,
        length - NamespaceCommands.getFreedLength(resolved, useTrash),
        NamespaceCommands.countMissingEntries(resolved),
        0);

    tables.uploads.removeUpload(upload);
    DirectoryEntry directory = getDirectory(upload);
    Inode.Builder empty =
        commands
            .createInode(caller, ancestor, NamespaceCommands.DEFAULT_FILE_MODE, timeMillis)
            .setBlockSize(request.getBlockSize())
            .setObject(
                request.getAttributes().toBuilder()
                    .setUploadId(request.getUploadId())
                    .clearHeaders()
                    .addAllHeaders(directory.inode().getObject().getHeadersList()));
    if (replaced != null) {
      empty.setMode(replaced.getMode()).setOwner(replaced.getOwner()).setGroup(replaced.getGroup());
      commands.removeReplacedEntry(caller, resolved, useTrash, timeMillis);
    }
    Inode file = tables.counters.recordModification(empty, timeMillis).build();
    tables.counters.addInodeCount(file, 1 - parts.size());
    for (DirectoryEntry part : parts) {
      namespace.removeEntry(part);
      file = tables.fileBlocks.moveExtents(part.inode(), SnapshotScope.getDefaultInstance(), file);
    }
    namespace.removeEntry(directory);
    reclaimer.releaseInode(
        directory.inode().toBuilder()
            .setChildCount(directory.inode().getChildCount() - parts.size())
            .build(),
        SnapshotScope.getDefaultInstance());
    int parentMode = Permissions.deriveParentMode(ancestor.inode().getMode(), file.getMode());
    int privateDepth =
        upload.getPrivateDepthsList().stream()
            .filter(depth -> depth > resolved.getExistingDepth())
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    DirectoryEntry parent =
        commands.createAncestors(
            caller,
            resolved,
            ancestor,
            depth -> depth < privateDepth ? parentMode : 0700,
            timeMillis);
    List<Integer> privateDepths = listPrivateDepths(object);
    if (upload.getPrivateDepthsList().stream()
        .anyMatch(
            depth -> depth <= resolved.getExistingDepth() && !privateDepths.contains(depth))) {
      // Another call may have created the directory again, with the default mode.
      file = file.toBuilder().setMode(file.getMode() & 0700).build();
    }
    if (upload.hasAccessLimit()) {
      file = AccessLimits.restrictFile(file, upload.getAccessLimit(), caller.getUser());
    }
    namespace.linkChild(parent, resolved.path().getLastName(), file, timeMillis);
    tables.snapshots.recordArrival(file.getFileId(), SnapshotScope.getDefaultInstance());
    tables.events.recordChange(EventType.EVENT_CREATE, file.getFileId(), timeMillis);
    return file;
  }

  void expireUploads(long retentionMillis) {
    for (UploadRecord upload :
        tables.uploads.listExpiredUploads(namespace, retentionMillis, EXPIRY_STEP_SIZE)) {
      tables.audit.recordMutation(Caller.getDefaultInstance(), "ExpireUpload", upload.getInfo());
      releaseUpload(upload);
    }
  }

  void releaseUpload(UploadRecord upload) {
    DirectoryEntry directory = getDirectory(upload);
    tables.uploads.removeUpload(upload);
    namespace.removeEntry(directory);
    reclaimer.releaseInode(directory.inode(), SnapshotScope.getDefaultInstance());
  }

  private List<DirectoryEntry> requireParts(ChangeObjectRequest request) throws ChainFsException {
    Arguments.checkRange("partCount", request.getPartsCount(), 1, ObjectKeys.MAX_PART_NUMBER);
    List<DirectoryEntry> parts = new ArrayList<>();
    int previousNumber = 0;
    long blockCount = 0;
    for (PartReference reference : request.getPartsList()) {
      Arguments.checkRange(
          "partNumber", reference.getPartNumber(), previousNumber + 1, ObjectKeys.MAX_PART_NUMBER);
      previousNumber = reference.getPartNumber();
      String name = UploadTable.formatPartName(reference.getPartNumber());
      Inode part = namespace.findChild(request.getUploadId(), name);
      if (part == null || part.getFileId() != reference.getFileId()) {
        throw new ChainFsException(
            ErrorCode.LEASE_LOST,
            "partNumber=" + reference.getPartNumber() + " was replaced during the completion");
      }
      blockCount += part.getSealedBlockCount();
      parts.add(new DirectoryEntry(request.getUploadId(), name, part));
    }
    Arguments.checkLimit("the parts' block count", blockCount, MAX_BLOCK_COUNT);
    return parts;
  }

  /** The ancestors that the upload already counts toward get its bytes and entries back. */
  private void checkQuotas(
      UploadRecord upload,
      ResolvedPath resolved,
      long addedBytes,
      long addedEntries,
      long releasedBytes)
      throws ChainFsException {
    UsageRecord parts = tables.usage.getUsageBelow(upload.getInfo().getUploadId());
    for (long directoryId : listAncestorIds(resolved)) {
      boolean charged = upload.getQuotaDirectoryIdsList().contains(directoryId);
      tables.quotas.checkDirectory(
          directoryId,
          resolved.path(),
          addedBytes - (charged ? parts.getSealedLength() : 0),
          addedEntries - (charged ? 1 + parts.getFileCount() : 0),
          releasedBytes);
    }
  }

  private List<Integer> listPrivateDepths(ObjectPath object) {
    if (!tables.counters.getFeatureLevel().recordsPrivateAncestors()) {
      return List.of();
    }
    List<DirectoryEntry> entries = object.resolved().entries();
    return IntStream.range(object.bucketDepth() + 1, entries.size())
        .filter(
            depth ->
                AccessLimits.isPrivateDirectory(
                    entries.get(depth).inode(),
                    entries.get(depth - 1).inode(),
                    NamespaceCommands.DEFAULT_FILE_MODE))
        .boxed()
        .toList();
  }

  private static DirectoryEntry checkDestination(Caller caller, ResolvedPath resolved)
      throws ChainFsException {
    DirectoryEntry ancestor = resolved.requireAncestor();
    Permissions.checkAccess(caller, ancestor.inode(), Permissions.WRITE, resolved.path());
    if (resolved.exists()) {
      resolved.requireFile();
    }
    return ancestor;
  }

  private static void checkFileKey(ChangeObjectRequest request) throws ChainFsException {
    if (ObjectKeys.isDirectory(request.getName().getKey())) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "a key that ends with a slash cannot have content");
    }
  }

  private static List<Long> listAncestorIds(ResolvedPath resolved) {
    return resolved.entries().stream()
        .limit(resolved.path().getDepth())
        .filter(DirectoryEntry::isDirectory)
        .map(DirectoryEntry::getFileId)
        .toList();
  }

  private DirectoryEntry getDirectory(UploadRecord upload) {
    return requireNonNull(namespace.findEntry(upload.getInfo().getUploadId()));
  }
}
