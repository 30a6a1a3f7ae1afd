package io.chainfs.metadata.log.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.log.ClusterView;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.log.snapshot.SnapshotScrubber;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work of a running {@link RaftNode}: snapshots, integrity checks and leadership
 * transfers.
 */
final class NodeMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMaintenance.class);
  private static final long WITNESS_REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SYNC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Bounds the replay of small entries that do much work, such as reclamation and repair. */
  private static final long SNAPSHOT_APPLY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final MemberContext context;
  private final RatisLog log;
  private final RaftNode node;
  private final SnapshotScrubber scrubber;
  private final DivergenceCheck divergenceCheck;
  private final long snapshotThresholdBytes;
  private volatile List<String> witnessAddresses;
  private long witnessRefreshNanos = System.nanoTime();
  private long bytesAtSnapshot;
  private long applyNanosAtSnapshot;
  private long syncedIndex;
  private long syncProgressNanos = System.nanoTime();

  NodeMaintenance(MemberContext context, RaftNode node) throws IOException {
    this.context = context;
    this.node = node;
    scrubber = new SnapshotScrubber(node.getSnapshots());
    divergenceCheck =
        new DivergenceCheck(context.peerClient(), context.directory().getStore(), node);
    log = context.log();
    snapshotThresholdBytes = context.settings().get(GroupSettings.SNAPSHOT_LOG_SIZE);
    bytesAtSnapshot = log.getAppliedBytes();
    applyNanosAtSnapshot = log.getApplyNanos();
    witnessAddresses = sampleWitnesses();
    recordClusterUuid();
  }

  List<String> getWitnessAddresses() {
    return witnessAddresses;
  }

  void runOnce() throws IOException {
    if (isSyncStalled() && log.isLeader() && node.getVoters().size() > 1) {
      LOG.warn("Resigning, because the log has not been synced beyond index {}", syncedIndex);
      log.resign(node.getInfo().getCurrentTerm());
    }
    if (node.isLeaderOfTerm(log.getResignedTerm())) {
      node.transferLeadership();
    }
    // A restarted member knows only the witnesses that its latest snapshot names.
    if (refreshWitnesses()
        || log.getAppliedBytes() - bytesAtSnapshot >= snapshotThresholdBytes
        || log.getApplyNanos() - applyNanosAtSnapshot >= SNAPSHOT_APPLY_NANOS) {
      createSnapshot();
      node.purgeLog(scrubber.getSnapshotIndex());
    }
    recordClusterUuid();
    scrubber.verifyNextChunk();
    divergenceCheck.advanceRound();
    node.getAcknowledgments().syncIfModified();
  }

  void createSnapshot() throws IOException {
    bytesAtSnapshot = log.getAppliedBytes();
    applyNanosAtSnapshot = log.getApplyNanos();
    node.createSnapshot();
  }

  private void recordClusterUuid() throws IOException {
    if (context.directory().getClusterUuid().isEmpty()) {
      context.directory().recordClusterUuid(context.queryState(ClusterView::getClusterUuid));
    }
  }

  /** Ratis commits nothing that the leader has not synced, yet its heartbeats continue. */
  private boolean isSyncStalled() {
    long currentIndex = node.getSyncedIndex();
    if (currentIndex != syncedIndex || currentIndex >= node.getLastIndex()) {
      syncedIndex = currentIndex;
      syncProgressNanos = System.nanoTime();
    }
    return System.nanoTime() - syncProgressNanos > SYNC_TIMEOUT_NANOS;
  }

  /** Returns whether the sample has changed. */
  private boolean refreshWitnesses() throws IOException {
    if (System.nanoTime() - witnessRefreshNanos < WITNESS_REFRESH_NANOS) {
      return false;
    }
    witnessRefreshNanos = System.nanoTime();
    List<String> previousAddresses = witnessAddresses;
    witnessAddresses = sampleWitnesses();
    return !witnessAddresses.equals(previousAddresses);
  }

  /** Ordering by a hash gives a stable sample that is spread over hosts and racks. */
  private List<String> sampleWitnesses() throws IOException {
    Map<UUID, String> addressesByHash = new TreeMap<>();
    for (String address : context.queryState(ClusterView::getStorageAddresses)) {
      addressesByHash.put(UUID.nameUUIDFromBytes(address.getBytes(UTF_8)), address);
    }
    return addressesByHash.values().stream().limit(WitnessCheck.MAX_WITNESS_COUNT).toList();
  }
}
