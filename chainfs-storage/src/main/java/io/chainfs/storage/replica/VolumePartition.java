package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.volume.Volume;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** One shard's part of a volume: its replicas, its budget for direct appends, and its work. */
public final class VolumePartition {
  private final Volume volume;
  private final FileWriteQueue writeQueue;
  private final FileDeletionQueue deletionQueue;
  private final SaturationSignal signal;
  private final BooleanSupplier directBudget;
  private final BooleanSupplier logBudget;
  private final NavigableMap<Long, StoredReplica> replicas = new TreeMap<>();
  private long directBytes;
  private long finalizedBytes;

  public VolumePartition(
      Volume volume,
      FileWriteQueue writeQueue,
      FileDeletionQueue deletionQueue,
      BooleanSupplier logOverLimit,
      SaturationSignal signal,
      long maxDirectBytes) {
    this.volume = volume;
    this.writeQueue = writeQueue;
    this.deletionQueue = deletionQueue;
    this.signal = signal;
    // A volume that refuses appends must not make their streams wait instead.
    directBudget = () -> directBytes >= maxDirectBytes && acceptsBytes(1);
    logBudget = () -> logOverLimit.getAsBoolean() && writeQueue.hasRewrites() && acceptsBytes(1);
  }

  public Volume getVolume() {
    return volume;
  }

  public FileWriteQueue getWriteQueue() {
    return writeQueue;
  }

  public FileDeletionQueue getDeletionQueue() {
    return deletionQueue;
  }

  public NavigableMap<Long, StoredReplica> getReplicas() {
    return replicas;
  }

  public boolean acceptsBytes(long byteCount) {
    return byteCount <= volume.getAvailableBytes() && !volume.isBlocked();
  }

  public ChainFsException createRefusal() {
    return volume.isBlocked() || volume.isFailed()
        ? new ChainFsException(
            ErrorCode.DISK_FAILED,
            "data directory %s does not complete writes".formatted(volume.getDisk().getName()))
        : volume.createNoSpaceError();
  }

  boolean isSaturated(boolean direct) {
    return signal.isSaturated(direct ? directBudget : logBudget);
  }

  void addUnwrittenBytes(int loggedDelta, int directDelta) {
    volume.addUnwrittenBytes((long) loggedDelta + directDelta);
    directBytes += directDelta;
    if (directDelta < 0) {
      signal.checkBudgets();
    }
  }

  public long getDirectBytes() {
    return directBytes;
  }

  void addFinalizedBytes(long delta) {
    finalizedBytes += delta;
  }

  public long getFinalizedBytes() {
    return finalizedBytes;
  }
}
