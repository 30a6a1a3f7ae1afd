package io.chainfs.metadata.state.lease;

import static io.chainfs.protocol.message.ErrorCode.LEASE_HELD;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.Arguments;
import io.chainfs.metadata.state.Notifications;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.WriterHandle;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The open files, mirrored in memory. */
public final class LeaseTable {
  static final int MAX_OPEN_FILES = 1_000_000;

  private final RecordStore records;
  private final Notifications notifications;
  private final OpenFileTree tree;
  private final NavigableMap<Long, OpenFile> files = new TreeMap<>();

  public LeaseTable(RecordStore records, Namespace namespace, Notifications notifications) {
    this.records = records;
    this.notifications = notifications;
    this.tree = new OpenFileTree(namespace);
    for (OpenFile file : records.loadTable(Table.OPEN_FILES)) {
      files.put(file.getFileId(), file);
      tree.attachInode(file.getFileId());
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

  OpenFile requireOpenFile(long fileId) throws ChainFsException {
    OpenFile file = files.get(fileId);
    if (file == null || tree.isDeleted(fileId)) {
      throw new ChainFsException(
          LEASE_LOST, "lease lost: fileId=%d was closed, recovered or deleted".formatted(fileId));
    }
    return file;
  }

  /** Returns the file that is open, or under recovery, with the handle's epoch. */
  OpenFile requireEpoch(WriterHandle handle) throws ChainFsException {
    OpenFile file = requireOpenFile(handle.getFileId());
    if (file.getLeaseEpoch() != handle.getLeaseEpoch()) {
      throw new ChainFsException(
          LEASE_LOST,
          "lease lost: leaseEpoch=%d of fileId=%d was revoked"
              .formatted(handle.getLeaseEpoch(), handle.getFileId()));
    }
    return file;
  }

  /** Returns the file whose live lease the caller holds. */
  public OpenFile requireLease(Caller caller, WriterHandle handle) throws ChainFsException {
    OpenFile file = requireEpoch(handle);
    if (file.getRecoveryStamp() != 0) {
      throw new ChainFsException(
          LEASE_LOST, "lease lost: fileId=%d is under lease recovery".formatted(file.getFileId()));
    }
    if (!Permissions.mayUseLease(caller, file)) {
      throw Permissions.createDenial(
          caller, "fileId=" + file.getFileId(), "does not hold the lease");
    }
    return file;
  }

  public void checkClosed(ResolvedPath resolved) throws ChainFsException {
    OpenFile file = files.get(resolved.requireFile().getFileId());
    if (file != null) {
      throw new ChainFsException(
          LEASE_HELD,
          file.getRecoveryStamp() == 0
              ? "another writer (user=%s) holds the lease: %s"
                  .formatted(file.getUser(), resolved.path())
              : "lease recovery has not finished: " + resolved.path());
    }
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

  void addFile(OpenFile file) {
    updateFile(file);
    tree.attachInode(file.getFileId());
    notifications.add(listener -> listener.onFileOpened(file));
  }

  void updateFile(OpenFile file) {
    files.put(file.getFileId(), file);
    records.put(Table.OPEN_FILES, Table.OPEN_FILES.createKey(file.getFileId()), file);
  }

  public void removeFile(long fileId) {
    files.remove(fileId);
    records.delete(Table.OPEN_FILES.createKey(fileId));
    tree.detachInode(fileId);
    notifications.add(listener -> listener.onFileClosed(fileId));
  }
}
