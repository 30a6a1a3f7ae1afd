package io.chainfs.simulation.invariant;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * On a host whose stored bytes no fault has changed, a replica that had a sealed file at one
 * registration exists at the next, unless the leader has deleted it. Repair would hide its loss.
 */
public final class NoUnrequestedDeletions implements HistoryListener {
  private final SimulatedCluster cluster;
  private final Set<String> damagedHostNames = new HashSet<>();
  private final Set<Long> deletedReplicaIds = new HashSet<>();
  private final Map<StorageHost, List<Long>> sealedReplicaIdsByHost = new HashMap<>();

  public NoUnrequestedDeletions(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskDamaged(StorageHost host) {
    damagedHostNames.add(host.getName());
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isRequest(StorageMethods.UPDATE_REPLICAS)) {
      deletedReplicaIds.addAll(
          frame.parseRequest(StorageMethods.UPDATE_REPLICAS).getDeletedReplicaIdsList());
    } else if (frame.isResponse(MembershipMethods.REGISTER_NODE) && frame.getError().isEmpty()) {
      deletedReplicaIds.addAll(
          frame.parseResponse(MembershipMethods.REGISTER_NODE).getObsoleteReplicaIdsList());
    } else if (frame.isRequest(MembershipMethods.REGISTER_NODE)
        && !damagedHostNames.contains(frame.getSource())) {
      checkReplicas(cluster.getStorageHost(frame.getSource()));
    }
  }

  private void checkReplicas(StorageHost host) {
    if (host.hasUnmountedDisk()) {
      return; // The store lacks the disk's replicas, which must be back at the start after its
      // mount.
    }
    for (long replicaId : sealedReplicaIdsByHost.getOrDefault(host, List.of())) {
      if (host.getReplica(replicaId) == null && !deletedReplicaIds.contains(replicaId)) {
        throw new Violation(
            this,
            "%s deleted the sealed replicaId=%d without a request".formatted(host, replicaId));
      }
    }
    sealedReplicaIdsByHost.put(
        host,
        host.getDataDisks().stream()
            .flatMap(disk -> disk.listFiles().stream())
            .map(ReplicaFileName::parse)
            .filter(name -> name != null && name.isSealed())
            .map(ReplicaFileName::replicaId)
            .toList());
  }
}
