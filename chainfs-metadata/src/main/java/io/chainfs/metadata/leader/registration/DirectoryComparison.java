package io.chainfs.metadata.leader.registration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.state.command.NodeSuccession;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.DirectorySets;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Compares the directories that a node presents with the records. A node serves only from its
 * recorded set or a superset, and only an operator removes or changes an element.
 *
 * <p>A data directory that is older than the journal records is a changed element. An older journal
 * is a rollback, which needs no operator, unlike a damaged one. A node that loses its mounts, its
 * address and its host name at once looks new.
 *
 * @param record the node's committed record, its tombstone's location, or the default instance
 * @param displacedNodes the stopped nodes whose address or directories the node would take
 */
record DirectoryComparison(
    RegisterNodeRequest request, NodeRecord record, List<NodeRecord> displacedNodes) {

  /**
   * Returns the records among {@code others} that may describe the real disks of the request's
   * machine. Without any of its mounts, a node has another storage ID or none, so only its address
   * and paths reveal it.
   */
  static List<NodeRecord> listLocationOwners(
      RegisterNodeRequest request, NodeRecord record, Collection<NodeRecord> others) {
    long storageId = request.getStorageId();
    // Containers of one host have equal paths and swap addresses, which needs no operator.
    if (record.getDirectoriesCount() > 0
        && others.stream().noneMatch(other -> hasDisplaced(other, storageId))) {
      return List.of();
    }
    boolean isNew = record.getStorageId() == 0;
    return others.stream()
        .filter(
            other ->
                NodeSuccession.sharesLocation(other, request)
                    // A node that last ran below feature level 4 may have had any path.
                    || (isNew
                        && other.getDirectoriesCount() == 0
                        && other.getHost().equals(request.getHost())))
        .filter(other -> isNew || !other.getReplaced() || hasDisplaced(other, storageId))
        .filter(other -> others.stream().noneMatch(next -> isSuccessorOnHost(next, other)))
        .toList();
  }

  /** Returns whether the request may come from the bare mount points of {@code node}. */
  static boolean hasOtherMount(RegisterNodeRequest request, NodeRecord node) {
    return DirectorySets.decode(node.getJournalFileSystem())
        .flatMap(
            recorded ->
                DirectorySets.decode(request.getJournalFileSystem())
                    .filter(set -> DirectorySets.hasOtherMount(recorded, set)))
        .isPresent();
  }

  private static boolean hasDisplaced(NodeRecord node, long storageId) {
    return node.getPredecessorStorageIdsList().contains(storageId)
        || node.getHiddenStorageIdsList().contains(storageId);
  }

  private static boolean isSuccessorOnHost(NodeRecord successor, NodeRecord node) {
    return successor.getPredecessorStorageIdsList().contains(node.getStorageId())
        && successor.getHost().equals(node.getHost());
  }

  /** Returns what an operator must accept. If it is empty, the node may serve. */
  List<String> listDifferences() {
    List<String> differences =
        new ArrayList<>(compareSets(record).orElseGet(this::listDifferencesWithoutSet));
    // A repeated request of the recorded boot has been accepted.
    if (request.getJournalDamaged() && request.getBootId() != record.getBootId()) {
      differences.add("its journal is damaged, and an acceptance would overwrite it");
    }
    for (NodeRecord node : displacedNodes) {
      differences.add(
          "it would replace storageId=%d at %s".formatted(node.getStorageId(), node.getAddress()));
      compareSets(node).ifPresent(differences::addAll);
    }
    return differences;
  }

  private Optional<List<String>> compareSets(NodeRecord node) {
    return DirectorySets.decode(node.getJournalFileSystem())
        .flatMap(recorded -> getSet().map(set -> DirectorySets.listDifferences(recorded, set)));
  }

  /** Release 0.4.0 reports and records only which paths are outside the root file system. */
  private List<String> listDifferencesWithoutSet() {
    List<String> differences = new ArrayList<>();
    for (String path : record.getDirectoriesList()) {
      boolean mounted = request.getMountedDirectoriesList().contains(path);
      if (mounted != record.getMountedDirectoriesList().contains(path)) {
        differences.add(
            "directory %s is %s a separate mount"
                .formatted(path, mounted ? "now on" : "no longer on"));
      }
    }
    if (request.getVolumeMissing()) {
      differences.add("a data directory that its journal records is absent");
    }
    // An old journal on another file system may be the original of a copy, in its mount point.
    if (hasOldJournal() && !request.getJournalFileSystem().equals(record.getJournalFileSystem())) {
      differences.add("its journal is lost or old");
    }
    return differences;
  }

  boolean hasOldJournal() {
    return request.getJournalLost() || request.getDurableSequence() < record.getDurableSequence();
  }

  /** Returns whether the node is known to lack a recorded volume or journal record. */
  boolean isDataMissing() {
    return hasOldJournal()
        || request.getVolumeMissing()
        || !displacedNodes.isEmpty()
        || DirectorySets.decode(record.getJournalFileSystem())
            .flatMap(recorded -> getSet().filter(set -> !DirectorySets.containsIds(set, recorded)))
            .isPresent();
  }

  /**
   * Returns whether the node has served from exactly these directories in the history that a
   * restore has discarded. Its journal forgets a volume only after an acceptance.
   */
  boolean isAcceptedInDiscardedHistory() {
    return record.getRestoredReplicaId() != 0
        && NodeTable.needsRegistration(record)
        && getSet().isPresent()
        && !hasOldJournal()
        && !request.getJournalDamaged()
        && !request.getVolumeMissing()
        && displacedNodes.isEmpty();
  }

  /** A missing mount leaves the configured paths equal, so it never passes for a move. */
  boolean isMoved() {
    return !isDataMissing()
        && Collections.disjoint(record.getDirectoriesList(), request.getDirectoriesList());
  }

  /** Changes with each registration of a node concerned, so that no acceptance applies twice. */
  long getChangeId() {
    List<Object> parts =
        List.of(
            request.getStorageId(),
            request.getAddress(),
            request.getJournalFileSystem(),
            request.getMountedDirectoriesList(),
            hasOldJournal(),
            record.getBootId(),
            record.getJournalFileSystem(),
            displacedNodes.stream()
                .map(node -> node.getStorageId() + "/" + node.getBootId())
                .toList());
    return UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8)).getLeastSignificantBits();
  }

  private Optional<DirectorySet> getSet() {
    return DirectorySets.decode(request.getJournalFileSystem());
  }
}
