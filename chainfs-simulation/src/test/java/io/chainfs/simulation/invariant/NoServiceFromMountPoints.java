package io.chainfs.simulation.invariant;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;

/** A node that has started without one of its disks serves only if an operator accepts that. */
public record NoServiceFromMountPoints(SimulatedCluster cluster) implements HistoryListener {
  /** A node sends a heartbeat as soon as it serves. */
  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isRequest(MembershipMethods.HEARTBEAT)
        && cluster.getHost(frame.getSource()) instanceof StorageHost host
        && host.hasUnmountedDisk()
        && !host.areMountPointsAccepted()) {
      throw new Violation(this, host + " serves from a bare mount point");
    }
  }
}
