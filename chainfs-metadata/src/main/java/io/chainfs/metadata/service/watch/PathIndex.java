package io.chainfs.metadata.service.watch;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Values by normalized path, so that an event costs nothing for the watches of other trees. */
final class PathIndex<T> {
  private final NavigableMap<String, Set<T>> valuesByPath = new TreeMap<>();

  boolean isEmpty() {
    return valuesByPath.isEmpty();
  }

  void add(String path, T value) {
    valuesByPath.computeIfAbsent(path, unused -> new LinkedHashSet<>()).add(value);
  }

  boolean remove(String path, T value) {
    Set<T> values = valuesByPath.get(path);
    if (values == null || !values.remove(value)) {
      return false;
    }
    if (values.isEmpty()) {
      valuesByPath.remove(path);
    }
    return true;
  }

  /** Lists the values at and above {@code path}, and for a directory those below it. */
  List<T> findOverlapping(String path, boolean directory) {
    List<T> values = new ArrayList<>(valuesByPath.getOrDefault(path, Set.of()));
    for (int end = 0; end >= 0; end = path.indexOf('/', end + 1)) {
      values.addAll(valuesByPath.getOrDefault(path.substring(0, Math.max(1, end)), Set.of()));
    }
    if (directory) {
      String prefix = path.equals("/") ? "" : path;
      // '0' is the successor of '/'.
      valuesByPath.subMap(prefix + "/", prefix + "0").values().forEach(values::addAll);
    }
    return values;
  }
}
