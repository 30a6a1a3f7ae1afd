package io.chainfs.simulation.invariant;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashSet;
import java.util.Set;

/**
 * On a host whose stored bytes no fault has changed, a replica is damaged only if its length
 * contradicts its sealed block. Errors may make it unavailable.
 */
public final class NoUnprovenDamage implements HistoryListener {
  private final SimulatedCluster cluster;
  private final Set<String> damagedHostNames = new HashSet<>();

  public NoUnprovenDamage(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskDamaged(StorageHost host) {
    damagedHostNames.add(host.getName());
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (!frame.isRequest(MembershipMethods.HEARTBEAT)
        || damagedHostNames.contains(frame.getSource())) {
      return;
    }
    StorageHost host = cluster.getStorageHost(frame.getSource());
    for (long replicaId :
        frame.parseRequest(MembershipMethods.HEARTBEAT).getDamagedReplicaIdsList()) {
      Replica replica = host.getReplica(replicaId);
      if (replica != null && replica.isDamaged() && !mayHaveWrongLength(replica)) {
        throw new Violation(
            this, "%s took the intact replicaId=%d for damaged".formatted(host, replicaId));
      }
    }
  }

  /** A member that lacks the block may have applied its deletion. */
  private boolean mayHaveWrongLength(Replica replica) {
    return cluster.getMetadataHosts().stream()
        .map(member -> member.readState().getBlock(replica.getBlockId()))
        .anyMatch(
            block ->
                block == null || (block.getSealed() && block.getLength() != replica.getLength()));
  }
}
