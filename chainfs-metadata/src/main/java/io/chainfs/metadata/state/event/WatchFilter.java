package io.chainfs.metadata.state.event;

import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static io.chainfs.protocol.message.EventType.EVENT_CREATE;
import static io.chainfs.protocol.message.EventType.EVENT_DELETE;
import static io.chainfs.protocol.message.EventType.EVENT_PERMISSIONS;
import static io.chainfs.protocol.message.EventType.EVENT_RENAME;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.RestrictedDirectory;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.protocol.message.NamespaceEvent;
import java.util.List;

/**
 * What one watch sees. Watches with equal filters get equal events.
 *
 * @param path normalized, and with {@code depth} components
 */
public record WatchFilter(
    Caller caller,
    String path,
    int depth,
    boolean reportAppends,
    boolean reportPermissions,
    boolean reportDenials) {
  /** Returns up to two events, without cursors. */
  List<NamespaceEvent> selectEvents(EventRecord record) {
    NamespaceEvent event = record.getEvent();
    boolean pathVisible =
        isVisible(event.getPath(), event.getDirectory(), record.getPathRestrictionsList());
    if (event.getType() == EVENT_PERMISSIONS) {
      return pathVisible && reportPermissions ? selectPermissionEvent(record) : List.of();
    }
    if (event.getType() == EVENT_RENAME) {
      boolean destinationVisible =
          isVisible(
              event.getDestination(),
              event.getDirectory(),
              record.getDestinationRestrictionsList());
      if (pathVisible != destinationVisible) {
        NamespaceEvent.Builder moved = event.toBuilder().clearDestination().setMoved(true);
        return pathVisible
            ? List.of(moved.setType(EVENT_DELETE).build())
            : addClose(moved.setType(EVENT_CREATE).setPath(event.getDestination()).build(), record);
      }
    }
    return !pathVisible || (event.getType() == EVENT_APPEND && !reportAppends)
        ? List.of()
        : addClose(event, record);
  }

  private List<NamespaceEvent> selectPermissionEvent(EventRecord record) {
    NamespaceEvent event = record.getEvent();
    if (wasDenied(record)) {
      return List.of(event.toBuilder().setMoved(reportDenials).build());
    }
    return reportDenials && event.getDirectory() && caller.getRestricted()
        ? List.of(event)
        : List.of();
  }

  /** A caller who could already read the entry has missed nothing. */
  private boolean wasDenied(EventRecord record) {
    NamespaceEvent event = record.getEvent();
    int access =
        (containsPath(path, event.getPath()) ? Permissions.READ : 0)
            | (event.getDirectory() ? Permissions.EXECUTE : 0);
    return Permissions.getMissingAccess(caller, record.getPreviousPermissions(), access) != 0;
  }

  /** A consumer that waits for complete files must also learn of those that appear complete. */
  private static List<NamespaceEvent> addClose(NamespaceEvent event, EventRecord record) {
    return event.getType() == EVENT_CREATE && record.getClosed()
        ? List.of(event, event.toBuilder().setType(EVENT_CLOSE).clearMoved().build())
        : List.of(event);
  }

  /** An event of an ancestor concerns the watch, because it takes the whole tree with it. */
  private boolean isVisible(
      String eventPath, boolean directory, List<RestrictedDirectory> restrictions) {
    if (!containsPath(path, eventPath) && !(directory && containsPath(eventPath, path))) {
      return false;
    }
    for (RestrictedDirectory restriction : restrictions) {
      int access = Permissions.EXECUTE | (restriction.getDepth() >= depth ? Permissions.READ : 0);
      if (Permissions.getMissingAccess(caller, restriction.getInode(), access) != 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean containsPath(String tree, String path) {
    return path.startsWith(tree)
        && (tree.length() == 1
            || path.length() == tree.length()
            || path.charAt(tree.length()) == '/');
  }
}
