package io.chainfs.simulation.fault;

import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.DiskFault;
import io.chainfs.simulation.history.History;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.disk.TemporaryFault;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Slow, full and failing disks on any host, and the loss of synced data within the budget. */
final class DiskFaults {
  /** Holds all data of a run, but is utilized enough to start the rebalancer. */
  private static final long SMALL_DISK_BYTES = 12 << 20;

  /** Covers the I/O that a fault has already failed, and the heartbeat that reports its end. */
  private static final Duration FAULT_PROPAGATION_TIME = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final FaultBudget budget;
  private final Supervisor supervisor;
  private final History history;
  private final Map<StorageHost, List<SimulatedDisk.Snapshot>> images = new HashMap<>();

  DiskFaults(
      SimulatedCluster cluster,
      Sampler sampler,
      FaultBudget budget,
      Supervisor supervisor,
      History history) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.budget = budget;
    this.supervisor = supervisor;
    this.history = history;
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault("slow disk", 3, this::delayDisk),
        new Fault(
            "blocked disk",
            2,
            injection ->
                toggleDisk(injection, chooseHost(injection), SimulatedDisk::setWritesBlocked)),
        new Fault(
            "full disk",
            1,
            injection ->
                toggleDisk(
                    injection,
                    publishFault(injection, chooseHost(injection), DiskFault.NO_SPACE),
                    SimulatedDisk::setFull)),
        new Fault(
            "small disk",
            1,
            injection ->
                publishFault(chooseHost(injection), DiskFault.NO_SPACE)
                    .getDisks()
                    .forEach(disk -> disk.setCapacityBytes(SMALL_DISK_BYTES))),
        new Fault("failed sync", 3, this::failSync),
        new Fault(
            "failed disk",
            1,
            injection ->
                toggleDisk(
                    injection,
                    publishFault(injection, chooseDamagedHost(injection), DiskFault.FAILED_DISK),
                    SimulatedDisk::setFailed)),
        new Fault("temporary disk errors", 3, this::injectTemporaryErrors),
        new Fault("wiped disk", 2, this::wipeDisks),
        new Fault("destroyed host", 1, this::destroyHost),
        new Fault("disk rollback", 4, this::scheduleRollback),
        new Fault("disk rollback during an outage", 4, this::scheduleRollbackAndOutage),
        new Fault("unreported rollback", 4, this::scheduleUnreportedRollback),
        new Fault("damaged replica file", 4, this::damageReplicaFiles),
        new Fault("start without one mount", 2, this::unmountOneDisk),
        new Fault("start without any mount", 1, this::unmountAllDisks),
        new Fault("stale replica files", 1, this::addStaleFiles),
        new Fault("copied node directory", 2, this::startCopy),
        new Fault("damaged journal", 2, this::damageJournal));
  }

  private void delayDisk(Injection injection) {
    Duration latency = sampler.chooseMillis(5, 300);
    toggleDisk(
        injection,
        chooseHost(injection),
        (disk, slow) -> disk.setAddedLatency(slow ? latency : Duration.ZERO));
  }

  private void toggleDisk(
      Injection injection, StorageHost host, BiConsumer<SimulatedDisk, Boolean> setter) {
    SimulatedDisk disk = sampler.choose(host.getDisks());
    setter.accept(disk, true);
    injection.addRevert(() -> setter.accept(disk, false));
  }

  /** A node stops when its journal or its only data disk fails, and must then lose nothing. */
  private void failSync(Injection injection) {
    StorageHost host = chooseHost(injection);
    if (host.getDataDisks().size() > 1 && sampler.chooseBoolean(0.5)) {
      sampler
          .choose(publishFault(chooseDamagedHost(injection), DiskFault.FAILED_SYNC).getDataDisks())
          .failNextSync(name -> true);
    } else {
      publishFault(host, DiskFault.FAILED_SYNC);
      boolean includesJournal = sampler.chooseBoolean(0.5);
      SimulatedDisk disk =
          host.getDataDisks().size() > 1 ? host.getJournalDisk() : sampler.choose(host.getDisks());
      disk.failNextSync(name -> includesJournal || !isLogSegment(name));
    }
  }

  /** No synced byte changes, so this is not within the budget, and may affect all hosts at once. */
  private void injectTemporaryErrors(Injection injection) {
    TemporaryFault fault = sampler.choose(List.of(TemporaryFault.values()));
    List<StorageHost> hosts =
        sampler.chooseBoolean(0.5) ? cluster.getStorageHosts() : List.of(chooseHost(injection));
    List<SimulatedDisk> disks = new ArrayList<>();
    for (StorageHost host : hosts) {
      publishFault(
          injection,
          host,
          fault == TemporaryFault.UNMOUNTED ? DiskFault.UNMOUNTED : DiskFault.FAILED_DISK);
      disks.add(sampler.choose(host.getDisks()));
      disks.add(sampler.choose(host.getDisks()));
    }
    disks.forEach(disk -> fault.setActive(disk, true));
    injection.addRevert(() -> disks.forEach(disk -> fault.setActive(disk, false)));
  }

  private void wipeDisks(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    stopHost(injection, host);
    sampler.chooseSubset(host.getDisks(), 0.7).forEach(SimulatedDisk::wipe);
    allowWipe(host);
  }

  private void destroyHost(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    if (budget.tryDestroyHost(host)) {
      host.losePower();
    }
  }

  private void scheduleRollback(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    chooseImage(host).ifPresent(image -> injection.addRevert(() -> rollBack(host, image)));
  }

  /** The old disk answers readers and fences alone, and no writer is left to correct it. */
  private void scheduleRollbackAndOutage(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    Simulation simulation = cluster.getSimulation();
    chooseImage(host)
        .ifPresent(
            image ->
                simulation.schedule(
                    injection.maxDuration().dividedBy(sampler.chooseInt(2, 10)),
                    () -> {
                      cluster.getStorageHosts().forEach(StorageHost::crash);
                      supervisor.restartClients();
                      rollBack(host, image);
                    }));
    simulation.schedule(
        injection.maxDuration(), () -> cluster.getStorageHosts().forEach(supervisor::startHost));
  }

  /** Metadata learns of no write after the image, so it keeps listing replicas that are absent. */
  private void scheduleUnreportedRollback(Injection injection) {

    StorageHost host = chooseDamagedHost(injection);
    List<SimulatedDisk.Snapshot> snapshots = host.takeSnapshot();
    Simulation simulation = cluster.getSimulation();
    Runnable resumeHeartbeats = dropRequests(host, MembershipMethods.HEARTBEAT);
    simulation.schedule(injection.maxDuration(), dropRequests(host, StorageMethods.LIST_REPLICAS));
    simulation.schedule(
        injection.maxDuration().dividedBy(2),
        () -> {
          resumeHeartbeats.run();
          supervisor.restartClients();
          host.rollBack(snapshots);
          allowWipe(host);
          supervisor.startHost(host);
        });
  }

  /** Drops the host's requests in both directions, until the returned task runs. */
  private Runnable dropRequests(StorageHost host, RpcMethod<?, ?> method) {
    return cluster
        .getNetwork()
        .addInterceptor(
            frame -> {
              if (!frame.isCorrupt()
                  && frame.isRequest(method)
                  && List.of(frame.getSource(), frame.getDestination()).contains(host.getName())) {
                frame.drop();
              }
            });
  }

  /** Takes an image now, or returns an older one. */
  private Optional<List<SimulatedDisk.Snapshot>> chooseImage(StorageHost host) {
    if (host.isReady() && (!images.containsKey(host) || sampler.chooseBoolean(0.7))) {
      images.put(host, host.takeSnapshot());
    }
    return Optional.ofNullable(images.get(host));
  }

  private void rollBack(StorageHost host, List<SimulatedDisk.Snapshot> image) {
    if (sampler.chooseBoolean(0.3)) {
      int index = sampler.chooseInt(0, host.getDisks().size() - 1);
      host.crash();
      host.getDisks().get(index).rollBack(image.get(index));
    } else {
      host.rollBack(image);
    }
    allowWipe(host);
    supervisor.startHost(host);
  }

  private void damageReplicaFiles(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    if (sampler.chooseBoolean(0.3)) {
      stopHost(injection, host);
    }
    SimulatedDisk disk = sampler.choose(host.getDataDisks());
    sampler.chooseSubset(disk.listFiles(), 0.3).stream()
        .filter(DiskFaults::isReplicaFile)
        .forEach(name -> damageFile(disk, name));
  }

  /**
   * A directory that was away has the beginnings of files that another has completed. That loses
   * nothing, so it is not within the budget. The second start replays what the first has recorded.
   */
  private void addStaleFiles(Injection injection) {
    StorageHost host = chooseHost(injection);
    if (host.getDataDisks().size() < 2) {
      return;
    }
    host.crash();
    SimulatedDisk returned = sampler.choose(host.getDataDisks());
    host.getDataDisks().stream()
        .filter(disk -> disk != returned)
        .flatMap(disk -> disk.listFiles().stream())
        .map(ReplicaFileName::parse)
        .filter(name -> name != null && name.isSealed())
        .forEach(name -> returned.replaceFile(name.toOpen().toString(), new byte[0]));
    supervisor.startHost(host);
    injection.addRevert(
        () -> {
          host.crash();
          supervisor.startHost(host);
        });
  }

  /** Damage to the last batch looks like a torn write, so it is an unrecorded loss. */
  private void damageJournal(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    stopHost(injection, host);
    allowWipe(host);
    for (String name : sampler.chooseSubset(host.getJournalDisk().listFiles(), 0.5)) {
      if (!isReplicaFile(name)) {
        damageFile(host.getJournalDisk(), name);
      }
    }
  }

  /** The node must wait, so this loses nothing and is not within the budget. */
  private void unmountOneDisk(Injection injection) {
    for (StorageHost host :
        sampler.chooseSubset(cluster.getStorageHosts(), sampler.choose(List.of(0.3, 1.0)))) {
      if (host.isReady() && !host.hasUnmountedDisk()) {
        SimulatedDisk disk = sampler.choose(host.getDisks());
        if (sampler.chooseBoolean(0.5)) {
          host.unmountCopiedDisk(disk);
        }
        startWithoutDisks(injection, host, List.of(disk));
      }
    }
  }

  /** After a wrong acceptance, the node joins as a new one, whose replicas vanish later. */
  private void unmountAllDisks(Injection injection) {
    StorageHost host = chooseDamagedHost(injection);
    if (cluster.getSimulation().getSeed() % 2 == 0) {
      host.acceptMountPoints();
    }
    startWithoutDisks(injection, host, host.getDisks());
  }

  private void startWithoutDisks(Injection injection, StorageHost host, List<SimulatedDisk> disks) {
    disks.forEach(host::unmountDisk);
    supervisor.startHost(host);
    injection.addRevert(
        () -> {
          host.mountDisks();
          supervisor.startHost(host);
        });
  }

  /** A copy replaces an original that is unreachable, which is an unrecorded loss. */
  private void startCopy(Injection injection) {
    StorageHost copy =
        cluster.startCopy(
            publishFault(injection, chooseDamagedHost(injection), DiskFault.COPIED_STORE));
    history.publish(listener -> listener.onDiskDamaged(copy));
    injection.addRevert(
        () -> {
          budget.removeCopy(copy);
          copy.crash();
        });
  }

  private void damageFile(SimulatedDisk disk, String name) {
    int size = disk.getFileSize(name);
    if (size == 0 || sampler.chooseBoolean(0.15)) {
      disk.removeFile(name);
    } else if (sampler.chooseBoolean(0.15)) {
      disk.truncateFile(name, sampler.chooseInt(0, size - 1));
    } else {
      for (int count = sampler.chooseLogUniform(1, 200); count > 0; count--) {
        disk.flipBit(name, sampler.chooseInt(0, size - 1));
      }
    }
  }

  private void allowWipe(StorageHost host) {
    supervisor.allowWipe(publishFault(host, DiskFault.DAMAGED_STORE));
  }

  private StorageHost publishFault(StorageHost host, DiskFault fault) {
    history.publish(listener -> listener.onDiskFaultStarted(host, fault));
    return host;
  }

  private StorageHost publishFault(Injection injection, StorageHost host, DiskFault fault) {
    cluster
        .getSimulation()
        .schedule(
            injection.maxDuration().plus(FAULT_PROPAGATION_TIME),
            () -> history.publish(listener -> listener.onDiskFaultEnded(host, fault)));
    return publishFault(host, fault);
  }

  private void stopHost(Injection injection, StorageHost host) {
    host.crash();
    injection.addRevert(() -> supervisor.startHost(host));
  }

  private StorageHost chooseHost(Injection injection) {
    return injection.chooseTarget(cluster.getStorageHosts(), sampler);
  }

  private StorageHost chooseDamagedHost(Injection injection) {
    StorageHost host = injection.chooseTarget(budget.getDamageableHosts(), sampler);
    history.publish(listener -> listener.onDiskDamaged(host));
    return host;
  }

  private static boolean isLogSegment(String name) {
    return name.startsWith("log-");
  }

  private static boolean isReplicaFile(String name) {
    return name.endsWith(".open") || name.endsWith(".sealed");
  }
}
