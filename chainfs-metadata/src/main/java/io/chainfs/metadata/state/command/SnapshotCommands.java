package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CreateSnapshotCommand;
import io.chainfs.metadata.message.ExtentRecord;
import io.chainfs.metadata.message.FileIdGap;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.SnapshotRecord;
import io.chainfs.metadata.message.SnapshotRoot;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.snapshot.FileIdGaps;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.SetSnapshotScheduleRequest;
import io.chainfs.protocol.message.SnapshotRequest;
import io.chainfs.protocol.message.SnapshotSchedule;
import java.util.ArrayList;
import java.util.List;

/** Creates, deletes and schedules snapshots. Each command validates before its first write. */
public final class SnapshotCommands {
  /** One page lists them all. */
  private static final int MAX_SNAPSHOTS_PER_ROOT = 1000;

  private static final int MAX_ROOT_COUNT = 1024;

  /** The name of a scheduled snapshot has whole seconds. */
  private static final long MIN_INTERVAL_MILLIS = 1000;

  private final Tables tables;
  private final SnapshotTable snapshots;

  public SnapshotCommands(Tables tables) {
    this.tables = tables;
    snapshots = tables.snapshots;
  }

  /**
   * Refuses a command that lacks the length of a block, whose file has moved into the tree since
   * the leader's queries. This precedes the retry cache, so that the leader can repeat the call.
   */
  void checkLengths(Command command) throws ChainFsException {
    CreateSnapshotCommand create = command.getCreateSnapshot();
    long directoryId;
    try {
      directoryId =
          tables
              .namespace
              .resolvePath(command.getCaller(), create.getPath())
              .requireDirectory()
              .getFileId();
    } catch (ChainFsException e) {
      return; // createSnapshot reports it.
    }
    for (OpenFile file : listOpenFiles(directoryId)) {
      for (long blockId : file.getBlockIdsList()) {
        if (BlockIds.getOriginalId(blockId) <= create.getStartBlockId()
            && !create.containsOpenBlockLengths(blockId)) {
          throw new ChainFsException(
              ErrorCode.OVERLOADED,
              "an open file has moved into " + create.getPath() + " during its snapshot");
        }
      }
    }
  }

  void createSnapshot(Caller caller, CreateSnapshotCommand command, long timeMillis)
      throws ChainFsException {
    checkName(command.getName());
    tables.usage.checkComplete();
    ResolvedPath resolved = tables.namespace.resolvePath(caller, command.getPath());
    DirectoryEntry directory = checkRoot(resolved);
    long rootId = directory.getFileId();
    if (snapshots.findSnapshot(rootId, command.getName()) != null) {
      throw new ChainFsException(
          ErrorCode.FILE_ALREADY_EXISTS,
          "snapshot '" + command.getName() + "' of " + resolved.path() + " already exists");
    }
    List<SnapshotRecord> expired =
        command.hasScheduledTimeMillis() ? listExpired(resolved) : List.of();
    Arguments.checkLimit(
        "the snapshot count of " + resolved.path(),
        snapshots.listSnapshots(rootId).size() - expired.size() + 1L,
        MAX_SNAPSHOTS_PER_ROOT);
    List<FileIdGap> gaps =
        tables.counters.getLastSnapshotId() == 0
            ? FileIdGaps.findGaps(tables.records, tables.counters.getLastFileId())
            : tables.counters.getSummary().getFileIdGapsList();
    long fileIdCount =
        tables.counters.getLastFileId() - gaps.stream().mapToLong(FileIdGap::getLength).sum();
    // A new root takes one more ID.
    tables.counters.checkSnapshotFileIds(fileIdCount + 1);
    tables.counters.setFileIdGaps(gaps);

    // The open files have their flushed bytes only while the snapshot is taken. Restoring each
    // inode
    // then saves that version, and the totals of its ancestors, like any other change.
    List<Runnable> restorations = new ArrayList<>();
    for (OpenFile file : listOpenFiles(rootId)) {
      DirectoryEntry entry = tables.getEntry(file);
      Inode extended = addOpenExtents(entry.inode(), file, command);
      if (extended.getOpenExtentsCount() > 0) {
        tables.namespace.updateInode(entry, extended);
        restorations.add(
            () ->
                tables.namespace.updateInode(
                    new DirectoryEntry(entry.parentId(), entry.name(), extended), entry.inode()));
      }
    }
    SnapshotRoot.Builder root = getOrCreateRoot(rootId);
    snapshots.storeSnapshot(
        SnapshotRecord.newBuilder()
            .setSnapshotId(tables.counters.issueSnapshotId())
            .setRootId(rootId)
            .setName(command.getName())
            .setCreationTimeMillis(timeMillis)
            .setScheduled(command.hasScheduledTimeMillis())
            .setRootInode(directory.inode())
            .setLastBlockId(tables.counters.getSummary().getLastBlockId())
            .setFileIdBase(tables.counters.reserveSnapshotFileIds(fileIdCount))
            .setFileIdCount(fileIdCount)
            .build());
    tables.counters.addSnapshotCount(1);
    if (command.hasScheduledTimeMillis()) {
      root.setLastScheduledTimeMillis(command.getScheduledTimeMillis());
    }
    snapshots.storeRoot(root.build());
    restorations.forEach(Runnable::run);
    for (SnapshotRecord snapshot : expired) {
      tables.audit.recordMutation(
          caller, "ExpireSnapshot", resolved.path() + " " + snapshot.getName());
      markDeleted(requireNonNull(snapshots.findSnapshot(rootId, snapshot.getName())));
    }
  }

  void deleteSnapshot(Caller caller, SnapshotRequest request) throws ChainFsException {
    checkName(request.getName());
    ResolvedPath resolved = tables.namespace.resolvePath(caller, request.getPath());
    SnapshotRecord snapshot =
        snapshots.findSnapshot(resolved.requireDirectory().getFileId(), request.getName());
    if (snapshot == null) {
      throw new ChainFsException(
          ErrorCode.FILE_NOT_FOUND,
          resolved.path() + " has no snapshot '" + request.getName() + "'");
    }
    markDeleted(snapshot);
  }

  void setSchedule(Caller caller, SetSnapshotScheduleRequest request) throws ChainFsException {
    ResolvedPath resolved = tables.namespace.resolvePath(caller, request.getPath());
    if (request.hasSchedule()) {
      SnapshotSchedule schedule = request.getSchedule();
      Arguments.checkRange(
          "intervalMillis", schedule.getIntervalMillis(), MIN_INTERVAL_MILLIS, Long.MAX_VALUE);
      Arguments.checkRange("keepCount", schedule.getKeepCount(), 1, MAX_SNAPSHOTS_PER_ROOT);
      snapshots.storeRoot(
          getOrCreateRoot(checkRoot(resolved).getFileId()).setSchedule(schedule).build());
      return;
    }
    SnapshotRoot root = snapshots.findRoot(resolved.requireDirectory().getFileId());
    if (root != null) {
      snapshots.storeRoot(root.toBuilder().clearSchedule().build());
    }
  }

  /** Refuses to delete or replace a root or its ancestor. */
  static void checkDeletion(Tables tables, ResolvedPath resolved) throws ChainFsException {
    if (tables.snapshots.containsRoot(resolved.getLastEntry().getFileId())) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot delete "
              + resolved.path()
              + ": it or a directory below it has snapshots or a snapshot schedule");
    }
  }

  /**
   * Refuses to move an entry or its blocks out of the reach of its snapshots, and to nest roots.
   */
  static void checkMove(Tables tables, ResolvedPath source, ResolvedPath destination)
      throws ChainFsException {
    long sourceId = source.getLastEntry().getFileId();
    long destinationRootId = findEnclosingRootId(tables.snapshots, destination);
    if (tables.snapshots.containsRoot(sourceId)) {
      if (destinationRootId != 0) {
        throw new ChainFsException(
            ErrorCode.INVALID_ARGUMENT,
            "cannot move "
                + source.path()
                + " to "
                + destination.path()
                + ": directories with snapshots cannot nest");
      }
      return;
    }
    SnapshotRecord newest = tables.snapshots.findNewest(tables.snapshots.findScope(sourceId));
    if (newest != null && newest.getRootId() != destinationRootId) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot move an entry out of a directory with snapshots, to "
              + destination.path()
              + "; copy it instead");
    }
  }

  /** Returns the root among the proper ancestors of a path, or 0. */
  private static long findEnclosingRootId(SnapshotTable snapshots, ResolvedPath resolved) {
    for (int depth = Math.min(resolved.getExistingDepth(), resolved.path().getDepth() - 1);
        depth >= 0;
        depth--) {
      long directoryId = resolved.entries().get(depth).getFileId();
      if (snapshots.findRoot(directoryId) != null) {
        return directoryId;
      }
    }
    return 0;
  }

  private static void checkName(String name) throws ChainFsException {
    Arguments.checkTextLength("snapshot name", name, Limits.MAX_SNAPSHOT_NAME_BYTES);
    if (name.isEmpty()
        || name.equals(".")
        || name.equals("..")
        || name.contains("/")
        || name.contains("\0")) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "snapshot name is not one path component: '" + name + "'");
    }
  }

  /** Returns the directory, which is or may become a root. */
  private DirectoryEntry checkRoot(ResolvedPath resolved) throws ChainFsException {
    DirectoryEntry directory = resolved.requireDirectory();
    long directoryId = directory.getFileId();
    if (snapshots.findRoot(directoryId) != null) {
      return directory;
    }
    long otherRootId =
        snapshots.containsRoot(directoryId)
            ? snapshots.listRootIds(directoryId).get(0)
            : findEnclosingRootId(snapshots, resolved);
    if (otherRootId != 0) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot take snapshots of "
              + resolved.path()
              + ": "
              + requireNonNull(tables.namespace.findPath(otherRootId)).path()
              + " has snapshots or a schedule, and such directories cannot nest");
    }
    if (tables.namespace.findChild(directoryId, SnapshotMethods.DIRECTORY_NAME) != null) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot take snapshots of "
              + resolved.path()
              + ": rename its entry '"
              + SnapshotMethods.DIRECTORY_NAME
              + "' first");
    }
    Arguments.checkLimit(
        "the count of directories with snapshots",
        snapshots.getRoots().size() + 1L,
        MAX_ROOT_COUNT);
    return directory;
  }

  private SnapshotRoot.Builder getOrCreateRoot(long directoryId) {
    SnapshotRoot root = snapshots.findRoot(directoryId);
    return root != null
        ? root.toBuilder()
        : SnapshotRoot.newBuilder()
            .setDirectoryId(directoryId)
            .setListingFileId(tables.counters.reserveSnapshotFileIds(1) + 1);
  }

  /** Lists the scheduled snapshots that one more scheduled snapshot replaces. */
  private List<SnapshotRecord> listExpired(ResolvedPath resolved) throws ChainFsException {
    SnapshotRoot root = snapshots.findRoot(resolved.getLastEntry().getFileId());
    if (root == null || !root.hasSchedule()) {
      throw new ChainFsException(
          ErrorCode.PRECONDITION_FAILED, resolved.path() + " has no snapshot schedule");
    }
    List<SnapshotRecord> scheduled =
        snapshots.listSnapshots(root.getDirectoryId()).stream()
            .filter(SnapshotRecord::getScheduled)
            .toList();
    return scheduled.subList(
        0, Math.max(0, scheduled.size() + 1 - root.getSchedule().getKeepCount()));
  }

  private void markDeleted(SnapshotRecord snapshot) {
    snapshots.storeSnapshot(snapshot.toBuilder().setDeleted(true).build());
    tables.counters.addSnapshotCount(-1);
    snapshots.storeRoot(requireNonNull(snapshots.findRoot(snapshot.getRootId())));
  }

  /** A staged file has no name yet, so no snapshot contains it. */
  private List<OpenFile> listOpenFiles(long directoryId) {
    return tables.leases.getTree().listOpenFileIds(directoryId).stream()
        .map(fileId -> requireNonNull(tables.leases.getFiles().get(fileId)))
        .filter(file -> !file.hasStaging())
        .toList();
  }

  /** A file ends at its first open block below capacity. */
  private Inode addOpenExtents(Inode inode, OpenFile file, CreateSnapshotCommand command) {
    Inode.Builder extended = inode.toBuilder();
    for (long blockId : file.getBlockIdsList()) {
      long length = command.getOpenBlockLengthsOrDefault(blockId, 0);
      if (length == 0) {
        break;
      }
      extended
          .setSealedLength(extended.getSealedLength() + length)
          .addOpenExtents(ExtentRecord.newBuilder().setBlockId(blockId).setLength(length));
      if (length < tables.blocks.getBlock(blockId).getCapacity()) {
        break;
      }
    }
    return extended.build();
  }
}
