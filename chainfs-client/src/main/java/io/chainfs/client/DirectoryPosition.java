package io.chainfs.client;

import java.util.HashMap;
import java.util.Map;

/**
 * Where a {@link DirectoryFollower} continues. It is valid after each update, so store its cursor
 * and its files together with the effects of the updates. Not thread-safe.
 */
public final class DirectoryPosition {
  /** Marks a cursor at which the tree may have had files that this position lacks. */
  private static final String UNLISTED_SUFFIX = "-new";

  private final Map<Long, LogPosition> files;
  private String cursor;

  /** Starts with the files that the tree has now, from offset 0. */
  public DirectoryPosition() {
    this("", Map.of());
  }

  /**
   * @param cursor if empty, a file outside {@code files} that has left the tree is not noticed
   * @param files by file ID; any other file starts at offset 0
   */
  public DirectoryPosition(String cursor, Map<Long, LogPosition> files) {
    this.cursor = cursor;
    this.files = new HashMap<>(files);
  }

  /** Starts with the files that the tree has at the cursor of a watch, from offset 0. */
  public static DirectoryPosition startAtCursor(String watchCursor) {
    return new DirectoryPosition(watchCursor + UNLISTED_SUFFIX, Map.of());
  }

  /** Call this with every update, in order. */
  public void applyUpdate(LogUpdate update) {
    switch (update.type()) {
      case CURSOR -> cursor = update.cursor();
      case REMOVE -> files.remove(update.fileId());
      case OPEN, DATA, CLOSE, TRUNCATE -> files.put(update.fileId(), update.getNextPosition());
      case TRASH, ERROR, GAP -> {}
    }
  }

  public String getCursor() {
    return cursor;
  }

  public Map<Long, LogPosition> getFiles() {
    return Map.copyOf(files);
  }

  boolean isUnlisted() {
    return cursor.endsWith(UNLISTED_SUFFIX);
  }

  String getWatchCursor() {
    return cursor.substring(0, cursor.length() - (isUnlisted() ? UNLISTED_SUFFIX.length() : 0));
  }
}
