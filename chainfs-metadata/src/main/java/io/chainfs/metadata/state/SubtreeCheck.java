package io.chainfs.metadata.state;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks, one page at a time, that a caller may unlink every entry below a directory. */
public final class SubtreeCheck {
  private record Cursor(Inode directory, String startAfter) {}

  private final Namespace namespace;
  private final Caller caller;
  private final String pathText;
  private final Deque<Cursor> cursors = new ArrayDeque<>();
  private @Nullable FilePath path;

  SubtreeCheck(Namespace namespace, Caller caller, String pathText) {
    this.namespace = namespace;
    this.caller = caller;
    this.pathText = pathText;
  }

  /** Returns whether the check is complete. */
  public boolean checkNextPage() throws ChainFsException {
    if (path == null) {
      ResolvedPath resolved = namespace.resolvePath(caller, pathText);
      cursors.push(new Cursor(resolved.requireEntry().inode(), ""));
      path = resolved.path();
    }
    for (int budget = Limits.MAX_PAGE_ENTRIES; budget > 0 && !cursors.isEmpty(); ) {
      Cursor cursor = cursors.pop();
      List<DirectoryEntry> children =
          namespace.listChildren(cursor.directory(), cursor.startAfter(), budget);
      if (children.size() == budget) {
        cursors.push(new Cursor(cursor.directory(), children.get(budget - 1).name()));
      }
      for (DirectoryEntry child : children) {
        Permissions.checkAccess(
            caller, cursor.directory(), Permissions.READ | Permissions.EXECUTE, path);
        Permissions.checkUnlink(caller, cursor.directory(), child.inode(), path);
        if (child.inode().getChildCount() > 0) {
          cursors.push(new Cursor(child.inode(), ""));
        }
      }
      budget -= 1 + children.size();
    }
    return cursors.isEmpty();
  }
}
