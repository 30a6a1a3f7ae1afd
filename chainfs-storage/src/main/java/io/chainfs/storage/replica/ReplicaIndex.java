package io.chainfs.storage.replica;

import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeSelector;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds and places the replicas of one shard, which the partitions of its volumes hold. */
public final class ReplicaIndex {
  private final VolumeSet volumes;
  private final Function<Volume, VolumePartition> partitionFactory;
  private final EventLoop loop;

  /** Includes replaced volumes, whose damaged replicas remain until they are deleted. */
  private final Map<Volume, VolumePartition> partitions = new LinkedHashMap<>();

  private boolean movingFile;

  public ReplicaIndex(
      EventLoop loop, VolumeSet volumes, Function<Volume, VolumePartition> partitionFactory) {
    this.loop = loop;
    this.volumes = volumes;
    this.partitionFactory = partitionFactory;
  }

  public VolumePartition getPartition(Volume volume) {
    return partitions.computeIfAbsent(volume, partitionFactory);
  }

  public Collection<VolumePartition> getPartitions() {
    return partitions.values();
  }

  /** Returns a partition that accepts {@code byteCount} bytes, if the chosen one does. */
  Optional<VolumePartition> choosePartition(long byteCount) {
    Optional<VolumePartition> partition =
        VolumeSelector.chooseVolume(volumes.listVolumes(), loop.getRandom())
            .map(this::getPartition)
            .filter(chosen -> chosen.acceptsBytes(byteCount));
    if (partition.isEmpty()) {
      volumes.listVolumes().forEach(volume -> volume.refreshSpace(loop));
    }
    return partition;
  }

  /** Assigns a replica without a file to a volume that accepts it and {@code addedBytes} more. */
  public boolean tryMoveReplica(ReplicaWriter writer, int addedBytes) {
    Optional<VolumePartition> target =
        writer.canMove()
            ? choosePartition((long) writer.getLength() + addedBytes)
            : Optional.empty();
    target.ifPresent(writer::moveTo);
    return target.isPresent();
  }

  /**
   * Starts to move the file of an open replica from its full volume to one that accepts it and
   * {@code addedBytes} more. Has no effect without such a volume, or during another move.
   */
  public void requestFileMove(ReplicaWriter writer, int addedBytes) {
    Volume source = writer.getReplica().getPartition().getVolume();
    if (!movingFile && writer.canMoveFile() && !source.isBlocked() && !source.isFailed()) {
      choosePartition((long) writer.getLength() + addedBytes)
          .filter(target -> target.getVolume() != source)
          .ifPresent(target -> moveFile(writer, target));
    }
  }

  private void moveFile(ReplicaWriter writer, VolumePartition target) {
    movingFile = true;
    new FileMove(loop, writer, target)
        .start()
        .whenComplete(
            (unused, error) ->
                loop.schedule(
                    error == null ? Duration.ZERO : Volume.RETRY_DELAY, () -> movingFile = false));
  }

  public @Nullable StoredReplica get(long replicaId) {
    for (VolumePartition partition : partitions.values()) {
      StoredReplica replica = partition.getReplicas().get(replicaId);
      if (replica != null) {
        return replica;
      }
    }
    return null;
  }

  public int countReplicas() {
    return partitions.values().stream().mapToInt(partition -> partition.getReplicas().size()).sum();
  }

  /** Merges the partitions. */
  public List<Replica> listReplicas(long startAfterReplicaId, int limit) {
    PriorityQueue<StoredReplica> heads =
        new PriorityQueue<>(Comparator.comparingLong(StoredReplica::getReplicaId));
    partitions.values().forEach(partition -> addSuccessor(heads, partition, startAfterReplicaId));
    List<Replica> page = new ArrayList<>();
    while (page.size() < limit && !heads.isEmpty()) {
      StoredReplica replica = heads.remove();
      page.add(replica);
      addSuccessor(heads, replica.getPartition(), replica.getReplicaId());
    }
    return page;
  }

  private static void addSuccessor(
      PriorityQueue<StoredReplica> heads, VolumePartition partition, long replicaId) {
    Map.Entry<Long, StoredReplica> next = partition.getReplicas().higherEntry(replicaId);
    if (next != null) {
      heads.add(next.getValue());
    }
  }
}
