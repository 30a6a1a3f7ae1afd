package io.chainfs.client;

import static io.chainfs.client.ChainFsTrash.ROOT_PATH;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The virtual directory through which Hadoop's trash policy uses the cluster's trash. A rename to a
 * path below it is a move to the trash, and creating directories there has no effect. It lists one
 * checkpoint, whose deletion purges the caller's own entries.
 */
final class TrashRoot {
  private static final String ROOT_REGEX = "/+" + Pattern.quote(ROOT_PATH.substring(1));
  private static final Pattern PREFIX = Pattern.compile(ROOT_REGEX + "(/|\\z)");
  private static final Pattern CHECKPOINT = Pattern.compile(ROOT_REGEX + "/\\d{12}");
  private static final DateTimeFormatter CHECKPOINT_NAME =
      DateTimeFormatter.ofPattern("yyMMddHHmmss");

  private TrashRoot() {}

  static boolean containsPath(String path) {
    return PREFIX.matcher(path).lookingAt();
  }

  static boolean isCheckpoint(String path) {
    return CHECKPOINT.matcher(path).matches();
  }

  static FileStatus createStatus(String path) {
    return new FileStatus(
        path,
        0,
        true,
        0,
        false,
        false,
        0,
        Instant.EPOCH,
        Instant.EPOCH,
        "chainfs",
        "chainfs",
        0777);
  }

  /**
   * The checkpoint's date is in the future, so that only {@code -expunge -immediate} deletes it.
   */
  static DirectoryPage listCheckpoints() {
    String name = CHECKPOINT_NAME.format(LocalDateTime.now(ZoneOffset.UTC).plusYears(1));
    return new DirectoryPage(List.of(createStatus(ROOT_PATH + "/" + name)), false, "");
  }
}
