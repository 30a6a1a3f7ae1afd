package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@code linux/mount.h}, which need {@code CAP_SYS_ADMIN} and Linux 5.2. Unlike
 * libfuse, they work on a directory whose mount is disconnected.
 */
final class MountApi {
  // These numbers are equal on x86-64 and AArch64. glibc has wrappers only from release 2.36.
  private static final long SYS_OPEN_TREE = 428;
  private static final long SYS_MOVE_MOUNT = 429;
  private static final long SYS_FSOPEN = 430;
  private static final long SYS_FSCONFIG = 431;
  private static final long SYS_FSMOUNT = 432;

  private static final int AT_FDCWD = -100;
  private static final int OPEN_TREE_CLONE = 1;
  private static final int FSOPEN_CLOEXEC = 1;
  private static final int FSMOUNT_CLOEXEC = 1;
  private static final int FSCONFIG_SET_FLAG = 0;
  private static final int FSCONFIG_SET_STRING = 1;
  private static final int FSCONFIG_CMD_CREATE = 6;
  private static final int MOUNT_ATTR_NOSUID = 2;
  private static final int MOUNT_ATTR_NODEV = 4;
  private static final int MOVE_MOUNT_F_EMPTY_PATH = 4;
  private static final int MOVE_MOUNT_BENEATH = 0x200;

  private static final Function SYSCALL =
      NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
          .getFunction("syscall", Function.THROW_LAST_ERROR);

  /** A line of {@code /proc/self/mountinfo}. */
  private record Entry(String minorNumber, String type, List<String> options) {}

  private MountApi() {}

  /** Opens the local directory that the mounts at {@code directory} hide. */
  static int openHiddenDirectory(Path directory) {
    int flags = OPEN_TREE_CLONE | Libc.O_CLOEXEC;
    // A clone of the parent's mount has none of its submounts.
    int tree = invokeCall(SYS_OPEN_TREE, AT_FDCWD, String.valueOf(directory.getParent()), flags);
    try {
      return Libc.open(
          Libc.getDescriptorPath(tree) + "/" + directory.getFileName(), Libc.O_CLOEXEC);
    } finally {
      Libc.close(tree);
    }
  }

  /**
   * Mounts the FUSE connection {@code device} without uncovering the local directory.
   *
   * @param options those of the file system, as {@code key} or {@code key=value}
   * @return true if the new mount is beneath the present one, and false if it is on top, because
   *     Linux before 6.5 lacks {@code MOVE_MOUNT_BENEATH}
   */
  static boolean insertMount(Path directory, int device, List<String> options) {
    int mount = createFuseMount(device, options);
    try {
      try {
        moveMount(mount, directory, MOVE_MOUNT_BENEATH);
        return true;
      } catch (LastErrorException e) {
        if (e.getErrorCode() != Errno.EINVAL.getNumber()) {
          throw e;
        }
        moveMount(mount, directory, 0);
        return false;
      }
    } finally {
      Libc.close(mount);
    }
  }

  /**
   * Returns whether {@code directory} has a guard: a tmpfs without a free inode, in which not even
   * root can create a file. Unlike a read-only mount, it passes fusermount3's permission check.
   */
  static boolean hasGuard(Path directory) throws IOException {
    return listMounts(directory).stream()
        .anyMatch(mount -> mount.type().equals("tmpfs") && mount.options().contains("nr_inodes=1"));
  }

  /** Returns the name in fusectl of the newest mount at {@code directory}. */
  static String getConnectionId(Path directory) throws IOException {
    return listMounts(directory).stream()
        .reduce((earlier, later) -> later)
        .orElseThrow(() -> new IOException("nothing is mounted at " + directory))
        .minorNumber();
  }

  /** Returns the root of a fusectl that only this process sees, until it exits. */
  static Path mountControlFileSystem() {
    return Libc.getDescriptorPath(createMount("fusectl", List.of()));
  }

  private static List<Entry> listMounts(Path directory) throws IOException {
    String escapedPath =
        directory
            .toString()
            .replace("\\", "\\134")
            .replace(" ", "\\040")
            .replace("\t", "\\011")
            .replace("\n", "\\012");
    // Files.lines would fail on the path of another mount that is not UTF-8.
    String table = new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8);
    return Stream.of(table.split("\n"))
        .map(line -> line.split(" ", -1))
        .filter(fields -> fields[4].equals(escapedPath))
        .map(
            fields ->
                new Entry(
                    fields[2].substring(fields[2].indexOf(':') + 1),
                    fields[fields.length - 3],
                    List.of(fields[fields.length - 1].split(",", -1))))
        .toList();
  }

  private static int createFuseMount(int device, List<String> options) {
    List<String> allOptions = new ArrayList<>(options);
    allOptions.addAll(
        List.of(
            "fd=" + device,
            "rootmode=40000",
            "user_id=" + Integer.toUnsignedString(Libc.getuid()),
            "group_id=" + Integer.toUnsignedString(Libc.getgid())));
    return createMount("fuse", allOptions);
  }

  private static int createMount(String type, List<String> options) {
    int context = invokeCall(SYS_FSOPEN, type, FSOPEN_CLOEXEC);
    try {
      for (String option : options) {
        String[] parts = option.split("=", 2);
        if (parts.length == 1) {
          invokeCall(SYS_FSCONFIG, context, FSCONFIG_SET_FLAG, option, null, 0);
        } else {
          invokeCall(SYS_FSCONFIG, context, FSCONFIG_SET_STRING, parts[0], parts[1], 0);
        }
      }
      invokeCall(SYS_FSCONFIG, context, FSCONFIG_CMD_CREATE, null, null, 0);
      return invokeCall(
          SYS_FSMOUNT, context, FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV);
    } finally {
      Libc.close(context);
    }
  }

  private static void moveMount(int mount, Path directory, int flags) {
    invokeCall(
        SYS_MOVE_MOUNT, mount, "", AT_FDCWD, directory.toString(), MOVE_MOUNT_F_EMPTY_PATH | flags);
  }

  private static int invokeCall(@Nullable Object... numberAndArguments) {
    return SYSCALL.invokeInt(numberAndArguments);
  }
}
