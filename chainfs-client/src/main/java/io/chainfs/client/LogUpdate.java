package io.chainfs.client;

import java.nio.ByteBuffer;

/**
 * What a {@link DirectoryFollower} has learned about one file, or with file ID 0 about the tree.
 *
 * @param path the last known path; {@code fileId} identifies the file across renames
 * @param data owned by the caller, and empty unless the type is {@link Type#DATA}
 * @param error the cause of an {@link Type#ERROR} or {@link Type#GAP}, or why a removed file may
 *     have undelivered bytes; otherwise empty
 * @param cursor empty unless the type is {@link Type#CURSOR}
 */
public record LogUpdate(
    Type type,
    String path,
    long fileId,
    long offset,
    long truncationCount,
    ByteBuffer data,
    String error,
    String cursor) {
  /** The kinds of updates. */
  public enum Type {
    /** The file may have, or may get, bytes from the offset on. */
    OPEN,
    /** Up to 1 MiB from the offset on, which no recovery discards. */
    DATA,
    /** The file is closed at the offset. An append may follow. */
    CLOSE,
    /**
     * The file was truncated or the metadata was restored, so its data starts again at 0. Bytes may
     * be missing, also if none had been delivered.
     */
    TRUNCATE,
    /**
     * The file is in the trash. Its position stays, and a restore continues from it. Otherwise a
     * {@link #REMOVE} follows. A new follower repeats this update.
     */
    TRASH,
    /** The file was deleted, or has left the tree and is closed. Its position can be dropped. */
    REMOVE,
    /**
     * The file, or with file ID 0 the tree, is unreadable for now. The follower tries again, but
     * after a denial only when the file or its permissions change.
     */
    ERROR,
    /** Files may have entered and left the tree unseen. The follower continues with the others. */
    GAP,
    /** The earlier updates cover the changes of the tree up to the cursor. */
    CURSOR
  }

  static LogUpdate createForTree(Type type, String path, String error, String cursor) {
    return new LogUpdate(type, path, 0, 0, 0, ByteBuffer.allocate(0), error, cursor);
  }

  /** Returns the position after this update, however much of {@code data} has been consumed. */
  public LogPosition getNextPosition() {
    return new LogPosition(offset + data.capacity(), truncationCount, type == Type.CLOSE);
  }
}
