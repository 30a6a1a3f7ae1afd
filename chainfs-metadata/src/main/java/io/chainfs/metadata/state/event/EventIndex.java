package io.chainfs.metadata.state.event;

import io.chainfs.metadata.message.EventRecord;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.NamespaceEvent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The hashes of the paths in the segments of the event log that a watch has read, so that the
 * watches of other trees skip those segments. It is valid for one leadership, during which the
 * record at a position never changes.
 */
public final class EventIndex {
  static final int SEGMENT_RECORD_COUNT = 64;

  /** 8 MiB, which cover about a million events. */
  private static final int MAX_KEY_COUNT = 2 << 20;

  /** The heap overhead of a segment, in keys. */
  private static final int SEGMENT_OVERHEAD = 24;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /**
   * In access order. A segment has the hash of each event's path and of its ancestors, and the
   * complement of the hash for an event of a directory, which also concerns the watches below it.
   */
  private final Map<Long, int[]> sortedKeysBySegment = new LinkedHashMap<>(16, 0.75f, true);

  private int keyCount;

  /** Returns the keys of which a segment has at least one if it concerns {@code watchedPath}. */
  static int[] computeWatchKeys(String watchedPath) {
    int[] hashes = hashAncestry(watchedPath);
    int[] keys = new int[hashes.length + 1];
    Arrays.setAll(keys, index -> index == 0 ? hashes[hashes.length - 1] : ~hashes[index - 1]);
    return keys;
  }

  boolean containsSegment(long segment) {
    return sortedKeysBySegment.containsKey(segment);
  }

  /** Returns false only if no record of {@code segment} concerns the watch. */
  boolean mayMatch(long segment, int[] watchKeys) {
    int[] keys = sortedKeysBySegment.get(segment);
    if (keys == null) {
      return true;
    }
    for (int key : watchKeys) {
      if (Arrays.binarySearch(keys, key) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** {@code records} are all those of {@code segment}, which the index does not contain. */
  void addSegment(long segment, List<EventRecord> records) {
    Set<Integer> keys = new HashSet<>();
    for (EventRecord record : records) {
      NamespaceEvent event = record.getEvent();
      addKeys(keys, event.getPath(), event.getDirectory());
      if (event.getType() == EventType.EVENT_RENAME) {
        addKeys(keys, event.getDestination(), event.getDirectory());
      }
    }
    sortedKeysBySegment.put(segment, keys.stream().mapToInt(key -> key).sorted().toArray());
    keyCount += SEGMENT_OVERHEAD + keys.size();
    Iterator<int[]> leastRecentlyUsed = sortedKeysBySegment.values().iterator();
    while (keyCount > MAX_KEY_COUNT) {
      keyCount -= SEGMENT_OVERHEAD + leastRecentlyUsed.next().length;
      leastRecentlyUsed.remove();
    }
  }

  private static void addKeys(Set<Integer> keys, String path, boolean directory) {
    int[] hashes = hashAncestry(path);
    for (int hash : hashes) {
      keys.add(hash);
    }
    if (directory) {
      keys.add(~hashes[hashes.length - 1]);
    }
  }

  /** Returns the hashes of the root, of the other ancestors of {@code path}, and of itself. */
  private static int[] hashAncestry(String path) {
    int length = path.equals("/") ? 0 : path.length();
    int[] hashes = new int[length + 1];
    int count = 0;
    long hash = 0;
    for (int index = 0; index < length; index++) {
      char character = path.charAt(index);
      if (character == '/') {
        hashes[count++] = Long.hashCode(hash);
      }
      hash = (hash + character) * HASH_MULTIPLIER;
    }
    hashes[count++] = Long.hashCode(hash);
    return Arrays.copyOf(hashes, count);
  }
}
