package io.chainfs.client;

import io.chainfs.protocol.message.NamespaceEvent;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One change of the namespace. An event of a directory stands for its whole tree.
 *
 * @param path at or below the watched path, or one of its ancestors
 * @param destination the new path of a rename, and otherwise null
 * @param moved whether a created entry came from outside the watch or from the trash, so that a
 *     directory needs a listing, or whether a deleted entry was renamed to outside the watch
 * @param length the length of a file after the event, without its open blocks
 * @param time the leader's wall clock
 * @param cursor selects the events after this one
 */
public record WatchEvent(
    Type type,
    String path,
    @Nullable String destination,
    long fileId,
    boolean directory,
    boolean moved,
    long length,
    Instant time,
    String cursor) {
  /** The kinds of changes. A change of attributes is no event. */
  public enum Type {
    /** The path exists now. An entry that it replaces gets a {@link #DELETE} first. */
    CREATE,
    /**
     * A file has no writer that could continue, and its length is final until an append, concat or
     * truncate.
     */
    CLOSE,
    /** Both paths are within the watch. */
    RENAME,
    DELETE,
    TRUNCATE,
    /**
     * A writer has opened a closed file, started its only open block, or disconnected so that it
     * may resume. Reported only on request.
     */
    APPEND,
    /**
     * The caller may have lost access to the entry, or with {@code moved} has lacked it until now.
     * Reported only to the command line.
     */
    PERMISSIONS
  }

  static WatchEvent convertEvent(NamespaceEvent event) {
    Type type =
        switch (event.getType()) {
          case EVENT_CREATE -> Type.CREATE;
          case EVENT_CLOSE -> Type.CLOSE;
          case EVENT_RENAME -> Type.RENAME;
          case EVENT_DELETE -> Type.DELETE;
          case EVENT_TRUNCATE -> Type.TRUNCATE;
          case EVENT_APPEND -> Type.APPEND;
          case EVENT_PERMISSIONS -> Type.PERMISSIONS;
          case UNRECOGNIZED ->
              throw new IllegalStateException("unexpected eventType=" + event.getTypeValue());
        };
    return new WatchEvent(
        type,
        event.getPath(),
        type == Type.RENAME ? event.getDestination() : null,
        event.getFileId(),
        event.getDirectory(),
        event.getMoved(),
        event.getLength(),
        Instant.ofEpochMilli(event.getTimeMillis()),
        event.getCursor());
  }
}
