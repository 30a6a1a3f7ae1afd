package io.chainfs.client;

import java.util.NavigableSet;
import java.util.TreeSet;

/** A set of directories with normalized paths. Each stands for its whole tree. */
final class DirectorySet {
  /** Each path has a final slash. */
  private final NavigableSet<String> prefixes = new TreeSet<>();

  void add(String path) {
    prefixes.add(createPrefix(path));
  }

  void clear() {
    prefixes.clear();
  }

  boolean isEmpty() {
    return prefixes.isEmpty();
  }

  /** Returns whether {@code path} is at or below one of the directories. */
  boolean containsPath(String path) {
    String prefix = createPrefix(path);
    for (int index = 0; index >= 0; index = prefix.indexOf('/', index + 1)) {
      if (prefixes.contains(prefix.substring(0, index + 1))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code path} is at, below or above one of the directories. */
  boolean overlapsTree(String path) {
    String next = prefixes.ceiling(createPrefix(path));
    return containsPath(path) || (next != null && next.startsWith(createPrefix(path)));
  }

  private static String createPrefix(String path) {
    return path.equals("/") ? path : path + "/";
  }
}
