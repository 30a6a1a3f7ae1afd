package io.chainfs.mount;

import io.chainfs.mount.fuse.Attributes;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nodes that the kernel refers to, and their last known paths. Thread-safe. */
final class NodeTable {
  /** Fixed by FUSE. No entry has this file ID, because it is that of the cluster's root. */
  static final long ROOT_ID = 1;

  /** Above the cluster's limit. Renames on other machines can make the locations cyclic. */
  private static final int MAX_DEPTH = 1024;

  private final String rootPath;
  private final Map<Long, Node> nodesById = new HashMap<>();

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

  /** Adds a reference to the node of an entry. */
  synchronized Node registerEntry(Node.Location location, Attributes attributes) {
    Node node = nodesById.computeIfAbsent(attributes.inodeNumber(), id -> new Node(id, attributes));
    if (node.location == null) {
      node.kernelParent = location.parent();
    }
    node.location = location;
    node.updateAttributes(attributes);
    node.referenceCount++;
    return node;
  }

  synchronized void addReference(Node node) {
    node.referenceCount++;
  }

  synchronized void removeReferences(long id, long count) {
    Node node = nodesById.get(id);
    if (node != null) {
      node.referenceCount -= count;
      if (node.referenceCount <= 0) {
        nodesById.remove(id);
      }
    }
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
