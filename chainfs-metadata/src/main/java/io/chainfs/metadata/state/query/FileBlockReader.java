package io.chainfs.metadata.state.query;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.FILE_TRUNCATED;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocateBlocksResponse;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.LocatedBlockOrBuilder;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers queries for the blocks of files from the applied state, with permission checks. */
public final class FileBlockReader {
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

  private final Tables tables;
  private final NamespaceReader namespaceReader;
  private final SnapshotReader snapshots;

  public FileBlockReader(Tables tables, NamespaceReader namespaceReader) {
    this.tables = tables;
    this.namespaceReader = namespaceReader;
    snapshots = namespaceReader.getSnapshots();
  }

  public BlockPage findBlocks(Caller caller, LocateBlocksRequest request) throws ChainFsException {
    return findBlocks(caller, request, /* signed= */ false);
  }

  /** {@code signed} states that the request has a valid handle for its file ID and the caller. */
  public BlockPage findBlocks(Caller caller, LocateBlocksRequest request, boolean signed)
      throws ChainFsException {
    int pageSize = NamespaceReader.getPageSize(request.getLimit());
    Arguments.checkRange("offset", request.getOffset(), 0, Long.MAX_VALUE);
    SnapshotPath saved =
        request.getFileId() == 0
            ? snapshots.resolvePath(caller, request.getPath())
            : snapshots.resolveFileId(caller, request.getFileId());
    if (saved != null) {
      if (!signed && !isReachable(caller, request, saved.resolved())) {
        throw createLookupDenial(caller, request);
      }
      return findSnapshotBlocks(caller, request, saved);
    }
    if (request.getLengthOnly() && namespaceReader.isPathDenied(caller, request.getFileId())) {
      throw createAbsentWriterError(request);
    }
    ResolvedPath found =
        request.getFileId() == 0
            ? tables.namespace.resolvePath(caller, request.getPath())
            : tables.namespace.resolveFileId(
                caller, request.getFileId(), signed && request.getReadTrash());
    boolean reachable = signed || isReachable(caller, request, found);
    if (!reachable && !request.getLengthOnly()) {
      throw createLookupDenial(caller, request);
    }
    // A status or a usage asks by ID for the length of an open file, and starts again if it is
    // gone.
    if (!reachable && tables.leases.findWriter(request.getFileId()) == null) {
      throw createAbsentWriterError(request);
    }
    ResolvedPath resolved =
        request.getFileId() == 0 ? found : hideUnlistableNames(caller, request, found);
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
    // The path must not report a deletion whose writer may not be fenced yet.
    FileInfo info =
        namespaceReader.createFileInfo(
            found.isInTrash() ? request.getKnownPath() : resolved.path().toString(), file);
    if (!reachable) {
      info = omitAttributes(info);
    }
    if (file.hasObject() && !request.getLengthOnly()) {
      info = info.toBuilder().setObject(file.getObject()).build();
    }
    long moveTimeMillis = resolved.getMoveTimeMillis();
    if (moveTimeMillis != 0) {
      info = info.toBuilder().setMoveTimeMillis(moveTimeMillis).build();
    }
    return createBlockPage(
        LocateBlocksResponse.newBuilder().setFile(info).setHasMore(hasMore), extents);
  }

  /** An extent in a snapshot is final even while its block is open, so readers get it as sealed. */
  private BlockPage findSnapshotBlocks(
      Caller caller, LocateBlocksRequest request, SnapshotPath saved) throws ChainFsException {
    ResolvedPath resolved =
        request.getFileId() == 0
            ? saved.resolved()
            : hideUnlistableNames(caller, request, saved.resolved());
    Inode file = requireReadableFile(caller, resolved);
    checkTruncationCount(request, resolved);
    int pageSize = NamespaceReader.getPageSize(request.getLimit());
    List<FileBlockIndex.Extent> extents =
        snapshots.listExtents(saved, request.getOffset(), pageSize + 1);
    FileInfo info =
        SnapshotReader.createFileInfo(
            tables, saved.snapshot(), resolved.path().formatSnapshotPath(), file);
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

  List<BlockRecord> listCommittedOpenBlocks(long fileId) {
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
    Inode file = requireReadableFile(caller, namespaceReader.resolvePath(caller, path, trashId));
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
        (block.getSnapshotRootId() == 0
                && isReadableDescendant(caller, block.getFileId(), directoryId))
            || (!caller.getRestricted()
                && tables.snapshots.listRootIds(directoryId).contains(findSnapshotRootId(block)));
  }

  /**
   * Returns the directory whose snapshots keep a block that has left the tree and the trash, or 0.
   * The deletion of an open file or its directory takes effect only after the lease recovery.
   */
  private long findSnapshotRootId(BlockRecord block) {
    if (block.getSnapshotRootId() != 0 || tables.snapshots.getRoots().isEmpty()) {
      return block.getSnapshotRootId();
    }
    ResolvedPath file = tables.namespace.findPath(block.getFileId());
    return (file != null
            && file.isInTrash()
            && file.entries().get(1).name().startsWith(DirectoryEntry.DELETED_NAME_PREFIX))
        ? tables.snapshots.findScope(block.getFileId()).getRootId()
        : 0;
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

  /**
   * File IDs are guessable, so a lookup by ID reaches only the caller's own files, and those whose
   * names the caller either can list or has supplied.
   */
  private boolean isReachable(Caller caller, LocateBlocksRequest request, ResolvedPath resolved) {
    if (request.getFileId() == 0
        || !caller.getRestricted()
        || !tables.counters.getFeatureLevel().requiresFileHandles()
        || resolved.getLastEntry().inode().getOwner().equals(caller.getUser())) {
      return true;
    }
    return countVisibleNames(caller, request, resolved) == resolved.path().getDepth();
  }

  /** Counts the leading names that are in a listable directory, or in the request's known path. */
  private static int countVisibleNames(
      Caller caller, LocateBlocksRequest request, ResolvedPath resolved) {
    List<String> names = resolved.path().names();
    List<String> knownNames =
        Stream.of(request.getKnownPath().split("/", -1)).filter(name -> !name.isEmpty()).toList();
    for (int depth = 0; depth < names.size(); depth++) {
      boolean known = depth < knownNames.size() && knownNames.get(depth).equals(names.get(depth));
      if (!known
          && Permissions.getMissingAccess(
                  caller, resolved.entries().get(depth).inode(), Permissions.READ)
              != 0) {
        return depth;
      }
    }
    return names.size();
  }

  private static ChainFsException createLookupDenial(Caller caller, LocateBlocksRequest request) {
    return Permissions.createDenial(
        caller,
        "fileId=" + request.getFileId(),
        "cannot list a directory above the file, and must open it by its path");
  }

  private static ChainFsException createAbsentWriterError(LocateBlocksRequest request) {
    return new ChainFsException(FILE_NOT_FOUND, "no such open file: fileId=" + request.getFileId());
  }

  /** Keeps what the usage of an ancestor reports about an open file. */
  private static FileInfo omitAttributes(FileInfo file) {
    return FileInfo.newBuilder()
        .setPath(file.getPath())
        .setFileId(file.getFileId())
        .setOpen(file.getOpen())
        .setSealedLength(file.getSealedLength())
        .setTruncationCount(file.getTruncationCount())
        .build();
  }

  /** File IDs are guessable, so a lookup by ID must not reveal what a listing would not. */
  private static ResolvedPath hideUnlistableNames(
      Caller caller, LocateBlocksRequest request, ResolvedPath resolved) {
    List<String> names = new ArrayList<>(resolved.path().names());
    for (int depth = countVisibleNames(caller, request, resolved); depth < names.size(); depth++) {
      names.set(depth, "fileId=" + resolved.entries().get(depth + 1).getFileId());
    }
    return new ResolvedPath(new FilePath(names), resolved.entries());
  }

  private static Inode requireReadableFile(Caller caller, ResolvedPath resolved)
      throws ChainFsException {
    Inode file = resolved.requireFile().inode();
    Permissions.checkAccess(caller, file, Permissions.READ, resolved.path());
    return file;
  }
}
