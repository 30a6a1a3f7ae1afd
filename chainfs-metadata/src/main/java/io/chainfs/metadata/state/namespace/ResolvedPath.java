package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.DIRECTORY_NOT_EMPTY;
import static io.chainfs.protocol.message.ErrorCode.FILE_ALREADY_EXISTS;
import static io.chainfs.protocol.message.ErrorCode.FILE_NOT_FOUND;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.IS_A_DIRECTORY;
import static io.chainfs.protocol.message.ErrorCode.NOT_A_DIRECTORY;

import io.chainfs.metadata.message.Caller;
import io.chainfs.protocol.ChainFsException;
import java.util.List;
import java.util.Locale;

/**
 * The result of a path lookup.
 *
 * @param entries the root and the entries of the longest existing prefix of the path
 */
public record ResolvedPath(FilePath path, List<DirectoryEntry> entries) {
  /** Returns the time of the last move of an existing entry of the path, or 0. */
  public long getMoveTimeMillis() {
    long timeMillis = 0;
    for (DirectoryEntry entry : entries) {
      timeMillis = Math.max(timeMillis, entry.inode().getMoveTimeMillis());
    }
    return timeMillis;
  }

  public boolean exists() {
    return getExistingDepth() == path.getDepth();
  }

  public boolean isInTrash() {
    return entries.size() > 1 && entries.get(1).parentId() == Namespace.NO_PARENT_ID;
  }

  public int getExistingDepth() {
    return entries.size() - 1;
  }

  public DirectoryEntry getLastEntry() {
    return entries.get(entries.size() - 1);
  }

  public DirectoryEntry requireEntry() throws ChainFsException {
    if (!exists()) {
      throw new ChainFsException(FILE_NOT_FOUND, "no such file or directory: " + path);
    }
    return getLastEntry();
  }

  public DirectoryEntry requireFile() throws ChainFsException {
    if (requireEntry().isDirectory()) {
      throw new ChainFsException(IS_A_DIRECTORY, "is a directory: " + path);
    }
    return getLastEntry();
  }

  public DirectoryEntry requireDirectory() throws ChainFsException {
    if (!requireEntry().isDirectory()) {
      throw new ChainFsException(NOT_A_DIRECTORY, "not a directory: " + path);
    }
    return getLastEntry();
  }

  /** Returns the deepest existing ancestor, which must be a directory. */
  public DirectoryEntry requireAncestor() throws ChainFsException {
    if (path.getDepth() == 0) {
      throw new ChainFsException(
          INVALID_ARGUMENT, "the root directory cannot be deleted, renamed or replaced");
    }
    DirectoryEntry ancestor = entries.get(Math.min(getExistingDepth(), path.getDepth() - 1));
    if (!ancestor.isDirectory()) {
      throw new ChainFsException(
          NOT_A_DIRECTORY,
          String.format(
              Locale.ROOT, "component '%s' is not a directory: %s", ancestor.name(), path));
    }
    return ancestor;
  }

  public DirectoryEntry requireParent() throws ChainFsException {
    DirectoryEntry ancestor = requireAncestor();
    if (getExistingDepth() < path.getDepth() - 1) {
      throw new ChainFsException(FILE_NOT_FOUND, "parent directory does not exist: " + path);
    }
    return ancestor;
  }

  /** Checks that the caller may unlink this existing path, and returns its parent. */
  public DirectoryEntry checkUnlink(Caller caller) throws ChainFsException {
    DirectoryEntry parent = requireParent();
    Permissions.checkUnlink(caller, parent.inode(), getLastEntry().inode(), path);
    return parent;
  }

  public void checkAbsent() throws ChainFsException {
    if (exists()) {
      throw new ChainFsException(FILE_ALREADY_EXISTS, "path already exists: " + path);
    }
  }

  public void checkNoChildren() throws ChainFsException {
    if (requireEntry().inode().getChildCount() > 0) {
      throw new ChainFsException(DIRECTORY_NOT_EMPTY, "directory is not empty: " + path);
    }
  }
}
