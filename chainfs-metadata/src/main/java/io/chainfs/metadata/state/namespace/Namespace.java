package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.InodeLink;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.snapshot.SnapshotItems;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.ContentVersion;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ObjectAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The directory tree. An inode is stored in its directory entry, so a listing is one scan. */
public final class Namespace {
  public static final long ROOT_ID = Counters.ROOT_ID;
  public static final int DEFAULT_DIRECTORY_MODE = 0755;

  /** The parent ID of the root, of the inodes in the trash and of staged files. */
  public static final long NO_PARENT_ID = 0;

  private static final int PUBLIC_SEARCH_MODE = 0111;
  private static final Key ROOT_KEY = DirectoryEntry.createKey(NO_PARENT_ID, "");
  private static final Inode INITIAL_ROOT =
      Inode.newBuilder()
          .setFileId(ROOT_ID)
          .setDirectory(true)
          .setMode(DEFAULT_DIRECTORY_MODE)
          .setOwner("chainfs")
          .setGroup("chainfs")
          .build();

  private final RecordStore records;
  private final UsageTable usage;
  private final SnapshotTable snapshots;
  private final SnapshotItems snapshotItems;

  private Consumer<DirectoryEntry> entryListener = entry -> {};

  public Namespace(
      RecordStore records, UsageTable usage, SnapshotTable snapshots, SnapshotItems snapshotItems) {
    this.snapshots = snapshots;
    this.snapshotItems = snapshotItems;
    this.usage = usage;
    this.records = records;
  }

  /** {@code listener} runs after an entry was stored or removed. */
  public void setEntryListener(Consumer<DirectoryEntry> listener) {
    entryListener = listener;
  }

  /** Returns whether {@code names} lead from a directory, also in the trash, to an entry. */
  public boolean containsPath(long directoryId, List<String> names) {
    long fileId = directoryId;
    for (String name : names) {
      Inode child = findChild(fileId, name);
      if (child == null) {
        return false;
      }
      fileId = child.getFileId();
    }
    return true;
  }

  public static FileInfo createFileInfo(String path, Inode inode, boolean open, Counters counters) {
    FileInfo.Builder info = FileInfo.newBuilder();
    if (inode.hasOldestPrefix()) {
      info.setOldestPrefix(inode.getOldestPrefix());
    }
    return info.setPath(path)
        .setFileId(inode.getFileId())
        .setDirectory(inode.getDirectory())
        .setSealedLength(inode.getSealedLength())
        .setOpen(open)
        .setSuspended(!open && counters.isSuspended(inode))
        .setTruncationCount(counters.getTruncationCount(inode))
        .setOriginTag(inode.getOriginTag())
        .setOriginId(inode.getOriginId())
        .setBlockSize(inode.getBlockSize())
        .setModificationTimeMillis(inode.getModificationTimeMillis())
        .setChangeTimeMillis(inode.getChangeTimeMillis())
        .setAccessTimeMillis(inode.getAccessTimeMillis())
        .setOwner(inode.getOwner())
        .setGroup(inode.getGroup())
        .setMode(inode.getMode())
        .setEditCount(inode.getEditCount())
        .build();
  }

  /** Returns {@code file} as it must be stored after an edit of its content. */
  public static Inode countEdit(Inode file, Counters counters) {
    if (!counters.getFeatureLevel().countsEdits()) {
      return file;
    }
    Inode.Builder edited = file.toBuilder().setEditCount(file.getEditCount() + 1);
    if (!file.hasObject()) {
      return edited.build();
    }
    if (!counters.getFeatureLevel().dropsStaleHeaders()) {
      return edited
          .setObject(ObjectAttributes.newBuilder().addAllHeaders(file.getObject().getHeadersList()))
          .build();
    }
    return file.getSealedLength() == 0
        ? edited.setObject(ObjectAttributes.getDefaultInstance()).build()
        : dropContentAttributes(edited.build());
  }

  /**
   * Like {@link #countEdit}, for a new writer. It may write nothing, so its commit drops the rest.
   */
  public static Inode countAppend(Inode file, Counters counters) {
    return counters.getFeatureLevel().dropsStaleHeaders()
        ? recordPrefix(file, file, counters).toBuilder()
            .setEditCount(file.getEditCount() + 1)
            .build()
        : countEdit(file, counters);
  }

  /** Returns {@code edited}, which the closed file {@code previous} becomes by an edit. */
  public static Inode recordPrefix(Inode edited, Inode previous, Counters counters) {
    if (edited.hasOldestPrefix() || !counters.getFeatureLevel().recordsPrefixes()) {
      return edited;
    }
    return edited.toBuilder()
        .setOldestPrefix(
            ContentVersion.newBuilder()
                .setEditCount(previous.getEditCount())
                .setLength(previous.getSealedLength()))
        .build();
  }

  /** Drops S3's digests, and the user metadata, which may have the old content's digest or time. */
  public static Inode dropContentAttributes(Inode file) {
    ObjectAttributes.Builder attributes = ObjectAttributes.newBuilder();
    file.getObject().getHeadersList().stream()
        .filter(header -> !header.getName().startsWith("x-amz-meta-"))
        .forEach(attributes::addHeaders);
    return file.toBuilder().setObject(attributes).build();
  }

  /** Looks up as much of the path as exists, with execute access to each searched directory. */
  public ResolvedPath resolvePath(Caller caller, String text) throws ChainFsException {
    return resolvePath(caller, getRoot(), FilePath.parse(text));
  }

  /** Looks up {@code path} relative to {@code root}. Refuses a path that leads into snapshots. */
  public ResolvedPath resolvePath(Caller caller, DirectoryEntry root, FilePath path)
      throws ChainFsException {
    List<DirectoryEntry> entries = new ArrayList<>(path.getDepth() + 1);
    DirectoryEntry entry = root;
    entries.add(entry);
    for (String name : path.names()) {
      if (!entry.isDirectory()) {
        break;
      }
      Permissions.checkAccess(caller, entry.inode(), Permissions.EXECUTE, path);
      if (name.equals(SnapshotMethods.DIRECTORY_NAME)
          && snapshots.findRoot(entry.getFileId()) != null) {
        throw new ChainFsException(ErrorCode.PERMISSION_DENIED, "snapshots are read-only: " + path);
      }
      Inode child = findChild(entry.getFileId(), name);
      if (child == null) {
        break;
      }
      entry = new DirectoryEntry(entry.getFileId(), name, child);
      entries.add(entry);
    }
    return new ResolvedPath(path, entries);
  }

  /** Applies the same checks as a lookup by path, because file IDs are guessable. */
  public ResolvedPath resolveFileId(Caller caller, long fileId, boolean includeTrash)
      throws ChainFsException {
    ResolvedPath resolved = findPath(fileId);
    String subject = "fileId=" + fileId;
    if (resolved == null || (resolved.isInTrash() && !includeTrash)) {
      throw new ChainFsException(FILE_NOT_FOUND, "no such file: " + subject);
    }
    for (DirectoryEntry ancestor : resolved.entries().subList(0, resolved.getExistingDepth())) {
      Permissions.checkAccess(caller, ancestor.inode(), Permissions.EXECUTE, subject);
    }
    if (resolved.isInTrash()) {
      InodeLink link = requireNonNull(findLink(resolved.entries().get(1).getFileId()));
      for (Inode formerAncestor : link.getAncestorPermissionsList()) {
        Permissions.checkAccess(caller, formerAncestor, Permissions.EXECUTE, subject);
      }
    }
    return resolved;
  }

  /** Makes the ancestors of {@code formerPath} protect its entry in the trash from file handles. */
  public void storeAncestorPermissions(ResolvedPath formerPath) {
    List<Inode> permissions =
        formerPath.entries().subList(0, formerPath.getExistingDepth()).stream()
            .map(DirectoryEntry::inode)
            .filter(directory -> (directory.getMode() & PUBLIC_SEARCH_MODE) != PUBLIC_SEARCH_MODE)
            .map(
                directory ->
                    Inode.newBuilder()
                        .setDirectory(true)
                        .setMode(directory.getMode())
                        .setOwner(directory.getOwner())
                        .setGroup(directory.getGroup())
                        .build())
            .distinct()
            .toList();
    if (!permissions.isEmpty()) {
      Key key = Table.INODE_LINKS.createKey(formerPath.getLastEntry().getFileId());
      records.put(
          Table.INODE_LINKS,
          key,
          records.getExisting(Table.INODE_LINKS, key).toBuilder()
              .addAllAncestorPermissions(permissions)
              .build());
    }
  }

  /**
   * Returns null if the inode or one of its ancestors is unlinked. An entry of the trash appears as
   * a child of the root.
   */
  public @Nullable ResolvedPath findPath(long fileId) {
    List<DirectoryEntry> entries = new ArrayList<>();
    for (long id = fileId; id != ROOT_ID && id != NO_PARENT_ID; ) {
      DirectoryEntry entry = findEntry(id);
      if (entry == null) {
        return null;
      }
      entries.add(entry);
      id = entry.parentId();
    }
    entries.add(getRoot());
    Collections.reverse(entries);
    return new ResolvedPath(
        new FilePath(entries.stream().skip(1).map(DirectoryEntry::name).toList()), entries);
  }

  /** Returns null for the root and for an unlinked inode. */
  public @Nullable DirectoryEntry findEntry(long fileId) {
    InodeLink link = findLink(fileId);
    if (link == null) {
      return null;
    }
    Key key = DirectoryEntry.createKey(link.getParentId(), link.getName());
    return new DirectoryEntry(
        link.getParentId(), link.getName(), records.getExisting(Table.DIRECTORY_ENTRIES, key));
  }

  public @Nullable Inode findChild(long directoryId, String name) {
    return records.get(Table.DIRECTORY_ENTRIES, DirectoryEntry.createKey(directoryId, name));
  }

  public @Nullable InodeLink findLink(long fileId) {
    return records.get(Table.INODE_LINKS, Table.INODE_LINKS.createKey(fileId));
  }

  public long getParentId(long fileId) {
    InodeLink link = fileId == ROOT_ID ? null : findLink(fileId);
    return link == null ? NO_PARENT_ID : link.getParentId();
  }

  public List<DirectoryEntry> listChildren(Inode directory, String startAfter, int limit) {
    Key prefix = Table.DIRECTORY_ENTRIES.createKey(directory.getFileId());
    // The child count ends the scan before any tombstones that follow the last child.
    int rowLimit = (int) Math.min(limit, directory.getChildCount());
    return records
        .scan(
            Table.DIRECTORY_ENTRIES,
            prefix.append(startAfter).getSuccessor(),
            prefix.getPrefixEnd(),
            rowLimit)
        .stream()
        .map(
            row ->
                new DirectoryEntry(
                    directory.getFileId(), row.key().getTextAfter(prefix), row.value()))
        .toList();
  }

  public DirectoryEntry linkChild(
      DirectoryEntry parent, String name, Inode inode, long timeMillis) {
    DirectoryEntry child = new DirectoryEntry(parent.getFileId(), name, inode);
    addEntry(child);
    usage.addEntry(child);
    addChildCount(parent, 1, timeMillis);
    return child;
  }

  /** The caller must pass the result to {@link UsageTable#addNestedDirectories}. */
  public DirectoryEntry linkUncountedChild(
      DirectoryEntry parent, String name, Inode directory, long timeMillis) {
    DirectoryEntry child = new DirectoryEntry(parent.getFileId(), name, directory);
    addEntry(child);
    addChildCount(parent, 1, timeMillis);
    return child;
  }

  public void unlinkChild(DirectoryEntry parent, DirectoryEntry child, long timeMillis) {
    removeEntry(child);
    usage.subtractEntry(child);
    addChildCount(parent, -1, timeMillis);
  }

  /** Stores an entry without updating its parent. */
  public void addEntry(DirectoryEntry entry) {
    storeInode(entry, entry.inode());
    InodeLink.Builder link =
        InodeLink.newBuilder().setParentId(entry.parentId()).setName(entry.name());
    if (snapshots.tracksArrivals()) {
      link.setArrivalEpoch(0);
    }
    records.put(Table.INODE_LINKS, Table.INODE_LINKS.createKey(entry.getFileId()), link.build());
  }

  /** Removes an entry without updating its parent. */
  public void removeEntry(DirectoryEntry entry) {
    removeEntry(entry, () -> snapshots.findScope(entry.parentId()));
  }

  /** Removes an entry whose scope is known, also below a directory that is already unlinked. */
  public void removeEntry(DirectoryEntry entry, Supplier<SnapshotScope> scope) {
    snapshotItems.saveEntry(entry.getKey(), scope);
    if (entry.parentId() == NO_PARENT_ID) {
      usage.releaseTrashBytes(entry);
    }
    records.delete(entry.getKey());
    records.delete(Table.INODE_LINKS.createKey(entry.getFileId()));
    entryListener.accept(entry);
  }

  /** {@code entry} must have the stored length of its file. */
  public void updateInode(DirectoryEntry entry, Inode inode) {
    usage.addLength(entry, inode.getSealedLength() - entry.inode().getSealedLength());
    snapshotItems.saveEntry(entry.getKey(), () -> snapshots.findScope(entry.parentId()));
    storeInode(entry, inode);
  }

  private void storeInode(DirectoryEntry entry, Inode inode) {
    long epoch = snapshots.getEpoch();
    records.put(
        Table.DIRECTORY_ENTRIES,
        entry.getKey(),
        inode.getSnapshotEpoch() == epoch
            ? inode
            : inode.toBuilder().setSnapshotEpoch(epoch).build());
    entryListener.accept(entry);
  }

  private void addChildCount(DirectoryEntry directory, int delta, long timeMillis) {
    // The running command may have changed the directory since it resolved the path.
    Inode current =
        requireNonNullElse(
            records.get(Table.DIRECTORY_ENTRIES, directory.getKey()), directory.inode());
    updateInode(
        directory,
        current.toBuilder()
            .setChildCount(current.getChildCount() + delta)
            .setModificationTimeMillis(timeMillis)
            .clearChangeTimeMillis()
            .build());
  }

  public DirectoryEntry getRoot() {
    return new DirectoryEntry(
        NO_PARENT_ID,
        "",
        requireNonNullElse(records.get(Table.DIRECTORY_ENTRIES, ROOT_KEY), INITIAL_ROOT));
  }
}
