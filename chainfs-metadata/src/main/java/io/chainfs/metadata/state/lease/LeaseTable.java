package io.chainfs.metadata.state.lease;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.Staging;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.WriterHandle;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The open files, mirrored in memory. */
public final class LeaseTable {
  static final int MAX_OPEN_FILES = 1_000_000;

  /**
   * The deepest existing directory above a staged file's destination, and the relative path. For a
   * staged append, the target file and an empty path.
   */
  private record Destination(long directoryId, String name) {
    Destination(Staging staging) {
      this(staging.getDirectoryId(), staging.getName());
    }
  }

  private final RecordStore records;
  private final Namespace namespace;
  private final Notifications notifications;
  private final OpenFileTree tree;
  private final NavigableMap<Long, OpenFile> files = new TreeMap<>();
  private final NavigableMap<Destination, Set<Long>> stagedFileIds =
      new TreeMap<>(
          Comparator.comparingLong(Destination::directoryId).thenComparing(Destination::name));

  public LeaseTable(RecordStore records, Namespace namespace, Notifications notifications) {
    this.records = records;
    this.namespace = namespace;
    this.notifications = notifications;
    this.tree = new OpenFileTree(namespace);
    namespace.setEntryListener(
        entry -> assignCredit(new Destination(entry.parentId(), entry.name())));
    for (OpenFile file : records.loadTable(Table.OPEN_FILES)) {
      files.put(file.getFileId(), file);
      indexFile(file);
      if (file.hasStaging()) {
        tree.addFileBytes(
            file.getFileId(),
            requireNonNull(namespace.findEntry(file.getFileId())).inode().getSealedLength());
      }
    }
  }

  public NavigableMap<Long, OpenFile> getFiles() {
    return Collections.unmodifiableNavigableMap(files);
  }

  public OpenFileTree getTree() {
    return tree;
  }

  public boolean isOpen(long fileId) {
    return files.containsKey(fileId);
  }

  /** Returns the lease that excludes other writers: the file's own, or that of a staged append. */
  public @Nullable OpenFile findWriter(long fileId) {
    Set<Long> appendIds = stagedFileIds.get(new Destination(fileId, ""));
    return files.get(appendIds == null ? fileId : appendIds.iterator().next());
  }

  public OpenFile requireOpenFile(long fileId) throws ChainFsException {
    OpenFile file = files.get(fileId);
    if (file == null || tree.isDeleted(fileId)) {
      throw new ChainFsException(
          LEASE_LOST,
          String.format(
              Locale.ROOT, "lease lost: fileId=%d was closed, recovered or deleted", fileId));
    }
    return file;
  }

  /** Returns the file that is open, or under recovery, with the handle's epoch. */
  public OpenFile requireEpoch(WriterHandle handle) throws ChainFsException {
    OpenFile file = requireOpenFile(handle.getFileId());
    if (file.getLeaseEpoch() != handle.getLeaseEpoch()) {
      throw new ChainFsException(
          LEASE_LOST,
          String.format(
              Locale.ROOT,
              "lease lost: leaseEpoch=%d of fileId=%d was revoked",
              handle.getLeaseEpoch(),
              handle.getFileId()));
    }
    return file;
  }

  /** Returns the file whose live lease the caller holds. */
  public OpenFile requireLease(Caller caller, WriterHandle handle) throws ChainFsException {
    OpenFile file = requireEpoch(handle);
    if (file.getRecoveryStamp() != 0) {
      throw new ChainFsException(
          LEASE_LOST,
          String.format(
              Locale.ROOT, "lease lost: fileId=%d is under lease recovery", file.getFileId()));
    }
    if (!Permissions.mayUseLease(caller, file)) {
      throw Permissions.createDenial(
          caller, "fileId=" + file.getFileId(), "does not hold the lease");
    }
    return file;
  }

  public OpenFile requireStagedFile(Caller caller, WriterHandle handle) throws ChainFsException {
    OpenFile file = requireLease(caller, handle);
    if (!file.hasStaging()) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(Locale.ROOT, "fileId=%d is not staged", file.getFileId()));
    }
    return file;
  }

  /**
   * Returns the path of an inode or the destination of a staged file, or null if it is unlinked.
   */
  public @Nullable FilePath findPath(long fileId) {
    OpenFile file = files.get(fileId);
    Staging staging = file != null && file.hasStaging() ? file.getStaging() : null;
    ResolvedPath resolved = namespace.findPath(staging == null ? fileId : staging.getDirectoryId());
    if (resolved == null) {
      return null;
    }
    return staging == null || staging.getAppend()
        ? resolved.path()
        : new FilePath(
            Stream.concat(
                    resolved.path().names().stream(), Stream.of(staging.getName().split("/", -1)))
                .toList());
  }

  /** Lists the staged files whose destination is {@code resolved}. */
  public List<OpenFile> listStagedFiles(ResolvedPath resolved) {
    List<String> names = resolved.path().names();
    if (stagedFileIds.isEmpty() || names.isEmpty()) {
      return List.of();
    }
    int depth = Math.min(resolved.getExistingDepth(), names.size() - 1);
    if (!resolved.entries().get(depth).isDirectory()) {
      depth--;
    }
    Destination destination =
        new Destination(
            resolved.entries().get(depth).getFileId(),
            String.join("/", names.subList(depth, names.size())));
    return stagedFileIds.getOrDefault(destination, Set.of()).stream()
        .map(id -> requireNonNull(files.get(id)))
        .toList();
  }

  /**
   * Moves the staged files whose destination is below the newly linked {@code directory} into its
   * subtree, so that its quota, rename and deletion apply to them.
   */
  public void attachStagedFiles(DirectoryEntry directory) {
    // '0' is the successor of '/'.
    List<Long> fileIds =
        stagedFileIds
            .subMap(
                new Destination(directory.parentId(), directory.name() + "/"),
                new Destination(directory.parentId(), directory.name() + "0"))
            .values()
            .stream()
            .flatMap(Set::stream)
            .toList();
    for (long fileId : fileIds) {
      OpenFile file = requireNonNull(files.get(fileId));
      moveStagedFile(file, resolveStaging(file.getStaging()));
    }
  }

  /** Reverses {@link #attachStagedFiles}, so that the files outlast the directory's removal. */
  public void detachStagedFiles(DirectoryEntry directory) {
    List<OpenFile> stagedFiles =
        stagedFileIds
            .subMap(
                new Destination(directory.getFileId(), ""),
                new Destination(directory.getFileId() + 1, ""))
            .values()
            .stream()
            .flatMap(Set::stream)
            .map(fileId -> requireNonNull(files.get(fileId)))
            .toList();
    for (OpenFile file : stagedFiles) {
      moveStagedFile(
          file,
          file.getStaging().toBuilder()
              .setDirectoryId(directory.parentId())
              .setName(directory.name() + "/" + file.getStaging().getName())
              .build());
    }
  }

  private void moveStagedFile(OpenFile file, Staging staging) {
    OpenFile moved = file.toBuilder().setStaging(staging).build();
    removeDestination(file);
    updateFile(moved);
    tree.moveStagedFile(file.getFileId(), staging.getDirectoryId());
    addDestination(moved);
  }

  /** Descends through the directories of the relative path that exist. */
  private Staging resolveStaging(Staging staging) {
    List<String> names = List.of(staging.getName().split("/", -1));
    long directoryId = staging.getDirectoryId();
    int depth = 0;
    for (; depth < names.size() - 1; depth++) {
      Inode child = namespace.findChild(directoryId, names.get(depth));
      if (child == null || !child.getDirectory()) {
        break;
      }
      directoryId = child.getFileId();
    }
    return staging.toBuilder()
        .setDirectoryId(directoryId)
        .setName(String.join("/", names.subList(depth, names.size())))
        .build();
  }

  public void checkNotStaged(ResolvedPath resolved) throws ChainFsException {
    List<OpenFile> staged = listStagedFiles(resolved);
    if (!staged.isEmpty()) {
      throw new ChainFsException(
          LEASE_HELD,
          String.format(
              Locale.ROOT,
              "another writer (user=%s) holds the lease and is creating %s",
              staged.get(0).getUser(),
              resolved.path()));
    }
  }

  public void checkClosed(ResolvedPath resolved) throws ChainFsException {
    OpenFile file = findWriter(resolved.requireFile().getFileId());
    if (file != null) {
      throw new ChainFsException(
          LEASE_HELD,
          file.getRecoveryStamp() == 0
              ? String.format(
                  Locale.ROOT,
                  "another writer (user=%s) holds the lease: %s",
                  file.getUser(),
                  resolved.path())
              : "lease recovery has not finished: " + resolved.path());
    }
  }

  /** Refuses a takeover that would fence a writer who opened the path after {@code maxStamp}. */
  public void checkNoLaterWriter(ResolvedPath resolved, long maxStamp) throws ChainFsException {
    Inode inode = resolved.exists() ? resolved.getLastEntry().inode() : Inode.getDefaultInstance();
    if (inode.getWriterOrigin().getStamp() > maxStamp
        || Stream.concat(
                Stream.ofNullable(findWriter(inode.getFileId())),
                listStagedFiles(resolved).stream())
            .anyMatch(file -> getWriterEpoch(file) > maxStamp)) {
      throw new ChainFsException(
          ErrorCode.PRECONDITION_FAILED,
          "another writer has opened " + resolved.path() + " after maxStamp=" + maxStamp);
    }
  }

  /** A lease recovery has its own epoch, but is no writer. */
  private static long getWriterEpoch(OpenFile file) {
    return file.getFencedLeaseEpoch() == 0 ? file.getLeaseEpoch() : file.getFencedLeaseEpoch();
  }

  /** Returns the file, which must be closed and grant {@code access} to the caller. */
  public Inode requireClosedFile(Caller caller, ResolvedPath resolved, int access)
      throws ChainFsException {
    Inode file = resolved.requireFile().inode();
    Permissions.checkAccess(caller, file, access, resolved.path());
    checkClosed(resolved);
    return file;
  }

  public void checkCapacity() throws ChainFsException {
    Arguments.checkLimit("open file count", files.size() + 1L, MAX_OPEN_FILES);
  }

  public void addFile(OpenFile file) {
    updateFile(file);
    indexFile(file);
    notifications.add(listener -> listener.onFileOpened(file));
  }

  public void updateFile(OpenFile file) {
    files.put(file.getFileId(), file);
    records.put(Table.OPEN_FILES, Table.OPEN_FILES.createKey(file.getFileId()), file);
  }

  public void removeFile(long fileId) {
    OpenFile file = requireNonNull(files.remove(fileId));
    if (file.hasStaging()) {
      removeDestination(file);
    }
    records.delete(Table.OPEN_FILES.createKey(fileId));
    tree.removeFile(fileId);
    notifications.add(listener -> listener.onFileClosed(fileId));
  }

  /** Follows a change of a block record. An absent record is the default instance. */
  public void updateReservation(BlockRecord previous, BlockRecord block) {
    long fileId = Math.max(previous.getFileId(), block.getFileId());
    OpenFile file = files.get(fileId);
    if (file != null) {
      tree.addFileBytes(fileId, getReservedBytes(file, block) - getReservedBytes(file, previous));
    }
  }

  /** No directory's usage includes the sealed blocks of a staged file. */
  private static long getReservedBytes(OpenFile file, BlockRecord block) {
    if (!block.getSealed()) {
      return block.getCapacity();
    }
    return file.hasStaging() ? block.getLength() : 0;
  }

  private void indexFile(OpenFile file) {
    tree.addFile(file);
    if (file.hasStaging()) {
      addDestination(file);
    }
  }

  private void addDestination(OpenFile file) {
    stagedFileIds
        .computeIfAbsent(new Destination(file.getStaging()), unused -> new TreeSet<>())
        .add(file.getFileId());
    assignCredit(new Destination(file.getStaging()));
  }

  private void removeDestination(OpenFile file) {
    stagedFileIds.computeIfPresent(
        new Destination(file.getStaging()),
        (unused, ids) -> ids.remove(file.getFileId()) && ids.isEmpty() ? null : ids);
    tree.setCreditBytes(file.getFileId(), 0);
    assignCredit(new Destination(file.getStaging()));
  }

  /**
   * The length of a file is the quota credit of only the oldest staged file that would free it. The
   * next one loses its credit if the oldest has just arrived.
   */
  private void assignCredit(Destination destination) {
    boolean assigned = false;
    for (long fileId : stagedFileIds.getOrDefault(destination, Set.of())) {
      if (requireNonNull(files.get(fileId)).getStaging().getTrashReplaced()) {
        continue;
      }
      if (assigned) {
        tree.setCreditBytes(fileId, 0);
        return;
      }
      Inode replaced = namespace.findChild(destination.directoryId(), destination.name());
      tree.setCreditBytes(fileId, replaced == null ? 0 : replaced.getSealedLength());
      assigned = true;
    }
  }
}
