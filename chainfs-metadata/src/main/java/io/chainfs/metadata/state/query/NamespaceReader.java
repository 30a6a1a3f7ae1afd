package io.chainfs.metadata.state.query;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.state.command.NamespaceCommands;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.SubtreePermissionScan;
import io.chainfs.metadata.state.namespace.SubtreeWalk;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.PathCondition;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers queries for statuses, listings and the trash from the applied state, with permission
 * checks.
 */
public final class NamespaceReader {
  private final Tables tables;
  private final SnapshotReader snapshots;

  public NamespaceReader(Tables tables) {
    this.tables = tables;
    snapshots = new SnapshotReader(tables);
  }

  public SnapshotReader getSnapshots() {
    return snapshots;
  }

  public ConcatReader getConcats() {
    return new ConcatReader(tables, this);
  }

  public FileInfo getConditionalStatus(Caller caller, PathRequest request) throws ChainFsException {
    PathCondition parent = request.getParent();
    if (parent.hasFileId() && findFileId(caller, parent.getPath()) != parent.getFileId()) {
      throw new ChainFsException(
          ErrorCode.PRECONDITION_FAILED,
          "fileId=" + parent.getFileId() + " is no longer at " + parent.getPath());
    }
    return getStatus(caller, request.getPath());
  }

  /** Returns 0 if {@code path} is absent. */
  private long findFileId(Caller caller, String path) throws ChainFsException {
    try {
      return getStatus(caller, path).getFileId();
    } catch (ChainFsException e) {
      if (e.getCode() == ErrorCode.FILE_NOT_FOUND || e.getCode() == ErrorCode.NOT_A_DIRECTORY) {
        return 0;
      }
      throw e;
    }
  }

  public FileInfo getStatus(Caller caller, String path) throws ChainFsException {
    SnapshotPath saved = snapshots.resolvePath(caller, path);
    if (saved != null) {
      String savedPath = saved.resolved().path().formatSnapshotPath();
      return HeaderDigests.addDigestAndKey(
          caller,
          saved.getInode(),
          SnapshotReader.createFileInfo(tables, saved.snapshot(), savedPath, saved.getInode()));
    }
    ResolvedPath resolved = tables.namespace.resolvePath(caller, path);
    Inode inode = resolved.requireEntry().inode();
    return HeaderDigests.addDigestAndKey(
        caller, inode, createFileInfo(resolved.path().toString(), inode));
  }

  /** Lists the live tree or the trash. See {@link SnapshotReader#startListing}. */
  public ListDirectoryResponse listDirectory(Caller caller, ListDirectoryRequest request)
      throws ChainFsException {
    int pageSize = getPageSize(request.getLimit());
    Arguments.checkTextLength("startAfter", request.getStartAfter(), Limits.MAX_NAME_BYTES);
    ResolvedPath resolved = resolvePath(caller, request.getPath(), request.getTrashId());
    Inode directory = resolved.requireDirectory().inode();
    Permissions.checkAccess(
        caller, directory, Permissions.READ | Permissions.EXECUTE, resolved.path());
    List<DirectoryEntry> children =
        tables.namespace.listChildren(directory, request.getStartAfter(), pageSize + 1);
    ListDirectoryResponse.Builder response =
        ListDirectoryResponse.newBuilder()
            .setHasMore(children.size() > pageSize)
            .setDirectoryId(directory.getFileId())
            .setLastFileId(tables.counters.getSummary().getLastFileId());
    if (tables.counters.getFeatureLevel().recordsEvents()) {
      response.setWatchCursor(tables.eventReader.getCurrentCursor());
    }
    children.stream()
        .limit(pageSize)
        .forEach(
            child ->
                response.addEntries(
                    HeaderDigests.addDigest(
                        caller, child.inode(), createFileInfo(child.name(), child.inode()))));
    return response.build();
  }

  boolean isPathDenied(Caller caller, long fileId) {
    if (!caller.getRestricted() || fileId == 0) {
      return false;
    }
    try {
      tables.namespace.resolveFileId(caller, fileId, /* includeTrash= */ false);
      return false;
    } catch (ChainFsException e) {
      return e.getCode() == PERMISSION_DENIED;
    }
  }

  public ListTrashResponse listTrash(Caller caller, TrashSelection selection)
      throws ChainFsException {
    TrashTable.Page page =
        selection.getFindContainer()
            ? new TrashTable.Page(findContainer(caller, selection.getPath()), ByteString.EMPTY)
            : tables.trash.listEntries(caller, selection);
    return ListTrashResponse.newBuilder()
        .addAllEntries(page.entries().stream().map(this::createTrashInfo).toList())
        .setNextPageToken(page.nextPageToken())
        .build();
  }

  /** Searches up to a page of the entries of {@code text} and its ancestors, the deepest first. */
  private List<TrashRecord> findContainer(Caller caller, String text) throws ChainFsException {
    List<String> names = FilePath.parse(text).names();
    int remainingCount = TrashTable.PAGE_SIZE;
    for (int depth = names.size(); depth > 0 && remainingCount > 0; depth--) {
      FilePath ancestor = new FilePath(names.subList(0, depth));
      for (TrashRecord entry : tables.trash.listLaterEntries(caller, ancestor, 0, remainingCount)) {
        if (tables.namespace.containsPath(entry.getFileId(), names.subList(depth, names.size()))) {
          return List.of(entry);
        }
        remainingCount--;
      }
    }
    return List.of();
  }

  /** Lease recovery extends the files that were open at their deletion. */
  private TrashInfo createTrashInfo(TrashRecord record) {
    Inode inode = requireNonNull(tables.namespace.findEntry(record.getFileId())).inode();
    return record.getInfo().toBuilder()
        .setSealedLength(tables.usage.getUsage(inode).getSealedLength())
        .build();
  }

  /**
   * Decides a deletion below feature level 6, which has no index of suspended files. Returns true
   * for a tree that is too large to search, and false for an invalid or absent path.
   */
  public boolean mayContainWriter(String path) {
    Inode inode;
    try {
      inode =
          tables.namespace.resolvePath(Caller.getDefaultInstance(), path).requireEntry().inode();
    } catch (ChainFsException e) {
      return false;
    }
    if (NamespaceCommands.containsWriter(tables, inode)) {
      return true;
    }
    if (inode.getChildCount() == 0 || !tables.counters.getFeatureLevel().recordsWriterOrigins()) {
      return false;
    }
    List<Inode> descendants = new ArrayList<>();
    SubtreeWalk walk = new SubtreeWalk(tables.namespace);
    walk.addDirectory(inode);
    walk.visitEntries(
        Limits.MAX_PAGE_ENTRIES, (directory, child) -> descendants.add(child.inode()));
    return !walk.isFinished() || descendants.stream().anyMatch(tables.counters::isSuspended);
  }

  public boolean hasTrash() {
    return tables.trash.hasQueuedEntries();
  }

  public boolean hasExpiredTrash(Duration retention) {
    return tables.trash.hasEntriesDeletedBy(
        tables.counters.getElapsedMillis() - retention.toMillis());
  }

  /** Returns whether entries of format version 1 remain to be counted. */
  public boolean hasUncountedEntries() {
    return !tables.usage.isComplete() && tables.counters.getSummary().getLastFileId() > 0;
  }

  public RetentionScan createRetentionScan() {
    return new RetentionScan(tables);
  }

  /** Returns false for a rename that fails anyway, because its command reports the cause. */
  public boolean needsPermissionScan(Caller caller, RenameRequest request) {
    if (!caller.getRestricted()) {
      return false;
    }
    try {
      ResolvedPath source = tables.namespace.resolvePath(caller, request.getSource());
      return source.exists()
          && tables.retention.needsPermissionScan(
              caller, source, tables.namespace.resolvePath(caller, request.getDestination()));
    } catch (ChainFsException e) {
      return false;
    }
  }

  public SubtreePermissionScan createPermissionScan(Caller caller, String path) {
    return new SubtreePermissionScan(tables.namespace, caller, path);
  }

  /** With a {@code trashId} other than 0, the result is relative to that entry of the trash. */
  ResolvedPath resolvePath(Caller caller, String path, long trashId) throws ChainFsException {
    if (trashId == 0) {
      return tables.namespace.resolvePath(caller, path);
    }
    List<String> names = FilePath.parse(path).names();
    for (int depth = 1; depth <= names.size(); depth++) {
      TrashRecord record =
          tables.trash.findEntry(caller, new FilePath(names.subList(0, depth)), trashId);
      if (record != null) {
        return tables.namespace.resolvePath(
            caller,
            requireNonNull(tables.namespace.findEntry(record.getFileId())),
            new FilePath(names.subList(depth, names.size())));
      }
    }
    throw new ChainFsException(
        FILE_NOT_FOUND, "not in the trash: " + path + " with trashId=" + trashId);
  }

  FileInfo createFileInfo(String path, Inode inode) {
    // With a staged append the file counts as open, so that no follower takes its length as final.
    return Namespace.createFileInfo(
        path, inode, tables.leases.findWriter(inode.getFileId()) != null, tables.counters);
  }

  static int getPageSize(int limit) throws ChainFsException {
    Arguments.checkRange("limit", limit, 0, Integer.MAX_VALUE);
    return limit == 0 ? Limits.MAX_PAGE_ENTRIES : Math.min(limit, Limits.MAX_PAGE_ENTRIES);
  }
}
