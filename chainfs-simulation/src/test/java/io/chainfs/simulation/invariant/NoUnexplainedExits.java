package io.chainfs.simulation.invariant;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.ArrayList;
import java.util.List;

/** A storage node stops itself only for a fault of its own disks, and once for a transient one. */
public final class NoUnexplainedExits implements HistoryListener {
  private record HostFault(String hostName, DiskFault fault) {}

  private final SimulatedCluster cluster;
  private final List<HostFault> faults = new ArrayList<>();

  public NoUnexplainedExits(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskFaultStarted(StorageHost host, DiskFault fault) {
    faults.add(new HostFault(host.getName(), fault));
  }

  @Override
  public void onDiskFaultEnded(StorageHost host, DiskFault fault) {
    faults.remove(new HostFault(host.getName(), fault));
  }

  /** A node that registers has accepted its store. */
  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isRequest(MembershipMethods.REGISTER_NODE)
        && !cluster.getStorageHost(frame.getSource()).hasUnmountedDisk()) {
      faults.removeIf(new HostFault(frame.getSource(), DiskFault.DAMAGED_STORE)::equals);
    }
  }

  @Override
  public void onNodeExited(StorageHost host, ChainFsException cause) {
    String name = host.getName();
    boolean explained =
        host.hasUnmountedDisk()
            || faults.contains(new HostFault(name, DiskFault.DAMAGED_STORE))
            || switch (cause.getCode()) {
              // A full disk may prevent a start, but never stops a node that serves.
              case NO_SPACE ->
                  isStarting(host) && faults.contains(new HostFault(name, DiskFault.NO_SPACE));
              case DISK_FAILED ->
                  faults.contains(new HostFault(name, DiskFault.FAILED_DISK))
                      || (isStarting(host)
                          && faults.contains(new HostFault(name, DiskFault.UNMOUNTED)))
                      || faults.remove(new HostFault(name, DiskFault.FAILED_SYNC));
              case STORAGE_ID_IN_USE ->
                  faults.contains(new HostFault(name, DiskFault.COPIED_STORE));
              default -> false;
            };
    if (!explained) {
      throw new Violation(
          this, "%s exited with %s: %s".formatted(host, cause.getCode(), cause.getMessage()));
    }
  }

  /** A new directory is formatted after the store has opened, and before the node serves. */
  private static boolean isStarting(StorageHost host) {
    return !host.hasOpenedStore() || host.getStore().getDirectories().findFormatError().isPresent();
  }
}
