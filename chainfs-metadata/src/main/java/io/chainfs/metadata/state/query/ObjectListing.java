package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.object.KeyOrderScan;
import io.chainfs.metadata.state.object.ObjectPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.ObjectKeys;
import io.chainfs.protocol.SnapshotMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.ListObjectsRequest;
import io.chainfs.protocol.message.ObjectAttributes;

/** Builds one page of keys by a depth-first walk of the live tree. */
final class ObjectListing {
  /** Each directory costs a seek, so this bounds the time for which a page holds the loop. */
  private static final int MAX_DIRECTORY_COUNT = 256;

  private static final int MAX_KEY_CHARS = 256 << 10;

  private final Tables tables;
  private final Caller caller;
  private final ListObjectsRequest request;
  private final int pageSize;
  private final ListDirectoryResponse.Builder page = ListDirectoryResponse.newBuilder();
  private int directoryCount;
  private int keyChars;

  ObjectListing(Tables tables, Caller caller, ListObjectsRequest request) throws ChainFsException {
    this.tables = tables;
    this.caller = caller;
    this.request = request;
    pageSize = NamespaceReader.getPageSize(request.getLimit());
  }

  ListDirectoryResponse readPage(ResolvedPath bucket) throws ChainFsException {
    String directoryKey = ObjectKeys.getDirectoryKey(request.getPrefix());
    Inode directory = bucket.getLastEntry().inode();
    long moveTimeMillis = bucket.getMoveTimeMillis();
    for (int start = 0; start < directoryKey.length(); ) {
      int end = directoryKey.indexOf('/', start);
      Permissions.checkAccess(caller, directory, Permissions.EXECUTE, getPath(directoryKey));
      // An empty page would make a client that restores from a snapshot delete the live keys.
      if (directoryKey.substring(start, end).equals(SnapshotMethods.DIRECTORY_NAME)
          && tables.snapshots.findRoot(directory.getFileId()) != null) {
        throw new ChainFsException(
            ErrorCode.PERMISSION_DENIED,
            "S3 cannot list snapshots; use 'chainfs sync --snapshot': " + getPath(directoryKey));
      }
      directory =
          tables.namespace.findChild(directory.getFileId(), directoryKey.substring(start, end));
      if (directory == null || !directory.getDirectory()) {
        return page.build();
      }
      moveTimeMillis = Math.max(moveTimeMillis, directory.getMoveTimeMillis());
      start = end + 1;
    }
    addDirectory(
        directory,
        directoryKey,
        request.getPrefix().substring(directoryKey.length()),
        moveTimeMillis);
    return page.build();
  }

  private void addDirectory(Inode directory, String key, String namePrefix, long moveTimeMillis)
      throws ChainFsException {
    String startAfter = request.getStartAfter();
    boolean containsStart = startAfter.startsWith(key);
    if (!containsStart && ObjectKeys.compareKeys(key, startAfter) < 0) {
      return;
    }
    if (!containsStart && namePrefix.isEmpty() && ObjectPath.isObject(directory)) {
      addEntry(key, directory, moveTimeMillis);
    }
    // Skipping an unreadable directory would make a client delete its copy of those keys.
    Permissions.checkAccess(
        caller, directory, Permissions.READ | Permissions.EXECUTE, getPath(key));
    directoryCount++;
    KeyOrderScan scan =
        new KeyOrderScan(
            tables.namespace,
            directory,
            namePrefix,
            containsStart ? startAfter.substring(key.length()) : "");
    while (!page.getHasMore()) {
      DirectoryEntry child = scan.readNext();
      if (child == null) {
        return;
      }
      String childKey = key + KeyOrderScan.getKey(child);
      long childMoveTimeMillis = Math.max(moveTimeMillis, child.inode().getMoveTimeMillis());
      if (child.isDirectory() && request.getRecursive() && !isFull()) {
        addDirectory(child.inode(), childKey, "", childMoveTimeMillis);
      } else if (ObjectKeys.compareKeys(childKey, startAfter) > 0) {
        addEntry(childKey, child.inode(), childMoveTimeMillis);
      }
    }
  }

  private boolean isFull() {
    return page.getEntriesCount() == pageSize
        || keyChars > MAX_KEY_CHARS
        || (page.getEntriesCount() > 0 && directoryCount > MAX_DIRECTORY_COUNT);
  }

  private void addEntry(String key, Inode inode, long moveTimeMillis) {
    if (isFull()) {
      page.setHasMore(true);
      return;
    }
    keyChars += key.length();
    boolean open = tables.leases.findWriter(inode.getFileId()) != null;
    FileInfo.Builder entry =
        Namespace.createFileInfo(key, inode, open, tables.counters).toBuilder()
            .setMoveTimeMillis(moveTimeMillis);
    // A digest would reveal the content of a short file.
    if (inode.hasObject() && Permissions.getMissingAccess(caller, inode, Permissions.READ) == 0) {
      entry.setObject(ObjectAttributes.newBuilder().setEtag(inode.getObject().getEtag()));
    }
    page.addEntries(entry);
  }

  private String getPath(String key) {
    return request.getBucket() + "/" + key;
  }
}
