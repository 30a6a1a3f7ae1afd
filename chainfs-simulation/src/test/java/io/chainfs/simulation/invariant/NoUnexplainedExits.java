package io.chainfs.simulation.invariant;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A storage node stops itself only for a fault of its own disks, and once for a transient one. */
public final class NoUnexplainedExits implements HistoryListener {
  private record HostFault(String hostName, DiskFault fault) {}

  private final SimulatedCluster cluster;
  private final List<HostFault> faults = new ArrayList<>();
  private final Set<Long> declaredStorageIds = new HashSet<>();
  private final Map<String, Set<Long>> storageIdsByHost = new HashMap<>();

  public NoUnexplainedExits(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster
        .getStorageHosts()
        .forEach(
            host ->
                storageIdsByHost.put(
                    host.getName(), new HashSet<>(Set.of(host.getStore().getStorageId()))));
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
    if (frame.isRequest(MembershipMethods.REGISTER_NODE)) {
      recordIdentity(frame.getSource(), frame.parseRequest(MembershipMethods.REGISTER_NODE));
    }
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
                  !host.hasOpenedStore()
                      && faults.contains(new HostFault(name, DiskFault.NO_SPACE));
              case DISK_FAILED ->
                  faults.contains(new HostFault(name, DiskFault.FAILED_DISK))
                      || (!host.hasOpenedStore()
                          && faults.contains(new HostFault(name, DiskFault.UNMOUNTED)))
                      || faults.remove(new HostFault(name, DiskFault.FAILED_SYNC));
              case STORAGE_ID_IN_USE ->
                  faults.contains(new HostFault(name, DiskFault.COPIED_STORE))
                      || needsAnotherDeclaration(host, cause)
                      || isRemovedAndDisplaced(host, cause);
              default -> false;
            };
    if (!explained) {
      throw new Violation(
          this, "%s exited with %s: %s".formatted(host, cause.getCode(), cause.getMessage()));
    }
  }

  private void recordIdentity(String hostName, RegisterNodeRequest request) {
    if (request.getDeclaredReplacement()) {
      declaredStorageIds.add(request.getStorageId());
    }
    if (request.getDeclaredReplacement() || !request.getClusterId().isEmpty()) {
      storageIdsByHost
          .computeIfAbsent(hostName, unused -> new HashSet<>())
          .add(request.getStorageId());
    }
  }

  /** A declared node that returns after another has used its host may be in a bare mount point. */
  private boolean needsAnotherDeclaration(StorageHost host, ChainFsException cause) {
    return cause.getMessage().contains("'replaced'")
        && declaredStorageIds.contains(host.getStore().getStorageId())
        && storageIdsByHost.get(host.getName()).size() > 1;
  }

  /**
   * A removed node needs a declaration at the address of a node that has no recorded predecessor.
   * It needs none at that of its declared replacement.
   */
  private boolean isRemovedAndDisplaced(StorageHost host, ChainFsException cause) {
    return cause.getMessage().contains("'replaced'")
        && !host.getStore().getClusterId().isEmpty()
        && cluster.getMetadataHosts().stream()
            .map(member -> member.readState())
            .filter(state -> state.getNode(host.getStore().getStorageId()) == null)
            .flatMap(state -> state.getNodes().stream())
            .anyMatch(node -> isUnrelatedOwner(node, host, cause));
  }

  private static boolean isUnrelatedOwner(
      NodeRecord node, StorageHost host, ChainFsException cause) {
    return node.getAddress().equals(host.getAddress())
        && node.getPredecessorStorageIdsCount() == 0
        && cause.getMessage().contains("belong to storageId=" + node.getStorageId());
  }
}
