package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.volume.Volume;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** One shard's part of a volume: its replicas, its budget for unlogged appends, and its work. */
public final class VolumePartition {
  private final Volume volume;
  private final FileWriteQueue writeQueue;
  private final FileDeletionQueue deletionQueue;
  private final SaturationSignal signal;
  private final BooleanSupplier unloggedBudget;
  private final BooleanSupplier logBudget;
  private final NavigableMap<Long, StoredReplica> replicas = new TreeMap<>();
  private long unloggedBytes;
  private long finalizedBytes;

  public VolumePartition(
      Volume volume,
      FileWriteQueue writeQueue,
      FileDeletionQueue deletionQueue,
      BooleanSupplier logOverLimit,
      SaturationSignal signal,
      long maxUnloggedBytes) {
    this.volume = volume;
    this.writeQueue = writeQueue;
    this.deletionQueue = deletionQueue;
    this.signal = signal;
    // A volume that refuses appends must not make their streams wait instead.
    unloggedBudget = () -> unloggedBytes >= maxUnloggedBytes && acceptsBytes(1);
    logBudget = () -> logOverLimit.getAsBoolean() && isAwaitingRewrites();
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

  /** Returns whether the volume is behind with rewrites, and not refusing appends. */
  boolean isAwaitingRewrites() {
    return writeQueue.hasRewrites() && acceptsBytes(1);
  }

  boolean isSaturated(boolean unlogged) {
    return signal.isSaturated(unlogged ? unloggedBudget : logBudget);
  }

  void addUnwrittenBytes(int loggedDelta, int unloggedDelta) {
    volume.addUnwrittenBytes((long) loggedDelta + unloggedDelta);
    unloggedBytes += unloggedDelta;
    if (unloggedDelta < 0) {
      signal.checkBudgets();
    }
  }

  public long getUnloggedBytes() {
    return unloggedBytes;
  }

  void addFinalizedBytes(long delta) {
    finalizedBytes += delta;
  }

  public long getFinalizedBytes() {
    return finalizedBytes;
  }
}
