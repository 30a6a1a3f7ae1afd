package io.chainfs.storage.active;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.ReplicaSeal;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps the store's replicas and their volatile state in step, and collects damage reports. */
public final class ReplicaTable {
  static final int MAX_TOMBSTONE_COUNT = 4096;

  private final ReplicaStore store;
  private final LengthWitness witness;
  private final Map<Long, ActiveReplica> activeReplicas = new HashMap<>();
  private final Set<Long> unreportedDamage = new LinkedHashSet<>();

  /** The members that {@link #requireWritableVolume} has reported although they are intact. */
  private final Set<Long> blockedReplicaIds = new LinkedHashSet<>();

  /** Recently deleted unsealed replicas, which a delayed request must not create again. */
  private final Set<Long> tombstones = new LinkedHashSet<>();

  /**
   * No replica up to this ID is created, because its tombstone may have been evicted. A writer
   * whose pending pipeline is that old allocates another.
   */
  private long maxEvictedTombstoneId;

  private boolean registered;

  private final Set<Long> withheldReplicaIds = new HashSet<>();
  private Runnable damageListener = () -> {};

  public ReplicaTable(ReplicaStore store, WitnessMemory witnessMemory) {
    this.store = store;
    witness = new LengthWitness(witnessMemory);
  }

  /**
   * Removes the witness's entries for replicas that were sealed, deleted or lost before this start.
   */
  public void pruneWitness() {
    witness.removeReplicas(
        replicaId -> {
          Replica replica = store.getReplica(replicaId);
          return replica == null || replica.isSealed();
        });
  }

  public void closeWitness() {
    witness.close();
  }

  public void setDamageListener(Runnable listener) {
    damageListener = listener;
  }

  /** Serves these replicas to nobody until the next registration or their seal, but keeps them. */
  public void withholdReplicas(List<Long> replicaIds) {
    withheldReplicaIds.clear();
    withheldReplicaIds.addAll(replicaIds);
  }

  /** The tombstones of the previous process are lost, so the first registration evicts them all. */
  public void recordRegistration(long lastReplicaId) {
    if (!registered) {
      registered = true;
      maxEvictedTombstoneId = Math.max(maxEvictedTombstoneId, lastReplicaId);
    }
  }

  /** Returns the state of a replica that is not sealed. */
  public ActiveReplica activate(Replica replica) {
    return activeReplicas.computeIfAbsent(
        replica.getReplicaId(), id -> new ActiveReplica(replica, witness));
  }

  public Replica getExisting(long replicaId) throws ChainFsException {
    return requirePresent(
        withheldReplicaIds.contains(replicaId) ? null : store.getReplica(replicaId), replicaId);
  }

  /** Unlike {@link #getExisting}, returns a withheld replica too. */
  public Replica getStored(long replicaId) throws ChainFsException {
    return requirePresent(store.getReplica(replicaId), replicaId);
  }

  private static Replica requirePresent(@Nullable Replica replica, long replicaId)
      throws ChainFsException {
    if (replica == null) {
      throw new ChainFsException(
          ErrorCode.REPLICA_UNKNOWN, "replicaId=" + replicaId + " is absent");
    }
    return replica;
  }

  /** Returns a replica that is available, and sealed or at {@code minimumStamp} or above. */
  public Replica getTrusted(long replicaId, long minimumStamp) throws ChainFsException {
    Replica replica = getExisting(replicaId);
    if (replica.isDamaged()) {
      throw new ChainFsException(
          ErrorCode.REPLICA_UNKNOWN, "replicaId=" + replicaId + " is damaged");
    }
    if (!replica.isAvailable()) {
      throw new ChainFsException(
          ErrorCode.DISK_FAILED, "replicaId=" + replicaId + " is unavailable");
    }
    return requireStamp(replica, minimumStamp);
  }

  /** Returns the replica if it is sealed, or at {@code minimumStamp} or above. */
  public static Replica requireStamp(Replica replica, long minimumStamp) throws ChainFsException {
    if (!replica.isSealed() && replica.getStamp() < minimumStamp) {
      throw new ChainFsException(
          ErrorCode.STALE_REPLICA,
          "replicaId=%d has stamp=%d, below stamp=%d"
              .formatted(replica.getReplicaId(), replica.getStamp(), minimumStamp));
    }
    return replica;
  }

  /** Returns whether a committed member is provably gone, damaged or old, not just unavailable. */
  public boolean isLost(long replicaId, long committedStamp, long committedLength) {
    Replica replica = store.getReplica(replicaId);
    if (replica != null && replica.isAvailable()) {
      return replica.getLength() < committedLength
          || (!replica.isSealed() && replica.getStamp() < committedStamp);
    }
    return (replica != null && (replica.isDamaged() || replica.isFileMissing()))
        || store.isReplicaMissing(replicaId);
  }

  /** Returns the replica if it is damaged, even if it is withheld. */
  public @Nullable Replica findDamaged(long replicaId, long blockId) {
    Replica replica = store.getReplica(replicaId);
    return replica != null && replica.isDamaged() && replica.getBlockId() == blockId
        ? replica
        : null;
  }

  /** Returns whether the witness proves that the durable length covers every acked byte. */
  public boolean hasCertainLength(Replica replica) {
    return witness.isComplete(replica);
  }

  public long getStorageId() {
    return store.getStorageId();
  }

  /** Like {@link #getTrusted} for a committed member, whose failure metadata must learn. */
  public Replica getCommitted(long replicaId, long committedStamp) throws ChainFsException {
    try {
      return getTrusted(replicaId, committedStamp);
    } catch (ChainFsException e) {
      if (!withheldReplicaIds.contains(replicaId)) {
        reportDamage(replicaId);
      }
      throw e;
    }
  }

  /**
   * Reports a member that cannot grow on its volume, so that the next pipeline gives this node a
   * new replica on another one. The bytes stay, and count again if no such pipeline commits.
   */
  public void requireWritableVolume(long replicaId) throws ChainFsException {
    if (store.isMovableFromBlockedVolume(replicaId)) {
      blockedReplicaIds.add(replicaId);
      reportDamage(replicaId);
      throw new ChainFsException(
          ErrorCode.DISK_FAILED,
          "the data directory of replicaId=" + replicaId + " does not complete writes");
    }
  }

  /**
   * Returns, once each, the replicas that {@link #requireWritableVolume} has reported and would now
   * accept. The store announces no such return, because they have never been unavailable.
   */
  public List<Replica> takeUnblockedReplicas() {
    blockedReplicaIds.removeIf(replicaId -> store.getReplica(replicaId) == null);
    List<Replica> unblockedReplicas =
        blockedReplicaIds.stream()
            .filter(replicaId -> !store.isMovableFromBlockedVolume(replicaId))
            .map(replicaId -> requireNonNull(store.getReplica(replicaId)))
            .filter(Replica::isAvailable)
            .toList();
    unblockedReplicas.forEach(replica -> blockedReplicaIds.remove(replica.getReplicaId()));
    return unblockedReplicas;
  }

  /**
   * Like {@link #getOrCreate} for a new member. A promoted standby's ID can be too old in every
   * pipeline, so that refusal blames this node, and the leader then issues another ID.
   */
  public Replica getOrCreateMember(long replicaId, long blockId, long stamp)
      throws ChainFsException {
    if (store.getReplica(replicaId) == null && replicaId <= maxEvictedTombstoneId) {
      throw new ChainFsException(
          ErrorCode.REPLICA_UNKNOWN, "replicaId=" + replicaId + " is too old to be created");
    }
    return getOrCreate(replicaId, blockId, stamp);
  }

  public Replica getOrCreate(long replicaId, long blockId, long stamp) throws ChainFsException {
    if (store.getReplica(replicaId) != null) {
      return getTrusted(replicaId, 0);
    }
    if (replicaId <= maxEvictedTombstoneId || tombstones.contains(replicaId)) {
      throw new ChainFsException(
          ErrorCode.STALE_STAMP, "replicaId=" + replicaId + " is deleted or too old to be created");
    }
    return store.createReplica(replicaId, blockId, stamp);
  }

  /**
   * Turns a member that has left before {@code committedStamp} into the standby {@code replicaId}.
   * Has no effect if the member is unusable, or if the standby exists or has been deleted.
   *
   * <p>An evicted tombstone is no obstacle, so a restarted node keeps its bytes. The caller has
   * checked that its authority is not older than any deletion.
   */
  public void demoteReplica(long memberReplicaId, long replicaId, long blockId, long committedStamp)
      throws ChainFsException {
    Replica member = store.getReplica(memberReplicaId);
    if (member == null
        || member.getBlockId() != blockId
        || member.isSealed()
        || !member.isAvailable()
        || member.getStamp() >= committedStamp
        || store.getReplica(replicaId) != null
        || tombstones.contains(replicaId)) {
      return;
    }
    member.demote(replicaId);
    addTombstone(memberReplicaId);
    deactivate(memberReplicaId, ErrorCode.STALE_STAMP, "is demoted");
    witness.removeReplica(memberReplicaId);
  }

  /** Checks that a writer with {@code stamp} is newer than the replica, and stops its appender. */
  public void supersede(Replica replica, long stamp) throws ChainFsException {
    if (replica.isSealed() || replica.getStamp() >= stamp) {
      throw new ChainFsException(
          ErrorCode.STALE_STAMP,
          "stamp=%d is superseded on replicaId=%d".formatted(stamp, replica.getReplicaId()));
    }
    ActiveReplica active = activate(replica);
    active.cancelAppender(ErrorCode.STALE_STAMP, "was reopened with stamp=" + stamp);
    active.announceStamp(stamp);
  }

  /** Seals a replica at its block's final length. A replica that cannot have it is damaged. */
  public CompletableFuture<Void> sealReplica(long replicaId, long length) {
    Replica replica = store.getReplica(replicaId);
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    if (replica == null || !replica.isAvailable()) {
      return result;
    }
    if (replica.isSealed() ? replica.getLength() != length : replica.getLength() < length) {
      replica.markDamaged(
          "length=%d differs from sealedLength=%d".formatted(replica.getLength(), length));
    } else if (!replica.isSealed()) {
      result = replica.seal(length);
    }
    withheldReplicaIds.remove(replicaId);
    deactivate(replicaId, ErrorCode.STALE_STAMP, "is sealed");
    result.thenRun(() -> witness.removeReplica(replicaId));
    return result;
  }

  CompletableFuture<Void> deleteReplica(long replicaId) {
    Replica replica = store.getReplica(replicaId);
    if (replica == null || !replica.isSealed()) {
      addTombstone(replicaId);
    }
    CompletableFuture<Void> result = store.deleteReplica(replicaId);
    deactivate(replicaId, ErrorCode.STALE_STAMP, "is deleted");
    witness.removeReplica(replicaId);
    return result;
  }

  private void addTombstone(long replicaId) {
    if (tombstones.add(replicaId) && tombstones.size() > MAX_TOMBSTONE_COUNT) {
      long evictedId = tombstones.iterator().next();
      tombstones.remove(evictedId);
      maxEvictedTombstoneId = Math.max(maxEvictedTombstoneId, evictedId);
    }
  }

  /** Applies deletions and seals. A failed seal is reported as damage, not through the result. */
  public CompletableFuture<Void> applyUpdates(
      List<Long> deletedReplicaIds, List<ReplicaSeal> seals) {
    List<CompletableFuture<Void>> updates = new ArrayList<>();
    deletedReplicaIds.forEach(replicaId -> updates.add(deleteReplica(replicaId)));
    for (ReplicaSeal seal : seals) {
      updates.add(sealReplica(seal.getReplicaId(), seal.getLength()).exceptionally(error -> null));
    }
    return CompletableFuture.allOf(updates.toArray(CompletableFuture<?>[]::new));
  }

  public void reportDamage(long replicaId) {
    deactivate(replicaId, ErrorCode.REPLICA_UNKNOWN, "is damaged or unavailable");
    if (unreportedDamage.add(replicaId)) {
      damageListener.run();
    }
  }

  public List<Long> listUnreportedDamage() {
    return unreportedDamage.stream().limit(Limits.MAX_PAGE_ENTRIES).toList();
  }

  public void cancelDamageReport(long replicaId) {
    unreportedDamage.remove(replicaId);
  }

  public void confirmDamageReported(List<Long> replicaIds) {
    replicaIds.forEach(unreportedDamage::remove);
  }

  public static ReplicaReport createReport(Replica replica) {
    return ReplicaReport.newBuilder()
        .setReplicaId(replica.getReplicaId())
        .setBlockId(replica.getBlockId())
        .setStamp(replica.getStamp())
        .setLength(replica.getDurableLength())
        .setSealed(replica.isSealed())
        .setDamaged(!replica.isAvailable())
        .build();
  }

  private void deactivate(long replicaId, ErrorCode code, String reason) {
    ActiveReplica active = activeReplicas.remove(replicaId);
    if (active != null) {
      active.cancelAppender(code, reason);
      active.notifyFollowers();
    }
  }
}
