package io.chainfs.protocol;

import java.util.UUID;
import java.util.regex.Pattern;

/** The reserved names under which clients stage files below feature level 3. */
public final class TemporaryPaths {
  private static final Pattern NAME = Pattern.compile("/\\.chainfs-[0-9a-f-]{36}\\.partial\\z");

  private TemporaryPaths() {}

  public static String createSibling(String path) {
    return path.replaceFirst("[^/]*/*\\z", ".chainfs-" + UUID.randomUUID() + ".partial");
  }

  public static boolean isTemporary(String path) {
    return NAME.matcher(path).find();
  }
}
