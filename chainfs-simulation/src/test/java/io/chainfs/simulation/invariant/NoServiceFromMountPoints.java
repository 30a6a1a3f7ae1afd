package io.chainfs.simulation.invariant;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.Map;

/** A node that has started without one of its disks serves only if an operator accepts that. */
public final class NoServiceFromMountPoints implements HistoryListener {
  private final SimulatedCluster cluster;

  /** By the name of the original's host, from a copy's registration until the original's next. */
  private final Map<String, Long> movedStorageIds = new HashMap<>();

  public NoServiceFromMountPoints(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    // A response with a recorded boot ID registers nothing, and only asks for another request.
    if (frame.isSuccessfulResponse(MembershipMethods.REGISTER_NODE)
        && frame.parseResponse(MembershipMethods.REGISTER_NODE).getRecordedBootId() == 0) {
      StorageHost host = cluster.getStorageHost(frame.getDestination());
      long storageId = frame.parseRequest(MembershipMethods.REGISTER_NODE).getStorageId();
      if (cluster.getStorageHosts().contains(host)) {
        movedStorageIds.remove(host.getName(), storageId);
      } else {
        movedStorageIds.put(host.getMachineName(), storageId);
      }
    } else if (frame.isRequest(MembershipMethods.HEARTBEAT)) {
      checkServingHost(cluster.getStorageHost(frame.getSource()));
    }
  }

  /** Once the real disks have moved to another address, a new node may use the one they left. */
  private void checkServingHost(StorageHost host) {
    long storageId = host.getStore().getStorageId();
    boolean isNewNode = movedStorageIds.getOrDefault(host.getName(), storageId) != storageId;
    if (host.hasUnmountedDisk() && !host.areMountPointsAccepted() && !isNewNode) {
      throw new Violation(this, host + " serves from a bare mount point");
    }
  }
}
