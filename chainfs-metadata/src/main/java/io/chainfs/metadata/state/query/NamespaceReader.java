package io.chainfs.metadata.state.query;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.FILE_TRUNCATED;
import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.SubtreePermissionScan;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListTrashResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.LocatedBlockOrBuilder;
import io.chainfs.protocol.message.OpenFileList;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.UsageInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers namespace queries from the applied state, with permission checks. */
public final class NamespaceReader {
  /** A page of a file's blocks. It is valid until the next log entry is applied. */
  public interface BlockPage {
    /**
     * Adds the locations and tokens.
     *
     * @param isDegraded tests a storage ID
     * @param tokenFactory creates the token for a block
     */
    LocateBlocksResponse createResponse(
        LongPredicate isDegraded, Function<LocatedBlockOrBuilder, ByteString> tokenFactory);
  }

  /** A usage, and the open blocks of each file in it that the caller cannot reach. */
  public record UsageReport(UsageInfo info, List<List<BlockRecord>> privateOpenBlocks) {}

  private static final int MAX_LISTED_OPEN_FILES = 16_384;

  private final Tables tables;
  private final SnapshotReader snapshots;

  public NamespaceReader(Tables tables) {
    this.tables = tables;
    snapshots = new SnapshotReader(tables);
  }

  public SnapshotReader getSnapshots() {
    return snapshots;
  }

  public FileInfo getStatus(Caller caller, String path) throws ChainFsException {
    SnapshotPath saved = snapshots.resolvePath(caller, path);
    if (saved != null) {
      return SnapshotReader.createFileInfo(
          tables, saved.snapshot(), saved.resolved().path().toString(), saved.getInode());
    }
    ResolvedPath resolved = tables.namespace.resolvePath(caller, path);
    return createFileInfo(resolved.path().toString(), resolved.requireEntry().inode());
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
        .forEach(child -> response.addEntries(createFileInfo(child.name(), child.inode())));
    return response.build();
  }

  public BlockPage findBlocks(Caller caller, LocateBlocksRequest request) throws ChainFsException {
    int pageSize = getPageSize(request.getLimit());
    Arguments.checkRange("offset", request.getOffset(), 0, Long.MAX_VALUE);
    SnapshotPath saved =
        request.getFileId() == 0
            ? snapshots.resolvePath(caller, request.getPath())
            : snapshots.resolveFileId(caller, request.getFileId());
    if (saved != null) {
      return findSnapshotBlocks(caller, request, saved);
    }
    if (request.getLengthOnly() && isPathDenied(caller, request.getFileId())) {
      throw new ChainFsException(
          FILE_NOT_FOUND, "no such open file: fileId=" + request.getFileId());
    }
    ResolvedPath resolved =
        request.getFileId() == 0
            ? tables.namespace.resolvePath(caller, request.getPath())
            : hideUnlistableNames(
                caller, tables.namespace.resolveFileId(caller, request.getFileId()));
    Inode file =
        request.getLengthOnly()
            ? resolved.requireFile().inode()
            : requireReadableFile(caller, resolved);
    checkTruncationCount(request, resolved);
    List<FileBlockIndex.Extent> extents =
        new ArrayList<>(tables.fileBlocks.listExtents(file, request.getOffset(), pageSize + 1));
    // No offset selects an open block other than the first, so a page holds all of them or none.
    boolean hasMore = extents.size() > pageSize;
    if (hasMore) {
      extents.remove(pageSize);
    } else {
      List<FileBlockIndex.Extent> openExtents =
          listOpenExtents(file.getFileId(), file.getSealedLength());
      hasMore = !extents.isEmpty() && extents.size() + openExtents.size() > pageSize;
      if (!hasMore) {
        extents.addAll(openExtents);
      }
    }
    FileInfo info = createFileInfo(resolved.path().toString(), file);
    if (file.hasObject() && !request.getLengthOnly()) {
      info = info.toBuilder().setObject(file.getObject()).build();
    }
    return createBlockPage(
        LocateBlocksResponse.newBuilder().setFile(info).setHasMore(hasMore), extents);
  }

  /** An extent in a snapshot is final even while its block is open, so readers get it as sealed. */
  private BlockPage findSnapshotBlocks(
      Caller caller, LocateBlocksRequest request, SnapshotPath saved) throws ChainFsException {
    ResolvedPath resolved =
        request.getFileId() == 0 ? saved.resolved() : hideUnlistableNames(caller, saved.resolved());
    Inode file = requireReadableFile(caller, resolved);
    checkTruncationCount(request, resolved);
    int pageSize = getPageSize(request.getLimit());
    List<FileBlockIndex.Extent> extents =
        snapshots.listExtents(saved, request.getOffset(), pageSize + 1);
    FileInfo info =
        SnapshotReader.createFileInfo(tables, saved.snapshot(), resolved.path().toString(), file);
    return createBlockPage(
        LocateBlocksResponse.newBuilder()
            .setFile(file.hasObject() ? info.toBuilder().setObject(file.getObject()).build() : info)
            .setHasMore(extents.size() > pageSize),
        extents.stream()
            .limit(pageSize)
            .map(
                extent ->
                    new FileBlockIndex.Extent(
                        extent.fileOffset(),
                        extent.length(),
                        extent.block().toBuilder()
                            .setSealed(true)
                            .clearCapacity()
                            .clearVisibleLength()
                            .build()))
            .toList());
  }

  private void checkTruncationCount(LocateBlocksRequest request, ResolvedPath file)
      throws ChainFsException {
    if (request.hasTruncationCount()
        && request.getTruncationCount()
            != tables.counters.getTruncationCount(file.getLastEntry().inode())) {
      throw new ChainFsException(
          FILE_TRUNCATED, "file was truncated after it was opened: " + file.path());
    }
  }

  /** Returns the open blocks of an entry of a listing from the same state. */
  public BlockPage findOpenBlocks(FileInfo file) {
    return createBlockPage(
        LocateBlocksResponse.newBuilder(),
        listOpenExtents(file.getFileId(), file.getSealedLength()));
  }

  private List<FileBlockIndex.Extent> listOpenExtents(long fileId, long sealedLength) {
    List<FileBlockIndex.Extent> extents = new ArrayList<>();
    long fileOffset = sealedLength;
    for (BlockRecord block : listCommittedOpenBlocks(fileId)) {
      extents.add(new FileBlockIndex.Extent(fileOffset, block.getLength(), block));
      fileOffset += block.getCapacity();
    }
    return extents;
  }

  private List<BlockRecord> listCommittedOpenBlocks(long fileId) {
    return getOpenBlocks(fileId).stream().takeWhile(block -> block.getStamp() != 0).toList();
  }

  private BlockPage createBlockPage(
      LocateBlocksResponse.Builder response, List<FileBlockIndex.Extent> extents) {
    return (isDegraded, tokenFactory) -> {
      response.clearBlocks();
      for (FileBlockIndex.Extent extent : extents) {
        LocatedBlock.Builder block = locateBlock(extent, isDegraded);
        response.addBlocks(block.setToken(tokenFactory.apply(block)));
      }
      return response.build();
    };
  }

  public UsageInfo getUsage(Caller caller, GetUsageRequest request) throws ChainFsException {
    return reportUsage(caller, request).info();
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
            .setInternalMoveCount(usage.getInternalMoveCount())
            .setInternalConcatCount(usage.getInternalConcatCount())
            .setArrivalCount(usage.getArrivalCount())
            .setLastFileId(tables.counters.getSummary().getLastFileId())
            .setQuota(usage.getQuota());
    Optional.ofNullable(tables.retention.findRule(inode.getFileId())).ifPresent(info::setRetention);
    List<Long> fileIds =
        request.getListOpenFiles()
            ? tables.leases.getTree().listOpenFileIds(inode.getFileId())
            : List.of();
    return request.getListOpenFiles() && fileIds.size() <= MAX_LISTED_OPEN_FILES
        ? addOpenFiles(caller, info, fileIds)
        : new UsageReport(info.build(), List.of());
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
          entry.parentId(), unused -> isPathDenied(caller, fileId))) {
        privateOpenBlocks.add(listCommittedOpenBlocks(fileId));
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

  private boolean isPathDenied(Caller caller, long fileId) {
    if (!caller.getRestricted() || fileId == 0) {
      return false;
    }
    try {
      tables.namespace.resolveFileId(caller, fileId);
      return false;
    } catch (ChainFsException e) {
      return e.getCode() == PERMISSION_DENIED;
    }
  }

  public ListTrashResponse listTrash(Caller caller, TrashSelection selection)
      throws ChainFsException {
    TrashTable.Page page = tables.trash.listEntries(caller, selection);
    return ListTrashResponse.newBuilder()
        .addAllEntries(page.entries().stream().map(this::createTrashInfo).toList())
        .setNextPageToken(page.nextPageToken())
        .build();
  }

  /** Lease recovery extends the files that were open at their deletion. */
  private TrashInfo createTrashInfo(TrashRecord record) {
    Inode inode = requireNonNull(tables.namespace.findEntry(record.getFileId())).inode();
    return record.getInfo().toBuilder()
        .setSealedLength(tables.usage.getUsage(inode).getSealedLength())
        .build();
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

  public List<BlockRecord> listFileBlocks(
      Caller caller, String path, long trashId, int startBlockIndex, int limit)
      throws ChainFsException {
    Arguments.checkRange("startBlockIndex", startBlockIndex, 0, Integer.MAX_VALUE);
    SnapshotPath saved = trashId == 0 ? snapshots.resolvePath(caller, path) : null;
    if (saved != null) {
      requireReadableFile(caller, saved.resolved());
      // Block offsets are not saved, so each page starts at the first extent.
      int extentCount = (int) Math.min((long) startBlockIndex + limit, Integer.MAX_VALUE);
      return snapshots.listExtents(saved, 0, extentCount).stream()
          .skip(startBlockIndex)
          .map(FileBlockIndex.Extent::block)
          .toList();
    }
    Inode file = requireReadableFile(caller, resolvePath(caller, path, trashId));
    long offset = tables.fileBlocks.getFileOffset(file, startBlockIndex);
    return Stream.concat(
            tables.fileBlocks.listExtents(file, offset, limit).stream()
                .map(FileBlockIndex.Extent::block),
            getOpenBlocks(file.getFileId()).stream()
                .filter(block -> !block.getPendingContinuation())
                .filter(block -> block.getBlockIndex() >= startBlockIndex))
        .limit(limit)
        .toList();
  }

  /**
   * Selects the blocks below a directory whose files the caller can list and read, including staged
   * files. Each test uses the current state.
   */
  public Predicate<BlockRecord> createBlockFilter(Caller caller, String path, long directoryId)
      throws ChainFsException {
    if (tables.namespace.resolvePath(caller, path).requireEntry().getFileId() != directoryId) {
      throw new ChainFsException(
          FILE_NOT_FOUND,
          String.format(Locale.ROOT, "directoryId=%d is no longer at %s", directoryId, path));
    }
    return block ->
        block.getSnapshotRootId() == 0
            ? isReadableDescendant(caller, block.getFileId(), directoryId)
            : !caller.getRestricted()
                && tables.snapshots.listRootIds(directoryId).contains(block.getSnapshotRootId());
  }

  private boolean isReadableDescendant(Caller caller, long fileId, long directoryId) {
    OpenFile open = tables.leases.getFiles().get(fileId);
    long parentId =
        open != null && open.hasStaging()
            ? open.getStaging().getDirectoryId()
            : tables.namespace.getParentId(fileId);
    while (parentId != Namespace.NO_PARENT_ID && hasReadAccess(caller, parentId)) {
      if (parentId == directoryId) {
        return hasReadAccess(caller, fileId);
      }
      parentId = tables.namespace.getParentId(parentId);
    }
    return false;
  }

  private boolean hasReadAccess(Caller caller, long fileId) {
    if (!caller.getRestricted()) {
      return true;
    }
    DirectoryEntry entry =
        fileId == Namespace.ROOT_ID
            ? tables.namespace.getRoot()
            : tables.namespace.findEntry(fileId);
    return entry != null
        && Permissions.getMissingAccess(
                caller,
                entry.inode(),
                Permissions.READ | (entry.isDirectory() ? Permissions.EXECUTE : 0))
            == 0;
  }

  /** With a {@code trashId} other than 0, the result is relative to that entry of the trash. */
  private ResolvedPath resolvePath(Caller caller, String path, long trashId)
      throws ChainFsException {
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

  private LocatedBlock.Builder locateBlock(FileBlockIndex.Extent extent, LongPredicate isDegraded) {
    BlockRecord block = extent.block();
    LocatedBlock.Builder located =
        LocatedBlock.newBuilder()
            .setBlockId(block.getBlockId())
            .setBlockIndex(block.getBlockIndex())
            .setFileOffset(extent.fileOffset())
            .setLength(extent.length())
            .setCapacity(block.getCapacity())
            .setSealed(block.getSealed())
            .setVisibleLength(block.getVisibleLength())
            .setUnavailableMemberCount(Blocks.countUnavailableMembers(block))
            .setContinuable(block.getContinuable())
            .setContinuationStamp(block.getContinuationStamp())
            .setStamp(block.getStamp());
    List<ReplicaLocation> trailingReplicas = new ArrayList<>();
    for (ReplicaRecord replica : Blocks.getValidReplicas(block)) {
      if (block.getSealed() && tables.nodes.isReplaced(replica.getStorageId())) {
        continue;
      }
      boolean degraded = isDegraded.test(replica.getStorageId());
      if (degraded) {
        located.addDegradedReplicaIds(replica.getReplicaId());
      }
      if (block.getSealed() && (degraded || !tables.nodes.isCounted(replica))) {
        trailingReplicas.add(tables.nodes.getLocation(replica));
      } else {
        located.addReplicas(tables.nodes.getLocation(replica));
      }
    }
    return located.addAllReplicas(trailingReplicas);
  }

  private List<BlockRecord> getOpenBlocks(long fileId) {
    OpenFile file = tables.leases.getFiles().get(fileId);
    return file == null ? List.of() : tables.blocks.getOpenBlocks(file);
  }

  private FileInfo createFileInfo(String path, Inode inode) {
    // With a staged append the file counts as open, so that no follower takes its length as final.
    return Namespace.createFileInfo(
        path, inode, tables.leases.findWriter(inode.getFileId()) != null, tables.counters);
  }

  /** File IDs are guessable, so a lookup by ID must not reveal what a listing would not. */
  private static ResolvedPath hideUnlistableNames(Caller caller, ResolvedPath resolved) {
    List<String> names = new ArrayList<>(resolved.path().names());
    boolean hidden = false;
    for (int depth = 0; depth < names.size(); depth++) {
      try {
        Permissions.checkAccess(
            caller,
            resolved.entries().get(depth).inode(),
            Permissions.READ | Permissions.EXECUTE,
            "");
      } catch (ChainFsException denial) {
        hidden = true;
      }
      if (hidden) {
        names.set(depth, "fileId=" + resolved.entries().get(depth + 1).getFileId());
      }
    }
    return new ResolvedPath(new FilePath(names), resolved.entries());
  }

  private static Inode requireReadableFile(Caller caller, ResolvedPath resolved)
      throws ChainFsException {
    Inode file = resolved.requireFile().inode();
    Permissions.checkAccess(caller, file, Permissions.READ, resolved.path());
    return file;
  }

  static int getPageSize(int limit) throws ChainFsException {
    Arguments.checkRange("limit", limit, 0, Integer.MAX_VALUE);
    return limit == 0 ? Limits.MAX_PAGE_ENTRIES : Math.min(limit, Limits.MAX_PAGE_ENTRIES);
  }
}
