package io.chainfs.metadata.state.object;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.ObjectKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a directory in the order of keys. The store sorts by name, but a subdirectory's key
 * ends with a slash: {@code a/} follows {@code a.b}. So a subdirectory waits on a stack until the
 * scan has passed the names that extend its name with a character below the slash.
 */
public final class KeyOrderScan {
  private static final int MAX_BATCH_SIZE = 256;

  private final Namespace namespace;
  private final Inode directory;
  private final String namePrefix;
  private final Deque<DirectoryEntry> deferredDirectories = new ArrayDeque<>();
  private final Deque<DirectoryEntry> batch = new ArrayDeque<>();
  private String lastName;
  private long unreadCount;
  private int batchSize = 8;

  /**
   * Selects the children whose names start with {@code namePrefix} and whose keys follow {@code
   * startAfter}, and the subdirectory that contains {@code startAfter}. Both are relative.
   */
  public KeyOrderScan(Namespace namespace, Inode directory, String namePrefix, String startAfter) {
    this.namespace = namespace;
    this.directory = directory;
    this.namePrefix = namePrefix;
    unreadCount = directory.getChildCount();
    if (ObjectKeys.compareKeys(startAfter, namePrefix) < 0) {
      lastName = namePrefix;
      Optional.ofNullable(findChild(namePrefix)).ifPresent(batch::add);
      return;
    }
    int slashIndex = startAfter.indexOf('/');
    lastName = slashIndex < 0 ? startAfter : startAfter.substring(0, slashIndex + 1);
    int nameLength = slashIndex < 0 ? startAfter.length() : slashIndex;
    for (int length = 1; length <= Math.min(nameLength, Limits.MAX_NAME_BYTES); length++) {
      if (length == nameLength || startAfter.charAt(length) < '/') {
        DirectoryEntry child = findChild(startAfter.substring(0, length));
        if (child != null && child.isDirectory() && child.name().startsWith(namePrefix)) {
          deferredDirectories.push(child);
        }
      }
    }
  }

  public static String getKey(DirectoryEntry entry) {
    return entry.isDirectory() ? entry.name() + "/" : entry.name();
  }

  /** Returns null at the end. */
  public @Nullable DirectoryEntry readNext() {
    while (true) {
      DirectoryEntry next = peekByName();
      DirectoryEntry deferred = deferredDirectories.peek();
      if (next == null
          || (deferred != null && ObjectKeys.compareKeys(getKey(deferred), next.name()) < 0)) {
        return deferredDirectories.poll();
      }
      batch.remove();
      if (!next.isDirectory()) {
        return next;
      }
      deferredDirectories.push(next);
    }
  }

  private @Nullable DirectoryEntry peekByName() {
    if (batch.isEmpty() && unreadCount > 0) {
      batch.addAll(namespace.listChildren(directory, lastName, batchSize));
      unreadCount = batch.size() < batchSize ? 0 : unreadCount - batch.size();
      lastName = batch.isEmpty() ? lastName : batch.getLast().name();
      batchSize = Math.min(MAX_BATCH_SIZE, batchSize * 4);
    }
    DirectoryEntry next = batch.peek();
    return next != null && next.name().startsWith(namePrefix) ? next : null;
  }

  private @Nullable DirectoryEntry findChild(String name) {
    Inode child = name.isEmpty() ? null : namespace.findChild(directory.getFileId(), name);
    return child == null ? null : new DirectoryEntry(directory.getFileId(), name, child);
  }
}
