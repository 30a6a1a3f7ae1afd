package io.chainfs.storage.replica;

import io.chainfs.storage.log.RecordHandler;
import io.chainfs.transport.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The damaged and unavailable replicas of a shard, and their way back into service. */
public final class UnavailableReplicas {
  private final RecordHandler log;
  private final Runnable checkpointRequester;
  private final Consumer<StoredReplica> restoreListener;
  private final ReplicaVerifier verifier;
  private final Set<StoredReplica> replicas = new LinkedHashSet<>();
  private final Set<StoredReplica> missingSinceStart = new HashSet<>();
  private long restorationCount;

  public UnavailableReplicas(
      EventLoop loop,
      RecordHandler log,
      Runnable checkpointRequester,
      Consumer<StoredReplica> restoreListener) {
    this.log = log;
    this.checkpointRequester = checkpointRequester;
    this.restoreListener = restoreListener;
    verifier = new ReplicaVerifier(loop, this::restoreReplica, this::recordRestoration);
  }

  /**
   * Adds a replica at start. Damage is verified again, because a disk may have returned wrong bytes
   * only once, and release 0.2.0 recorded every I/O error as damage.
   */
  void addAtStart(StoredReplica replica) {
    replicas.add(replica);
    if (!replica.isDamaged() || replica.hasProvableLength()) {
      verifier.add(replica);
    }
  }

  /** Records that the start did not find the file or a log segment of an added replica. */
  void markMissingAtStart(StoredReplica replica) {
    missingSinceStart.add(replica);
  }

  private static void recordDamage(RecordHandler records, StoredReplica replica) {
    records.markDamaged(replica.getName().instanceId());
    if (!replica.isSealed() && replica.hasProvableLength()) {
      records.markLengthIntact(replica.getName().instanceId());
    }
  }

  public void add(StoredReplica replica) {
    replicas.add(replica);
    if (replica.isDamaged()) {
      verifier.remove(replica);
      recordDamage(log, replica);
    } else {
      verifier.add(replica);
    }
  }

  public void confirmDamage(StoredReplica replica) {
    verifier.remove(replica);
  }

  public boolean isMissingSinceStart(StoredReplica replica) {
    return missingSinceStart.contains(replica);
  }

  void remove(StoredReplica replica) {
    missingSinceStart.remove(replica);
    replicas.remove(replica);
    verifier.remove(replica);
  }

  public void setVerificationEnabled(boolean enabled) {
    verifier.setEnabled(enabled);
  }

  private void restoreReplica(StoredReplica replica) {
    if (replica.isDamaged()) {
      // No record revokes damage, but a checkpoint omits it.
      checkpointRequester.run();
    }
    replicas.remove(replica);
    missingSinceStart.remove(replica);
    replica.markIntact();
    restoreListener.accept(replica);
  }

  public void recordRestoration() {
    restorationCount++;
  }

  /** See {@code NodeLoad.restoration_count}. */
  public long getRestorationCount() {
    return restorationCount;
  }

  public int countReplicas() {
    return replicas.size();
  }

  public List<Replica> listReplicas() {
    return List.copyOf(replicas);
  }

  void writeRecords(RecordHandler records) {
    replicas.stream()
        .filter(StoredReplica::isDamaged)
        .forEach(replica -> recordDamage(records, replica));
  }
}
