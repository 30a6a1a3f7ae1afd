package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.compaction.Compactor;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.replica.FileDeletionQueue;
import io.chainfs.storage.replica.FileWriteQueue;
import io.chainfs.storage.replica.ReplicaIndex;
import io.chainfs.storage.replica.ReplicaWriter;
import io.chainfs.storage.replica.SaturationSignal;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.storage.replica.UnavailableReplicas;
import io.chainfs.storage.replica.UnfinalizedReplicas;
import io.chainfs.storage.replica.VolumePartition;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** One shard's partitions of the data volumes: their background work, failure and return. */
final class PartitionSet {
  private final EventLoop loop;
  private final Settings settings;
  private final MeterRegistry meters;
  private final long storageId;
  private final int shardCount;
  private final VolumeSet volumes;
  private final UnfinalizedReplicas unfinalized;
  private final Compactor compactor;
  private final SaturationSignal signal;
  private final UnavailableReplicas unavailableReplicas;
  private final CompletableFuture<Void> directoriesAccepted;
  private final ReplicaIndex index;
  private final Map<VolumePartition, Scrubber> scrubbers = new LinkedHashMap<>();
  private boolean running;

  PartitionSet(
      EventLoop loop,
      StoreEnvironment environment,
      CheckpointHeader origin,
      VolumeSet volumes,
      UnfinalizedReplicas unfinalized,
      Compactor compactor,
      SaturationSignal signal,
      UnavailableReplicas unavailableReplicas,
      CompletableFuture<Void> directoriesAccepted) {
    this.loop = loop;
    this.volumes = volumes;
    this.unfinalized = unfinalized;
    this.compactor = compactor;
    this.signal = signal;
    this.unavailableReplicas = unavailableReplicas;
    this.directoriesAccepted = directoriesAccepted;
    settings = environment.settings();
    meters = environment.meters();
    storageId = origin.storageId();
    shardCount = origin.shardCount();
    index = new ReplicaIndex(loop, volumes, this::createPartition);
  }

  ReplicaIndex getIndex() {
    return index;
  }

  void start() {
    volumes.listVolumes().forEach(index::getPartition);
    running = true;
    scrubbers.forEach(this::startPartition);
  }

  void stop() {
    running = false;
    scrubbers.values().forEach(Scrubber::stop);
    index.getPartitions().forEach(partition -> partition.getDeletionQueue().setEnabled(false));
  }

  /**
   * Moves replicas without a file away from full or blocked volumes, and fails the syncs that wait
   * for a blocked one. A file leaves a full volume if a sync depends on it.
   */
  void runMaintenance() {
    volumes.checkBlockedWrites();
    for (VolumePartition partition : List.copyOf(index.getPartitions())) {
      if (!partition.acceptsBytes(1)) {
        partition.getVolume().refreshSpace(loop);
        if (partition.getVolume().isBlocked()) {
          listWriters(partition).stream()
              .filter(writer -> !index.tryMoveReplica(writer, 0) && writer.getUnloggedBytes() > 0)
              .forEach(writer -> writer.failWaiters(partition.createRefusal()));
        } else if (partition.getWriteQueue().hasRewrites()) {
          listWriters(partition).forEach(writer -> index.tryMoveReplica(writer, 0));
        }
        if (partition.getUnloggedBytes() > 0) {
          listWriters(partition).stream()
              .filter(writer -> writer.getUnloggedBytes() > 0)
              .forEach(writer -> index.requestFileMove(writer, 0));
        }
      }
    }
  }

  /** See {@link ReplicaStore#isMovableFromBlockedVolume}. */
  boolean isMovableFromBlockedVolume(long replicaId) {
    StoredReplica replica = index.get(replicaId);
    return replica != null
        && replica.getPartition().getVolume().isBlocked()
        && replica.hasFile()
        && index.getPartitions().stream()
            .anyMatch(other -> other.acceptsBytes(replica.getLength() + 1));
  }

  void scrubReplica(long replicaId) {
    StoredReplica replica = index.get(replicaId);
    if (replica != null) {
      Objects.requireNonNull(scrubbers.get(replica.getPartition())).addSuspect(replicaId);
    }
  }

  long getUnloggedBytes() {
    return sumPartitions(VolumePartition::getUnloggedBytes);
  }

  /** Sets the space, replica and disk fields. The log's sync latency must be set already. */
  void collectLoad(NodeLoad.Builder load) {
    List<Volume> all = volumes.listVolumes();
    load.setCapacityBytes(volumes.sumByDevice(Volume::getCapacityBytes));
    load.setAvailableBytes(volumes.sumByDevice(Volume::getAvailableBytes));
    load.setUsedBytes(
        sumPartitions(VolumePartition::getFinalizedBytes)
            + unfinalized.getWriters().stream()
                .mapToLong(writer -> writer.getReplica().getStoredLength())
                .sum());
    load.setReplicaCount(index.countReplicas());
    load.setFailedDiskCount((int) all.stream().filter(Volume::isFailed).count());
    // A volume can fail and be replaced between two heartbeats, which must start a comparison too.
    long replacedCount =
        index.getPartitions().stream()
            .filter(partition -> !all.contains(partition.getVolume()))
            .count();
    load.setRestorationCount(unavailableReplicas.getRestorationCount() + replacedCount);
    load.setBulkWriteMicros(
        index.getPartitions().stream()
            .mapToLong(partition -> partition.getWriteQueue().collectBulkWriteNanos() / 1000)
            .max()
            .orElse(0));
    // A node whose data disks are all blocked counts as slow, so that its chains leave.
    long blockedNanos = volumes.checkBlockedWrites();
    load.setSyncLatencyMicros(Math.max(load.getSyncLatencyMicros(), blockedNanos / 1000));
    for (Volume volume : all) {
      long readMicros = volume.getQueue().getRunningReadNanos(volume, loop.nanoTime()) / 1000;
      if (readMicros > Limits.HUNG_DISK_MICROS && !volume.isFailed()) {
        load.setSyncLatencyMicros(Math.max(load.getSyncLatencyMicros(), readMicros));
      }
    }
    all.forEach(volume -> volume.refreshSpace(loop));
  }

  private VolumePartition createPartition(Volume volume) {
    int partitionCount = shardCount * volumes.listVolumes().size();
    VolumePartition partition =
        new VolumePartition(
            volume,
            new FileWriteQueue(
                loop,
                volume,
                storageId,
                settings.get(StoreSettings.CACHE_BYPASS),
                compactor::isUrgent,
                directoriesAccepted::isDone,
                meters),
            new FileDeletionQueue(loop, volume),
            compactor::isOverLimit,
            signal,
            StoreSettings.getPartitionBufferBytes(settings, partitionCount));
    Scrubber scrubber = new Scrubber(loop, partition, settings, partitionCount, meters);
    scrubbers.put(partition, scrubber);
    if (running) {
      startPartition(partition, scrubber);
    }
    return partition;
  }

  private void startPartition(VolumePartition partition, Scrubber scrubber) {
    directoriesAccepted.thenRun(
        () -> {
          scrubber.start();
          partition.getWriteQueue().resumeWrites();
        });
    partition.getDeletionQueue().setEnabled(true);
    partition.getVolume().addFailureListener(loop, cause -> onVolumeFailed(partition, cause));
    partition
        .getVolume()
        .addRestoreListener(
            loop,
            () -> {
              partition.getWriteQueue().resumeWrites();
              partition.getDeletionQueue().setEnabled(running);
              scrubber.resumeReading();
              unavailableReplicas.recordRestoration();
            });
  }

  /** A replica without a file needs no data disk, unless it has unlogged appends. */
  private void onVolumeFailed(VolumePartition partition, ChainFsException cause) {
    if (!running) {
      return;
    }
    for (ReplicaWriter writer : listWriters(partition)) {
      if (!index.tryMoveReplica(writer, 0)
          && (!writer.canMove() || writer.getUnloggedBytes() > 0)) {
        writer.getReplica().markUnavailable(cause.toResponse().getMessage());
      }
    }
  }

  private List<ReplicaWriter> listWriters(VolumePartition partition) {
    return unfinalized.getWriters().stream()
        .filter(writer -> writer.getReplica().getPartition() == partition)
        .toList();
  }

  private long sumPartitions(ToLongFunction<VolumePartition> value) {
    return index.getPartitions().stream().mapToLong(value).sum();
  }
}
