package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.WorkClass;
import io.netty.buffer.ByteBuf;
import java.io.EOFException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index entry of a replica. It validates calls and passes them to its {@link ReplicaWriter},
 * which exists until the replica is <i>finalized</i>: sealed, with a complete and durable file.
 */
public final class StoredReplica implements Replica {
  /** Large enough that a hard disk spends less time on seeks than on transfers. */
  public static final int SCAN_READ_BYTES = 1 << 20;

  enum Health {
    INTACT,
    /** An error has shown nothing about the bytes. */
    UNAVAILABLE,
    DAMAGED
  }

  /** What a replica asks of its store. */
  public interface Owner {
    void requireRunning() throws ChainFsException;

    /**
     * Throws unless the log and a data volume have room. May move the replica to another volume.
     */
    void admitAppend(ReplicaWriter writer, VolumePartition partition, int byteCount)
        throws ChainFsException;

    boolean isLogSaturated();

    CompletableFuture<Void> requestAdmission(ReplicaWriter writer, OptionalLong reserveClientId);

    void startRead(StoredReplica replica, ReplicaRead.Request request);

    /** The replica has become damaged or unavailable. */
    void onReplicaUnavailable(StoredReplica replica);

    /** A damaged replica has failed again, so its verification ends. */
    void onDamageConfirmed(StoredReplica replica);
  }

  private static final Logger LOG = LoggerFactory.getLogger(StoredReplica.class);

  private final Owner owner;
  private VolumePartition partition;
  private ReplicaFileName name;
  private @Nullable ReplicaWriter writer;

  /** Repeats {@code name.isSealed()}, which would add a cache miss to every append and ack. */
  private boolean sealed;

  private Health health;
  private boolean deleted;
  private boolean fileMissing;

  StoredReplica(Owner owner, VolumePartition partition, ReplicaFileName name, Health health) {
    this.owner = owner;
    this.partition = partition;
    this.name = name;
    sealed = name.isSealed();
    this.health = health;
  }

  public VolumePartition getPartition() {
    return partition;
  }

  void addToPartition() {
    partition.getReplicas().put(getReplicaId(), this);
    partition.addFinalizedBytes(writer == null ? getStoredLength() : 0);
  }

  void removeFromPartition() {
    partition.getReplicas().remove(getReplicaId());
    partition.addFinalizedBytes(writer == null ? -getStoredLength() : 0);
  }

  void moveTo(VolumePartition target) {
    removeFromPartition();
    partition = target;
    addToPartition();
  }

  void markFinalized() {
    writer = null;
    partition.addFinalizedBytes(getStoredLength());
  }

  /** Returns the sealed name as soon as the replica is sealed. The file is renamed later. */
  ReplicaFileName getName() {
    return name;
  }

  @Nullable ReplicaWriter getWriter() {
    return writer;
  }

  void setWriter(ReplicaWriter writer) {
    this.writer = writer;
  }

  /**
   * Returns the number of bytes in the file, the log and the buffer, including those beyond a seal.
   */
  public int getStoredLength() {
    return writer == null ? Math.max(0, name.storedLength()) : writer.getContent().buffer.getEnd();
  }

  /** Returns whether the replica can change its volume only through a copy of its file. */
  public boolean hasFile() {
    return writer == null || !writer.canMove();
  }

  @Override
  public long getReplicaId() {
    return name.replicaId();
  }

  @Override
  public long getBlockId() {
    return name.blockId();
  }

  @Override
  public long getStamp() {
    return writer == null ? 0 : writer.getContent().stamp;
  }

  @Override
  public long getLength() {
    return writer == null || isSealed() ? name.length() : writer.getLength();
  }

  @Override
  public long getDurableLength() {
    if (writer == null) {
      return name.length();
    }
    return sealed ? Math.min(name.length(), writer.getDurableLength()) : writer.getDurableLength();
  }

  @Override
  public boolean isSealed() {
    return sealed;
  }

  Health getHealth() {
    return health;
  }

  @Override
  public boolean isDamaged() {
    return health == Health.DAMAGED;
  }

  @Override
  public boolean hasProvableLength() {
    // Earlier releases recorded no truncation, but a truncated replica always ends with its file.
    return writer == null
        || isSealed()
        || writer.getUnwrittenBytes() > 0
        || !writer.getContent().truncated;
  }

  @Override
  public boolean isAvailable() {
    return health == Health.INTACT && (writer != null || !partition.getVolume().isFailed());
  }

  @Override
  public void markDamaged(String reason) {
    lowerHealth(Health.DAMAGED, reason);
  }

  public void markUnavailable(String reason) {
    if (writer != null) {
      writer.setSuspended(true);
    }
    lowerHealth(Health.UNAVAILABLE, reason);
  }

  @Override
  public boolean isFileMissing() {
    return fileMissing;
  }

  void setFileMissing(boolean fileMissing) {
    this.fileMissing = fileMissing;
  }

  private void lowerHealth(Health newHealth, String reason) {
    if (deleted || newHealth.compareTo(health) <= 0) {
      if (newHealth == Health.DAMAGED) {
        owner.onDamageConfirmed(this);
      }
      return;
    }
    health = newHealth;
    ChainFsException cause = createHealthError();
    LOG.warn("{}: {}", cause.getMessage(), reason);
    if (writer != null) {
      writer.failWaiters(cause);
    }
    owner.onReplicaUnavailable(this);
  }

  /** Requires that all durable bytes have been verified. */
  void markIntact() {
    health = Health.INTACT;
    fileMissing = false;
    LOG.info("replicaId={} of blockId={} is verified intact", getReplicaId(), getBlockId());
    if (writer != null) {
      writer.setSuspended(false);
    }
  }

  /** Returns whether an error shows a wrong checksum or length. */
  public static boolean provesDamage(IOException error) {
    return error instanceof CorruptDataException || error instanceof EOFException;
  }

  /**
   * Handles a failure to move the logged bytes. Those that are provably wrong are given up, so that
   * they do not pin their segments.
   */
  public void onCompactionError(IOException error) {
    if (provesDamage(error)) {
      markDamaged(error.toString());
      if (writer != null) {
        writer.abandon(createHealthError());
      }
    } else if (!(error instanceof ResourceExhaustedException)) {
      markUnavailable(error.toString());
    }
  }

  boolean isDeleted() {
    return deleted;
  }

  void markDeleted() {
    deleted = true;
    if (writer != null) {
      writer.abandon(createError(ErrorCode.REPLICA_UNKNOWN, "is deleted"));
    }
  }

  @Override
  public void adoptStamp(long stamp) {
    if (writer != null && !deleted && !isSealed() && stamp > writer.getContent().stamp) {
      writer.setStamp(stamp);
    }
  }

  @Override
  public void demote(long replicaId) throws ChainFsException {
    requireIntact();
    if (writer == null || isSealed()) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "is sealed");
    }
    removeFromPartition();
    name = name.withReplicaId(replicaId);
    addToPartition();
    writer.recordDemotion();
  }

  @Override
  public void evictDurableBytes() {
    if (writer != null && !writer.isRetired()) {
      writer.evictBytes(/* includeLogged= */ true);
    }
  }

  @Override
  public void append(ByteBuf data, int index, int length, boolean unlogged)
      throws ChainFsException {
    requireIntact();
    if (writer == null || isSealed()) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "is sealed");
    }
    if (getLength() + length > Limits.MAX_BLOCK_BYTES) {
      throw createError(ErrorCode.LIMIT_EXCEEDED, "would exceed length=" + Limits.MAX_BLOCK_BYTES);
    }
    owner.admitAppend(writer, partition, length);
    writer.append(data, index, length, unlogged);
  }

  @Override
  public boolean acceptsUnloggedAppend() {
    return writer != null && writer.acceptsUnloggedAppend();
  }

  @Override
  public void markAsFenced() {
    if (writer != null) {
      writer.setMayUseReserve();
    }
  }

  @Override
  public void setUnloggedClass(WorkClass workClass) {
    if (writer != null) {
      writer.setUnloggedClass(workClass);
    }
  }

  @Override
  public boolean isSaturated(boolean unlogged) {
    if (writer == null) {
      return false;
    }
    // Logged appends that follow unlogged ones wait for the file too.
    boolean needsFile =
        (unlogged && writer.acceptsUnloggedAppend()) || writer.getUnloggedBytes() > 0;
    return partition.isSaturated(needsFile) || (!needsFile && owner.isLogSaturated());
  }

  @Override
  public CompletableFuture<Void> requestAdmission(OptionalLong reserveClientId) {
    return writer == null || writer.isRetired()
        ? CompletableFuture.completedFuture(null)
        : owner.requestAdmission(writer, reserveClientId);
  }

  @Override
  public void expediteWrites() {
    if (writer != null) {
      writer.expediteWrites();
    }
  }

  @Override
  public CompletableFuture<Void> sync() {
    try {
      requireIntact();
      return writer == null ? CompletableFuture.completedFuture(null) : writer.sync();
    } catch (ChainFsException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  @Override
  public void setDurabilityListener(@Nullable Runnable listener) {
    if (writer != null) {
      writer.setDurabilityListener(listener);
    }
  }

  @Override
  public CompletableFuture<Void> seal(long length) {
    try {
      requireIntact();
      if (length < 0 || length > getLength() || (isSealed() && length != getLength())) {
        throw createError(
            ErrorCode.INVALID_ARGUMENT,
            "has length=%d and cannot be sealed at length=%d".formatted(getLength(), length));
      }
    } catch (ChainFsException error) {
      return CompletableFuture.failedFuture(error);
    }
    if (writer != null && !isSealed()) {
      name = name.toSealed((int) length, getStoredLength());
      sealed = true;
      writer.recordSeal();
    }
    return sync();
  }

  @Override
  public CompletableFuture<Chunks> read(long offset, int length) {
    return read(offset, length, WorkClass.READ);
  }

  @Override
  public CompletableFuture<Chunks> read(long offset, int length, WorkClass workClass) {
    CompletableFuture<Chunks> result = new CompletableFuture<>();
    startRead(offset, length, workClass, result);
    return result;
  }

  void startRead(long offset, int length, WorkClass workClass, CompletableFuture<Chunks> result) {
    try {
      requirePresent();
      if (offset < 0 || length < 0 || length > Limits.MAX_READ_BYTES) {
        throw createError(
            ErrorCode.INVALID_ARGUMENT,
            "cannot be read with offset=%d length=%d".formatted(offset, length));
      }
      if (offset > Math.min(getDurableLength(), getStoredLength()) - length) {
        throw createError(
            isDamaged() ? ErrorCode.REPLICA_UNKNOWN : ErrorCode.STALE_REPLICA,
            "has durableLength=%d, which does not cover offset=%d length=%d"
                .formatted(getDurableLength(), offset, length));
      }
      owner.startRead(this, new ReplicaRead.Request((int) offset, length, workClass, result));
    } catch (ChainFsException error) {
      result.completeExceptionally(error);
    }
  }

  /** Throws if the store has stopped or the replica is deleted. */
  void requirePresent() throws ChainFsException {
    owner.requireRunning();
    if (deleted) {
      throw createError(ErrorCode.REPLICA_UNKNOWN, "is deleted");
    }
  }

  private void requireIntact() throws ChainFsException {
    requirePresent();
    if (health != Health.INTACT) {
      throw createHealthError();
    }
  }

  private ChainFsException createHealthError() {
    return isDamaged()
        ? createError(ErrorCode.REPLICA_UNKNOWN, "is damaged")
        : createError(ErrorCode.DISK_FAILED, "is unavailable");
  }

  ChainFsException createError(ErrorCode code, String predicate) {
    return new ChainFsException(
        code, "replicaId=%d of blockId=%d %s".formatted(getReplicaId(), getBlockId(), predicate));
  }
}
