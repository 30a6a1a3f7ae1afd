package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.OpenFileList;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.UsageInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Answers queries for the totals of a path from the applied state, with permission checks. */
public final class UsageReader {
  /** A usage, and the open blocks of each file in it that the caller cannot reach. */
  public record UsageReport(UsageInfo info, List<List<BlockRecord>> privateOpenBlocks) {}

  private static final int MAX_LISTED_OPEN_FILES = 16_384;

  private final Tables tables;
  private final NamespaceReader namespaceReader;
  private final SnapshotReader snapshots;
  private final FileBlockReader blockReader;

  public UsageReader(Tables tables, NamespaceReader namespaceReader, FileBlockReader blockReader) {
    this.tables = tables;
    this.namespaceReader = namespaceReader;
    snapshots = namespaceReader.getSnapshots();
    this.blockReader = blockReader;
  }

  public UsageReport reportUsage(Caller caller, GetUsageRequest request) throws ChainFsException {
    tables.usage.checkComplete();
    SnapshotPath saved = snapshots.resolvePath(caller, request.getPath());
    if (saved != null) {
      return new UsageReport(
          snapshots.reportUsage(caller, saved, request.getListOpenFiles()), List.of());
    }
    ResolvedPath resolved = tables.namespace.resolvePath(caller, request.getPath());
    Inode inode = resolved.requireEntry().inode();
    if (inode.getDirectory()) {
      Permissions.checkAccess(
          caller, inode, Permissions.READ | Permissions.EXECUTE, resolved.path());
    }
    UsageRecord usage = tables.usage.getUsage(inode);
    UsageInfo.Builder info =
        UsageInfo.newBuilder()
            .setSealedLength(usage.getSealedLength())
            .setFileCount(usage.getFileCount())
            .setDirectoryCount(usage.getDirectoryCount())
            .setReservedBytes(
                tables.leases.getTree().getUsage(inode.getFileId()).reservedBytes()
                    + usage.getUploadBytes())
            .setTrashBytes(usage.getTrashBytes())
            .setSnapshotBytes(snapshots.sumRetainedBytes(inode.getFileId()))
            .setHasSnapshots(!tables.snapshots.listRootIds(inode.getFileId()).isEmpty())
            .setInternalMoveCount(usage.getInternalMoveCount())
            .setInternalConcatCount(usage.getInternalConcatCount())
            .setArrivalCount(usage.getArrivalCount())
            .setLastFileId(tables.counters.getSummary().getLastFileId())
            .setQuota(usage.getQuota());
    Optional.ofNullable(tables.retention.findRule(inode.getFileId())).ifPresent(info::setRetention);
    addInheritedRetention(info, resolved);
    List<Long> fileIds =
        request.getListOpenFiles()
            ? tables.leases.getTree().listOpenFileIds(inode.getFileId())
            : List.of();
    return request.getListOpenFiles() && fileIds.size() <= MAX_LISTED_OPEN_FILES
        ? addOpenFiles(caller, info, fileIds)
        : new UsageReport(info.build(), List.of());
  }

  /** The caller may lack the access to ask each ancestor for its rule. */
  private void addInheritedRetention(UsageInfo.Builder info, ResolvedPath resolved) {
    info.setInheritedRetentionDepth(0);
    for (int depth = resolved.getExistingDepth() - 1; depth >= 0; depth--) {
      RetentionRule rule = tables.retention.findRule(resolved.entries().get(depth).getFileId());
      if (rule != null) {
        info.setInheritedRetention(rule).setInheritedRetentionDepth(depth);
        return;
      }
    }
  }

  private UsageReport addOpenFiles(Caller caller, UsageInfo.Builder info, List<Long> fileIds) {
    OpenFileList.Builder list = OpenFileList.newBuilder();
    List<List<BlockRecord>> privateOpenBlocks = new ArrayList<>();
    Map<Long, Boolean> denialsByParentId = new HashMap<>();
    for (long fileId : fileIds) {
      DirectoryEntry entry = tables.namespace.findEntry(fileId);
      if (entry == null || entry.parentId() == Namespace.NO_PARENT_ID) {
        list.addStagedFileIds(fileId);
      } else if (denialsByParentId.computeIfAbsent(
          entry.parentId(), unused -> namespaceReader.isPathDenied(caller, fileId))) {
        privateOpenBlocks.add(blockReader.listCommittedOpenBlocks(fileId));
      } else {
        list.addFiles(describeOpenFile(entry.inode()));
      }
    }
    return new UsageReport(info.setOpenFiles(list).build(), privateOpenBlocks);
  }

  /** Omits names and attributes, which the caller may not be allowed to see. */
  private FileInfo describeOpenFile(Inode file) {
    return FileInfo.newBuilder()
        .setFileId(file.getFileId())
        .setOpen(true)
        .setSealedLength(file.getSealedLength())
        .setTruncationCount(tables.counters.getTruncationCount(file))
        .build();
  }
}
