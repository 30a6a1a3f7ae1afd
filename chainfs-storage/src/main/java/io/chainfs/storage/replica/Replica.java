package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.volume.WorkClass;
import io.netty.buffer.ByteBuf;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica instance, under the threading rules of {@link ReplicaStore}. Pending futures fail
 * when the replica becomes unavailable or is deleted.
 */
public interface Replica {
  /**
   * Chunks of a replica. The receiver releases {@code data}.
   *
   * @param offset the block offset of {@code data}, a multiple of the chunk size
   * @param checksums the CRC32C of each chunk of {@code data}; the last chunk may be partial
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunks(long offset, ByteBuf data, int[] checksums) {}

  long getReplicaId();

  long getBlockId();

  /** Returns the latest stamp, which may not be durable yet. Meaningless once sealed. */
  long getStamp();

  /** Returns the number of appended bytes. */
  long getLength();

  /** Returns the length of the contiguous prefix that survives a power loss. */
  long getDurableLength();

  boolean isSealed();

  /**
   * Returns whether a checksum or a length has proved the replica wrong. This is durable, and only
   * a complete verification at the next start revokes it.
   */
  boolean isDamaged();

  /** Returns false if damage may have reduced the length, which then lacks acknowledged bytes. */
  boolean hasProvableLength();

  /** Returns whether the last failed read found its directory mounted, but a file absent. */
  boolean isFileMissing();

  /**
   * Returns false for a damaged replica, and for one that an I/O error or a missing file keeps from
   * being read or written. The latter keeps all its bytes, and returns once they are verified.
   */
  boolean isAvailable();

  /** Requires proof, as {@link #isDamaged} describes. */
  void markDamaged(String reason);

  /** Raises the stamp of an open replica. {@link #sync} awaits its durability. */
  void adoptStamp(long stamp);

  /**
   * Gives an open, available replica an ID that the store lacks, and the stamp 0. A crash keeps
   * both changes or neither. {@link #sync} awaits their durability.
   */
  void demote(long replicaId) throws ChainFsException;

  /** Frees the cached bytes that are durable, because nobody is expected to read them. */
  void evictDurableBytes();

  /**
   * Appends a range of {@code data}, which is copied or retained.
   *
   * @param unlogged false logs the bytes in the next group commit. True writes them to the replica
   *     file at once, except for a partial last chunk, which awaits more bytes, a {@link #sync} or
   *     a journaled append.
   * @throws ChainFsException with {@code NO_SPACE}, {@code DISK_FAILED} or {@code REPLICA_UNKNOWN}
   */
  void append(ByteBuf data, int index, int length, boolean unlogged) throws ChainFsException;

  /** Returns false if an unlogged append would be logged nevertheless. */
  boolean acceptsUnloggedAppend();

  /** Writes the unlogged appends so far before those of other replicas, and without pacing. */
  void expediteWrites();

  /**
   * Lets appends use the volume's reserve. A fenced member lacks only the bytes that were in
   * flight, and its file can be neither closed nor taken over without them.
   */
  void markAsFenced();

  /** Until the next stamp, unlogged appends have this class instead of that of bulk streams. */
  void setUnloggedClass(WorkClass workClass);

  /**
   * Returns whether the appender should wait for {@link ReplicaStore.Listener#onSaturationEnded},
   * because the log or this replica's data disk is behind. Appends are still accepted.
   */
  boolean isSaturated(boolean unlogged);

  /**
   * Completes when the {@link FinalizationBacklog} can take this new replica, and never fails.
   * Until then, its writer should be kept from finishing it. Appends are still accepted.
   *
   * @param reserveClientId the client to charge, if the replica may use the backlog's reserve
   */
  CompletableFuture<Void> requestAdmission(OptionalLong reserveClientId);

  /** Completes when the creation, the stamp and all bytes appended so far are durable. */
  CompletableFuture<Void> sync();

  /** Sets the callback that runs after the durable length has grown. */
  void setDurabilityListener(@Nullable Runnable listener);

  /**
   * Makes an open replica immutable at {@code length}, which must not exceed {@link #getLength},
   * and discards later bytes. Completes when the bytes and the seal are durable.
   */
  CompletableFuture<Void> seal(long length);

  /**
   * Reads and verifies chunks that cover a range within the durable length. A mismatch marks the
   * replica as damaged, and another error as unavailable. Its intact chunks stay readable.
   */
  CompletableFuture<Chunks> read(long offset, int length);

  /** Like {@link #read(long, int)}, with the disk share of {@code workClass}. */
  CompletableFuture<Chunks> read(long offset, int length, WorkClass workClass);
}
