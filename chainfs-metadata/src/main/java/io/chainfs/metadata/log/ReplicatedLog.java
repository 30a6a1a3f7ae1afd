package io.chainfs.metadata.log;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Consensus as the metadata service sees it. Every method, callback and future completion runs on
 * the service's event loop.
 */
public interface ReplicatedLog {
  int MAX_ENTRY_BYTES = 4 << 20;

  /** The consumer of the log. */
  interface Listener {
    /**
     * Applies a committed entry and writes its effects with {@code index} to the store. Indexes
     * increase, may have gaps, and resume after the store's applied index.
     */
    void applyEntry(long index, ByteString entry);

    /** This member leads, and every entry of earlier terms has been applied. */
    void onLeadershipAcquired();

    /** Entries that were appended and not yet applied may or may not commit later. */
    void onLeadershipLost();

    /** A snapshot has replaced the store's content, so cached state is invalid. */
    void onSnapshotInstalled();
  }

  void start(Listener listener);

  /**
   * Proposes a non-empty entry. Either it is applied or {@link Listener#onLeadershipLost} follows.
   * Entries commit in the order of these calls, and only at an index of the current leadership.
   */
  void append(ByteString entry);

  /**
   * Completes once a quorum round that started after this call has confirmed the current
   * leadership, or fails with {@code NOT_LEADER}. Concurrent calls share rounds.
   */
  CompletableFuture<Void> confirmLeadership();

  /**
   * Reports that a witness has seen {@code logIndex} committed. A confirmed leader whose log ends
   * below it has lost history and stops.
   */
  void reportWitnessedIndex(long logIndex, String witness);

  /** Stops the member, because a witness has seen an entry committed that its history lacks. */
  void reportForkedHistory(long logIndex, String witness);

  /**
   * Returns whether the log derives from a copied directory, of this member or of one whose vote it
   * needed. Such a log may lack committed entries.
   */
  default boolean isFromCopy() {
    return false;
  }

  /** Ends {@link #isFromCopy} for the group, because no storage node has seen a later entry. */
  default void confirmCopy() {}

  /**
   * During {@link Listener#applyEntry}: returns whether the entry is of the term of a leader that
   * this member knows now, and so not one from before a restart of the group.
   */
  default boolean isEntryOfCurrentLeader() {
    return false;
  }

  /** Makes the applied state durable soon. A restart replays later entries only under a leader. */
  default void requestSnapshot() {}

  /**
   * Completes on the loop once the other voters have applied what this leader has, or after a
   * timeout.
   */
  default CompletableFuture<Void> awaitFollowers() {
    return CompletableFuture.completedFuture(null);
  }

  /** Ends the current leadership, preferably in favor of the member at {@code address}. */
  void transferLeadership(String address);

  /** Returns the RPC address of the presumed leader, or an empty string. */
  String getLeaderAddress();

  /** Returns the RPC addresses of all members. */
  List<String> getMemberAddresses();

  /** Returns the RPC addresses of the servers that this member is adding to the group. */
  default List<String> getJoinerAddresses() {
    return List.of();
  }

  /** Returns the term of the last applied entry. */
  long getAppliedTerm();
}
