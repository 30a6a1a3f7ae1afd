package io.chainfs.simulation.cluster;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.active.SimulatedWitnessMemory;
import io.chainfs.storage.active.WitnessMemory;
import io.chainfs.storage.control.NodeSettings;
import io.chainfs.storage.control.StorageNode;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.storage.store.ReplicaStores;
import io.chainfs.transport.Network;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.relay.RelayNetwork;
import io.chainfs.transport.simulation.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A production storage node and replica store on simulated disks. */
public final class StorageHost extends SimulatedHost {
  static final String MOUNT_POINT_PREFIX = "/mount-point/";

  private final DiskOperator operator;
  private final ClusterOptions options;
  private Settings settings;
  private final MeterRegistry meters;
  private final int shardCount;
  private final List<SimulatedDisk> disks = new ArrayList<>();

  /** The empty mount points that the node finds in place of disks. */
  private final Map<SimulatedDisk, SimulatedDisk> mountPoints = new LinkedHashMap<>();

  /** By storage ID and shard index. */
  private final Map<String, WitnessMemory> witnessMemories = new HashMap<>();

  private List<ReplicaStore> stores = List.of();
  private List<ReplicaStore> mountedStores = List.of();
  private boolean mountPointsAccepted;
  private String kernelBootId = getName();
  private StorageNode node;
  private ChainFsException exitCause;
  private Consumer<ChainFsException> exitListener = cause -> {};

  StorageHost(
      Simulation simulation,
      String name,
      ClusterOptions options,
      Settings settings,
      MeterRegistry meters) {
    super(simulation, name);
    operator =
        new DiskOperator(simulation, this, settings.get(TransportSettings.METADATA_ADDRESSES));
    this.options = options;
    this.settings =
        settings.withOverrides(Map.of(TransportSettings.LISTEN_ADDRESS.key(), getAddress()));
    this.meters = meters;
    shardCount = options.maxShardCount - Math.floorMod(name.hashCode(), options.maxShardCount);
    for (int index = 0; index <= options.separateDataDiskCount; index++) {
      disks.add(new SimulatedDisk(name + "/disk-" + index, simulation.getRandom().nextLong()));
    }
  }

  /** Returns all disks, the journal disk first. */
  public List<SimulatedDisk> getDisks() {
    return disks;
  }

  public SimulatedDisk getJournalDisk() {
    return disks.get(0);
  }

  public List<SimulatedDisk> getDataDisks() {
    return disks.size() == 1 ? disks : disks.subList(1, disks.size());
  }

  /** Returns the first shard's store, which has the node's identity and sequence. */
  public ReplicaStore getStore() {
    return stores.get(0);
  }

  /** Returns the replica in any shard, or null. */
  public Replica getReplica(long replicaId) {
    return findReplica(stores, replicaId);
  }

  /** Like {@link #getReplica}, in the last process that had all its disks mounted. */
  public Replica getMountedReplica(long replicaId) {
    return findReplica(mountedStores, replicaId);
  }

  private static Replica findReplica(List<ReplicaStore> stores, long replicaId) {
    return stores.stream()
        .map(store -> store.getReplica(replicaId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** An entry starts with its replica ID, and has 32 bytes. */
  public boolean hasWitnessEntry(long replicaId) {
    for (WitnessMemory memory : witnessMemories.values()) {
      ByteBuffer entries = memory.mapBytes(0);
      for (int offset = 0; offset < entries.capacity(); offset += 32) {
        if (entries.getLong(offset) == replicaId) {
          return true;
        }
      }
    }
    return false;
  }

  public List<Replica> listReplicas() {
    return stores.stream()
        .flatMap(store -> store.listReplicas(0, Integer.MAX_VALUE).stream())
        .toList();
  }

  /** Returns whether the current or last process has opened its store. */
  public boolean hasOpenedStore() {
    return node != null;
  }

  /** Returns whether the node is running and has registered. */
  public boolean isReady() {
    return isRunning() && node != null && node.isReady();
  }

  /** Returns the error with which the last process has stopped itself, if it has. */
  public Optional<ChainFsException> getExitCause() {
    return Optional.ofNullable(exitCause);
  }

  public void setExitListener(Consumer<ChainFsException> listener) {
    exitListener = listener;
  }

  /** Restarts the node with new values of {@code node.host} and {@code node.rack}. */
  public void moveTo(String machineName, String rack) {
    settings =
        settings.withOverrides(
            Map.of(NodeSettings.HOST.key(), machineName, NodeSettings.RACK.key(), rack));
    restart();
  }

  /** Makes the next process run on the kernel of {@code other}, as in a container. */
  public void shareKernelWith(StorageHost other) {
    kernelBootId = other.kernelBootId;
  }

  public DiskOperator getOperator() {
    return operator;
  }

  public String getMachineName() {
    String machineName = settings.get(NodeSettings.HOST);
    return machineName.isEmpty() ? getName() : machineName;
  }

  public String getRack() {
    return settings.get(NodeSettings.RACK);
  }

  /** Like SIGTERM: leaves all pipelines, closes the store and exits. */
  public void drain() {
    if (!isReady()) {
      crash();
      return;
    }
    getProcess()
        .getEventLoop()
        .execute(
            () ->
                node.drain()
                    .thenCompose(
                        drained -> {
                          node.close();
                          return node.closeStores();
                        })
                    .whenComplete((closed, error) -> exit(error)));
  }

  /** Stops the host and replaces its disks. It restarts under a new, accepted storage ID. */
  public void wipe() {
    crash();
    disks.forEach(SimulatedDisk::wipe);
    operator.watchHost(/* acceptDataLoss= */ true);
  }

  /** Stops the host. Until {@link #mountDisks}, it finds the returned empty directory instead. */
  public SimulatedDisk unmountDisk(SimulatedDisk disk) {
    crash();
    return mountPoints.computeIfAbsent(disk, StorageHost::createMountPoint);
  }

  /** Like {@link #unmountDisk}, but the mount point holds the same files as the disk. */
  public void unmountCopiedDisk(SimulatedDisk disk) {
    SimulatedDisk mountPoint = unmountDisk(disk);
    mountPoint.rollBack(disk.takeSnapshot());
    mountPoint.mountCopy(MOUNT_POINT_PREFIX + disk.getName());
  }

  private static SimulatedDisk createMountPoint(SimulatedDisk disk) {
    SimulatedDisk mountPoint = new SimulatedDisk(disk.getName(), 0);
    mountPoint.mountCopy(MOUNT_POINT_PREFIX + disk.getName());
    return mountPoint;
  }

  /** Until {@link #mountDisks}, the operator overlooks that disks are not mounted. */
  public void acceptMountPoints() {
    mountPointsAccepted = true;
  }

  public boolean areMountPointsAccepted() {
    return mountPointsAccepted;
  }

  /** Stops the host if a disk was unmounted. */
  public void mountDisks() {
    if (hasUnmountedDisk()) {
      crash();
      mountPoints.clear();
      mountPointsAccepted = false;
      exitCause = null;
    }
  }

  public boolean hasUnmountedDisk() {
    return !mountPoints.isEmpty();
  }

  public List<SimulatedDisk.Snapshot> takeSnapshot() {
    return disks.stream().map(SimulatedDisk::takeSnapshot).toList();
  }

  /** Stops the host and restores the result of {@link #takeSnapshot}. */
  public void rollBack(List<SimulatedDisk.Snapshot> snapshots) {
    crash();
    for (int index = 0; index < disks.size(); index++) {
      disks.get(index).rollBack(snapshots.get(index));
    }
  }

  /**
   * Starts the stopped host, and returns the action that stops it again. That action restores the
   * exit cause, without which no supervisor would restart a node that had stopped itself.
   */
  Runnable startTemporarily() {
    ChainFsException previousExitCause = exitCause;
    start();
    return () -> {
      crash();
      if (exitCause == null) {
        exitCause = previousExitCause;
      }
    };
  }

  /** The copy keeps this node's host name, so that no block has replicas on both. */
  StorageHost createCopy(Simulation simulation, String name) {
    StorageHost copy =
        new StorageHost(
            simulation,
            name,
            options,
            settings.withOverrides(Map.of(NodeSettings.HOST.key(), getName())),
            meters);
    // A copy has the configuration, and so the paths, of its original.
    copy.disks.replaceAll(
        disk ->
            new SimulatedDisk(
                disks.get(copy.disks.indexOf(disk)).getName(), simulation.getRandom().nextLong()));
    copy.rollBack(takeSnapshot());
    return copy;
  }

  @Override
  void onStarted() {
    node = null;
    exitCause = null;
    Disk journalDisk = options.journalDiskDecorator.apply(resolveMount(getJournalDisk()));
    List<? extends Disk> dataDisks =
        disks.size() == 1
            ? List.of(journalDisk)
            : getDataDisks().stream().map(this::resolveMount).toList();
    List<Network> networks =
        Stream.concat(Stream.of(getProcess()), Stream.generate(getProcess()::startThread))
            .limit(options.maxShardCount)
            .map(this::addBulkLoop)
            .toList();
    ReplicaStores.openShards(
            shardCount,
            index -> networks.get(index).getEventLoop(),
            getProcess().getAllocator(),
            journalDisk,
            dataDisks,
            settings,
            meters)
        .thenAccept(opened -> startNode(networks, opened))
        .whenComplete(
            (started, error) -> {
              if (error != null) {
                exit(error);
              }
            });
  }

  @Override
  void onCrashed() {
    disks.forEach(SimulatedDisk::killProcess);
    mountPoints.values().forEach(SimulatedDisk::killProcess);
  }

  @Override
  void onPowerLost() {
    disks.forEach(SimulatedDisk::losePower);
    witnessMemories.clear();
  }

  private Network addBulkLoop(Network network) {
    return new RelayNetwork(network, getProcess().startThread());
  }

  private SimulatedDisk resolveMount(SimulatedDisk disk) {
    return mountPoints.getOrDefault(disk, disk);
  }

  private void startNode(List<Network> networks, List<ReplicaStore> openedStores) {
    stores = openedStores;
    if (!hasUnmountedDisk()) {
      mountedStores = openedStores;
    }
    node =
        new StorageNode(
            networks,
            getProcess().startThread(),
            stores.stream().map(options.storeDecorator).toList(),
            index ->
                witnessMemories.computeIfAbsent(
                    getStore().getStorageId() + "-" + index,
                    unused -> new SimulatedWitnessMemory()),
            kernelBootId,
            settings,
            meters,
            this::exit);
    try {
      node.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs as a task of its own, so that no future swallows the report of a bug. */
  private void exit(Throwable error) {
    getProcess()
        .getEventLoop()
        .execute(
            () -> {
              exitCause = error == null ? null : ChainFsException.from(error);
              if (exitCause != null && exitCause.getCode() == ErrorCode.INTERNAL) {
                throw new AssertionError(getName() + " stopped with an internal error", error);
              }
              if (exitCause != null) {
                exitListener.accept(exitCause);
              }
              crash();
            });
  }
}
