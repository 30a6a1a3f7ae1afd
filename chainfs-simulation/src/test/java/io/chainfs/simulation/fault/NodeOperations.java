package io.chainfs.simulation.fault;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.SetMaintenanceRequest;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.invariant.Redundancy;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Outages, moves and losses of storage nodes. As in the runbook, a successful {@code fsck} allows
 * two more losses, so over a run every node can lose its disk.
 */
public final class NodeOperations {
  private static final int MAX_LOSS_COUNT = Limits.REPLICA_COUNT - 1;
  private static final int MIN_WORKING_NODE_COUNT = 5;
  private static final int MIN_COMPARISON_PAGE_SIZE = 100;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(5);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Sampler sampler;
  private final Redundancy redundancy;
  private final List<StorageHost> workingHosts;

  /** Only this node moves, which leaves four working hosts. */
  private final StorageHost movableHost;

  private int lossCount;

  public NodeOperations(SimulatedCluster cluster, Sampler sampler, Redundancy redundancy) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.redundancy = redundancy;
    simulation = cluster.getSimulation();
    workingHosts = new ArrayList<>(cluster.getStorageHosts());
    movableHost = sampler.choose(workingHosts);
    // Timeouts make an inventory comparison take as long as that of a large node.
    cluster
        .getNetwork()
        .addInterceptor(
            frame -> {
              if (frame.isRequest(StorageMethods.LIST_REPLICAS)
                  && frame.parseRequest(StorageMethods.LIST_REPLICAS).getLimit()
                      >= MIN_COMPARISON_PAGE_SIZE
                  && sampler.chooseBoolean(0.4)) {
                frame.drop();
              }
            });
  }

  public void runOperation() {
    if (redundancy.checkFsck()) {
      lossCount = 0;
    }
    List<Runnable> operations =
        List.of(
            () -> sampler.chooseSubset(workingHosts, 0.35).forEach(StorageHost::crash),
            () -> sampler.chooseSubset(workingHosts, 0.5).forEach(StorageHost::start),
            () -> workingHosts.forEach(StorageHost::start),
            cluster::changeLeader,
            this::moveNode,
            this::startMaintenance,
            () -> injectLoss(this::replaceDataDisk),
            () -> injectLoss(this::replaceDataDisk),
            () -> injectLoss(this::disableNode));
    sampler.choose(operations).run();
  }

  /** Nodes without a journal or in a restart loop stay so. */
  public void endOutages() {
    workingHosts.forEach(StorageHost::start);
  }

  private void moveNode() {
    if (workingHosts.contains(movableHost)) {
      StorageHost destination = sampler.choose(workingHosts);
      redundancy.recordChange();
      movableHost.moveTo(destination.getName(), destination.getRack());
    }
  }

  private void startMaintenance() {
    SetMaintenanceRequest request =
        SetMaintenanceRequest.newBuilder()
            .setNode(sampler.choose(workingHosts).getAddress())
            .setDurationMillis(sampler.chooseInt(10_000, 60_000))
            .build();
    cluster.getDefaultClient().getClient().call(AdminMethods.SET_MAINTENANCE, request);
  }

  private void injectLoss(Consumer<StorageHost> loss) {
    if (lossCount < MAX_LOSS_COUNT) {
      lossCount++;
      redundancy.recordChange();
      loss.accept(sampler.choose(workingHosts));
    }
  }

  private void replaceDataDisk(StorageHost host) {
    var disk = host.getDataDisks().get(0);
    if (sampler.chooseBoolean(0.5)) {
      host.crash();
    }
    disk.setUnmounted(true);
    simulation.runFor(Duration.ofSeconds(3));
    disk.wipe();
    disk.setUnmounted(false);
    host.start();
    host.getOperator().watchHost(/* acceptDataLoss= */ true);
    simulation.runUntil(() -> host.isReady() && disk.listFiles().contains(VolumeMarker.NAME));
  }

  private void disableNode(StorageHost host) {
    if (workingHosts.size() > MIN_WORKING_NODE_COUNT) {
      workingHosts.remove(host);
      if (sampler.chooseBoolean(0.5)) {
        host.getJournalDisk().setUnmounted(true);
      } else {
        restartRepeatedly(host);
      }
    }
  }

  private void restartRepeatedly(StorageHost host) {
    host.crash();
    simulation.schedule(RESTART_DELAY, host::start);
    simulation.schedule(
        RESTART_DELAY.plus(sampler.chooseMillis(5, 300)), () -> restartRepeatedly(host));
  }
}
