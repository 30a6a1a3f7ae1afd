package io.chainfs.metadata.state.namespace;

import io.chainfs.metadata.message.Caller;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Checks, one page at a time, that a caller may unlink a path and every entry below it. */
public final class SubtreePermissionScan {

  private final Namespace namespace;
  private final Caller caller;
  private final String pathText;
  private final SubtreeWalk walk;
  private @Nullable FilePath path;

  public SubtreePermissionScan(Namespace namespace, Caller caller, String pathText) {
    this.namespace = namespace;
    this.caller = caller;
    this.walk = new SubtreeWalk(namespace);
    this.pathText = pathText;
  }

  /** Returns whether the check is complete. */
  public boolean checkNextPage() throws ChainFsException {
    if (path == null) {
      ResolvedPath resolved = namespace.resolvePath(caller, pathText);
      walk.addDirectory(resolved.requireEntry().inode());
      resolved.checkUnlink(caller);
      path = resolved.path();
    }
    FilePath root = path;
    walk.visitEntries(
        Limits.MAX_PAGE_ENTRIES,
        (directory, child) -> {
          Permissions.checkAccess(caller, directory, Permissions.READ | Permissions.EXECUTE, root);
          Permissions.checkUnlink(caller, directory, child.inode(), root);
          return true;
        });
    return walk.isFinished();
  }
}
