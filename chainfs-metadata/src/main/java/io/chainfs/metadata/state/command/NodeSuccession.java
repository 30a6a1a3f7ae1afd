package io.chainfs.metadata.state.command;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.RecordDirectoriesCommand;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Records which storage IDs have used one address or directory. A node that was formatted in a bare
 * mount point reappears at each start without the disk, and only these records reveal that.
 */
public final class NodeSuccession {
  private static final int RETAINED_ID_COUNT = 32;

  private NodeSuccession() {}

  /** Returns whether another node has the request's address, or one of its paths on its host. */
  public static boolean sharesLocation(NodeRecord other, RegisterNodeRequest request) {
    return other.getStorageId() != request.getStorageId()
        && (other.getAddress().equals(request.getAddress())
            || (other.getHost().equals(request.getHost())
                && !Collections.disjoint(
                    other.getDirectoriesList(), request.getDirectoriesList())));
  }

  public static void recordDirectories(NodeTable nodes, RecordDirectoriesCommand command) {
    NodeRecord node = nodes.findNode(command.getStorageId());
    if (node != null && node.getBootId() == command.getBootId()) {
      nodes.updateNode(mergeDirectories(node, command));
    }
  }

  public static NodeRecord mergeDirectories(NodeRecord node, RecordDirectoriesCommand command) {
    return node.toBuilder()
        .clearDirectories()
        .addAllDirectories(command.getDirectoriesList())
        .clearMountedDirectories()
        .addAllMountedDirectories(command.getMountedDirectoriesList())
        .setJournalFileSystem(command.getJournalFileSystem())
        .setStartTimeNanos(Math.max(node.getStartTimeNanos(), command.getStartTimeNanos()))
        .build();
  }

  /** Returns the fields by which a start in the node's bare mount points is recognized. */
  static NodeRecord selectLocation(NodeRecord node) {
    return NodeRecord.newBuilder()
        .setStorageId(node.getStorageId())
        .setAddress(node.getAddress())
        .setHost(node.getHost())
        .addAllDirectories(node.getDirectoriesList())
        .setJournalFileSystem(node.getJournalFileSystem())
        .build();
  }

  /** Returns {@code node} with its directories and its relation to their other users. */
  static NodeRecord recordLocation(NodeTable nodes, NodeRecord node, RegisterNodeRequest request) {
    List<Long> predecessorIds = new ArrayList<>(node.getPredecessorStorageIdsList());
    List<Long> hiddenIds = new ArrayList<>(node.getHiddenStorageIdsList());
    for (NodeRecord other : listDisplacedNodes(nodes, request)) {
      if (other.getPredecessorStorageIdsList().contains(node.getStorageId())) {
        hiddenIds.add(0, other.getStorageId());
      }
      if (request.getDeclaredReplacement()) {
        predecessorIds.add(0, other.getStorageId());
        hiddenIds.addAll(other.getHiddenStorageIdsList());
        if (other.getPredecessorStorageIdsCount() > 0 || request.getUsesSeparateMount()) {
          // Its own declaration, or its first start, may have preceded the mount of the new disk.
          hiddenIds.add(0, other.getStorageId());
        }
      }
      if (request.getDeclaredReplacement() || hiddenIds.contains(other.getStorageId())) {
        nodes.updateNode(
            setRelations(
                other.toBuilder(),
                other.getPredecessorStorageIdsList(),
                other.getHiddenStorageIdsList(),
                node.getStorageId()));
      }
    }
    return setRelations(
        node.toBuilder()
            .clearDirectories()
            .addAllDirectories(request.getDirectoriesList())
            .clearMountedDirectories()
            .addAllMountedDirectories(request.getMountedDirectoriesList())
            .setJournalFileSystem(request.getJournalFileSystem())
            .setStartTimeNanos(request.getStartTimeNanos()),
        predecessorIds,
        hiddenIds,
        node.getStorageId());
  }

  /** The address takes precedence, because containers on one host can have equal paths. */
  private static List<NodeRecord> listDisplacedNodes(NodeTable nodes, RegisterNodeRequest request) {
    List<NodeRecord> all =
        nodes.getNodes().stream().filter(other -> sharesLocation(other, request)).toList();
    List<NodeRecord> atAddress =
        all.stream().filter(other -> other.getAddress().equals(request.getAddress())).toList();
    return atAddress.isEmpty() ? all : atAddress;
  }

  private static NodeRecord setRelations(
      NodeRecord.Builder node, List<Long> predecessorIds, List<Long> hiddenIds, long excludedId) {
    return node.clearPredecessorStorageIds()
        .addAllPredecessorStorageIds(limitIds(predecessorIds, excludedId))
        .clearHiddenStorageIds()
        .addAllHiddenStorageIds(limitIds(hiddenIds, excludedId))
        .build();
  }

  private static List<Long> limitIds(List<Long> storageIds, long excludedId) {
    return storageIds.stream()
        .filter(id -> id != excludedId)
        .distinct()
        .limit(RETAINED_ID_COUNT)
        .toList();
  }
}
