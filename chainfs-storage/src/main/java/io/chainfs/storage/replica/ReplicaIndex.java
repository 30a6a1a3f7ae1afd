package io.chainfs.storage.replica;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas of a store by ID, and the subsets that must be listed without a full scan. */
final class ReplicaIndex {
  private final NavigableMap<Long, StoredReplica> replicas = new TreeMap<>();
  private final Set<ReplicaWriter> writers = new LinkedHashSet<>();
  private final Set<StoredReplica> damagedReplicas = new LinkedHashSet<>();
  private long finalizedBytes;

  @Nullable StoredReplica get(long replicaId) {
    return replicas.get(replicaId);
  }

  /** Returns false, and adds nothing, if the replica ID is present. */
  boolean add(StoredReplica replica) {
    if (replicas.putIfAbsent(replica.getReplicaId(), replica) != null) {
      return false;
    }
    ReplicaWriter writer = replica.getWriter();
    if (writer == null) {
      finalizedBytes += replica.getStoredLength();
    } else {
      writers.add(writer);
    }
    if (replica.isDamaged()) {
      addDamaged(replica);
    }
    return true;
  }

  void addDamaged(StoredReplica replica) {
    damagedReplicas.add(replica);
  }

  void remove(StoredReplica replica) {
    replicas.remove(replica.getReplicaId());
    damagedReplicas.remove(replica);
    if (!writers.remove(replica.getWriter())) {
      finalizedBytes -= replica.getStoredLength();
    }
  }

  /** Detaches the writer of a replica that has been finalized. */
  void removeWriter(StoredReplica replica) {
    writers.remove(replica.getWriter());
    replica.setWriter(null);
    finalizedBytes += replica.getStoredLength();
  }

  Collection<StoredReplica> getReplicas() {
    return replicas.values();
  }

  Collection<ReplicaWriter> getWriters() {
    return writers;
  }

  Collection<StoredReplica> getDamagedReplicas() {
    return damagedReplicas;
  }

  List<Replica> listReplicas(long startAfterReplicaId, int limit) {
    List<Replica> page = new ArrayList<>();
    for (StoredReplica replica : replicas.tailMap(startAfterReplicaId, false).values()) {
      if (page.size() >= limit) {
        break;
      }
      page.add(replica);
    }
    return page;
  }

  long computeUsedBytes() {
    long usedBytes = finalizedBytes;
    for (ReplicaWriter writer : writers) {
      usedBytes += writer.getBuffer().getLength();
    }
    return usedBytes;
  }
}
