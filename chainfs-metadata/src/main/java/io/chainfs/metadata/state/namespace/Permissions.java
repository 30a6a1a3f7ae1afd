package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.PERMISSION_DENIED;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.Locale;

/**
 * POSIX owner, group and mode checks. They apply only to authenticated peers of role USER.
 *
 * <p>Besides execute access to all ancestors, an operation needs:
 *
 * <ul>
 *   <li>Read: read access. By file ID, also ownership, a signed handle, or the names that the
 *       caller cannot list. List and usage: read and execute access.
 *   <li>Create, delete, rename: write access to the parents. The sticky bit applies.
 *   <li>Append, truncate, overwrite, recovery of another user's lease: write access to the file.
 *   <li>Concat: write access to the target, and the access to read and delete the sources.
 *   <li>Recursive delete, or a move below a stricter retention rule: the access of {@code rm -r}.
 *   <li>Set times: ownership, or write access for the current time. Backdating a file below a
 *       retention rule also needs the access to delete it.
 *   <li>Set mode or group: ownership, and membership of the new group.
 *   <li>Restore from the trash: being the entry's user, and write access to the new parent.
 *   <li>Set owner, quota or retention: the role ADMIN.
 * </ul>
 */
public final class Permissions {
  public static final int READ = 4;
  public static final int WRITE = 2;
  public static final int EXECUTE = 1;

  private static final int STICKY_BIT = 01000;

  /** Covers the offset of a client's clock, and the retries of its call. */
  private static final long CURRENT_TIME_TOLERANCE_MILLIS = Duration.ofMinutes(5).toMillis();

  private Permissions() {}

  public static Caller createCaller(PeerIdentity peer) {
    Caller.Builder caller = Caller.newBuilder().setUser(peer.name()).setAddress(peer.address());
    if (peer.authenticated() && !peer.role().includes(Role.ADMIN)) {
      caller.setRestricted(true).addAllGroups(peer.groups());
    }
    return caller.build();
  }

  /** Handles are guessable, so only the user who opened a file may use its lease. */
  public static boolean mayUseLease(Caller caller, OpenFile file) {
    return !caller.getRestricted() || caller.getUser().equals(file.getUser());
  }

  /**
   * Returns the mode of a new file's missing parents: that of the deepest existing ancestor,
   * without the classes that {@code fileMode} excludes. A shared ancestor such as /tmp does not
   * pass on its write access.
   */
  public static int deriveParentMode(int ancestorMode, int fileMode) {
    int classMask = ((fileMode & 0070) == 0 ? 0 : 0070) | ((fileMode & 0007) == 0 ? 0 : 0007);
    boolean shared = (ancestorMode & (STICKY_BIT | WRITE)) != 0;
    int deniedWriteBits = shared ? 0022 & ~fileMode : 0;
    return 0700 | (ancestorMode & classMask & ~deniedWriteBits);
  }

  /** Checks access to {@code inode}, which is {@code path} or one of its ancestors. */
  public static void checkAccess(Caller caller, Inode inode, int access, Object path)
      throws ChainFsException {
    int missing = getMissingAccess(caller, inode, access);
    if (missing != 0) {
      String name = missing >= READ ? "read" : missing >= WRITE ? "write" : "execute";
      throw createDenial(
          caller,
          path,
          String.format(
              Locale.ROOT,
              "needs %s access to a %s with owner=%s group=%s mode=%04o",
              name,
              inode.getDirectory() ? "directory" : "file",
              inode.getOwner(),
              inode.getGroup(),
              inode.getMode()));
    }
  }

  /** Returns the bits of {@code access} that the caller lacks. */
  public static int getMissingAccess(Caller caller, Inode inode, int access) {
    if (!caller.getRestricted()) {
      return 0;
    }
    int shift =
        hasOwnerPrivileges(caller, inode)
            ? 6
            : caller.getGroupsList().contains(inode.getGroup()) ? 3 : 0;
    return access & ~(inode.getMode() >> shift);
  }

  static void checkUnlink(Caller caller, Inode parent, Inode child, FilePath path)
      throws ChainFsException {
    checkAccess(caller, parent, WRITE, path);
    if ((parent.getMode() & STICKY_BIT) != 0
        && !hasOwnerPrivileges(caller, parent)
        && !hasOwnerPrivileges(caller, child)) {
      throw createDenial(
          caller, path, "cannot remove other users' entries from a sticky directory");
    }
  }

  public static void checkSetAttributes(
      Caller caller, Inode inode, SetAttributesRequest request, FilePath path)
      throws ChainFsException {
    if (!caller.getRestricted()) {
      return;
    }
    if (!hasOwnerPrivileges(caller, inode)) {
      if (request.hasMode()
          || request.hasOwner()
          || request.hasGroup()
          || request.hasOriginTag()
          || request.hasOriginId()
          || request.hasObject()) {
        throw createDenial(caller, path, "is not the owner");
      }
      checkAccess(caller, inode, WRITE, path);
    }
    if (request.hasOwner() && !request.getOwner().equals(inode.getOwner())) {
      throw createDenial(caller, path, "needs role=ADMIN to change the owner");
    }
    if (request.hasGroup()
        && !request.getGroup().equals(inode.getGroup())
        && !caller.getGroupsList().contains(request.getGroup())) {
      throw createDenial(caller, path, "is not a member of group=" + request.getGroup());
    }
  }

  /** As in POSIX, only the owner may set a time other than the current one. */
  public static void checkExplicitTimes(
      Caller caller, Inode stored, Inode changed, FilePath path, long timeMillis)
      throws ChainFsException {
    if (!hasOwnerPrivileges(caller, stored)
        && (isExplicitTime(
                stored.getModificationTimeMillis(), changed.getModificationTimeMillis(), timeMillis)
            || isExplicitTime(
                stored.getAccessTimeMillis(), changed.getAccessTimeMillis(), timeMillis))) {
      throw createDenial(caller, path, "is not the owner, and can set only the current time");
    }
  }

  private static boolean isExplicitTime(long storedMillis, long newMillis, long nowMillis) {
    return newMillis != storedMillis
        && (newMillis < nowMillis - CURRENT_TIME_TOLERANCE_MILLIS
            || newMillis > nowMillis + CURRENT_TIME_TOLERANCE_MILLIS);
  }

  public static ChainFsException createDenial(Caller caller, Object path, String reason) {
    return new ChainFsException(
        PERMISSION_DENIED,
        String.format(
            Locale.ROOT, "permission denied for %s: user=%s %s", path, caller.getUser(), reason));
  }

  private static boolean hasOwnerPrivileges(Caller caller, Inode inode) {
    return !caller.getRestricted() || caller.getUser().equals(inode.getOwner());
  }
}
