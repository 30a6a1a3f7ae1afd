package io.chainfs.storage.store;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.stall.StallHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one shard of a storage node. Every method, callback and future completion
 * runs on the shard's event loop, and no method blocks or invokes a listener inside the call. A
 * mutation takes effect in memory at once and becomes durable later. Futures fail with {@link
 * ChainFsException}.
 */
public interface ReplicaStore {
  /** Receives events that concern the whole node. */
  interface Listener {
    /**
     * {@link Replica#isAvailable} has become false. For the finalized replicas of a failed data
     * disk, only the load's count of failed disks changes.
     */
    void onReplicaUnavailable(Replica replica);

    /** An unavailable replica has been verified, and is available again. */
    void onReplicaRestored(Replica replica);

    /** {@link Replica#isSaturated} has returned true for a budget, and would now return false. */
    void onSaturationEnded();

    /** The journal has failed. Nothing becomes durable anymore. */
    void onStoreFailed(ChainFsException cause);
  }

  void setListener(Listener listener);

  /** While {@code overloadSignal} is true, a full cache evicts bytes without rewriting them. */
  void setOverloadSignal(BooleanSupplier overloadSignal);

  /** Returns the positive random ID that formatting assigned. */
  long getStorageId();

  /** Returns an empty string until the first {@link #completeRegistration}. */
  String getClusterId();

  /**
   * Returns a number that is lower after a restart only if synced writes were lost. It keeps its
   * recovered value until {@link #completeRegistration}, and then grows with every journal sync.
   */
  long getDurableSequence();

  /**
   * Returns whether the journal was missing, older than the data directories, or corrupt before its
   * tail. This persists across restarts until {@link #completeRegistration}.
   */
  boolean isJournalLost();

  /** Only for shard 0. */
  NodeDirectories getDirectories();

  /** Returns false while the journal's directory is unmounted or inaccessible. Thread-safe. */
  boolean isJournalAvailable();

  /**
   * If the journal is complete, but another one has used the data directories since, returns the
   * sequence number that they have recorded for it. Otherwise returns 0.
   */
  long getSupersedingSequence();

  /**
   * Starts file writes, verification and the removal of stale files, once the leader has accepted
   * the node. Until then a directory may be a bare mount point, and a damaged journal stays
   * unchanged. Idempotent.
   */
  void acceptDirectories();

  /**
   * Durably records the cluster and raises the sequence, after all earlier mutations. Implies
   * {@link #acceptDirectories}.
   */
  CompletableFuture<Void> completeRegistration(String clusterId, long minimumSequence);

  /**
   * Only for shard 0 of an accepted node. Completes when earlier releases refuse the journal and
   * each working data directory. Idempotent.
   */
  CompletableFuture<Void> raiseFormatVersion();

  /** Requires that {@link #raiseFormatVersion} of shard 0 has completed. */
  void allowLargeBatches();

  /**
   * Confines the damage of a later batch to the bytes in it. Requires that {@link
   * #raiseFormatVersion} of shard 0 has completed.
   */
  void enableBatchOutlines();

  /** Returns the highest metadata log index that is durably recorded. */
  long getWitnessedLogIndex();

  /** Returns the term of that entry, or 0 if it is unknown. */
  long getWitnessedLogTerm();

  /** Raises the witnessed index. Always performs a journal sync, so it also probes the device. */
  CompletableFuture<Void> recordWitnessedLogIndex(long logIndex, long logTerm);

  @Nullable Replica getReplica(long replicaId);

  /**
   * Creates an empty open replica, whose ID must be absent.
   *
   * @throws ChainFsException with {@code NO_SPACE} or {@code DISK_FAILED}
   */
  Replica createReplica(long replicaId, long blockId, long stamp) throws ChainFsException;

  /**
   * Removes the replica, if present, and completes when a restart would not restore it as open. If
   * the journal cannot record that, it frees the space and fails with {@code NO_SPACE}.
   */
  CompletableFuture<Void> deleteReplica(long replicaId);

  /** Returns up to {@code limit} replicas in ascending order of ID. */
  List<Replica> listReplicas(long startAfterReplicaId, int limit);

  /** Returns the replicas that are not sealed, unavailable ones included. */
  List<Replica> listOpenReplicas();

  /** Returns the replicas of {@link Listener#onReplicaUnavailable}, and those found at start. */
  List<Replica> listUnavailableReplicas();

  /**
   * Returns whether every data directory works, and yet the replica is absent, or has lacked its
   * file or a log segment since the start. A replica that only awaits verification is not missing.
   */
  boolean isReplicaMissing(long replicaId);

  /**
   * Returns whether the replica's file is on a volume that completes no writes, while another
   * volume could hold a new replica of its length.
   */
  boolean isMovableFromBlockedVolume(long replicaId);

  /** Returns whether few more open replicas can be created. */
  boolean isOpenReplicaLimitNear();

  /** Returns whether the log is so full that flushes will soon wait for rewrites. */
  boolean isLogNearlyFull();

  /** Returns the queuing delay of the log's writes, which exceeds 1 on a saturated device. */
  double getLogCongestion();

  /** Records a flush of a chain that this node heads. Background work yields to slow ones. */
  void recordFlushLatency(long latencyNanos);

  /** Moves the replica to the front of the scrubber's queue. */
  void scrubReplica(long replicaId);

  /**
   * Reads up to {@code suffixBytes} at the end of a replica, and completes with whether it is
   * available afterward. Fails if an error shows nothing about the replica.
   */
  CompletableFuture<Boolean> verifyReplica(long replicaId, long suffixBytes);

  /**
   * Reads the part of the journal that a start would replay. Damage is repaired, and then reported
   * as {@code CHECKSUM_MISMATCH}.
   */
  CompletableFuture<Void> verifyJournal();

  /** Completes once a journal write has succeeded within the last second. */
  CompletableFuture<Void> probeJournal();

  /** Sets the space, replica, disk and sync fields, and starts a new measurement interval. */
  void collectLoad(NodeLoad.Builder load);

  /** Contains the slow journal writes. The shard adds its other stalls. */
  StallHistory getStallHistory();

  /** Finishes running I/O and releases files and buffers. */
  CompletableFuture<Void> close();
}
