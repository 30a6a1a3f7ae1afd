package io.chainfs.simulation.invariant;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashSet;
import java.util.Set;

/**
 * A node with all its disks needs an operator only after a fault has changed its identity files or
 * its directories. The simulated operator accepts every change, and would hide a needless wait.
 */
public final class NoUnexplainedWaits implements HistoryListener {
  private static final String OPERATOR_PREFIX = "operator-of-";

  private final SimulatedCluster cluster;
  private final Set<StorageHost> changedHosts = new HashSet<>();

  public NoUnexplainedWaits(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskFaultStarted(StorageHost host, DiskFault fault) {
    if (fault == DiskFault.DAMAGED_STORE) {
      changedHosts.add(host);
    }
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isRequest(AdminMethods.ACCEPT_DIRECTORIES)) {
      StorageHost host =
          cluster.getStorageHost(frame.getSource().substring(OPERATOR_PREFIX.length()));
      if (host.areMountPointsAccepted()) {
        changedHosts.add(host);
      } else if (!changedHosts.contains(host)) {
        throw new Violation(this, host + " waits for an operator without a change of its disks");
      }
    }
  }
}
