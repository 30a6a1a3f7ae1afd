package io.chainfs.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;

/** The tmpfs directory that the nodes of one user share on a host. */
public final class SharedMemory {
  public static final Path MOUNT_POINT = Path.of("/dev/shm");

  private SharedMemory() {}

  public static Path createDirectory() throws IOException {
    // A file on a disk could lose its last writes in a power loss, and still look complete.
    if (!Files.getFileStore(MOUNT_POINT).type().equals("tmpfs")) {
      throw new IOException(MOUNT_POINT + " is not a tmpfs");
    }
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    Path directory = MOUNT_POINT.resolve("chainfs-" + user.getName());
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(user)) {
      throw new IOException(directory + " belongs to another user");
    }
    return directory;
  }
}
