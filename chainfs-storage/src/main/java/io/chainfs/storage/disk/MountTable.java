package io.chainfs.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The mounts of this process, in the format of {@code /proc/self/mountinfo}. */
record MountTable(List<Mount> mounts) {
  /**
   * @param deviceId that of the superblock, which unlike {@code st_dev} is equal for all subvolumes
   *     of one btrfs
   * @param root the path within the file system that appears at {@code mountPoint}
   */
  record Mount(String id, String parentId, String deviceId, String root, String mountPoint) {
    boolean contains(String path) {
      return addSlash(path).startsWith(addSlash(mountPoint));
    }

    String getFileSystemPath(String path) {
      String result = addSlash(root) + addSlash(path).substring(addSlash(mountPoint).length());
      return result.equals("/") ? result : result.substring(0, result.length() - 1);
    }
  }

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-3][0-7]{2})");

  static MountTable read() throws IOException {
    // Unlike readString, this tolerates an unrelated mount point that is not UTF-8.
    return parse(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8));
  }

  static MountTable parse(String text) throws IOException {
    List<Mount> mounts = new ArrayList<>();
    // The kernel escapes no carriage return, so only a line feed ends a line.
    for (String line : text.split("\n", -1)) {
      String[] fields = line.split(" ", -1);
      if (fields.length >= 5) {
        mounts.add(
            new Mount(fields[0], fields[1], fields[2], unescape(fields[3]), unescape(fields[4])));
      } else if (!line.isEmpty()) {
        throw new IOException("mountinfo line \"%s\" has fewer than 5 fields".formatted(line));
      }
    }
    return new MountTable(mounts);
  }

  /**
   * Follows the mount tree as the kernel does. The longest matching mount point would be wrong,
   * because a later mount on a parent directory hides it.
   *
   * @param path absolute, and without symbolic links
   * @return no mount inside a chroot whose root is not a mount point
   */
  Optional<Mount> findMount(String path) {
    Set<String> ids = mounts.stream().map(Mount::id).collect(Collectors.toSet());
    List<Mount> candidates =
        mounts.stream()
            .filter(mount -> mount.contains(path))
            .collect(Collectors.toCollection(ArrayList::new));
    Optional<Mount> result = Optional.empty();
    Optional<Mount> next =
        findOutermost(
            candidates,
            mount -> mount.parentId().equals(mount.id()) || !ids.contains(mount.parentId()));
    while (next.isPresent()) {
      Mount parent = next.get();
      result = next;
      candidates.remove(parent);
      next = findOutermost(candidates, mount -> mount.parentId().equals(parent.id()));
    }
    return result;
  }

  private static Optional<Mount> findOutermost(List<Mount> mounts, Predicate<Mount> filter) {
    return mounts.stream()
        .filter(filter)
        .min(Comparator.comparingInt(mount -> mount.mountPoint().length()));
  }

  private static String addSlash(String path) {
    return path.endsWith("/") ? path : path + "/";
  }

  static String unescape(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
