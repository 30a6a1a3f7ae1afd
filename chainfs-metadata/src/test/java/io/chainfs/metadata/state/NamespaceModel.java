package io.chainfs.metadata.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A reference namespace: a map from full path to entry. Mutators return whether they succeed. */
final class NamespaceModel {
  record Entry(boolean directory, boolean open, long length) {}

  private static final Entry DIRECTORY = new Entry(true, false, 0);

  final NavigableMap<String, Entry> entries = new TreeMap<>();

  /** Deleted subtrees, newest first. The first key of each is its root. */
  final List<NavigableMap<String, Entry>> trash = new ArrayList<>();

  boolean createDirectories(String path) {
    if (path.isEmpty() || entries.containsKey(path)) {
      return isDirectory(path);
    }
    if (!createDirectories(getParent(path))) {
      return false;
    }
    entries.put(path, DIRECTORY);
    return true;
  }

  boolean createFile(String path, boolean overwrite) {
    if (entries.containsKey(path)
        ? !overwrite || !isClosedFile(path)
        : !createDirectories(getParent(path))) {
      return false;
    }
    entries.put(path, new Entry(false, true, 0));
    return true;
  }

  boolean appendFile(String path) {
    if (!isClosedFile(path)) {
      return false;
    }
    extendFile(path, 0, true);
    return true;
  }

  void extendFile(String path, long byteCount, boolean open) {
    entries.put(path, new Entry(false, open, entries.get(path).length() + byteCount));
  }

  boolean deletePath(String path, boolean recursive) {
    if (!entries.containsKey(path) || (!recursive && !getDescendants(path).isEmpty())) {
      return false;
    }
    getDescendants(path).clear();
    entries.remove(path);
    return true;
  }

  boolean renamePath(String source, String destination, boolean overwrite) {
    if (!entries.containsKey(source)
        || destination.startsWith(source + "/")
        || !isDirectory(getParent(destination))) {
      return false;
    }
    if (source.equals(destination)) {
      return true;
    }
    boolean replaceable =
        isDirectory(source)
            ? isDirectory(destination) && getDescendants(destination).isEmpty()
            : isClosedFile(destination);
    if (entries.containsKey(destination) && !(overwrite && replaceable)) {
      return false;
    }
    entries.put(destination, entries.remove(source));
    for (String path : List.copyOf(getDescendants(source).keySet())) {
      entries.put(destination + path.substring(source.length()), entries.remove(path));
    }
    return true;
  }

  boolean truncateFile(String path, long length) {
    if (!isClosedFile(path) || length > entries.get(path).length()) {
      return false;
    }
    entries.put(path, new Entry(false, false, length));
    return true;
  }

  boolean concatFiles(String target, String source) {
    if (!isClosedFile(target) || !isClosedFile(source) || target.equals(source)) {
      return false;
    }
    extendFile(target, entries.remove(source).length(), false);
    return true;
  }

  boolean moveToTrash(String path) {
    if (!entries.containsKey(path)) {
      return false;
    }
    trash.add(0, new TreeMap<>(getDescendants(path)));
    trash.get(0).put(path, entries.get(path));
    return deletePath(path, true);
  }

  boolean restoreFromTrash(String path) {
    int index = trash.stream().map(NavigableMap::firstKey).toList().indexOf(path);
    // A later deletion of an ancestor may contain a newer version.
    if (index < 0
        || trash.subList(0, index).stream().anyMatch(later -> later.containsKey(path))
        || entries.containsKey(path)
        || !createDirectories(getParent(path))) {
      return false;
    }
    entries.putAll(trash.remove(index));
    return true;
  }

  void purgeTrash(String path) {
    trash.removeIf(subtree -> (subtree.firstKey() + "/").startsWith(path + "/"));
  }

  Map<String, Entry> getDescendants(String path) {
    return entries.subMap(path + '/', path + (char) ('/' + 1));
  }

  private boolean isDirectory(String path) {
    return path.isEmpty() || DIRECTORY.equals(entries.get(path));
  }

  boolean isClosedFile(String path) {
    return entries.containsKey(path) && !isDirectory(path) && !entries.get(path).open();
  }

  private static String getParent(String path) {
    return path.substring(0, path.lastIndexOf('/'));
  }
}
