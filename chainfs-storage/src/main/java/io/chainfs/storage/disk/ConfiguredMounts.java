package io.chainfs.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The mount points of {@code /etc/fstab}. Nothing else shows that a new directory lacks its disk.
 */
public record ConfiguredMounts(List<String> mountPoints) {
  private static final Path FSTAB = Path.of("/etc/fstab");

  public static ConfiguredMounts read() throws IOException {
    return parse(Files.isReadable(FSTAB) ? new String(Files.readAllBytes(FSTAB), UTF_8) : "");
  }

  static ConfiguredMounts parse(String text) {
    return new ConfiguredMounts(
        text.lines()
            .map(line -> line.strip().split("\\s+", -1))
            .filter(fields -> fields.length >= 2 && !fields[0].startsWith("#"))
            .map(
                fields -> MountTable.unescape(fields[1]).replaceAll("/+", "/").replaceAll("/$", ""))
            // This omits swap space, and the root, which is no mount point in a chroot.
            .filter(mountPoint -> mountPoint.startsWith("/"))
            .toList());
  }

  /** Returns a configured mount point at or above {@code directory} at which nothing is mounted. */
  public Optional<String> findMissingMount(Path directory) throws IOException {
    Path path = directory.toAbsolutePath().normalize();
    Path ancestor = path;
    while (Files.notExists(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    return findMissingMount(
        ancestor.toRealPath().resolve(ancestor.relativize(path)).toString(), MountTable.read());
  }

  /**
   * @param path absolute, and without symbolic links
   */
  Optional<String> findMissingMount(String path, MountTable mounts) {
    int mountedLength = mounts.findMount(path).map(mount -> mount.mountPoint().length()).orElse(0);
    return mountPoints.stream()
        .filter(mountPoint -> (path + "/").startsWith(mountPoint + "/"))
        .filter(mountPoint -> mountPoint.length() > mountedLength)
        .findFirst();
  }
}
