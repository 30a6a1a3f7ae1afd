package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes that the kernel refers to, and their last known paths. Thread-safe. */
final class NodeTable {
  /** Fixed by FUSE. No entry has this file ID, because it is that of the cluster's root. */
  static final long ROOT_ID = 1;

  /** Above the cluster's limit. Renames on other machines can make the locations cyclic. */
  private static final int MAX_DEPTH = 1024;

  private static final int MAX_EVICTION_COUNT = 16_384;

  private final String rootPath;
  private final Map<Long, Node> nodesById = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  NodeTable(String rootPath, Attributes rootAttributes) {
    this.rootPath = rootPath;
    Node root = new Node(ROOT_ID, rootAttributes);
    root.referenceCount = Long.MAX_VALUE / 2;
    nodesById.put(ROOT_ID, root);
  }

  static String joinPath(String directoryPath, String name) {
    return directoryPath.equals("/") ? "/" + name : directoryPath + "/" + name;
  }

  synchronized @Nullable Node findNode(long id) {
    return nodesById.get(id);
  }

  Node getNode(long id) throws ErrnoException {
    Node node = findNode(id);
    if (node == null) {
      throw new ErrnoException(Errno.ESTALE, "nodeId=" + id + " is unknown");
    }
    return node;
  }

  /**
   * Adds a reference to the node of an entry.
   *
   * @param startNanos a time before the entry was read. A rename since then keeps its location.
   */
  synchronized Node registerEntry(Node.Location location, Attributes attributes, long startNanos) {
    Node node = nodesById.computeIfAbsent(attributes.inodeNumber(), id -> new Node(id, attributes));
    setLocation(node, location, startNanos);
    node.updateAttributes(attributes);
    node.referenceCount++;
    return node;
  }

  /** Has no effect if the node's location is from after {@code timeNanos}. */
  synchronized void setLocation(Node node, Node.Location location, long timeNanos) {
    if (timeNanos - node.locationNanos >= 0) {
      node.location = location;
      node.locationNanos = timeNanos;
    }
  }

  /**
   * Returns the least recently used nodes beyond {@code maxNodeCount}, and marks them as used.
   * Omits the root and open files.
   */
  synchronized List<Node> listExcessNodes(int maxNodeCount) {
    int excessCount = Math.max(0, Math.min(MAX_EVICTION_COUNT, nodesById.size() - maxNodeCount));
    List<Node> oldest = nodesById.values().stream().limit(excessCount).toList();
    oldest.forEach(node -> nodesById.put(node.id, node));
    return oldest.stream().filter(node -> node.id != ROOT_ID && node.openCount.get() == 0).toList();
  }

  synchronized void addReference(Node node) {
    node.referenceCount++;
  }

  synchronized void removeReferences(long id, long count) {
    Node node = nodesById.get(id);
    if (node != null) {
      node.referenceCount -= count;
      if (node.referenceCount <= 0 && !node.writeErrors.hasUnreportedError()) {
        nodesById.remove(id);
      }
    }
  }

  /** Returns {@code fileId}, and then the IDs of the directories above {@code location}. */
  static List<Long> listPathIds(long fileId, Node.@Nullable Location location) {
    List<Long> ids = new ArrayList<>(List.of(fileId));
    for (Node.Location current = location;
        current != null && ids.size() <= MAX_DEPTH;
        current = current.parent().location) {
      ids.add(current.parent().id);
    }
    return ids;
  }

  String getPath(Node node) throws ErrnoException {
    Deque<String> names = new ArrayDeque<>();
    for (Node.Location location = node.location;
        location != null;
        location = location.parent().location) {
      if (names.size() == MAX_DEPTH) {
        throw new ErrnoException(Errno.ESTALE, "the path of fileId=" + node.id + " is unknown");
      }
      names.addFirst(location.name());
    }
    return names.isEmpty() ? rootPath : joinPath(rootPath, String.join("/", names));
  }
}
