package io.chainfs.metadata.log.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.log.ClusterView;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.log.snapshot.SnapshotScrubber;
import io.chainfs.metadata.message.GroupPeer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The periodic work of a running {@link RaftNode}: snapshots, integrity checks and leadership
 * transfers.
 */
final class NodeMaintenance {

  private static final long WITNESS_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A restart replays the log with cold code, which takes several times as long as applying it did.
  private static final long MAX_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long TARGET_REPLAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the cost of the snapshots that keep the replay at {@link #TARGET_REPLAY_NANOS}. */
  private static final long SNAPSHOT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemberContext context;
  private final RatisLog log;
  private final RaftNode node;
  private final SnapshotScrubber scrubber;
  private final DivergenceMonitor divergenceMonitor;
  private final long snapshotThresholdBytes;
  private volatile List<String> witnessAddresses;
  private long witnessRefreshNanos = System.nanoTime();
  private long snapshotNanos = System.nanoTime();

  /** The snapshot at which the log last reached its size limit. Later entries are retained. */
  private long purgeableIndex;

  private long bytesAtPurge;
  private long applyNanosAtSnapshot;
  private boolean storedLogPurged;
  private List<GroupPeer> lastVoters;
  private boolean votersChanged;

  NodeMaintenance(MemberContext context, RaftNode node) throws IOException {
    this.context = context;
    this.node = node;
    scrubber = new SnapshotScrubber(node.getSnapshots());
    divergenceMonitor =
        new DivergenceMonitor(context.peerClient(), context.directory().getStore(), node);
    log = context.log();
    snapshotThresholdBytes = context.settings().get(GroupSettings.SNAPSHOT_LOG_SIZE);
    purgeableIndex = node.getSnapshots().getLatest().getIndex();
    lastVoters = node.getVoters();
    bytesAtPurge = log.getAppliedBytes();
    applyNanosAtSnapshot = log.getApplyNanos();
    witnessAddresses = sampleWitnesses();
    recordClusterUuid();
    recordFeatureLevel();
  }

  List<String> getWitnessAddresses() {
    return witnessAddresses;
  }

  void runOnce() throws IOException {
    if (!storedLogPurged) {
      // The entries of earlier processes do not count toward bytesAtPurge.
      storedLogPurged = true;
      node.purgeLog(
          0,
          context
              .directory()
              .getFiles(node.getIdentity())
              .findPurgeableIndex(snapshotThresholdBytes));
    }
    if (node.isLeaderOfTerm(log.getResignedTerm())) {
      node.transferLeadership();
    }
    boolean logFull = log.getAppliedBytes() - bytesAtPurge >= snapshotThresholdBytes;
    // A restarted member knows only the witnesses that its latest snapshot names.
    if (refreshWitnesses()
        || takeVoterChange()
        || log.takeSnapshotRequest()
        || logFull
        || isReplayTooLong()) {
      bytesAtPurge = logFull ? log.getAppliedBytes() : bytesAtPurge;
      createSnapshot();
      // Frequent snapshots must not make a follower that was briefly down need a transfer.
      node.purgeLog(scrubber.getSnapshotIndex(), logFull ? purgeableIndex : 0);
      purgeableIndex = logFull ? node.getSnapshots().getLatest().getIndex() : purgeableIndex;
    }
    recordClusterUuid();
    context.directory().getCopyMarker().store();
    scrubber.verifyNextChunk();
    divergenceMonitor.advanceRound();
    node.getAcknowledgments().throwFailure();
  }

  void createSnapshot() throws IOException {
    snapshotNanos = System.nanoTime();
    applyNanosAtSnapshot = log.getApplyNanos();
    node.createSnapshot();
  }

  /** A restarted member knows only from its snapshot that the last change was committed. */
  private boolean takeVoterChange() {
    List<GroupPeer> voters = node.getVoters();
    votersChanged |= !voters.equals(lastVoters);
    lastVoters = voters;
    boolean due = votersChanged && node.getConfigurationIndex() <= log.getAppliedPosition().index();
    votersChanged &= !due;
    return due;
  }

  private boolean isReplayTooLong() {
    boolean recent = System.nanoTime() - snapshotNanos < SNAPSHOT_INTERVAL_NANOS;
    return log.getApplyNanos() - applyNanosAtSnapshot
        >= (recent ? MAX_REPLAY_NANOS : TARGET_REPLAY_NANOS);
  }

  private void recordClusterUuid() throws IOException {
    if (context.directory().getClusterUuid().isEmpty()) {
      context.directory().recordClusterUuid(context.queryState(ClusterView::getClusterUuid));
    }
  }

  /** Covers a level that arrives in a snapshot. The log's apply hook records that of an entry. */
  private void recordFeatureLevel() throws IOException {
    context.directory().recordFeatureLevel(context.queryState(ClusterView::getAppliedFeatureLevel));
  }

  /** Returns whether the sample has changed. Also records the feature level. */
  private boolean refreshWitnesses() throws IOException {
    if (System.nanoTime() - witnessRefreshNanos < WITNESS_REFRESH_NANOS) {
      return false;
    }
    witnessRefreshNanos = System.nanoTime();
    recordFeatureLevel();
    List<String> previousAddresses = witnessAddresses;
    witnessAddresses = sampleWitnesses();
    return !witnessAddresses.equals(previousAddresses);
  }

  /** Ordering by a hash gives a stable sample that is spread over hosts and racks. */
  private List<String> sampleWitnesses() throws IOException {
    Map<UUID, String> addressesByHash = new TreeMap<>();
    for (String address : context.queryState(ClusterView::getWitnessAddresses)) {
      addressesByHash.put(UUID.nameUUIDFromBytes(address.getBytes(UTF_8)), address);
    }
    return addressesByHash.values().stream().limit(RestartVerifier.MAX_WITNESS_COUNT).toList();
  }
}
