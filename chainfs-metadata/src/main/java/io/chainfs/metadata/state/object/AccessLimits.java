package io.chainfs.metadata.state.object;

import io.chainfs.metadata.message.Inode;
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
