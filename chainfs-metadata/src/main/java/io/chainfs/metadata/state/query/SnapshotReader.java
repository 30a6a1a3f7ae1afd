package io.chainfs.metadata.state.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.SnapshotRoot;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.snapshot.VersionedTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListSnapshotsResponse;
import io.chainfs.protocol.message.OpenFileList;
import io.chainfs.protocol.message.SnapshotInfo;
import io.chainfs.protocol.message.UsageInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries of snapshots. A path needs the live permissions down to the root, and those of
 * the snapshot from there. Each snapshot has its own range of file IDs, so no reader or cache
 * mistakes its file for the live one.
 */
public final class SnapshotReader {
  private final Tables tables;
  private final SnapshotTable snapshots;

  SnapshotReader(Tables tables) {
    this.tables = tables;
    snapshots = tables.snapshots;
  }

  public Collection<SnapshotRoot> getRoots() {
    return snapshots.getRoots();
  }

  public boolean hasSnapshot(long rootId, String name) {
    return snapshots.findSnapshot(rootId, name) != null;
  }

  public ListSnapshotsResponse listSnapshots(Caller caller, String path) throws ChainFsException {
    ResolvedPath resolved = tables.namespace.resolvePath(caller, path);
    Inode directory = resolved.requireDirectory().inode();
    Permissions.checkAccess(
        caller, directory, Permissions.READ | Permissions.EXECUTE, resolved.path());
    ListSnapshotsResponse.Builder response = ListSnapshotsResponse.newBuilder();
    SnapshotRoot root = snapshots.findRoot(directory.getFileId());
    if (root != null && root.hasSchedule()) {
      response.setSchedule(root.getSchedule());
    }
    for (SnapshotRecord snapshot : snapshots.listSnapshots(directory.getFileId())) {
      UsageRecord usage = getUsage(snapshot, snapshot.getRootInode());
      response.addSnapshots(
          SnapshotInfo.newBuilder()
              .setName(snapshot.getName())
              .setCreationTimeMillis(snapshot.getCreationTimeMillis())
              .setScheduled(snapshot.getScheduled())
              .setLength(usage.getSealedLength())
              .setFileCount(usage.getFileCount())
              .setRetainedBytes(snapshot.getRetainedBytes()));
    }
    return response.build();
  }

  /** Returns null unless the request names a path at or below {@code ROOT/.snapshot}. */
  public @Nullable SnapshotListing startListing(Caller caller, ListDirectoryRequest request)
      throws ChainFsException {
    SnapshotPath path = request.getTrashId() == 0 ? resolvePath(caller, request.getPath()) : null;
    if (path == null) {
      return null;
    }
    Arguments.checkTextLength("startAfter", request.getStartAfter(), Limits.MAX_NAME_BYTES);
    Permissions.checkAccess(
        caller,
        path.resolved().requireDirectory().inode(),
        Permissions.READ | Permissions.EXECUTE,
        path.resolved().path());
    // A NUL would sort among the versions of the name before it. No name lies between the two.
    String startAfter = request.getStartAfter().split("\0", -1)[0];
    return new SnapshotListing(
        tables, caller, path, startAfter, NamespaceReader.getPageSize(request.getLimit()));
  }

  /** Returns null for a path of the live tree. */
  @Nullable SnapshotPath resolvePath(Caller caller, String text) throws ChainFsException {
    if (!text.contains(SnapshotMethods.DIRECTORY_NAME)) {
      return null;
    }
    FilePath path = FilePath.parseSnapshotPath(text);
    List<DirectoryEntry> entries = new ArrayList<>(List.of(tables.namespace.getRoot()));
    SnapshotRoot root = null;
    SnapshotRecord snapshot = null;
    for (String name : path.names()) {
      Inode parent = entries.get(entries.size() - 1).inode();
      Inode child = null;
      if (parent.getDirectory()) {
        Permissions.checkAccess(caller, parent, Permissions.EXECUTE, path);
        if (snapshot != null) {
          child = findEntry(snapshot, DirectoryEntry.createKey(parent.getFileId(), name));
        } else if (root != null) {
          snapshot = snapshots.findSnapshot(root.getDirectoryId(), name);
          child = snapshot == null ? null : snapshot.getRootInode();
        } else {
          root =
              name.equals(SnapshotMethods.DIRECTORY_NAME)
                  ? snapshots.findRoot(parent.getFileId())
                  : null;
          child =
              root == null
                  ? tables.namespace.findChild(parent.getFileId(), name)
                  : createListingInode(root, parent);
        }
      }
      if (child == null) {
        break;
      }
      entries.add(new DirectoryEntry(parent.getFileId(), name, child));
    }
    if (root == null) {
      return null;
    }
    ResolvedPath resolved = new ResolvedPath(path, entries);
    resolved.requireEntry();
    return new SnapshotPath(resolved, root.getDirectoryId(), snapshot);
  }

  /** Returns null for an ID that belongs to no snapshot. Applies the checks of a lookup by path. */
  @Nullable SnapshotPath resolveFileId(Caller caller, long fileId) throws ChainFsException {
    SnapshotRecord snapshot = snapshots.findSnapshotOfFile(fileId);
    if (snapshot == null) {
      return null;
    }
    long rootId = snapshot.getRootId();
    Deque<DirectoryEntry> descendants = new ArrayDeque<>();
    for (long id = tables.counters.getFileIdAt(fileId - snapshot.getFileIdBase()); id != rootId; ) {
      DirectoryEntry entry = findEntry(snapshot, id);
      if (entry == null) {
        throw new ChainFsException(ErrorCode.FILE_NOT_FOUND, "no such file: fileId=" + fileId);
      }
      descendants.addFirst(entry);
      id = entry.parentId();
    }
    List<DirectoryEntry> entries =
        new ArrayList<>(requireNonNull(tables.namespace.findPath(rootId)).entries());
    Inode listing =
        createListingInode(
            requireNonNull(snapshots.findRoot(rootId)), entries.get(entries.size() - 1).inode());
    entries.add(new DirectoryEntry(rootId, SnapshotMethods.DIRECTORY_NAME, listing));
    entries.add(
        new DirectoryEntry(listing.getFileId(), snapshot.getName(), snapshot.getRootInode()));
    entries.addAll(descendants);
    for (DirectoryEntry ancestor : entries.subList(0, entries.size() - 1)) {
      Permissions.checkAccess(caller, ancestor.inode(), Permissions.EXECUTE, "fileId=" + fileId);
    }
    FilePath path = new FilePath(entries.stream().skip(1).map(DirectoryEntry::name).toList());
    return new SnapshotPath(new ResolvedPath(path, entries), rootId, snapshot);
  }

  /** Without a snapshot, {@code inode} is the directory {@code .snapshot}. */
  static FileInfo createFileInfo(
      Tables tables, @Nullable SnapshotRecord snapshot, String path, Inode inode) {
    FileInfo.Builder info =
        Namespace.createFileInfo(path, inode, /* open= */ false, tables.counters).toBuilder();
    if (snapshot != null) {
      info.setLiveFileId(inode.getFileId());
      info.setFileId(snapshot.getFileIdBase() + tables.counters.getFileIdIndex(inode.getFileId()));
      if (inode.getOpenExtentsCount() > 0) {
        // No flush advances a file's time, so a copy with that time could expire at once.
        info.setHasOpenExtents(true).setModificationTimeMillis(snapshot.getCreationTimeMillis());
      }
    }
    return info.clearSuspended().build();
  }

  UsageInfo reportUsage(Caller caller, SnapshotPath path, boolean listOpenFiles)
      throws ChainFsException {
    Inode inode = path.getInode();
    if (inode.getDirectory()) {
      Permissions.checkAccess(
          caller, inode, Permissions.READ | Permissions.EXECUTE, path.resolved().path());
    }
    SnapshotRecord snapshot = path.snapshot();
    List<UsageRecord> parts =
        snapshot != null
            ? List.of(getUsage(snapshot, inode))
            : snapshots.listSnapshots(path.rootId()).stream()
                .map(each -> getUsage(each, each.getRootInode()))
                .toList();
    UsageInfo.Builder info =
        UsageInfo.newBuilder()
            .setSealedLength(parts.stream().mapToLong(UsageRecord::getSealedLength).sum())
            .setFileCount(parts.stream().mapToLong(UsageRecord::getFileCount).sum())
            .setDirectoryCount(
                parts.stream().mapToLong(UsageRecord::getDirectoryCount).sum()
                    + (snapshot == null ? 1 : 0))
            .setInSnapshot(true);
    return (listOpenFiles ? info.setOpenFiles(OpenFileList.getDefaultInstance()) : info).build();
  }

  /** Returns the bytes that only the snapshots at or below a directory of the live tree need. */
  long sumRetainedBytes(long directoryId) {
    return snapshots.listRootIds(directoryId).stream()
        .flatMap(rootId -> snapshots.listSnapshots(rootId).stream())
        .mapToLong(SnapshotRecord::getRetainedBytes)
        .sum();
  }

  /**
   * Lists a file's extents from the one that contains {@code offset}. The last ones may be open.
   */
  List<FileBlockIndex.Extent> listExtents(SnapshotPath path, long offset, int limit) {
    Inode file = path.getInode();
    long sealedLength =
        file.getSealedLength()
            - file.getOpenExtentsList().stream().mapToLong(ExtentRecord::getLength).sum();
    List<FileBlockIndex.Extent> extents = new ArrayList<>();
    if (offset < sealedLength) {
      BlockRecord first = tables.blocks.getBlock(file.getFirstBlockId());
      long firstLength = FileBlockIndex.decodeLength(file.getFirstExtentLength(), first);
      if (offset < firstLength) {
        extents.add(new FileBlockIndex.Extent(0, firstLength, first));
      }
    }
    Key prefix = Table.FILE_BLOCKS.createKey(file.getFileId());
    Key lastKey =
        offset < sealedLength && file.getSealedBlockCount() > 1 ? prefix.append(offset) : null;
    while (lastKey != null && extents.size() < limit) {
      VersionedTable.Page<ExtentRecord> page =
          VersionedTable.EXTENTS.scanRows(
              tables.records,
              lastKey,
              prefix.append(sealedLength + 1),
              requireNonNull(path.snapshot()).getSnapshotId(),
              limit);
      for (RecordStore.Row<ExtentRecord> row : page.rows()) {
        BlockRecord block = tables.blocks.getBlock(row.value().getBlockId());
        long length = FileBlockIndex.decodeLength(row.value().getLength(), block);
        extents.add(
            new FileBlockIndex.Extent(row.key().getLongAfter(prefix) - length, length, block));
      }
      lastKey = page.lastKey();
    }
    long fileOffset = sealedLength;
    for (ExtentRecord extent : file.getOpenExtentsList()) {
      resolveOpenExtent(fileOffset, extent).stream()
          .filter(part -> offset < part.getEndOffset())
          .forEach(extents::add);
      fileOffset += extent.getLength();
    }
    return extents.subList(0, Math.min(limit, extents.size()));
  }

  /**
   * Only an operator's acceptance of a loss shortens or drops a block that a snapshot contains. The
   * lost range then has no replicas, so it fails its reads and fsck, and the rest stays readable.
   */
  List<FileBlockIndex.Extent> resolveOpenExtent(long fileOffset, ExtentRecord extent) {
    BlockRecord block = tables.blocks.findBlock(extent.getBlockId());
    if (block == null) {
      block = tables.blocks.findBlock(BlockIds.getReplacementId(extent.getBlockId()));
    }
    List<FileBlockIndex.Extent> parts = new ArrayList<>();
    long keptLength = 0;
    if (block != null) {
      keptLength =
          block.getSealed() ? Math.min(block.getLength(), extent.getLength()) : extent.getLength();
      parts.add(new FileBlockIndex.Extent(fileOffset, keptLength, block));
    }
    if (keptLength < extent.getLength()) {
      BlockRecord lost =
          BlockRecord.newBuilder()
              .setBlockId(extent.getBlockId())
              .setSealed(true)
              .setStamp(1)
              .build();
      parts.add(
          new FileBlockIndex.Extent(
              fileOffset + keptLength, extent.getLength() - keptLength, lost));
    }
    return parts;
  }

  /** Returns the usage of a file, or of a directory with itself included in the count. */
  private UsageRecord getUsage(SnapshotRecord snapshot, Inode inode) {
    if (!inode.getDirectory()) {
      return tables.usage.getUsage(inode);
    }
    UsageRecord below =
        requireNonNullElse(
            VersionedTable.USAGE.findRow(
                tables.records, Table.USAGE.createKey(inode.getFileId()), snapshot.getSnapshotId()),
            UsageRecord.getDefaultInstance());
    return below.toBuilder().setDirectoryCount(below.getDirectoryCount() + 1).build();
  }

  private @Nullable Inode findEntry(SnapshotRecord snapshot, Key key) {
    return VersionedTable.ENTRIES.findRow(tables.records, key, snapshot.getSnapshotId());
  }

  /** Tries the inode's live name first, because that needs no read for each later snapshot. */
  @Nullable DirectoryEntry findEntry(SnapshotRecord snapshot, long fileId) {
    InodeLink link = tables.namespace.findLink(fileId);
    DirectoryEntry entry =
        link == null
            ? null
            : findEntry(
                snapshot, fileId, DirectoryEntry.createKey(link.getParentId(), link.getName()));
    Key savedKey = entry == null ? tables.snapshotItems.findSavedEntryKey(snapshot, fileId) : null;
    return savedKey == null ? entry : findEntry(snapshot, fileId, savedKey);
  }

  private @Nullable DirectoryEntry findEntry(SnapshotRecord snapshot, long fileId, Key key) {
    Inode inode = findEntry(snapshot, key);
    long parentId = key.getLongAfter(Table.DIRECTORY_ENTRIES.prefix());
    return inode == null || inode.getFileId() != fileId
        ? null
        : new DirectoryEntry(
            parentId, key.getTextAfter(Table.DIRECTORY_ENTRIES.createKey(parentId)), inode);
  }

  private static Inode createListingInode(SnapshotRoot root, Inode directory) {
    return directory.toBuilder().setFileId(root.getListingFileId()).build();
  }
}
