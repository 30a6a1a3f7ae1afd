package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ConcatRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ConcatTarget;
import io.chainfs.protocol.message.FindConcatTargetsRequest;
import io.chainfs.protocol.message.FindConcatTargetsResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a mirror which files have the bytes of concatenated ones. */
public final class ConcatReader {
  private static final int LIST_ACCESS = Permissions.READ | Permissions.EXECUTE;

  private final Tables tables;
  private final NamespaceReader namespaceReader;

  ConcatReader(Tables tables, NamespaceReader namespaceReader) {
    this.tables = tables;
    this.namespaceReader = namespaceReader;
  }

  public FindConcatTargetsResponse findTargets(Caller caller, FindConcatTargetsRequest request)
      throws ChainFsException {
    Arguments.checkLimit("fileIdCount", request.getFileIdsCount(), Limits.MAX_CONCAT_LOOKUPS);
    SnapshotPath saved = namespaceReader.getSnapshots().resolvePath(caller, request.getPath());
    ResolvedPath root =
        saved == null ? tables.namespace.resolvePath(caller, request.getPath()) : saved.resolved();
    Permissions.checkAccess(caller, root.requireDirectory().inode(), LIST_ACCESS, root.path());
    FindConcatTargetsResponse.Builder response = FindConcatTargetsResponse.newBuilder();
    for (long fileId : request.getFileIdsList()) {
      ConcatTarget.Builder target =
          fileId <= 0
              ? null
              : findTarget(caller, root, saved == null ? null : saved.snapshot(), fileId);
      if (target != null) {
        response.addTargets(target.setSourceFileId(fileId));
      }
    }
    return response.build();
  }

  private ConcatTarget.@Nullable Builder findTarget(
      Caller caller, ResolvedPath root, @Nullable SnapshotRecord snapshot, long sourceFileId) {
    ConcatRecord concat = tables.blocks.findConcat(sourceFileId);
    long endOffset = concat == null ? 0 : concat.getLength();
    for (int depth = 0; concat != null && depth < Limits.MAX_CONCAT_DEPTH; depth++) {
      endOffset += concat.getOffset();
      DirectoryEntry target = findEntry(snapshot, concat.getTargetFileId());
      if (target != null) {
        return describeTarget(caller, root, snapshot, target, endOffset);
      }
      concat = tables.blocks.findConcat(concat.getTargetFileId());
    }
    return null;
  }

  /** Returns null unless {@code target} is below {@code root}. */
  private ConcatTarget.@Nullable Builder describeTarget(
      Caller caller,
      ResolvedPath root,
      @Nullable SnapshotRecord snapshot,
      DirectoryEntry target,
      long endOffset) {
    Deque<String> relativeNames = new ArrayDeque<>(List.of(target.name()));
    boolean listable = true;
    for (long id = target.parentId(); id != root.getLastEntry().getFileId(); ) {
      DirectoryEntry ancestor = findEntry(snapshot, id);
      if (ancestor == null || relativeNames.size() > Limits.MAX_PATH_DEPTH) {
        return null;
      }
      listable &= Permissions.getMissingAccess(caller, ancestor.inode(), LIST_ACCESS) == 0;
      relativeNames.addFirst(ancestor.name());
      id = ancestor.parentId();
    }
    if (!listable) {
      return ConcatTarget.newBuilder();
    }
    List<String> names = new ArrayList<>(root.path().names());
    names.addAll(relativeNames);
    FilePath path = new FilePath(names);
    Inode file = target.inode();
    return ConcatTarget.newBuilder()
        .setFile(
            snapshot == null
                ? namespaceReader.createFileInfo(path.toString(), file)
                : SnapshotReader.createFileInfo(tables, snapshot, path.formatSnapshotPath(), file))
        .setEndOffset(Math.min(endOffset, file.getSealedLength()));
  }

  private @Nullable DirectoryEntry findEntry(@Nullable SnapshotRecord snapshot, long fileId) {
    return snapshot == null
        ? tables.namespace.findEntry(fileId)
        : namespaceReader.getSnapshots().findEntry(snapshot, fileId);
  }
}
