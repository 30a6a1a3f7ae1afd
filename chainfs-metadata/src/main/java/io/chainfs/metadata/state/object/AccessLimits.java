package io.chainfs.metadata.state.object;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.message.AccessLimit;

/** Keeps a new object from exposing private content. */
public final class AccessLimits {
  private static final int OWNER_BITS = 0700;

  private AccessLimits() {}

  /**
   * Returns {@code file} with no more access for other users than {@code limit} gives. The owner of
   * a replaced file could widen the mode, so {@code user}, who supplies the content, replaces them.
   */
  public static Inode restrictFile(Inode file, AccessLimit limit, String user) {
    return file.toBuilder()
        .setMode(file.getMode() & computeMaxMode(limit, file.getGroup()))
        .setOwner(file.getOwner().equals(limit.getOwner()) ? file.getOwner() : user)
        .build();
  }

  /**
   * Returns whether {@code entry} is a directory that denies what it would grant if an upload with
   * {@code fileMode} created it again.
   */
  public static boolean isPrivateDirectory(Inode entry, Inode parent, int fileMode) {
    int recreatedMode = Permissions.deriveParentMode(parent.getMode(), fileMode);
    int otherAccess = entry.getMode() & 0007;
    int grantedMode =
        entry.getGroup().equals(parent.getGroup())
            ? entry.getMode()
            : otherAccess << 3 | otherAccess;
    // Write access reveals nothing.
    return entry.getDirectory() && (recreatedMode & ~grantedMode & 0055) != 0;
  }

  public static AccessLimit intersectLimits(AccessLimit first, AccessLimit second) {
    String group = first.getGroup().equals(second.getGroup()) ? first.getGroup() : "";
    return AccessLimit.newBuilder()
        .setMode(computeMaxMode(first, group) & computeMaxMode(second, group))
        .setOwner(first.getOwner().equals(second.getOwner()) ? first.getOwner() : "")
        .setGroup(group)
        .build();
  }

  /** Under another group, each user may have been either in the limit's group or outside it. */
  private static int computeMaxMode(AccessLimit limit, String group) {
    int mode = limit.getMode();
    int commonAccess = (mode >> 3) & mode & 07;
    return OWNER_BITS
        | (group.equals(limit.getGroup()) ? mode & 077 : (commonAccess << 3) | commonAccess);
  }
}
