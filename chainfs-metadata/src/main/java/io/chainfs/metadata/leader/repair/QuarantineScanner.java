package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.call.NodeClient;
import io.chainfs.metadata.leader.node.NodeStatus;
import io.chainfs.metadata.leader.node.NodeStatusTable;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderSettings;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.protocol.message.ReplicaReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cycles through the quarantine, adopts the replicas that blocks need and purges expired ones. */
final class QuarantineScanner {
  private static final Logger logger = LoggerFactory.getLogger(QuarantineScanner.class);
  private static final int PAGE_SIZE = 250;
  private static final Duration PAGE_DELAY = Duration.ofMillis(50);
  private static final Duration PASS_DELAY = Duration.ofSeconds(1);

  private final JobRuntime runtime;
  private final ReplicaView view;
  private final NodeStatusTable nodes;
  private final ReplicaAdopter adopter;
  private final PurgeFilter purgeFilter;
  private final long retentionMillis;
  private final Queue<Long> remainingStorageIds = new ArrayDeque<>();

  /** The last examined replica ID of the first remaining node. */
  private long cursor;

  private CompletableFuture<Void> expiry = CompletableFuture.completedFuture(null);

  QuarantineScanner(
      JobRuntime runtime,
      NodeStatusTable nodes,
      NodeClient nodeClient,
      ReplicaUpdateSender updateSender,
      Settings settings) {
    this.runtime = runtime;
    this.nodes = nodes;
    view = runtime.getView();
    adopter = new ReplicaAdopter(runtime, nodes, nodeClient, updateSender);
    purgeFilter = new PurgeFilter(view, nodes, nodeClient);
    retentionMillis = settings.get(LeaderSettings.QUARANTINE_RETENTION).toMillis();
  }

  void start() {
    view.getNodes().stream()
        .filter(node -> node.getQuarantinedReplicaCount() > 0)
        .forEach(node -> remainingStorageIds.add(node.getStorageId()));
    runtime.schedule(PASS_DELAY, this::scanPage);
  }

  private void scanPage() {
    if (remainingStorageIds.isEmpty()) {
      start();
      return;
    }
    long storageId = remainingStorageIds.element();
    List<QuarantineRecord> page = view.listQuarantine(storageId, cursor, PAGE_SIZE);
    if (page.size() < PAGE_SIZE) {
      remainingStorageIds.remove();
      cursor = 0;
    } else {
      cursor = page.get(PAGE_SIZE - 1).getReplica().getReplicaId();
    }
    runtime.runAfter(
        runtime
            .loadBlocks(page.stream().map(record -> record.getReplica().getBlockId()).toList())
            .thenCompose(loaded -> adoptReplicas(storageId, page))
            .thenRun(() -> startExpiry(storageId, page)),
        () -> runtime.schedule(PAGE_DELAY, this::scanPage));
  }

  private CompletableFuture<Void> adoptReplicas(long storageId, List<QuarantineRecord> page) {
    NodeStatus node = nodes.findNode(storageId);
    return node == null
        ? CompletableFuture.completedFuture(null)
        : adopter.adoptReplicas(node, page.stream().map(QuarantineRecord::getReplica).toList());
  }

  /** Its reads are long, so the adoption does not wait. A skipped page waits for the next pass. */
  private void startExpiry(long storageId, List<QuarantineRecord> page) {
    if (expiry.isDone()) {
      expiry = expireReplicas(storageId, page);
    }
  }

  private boolean isExpired(QuarantineRecord record) {
    BlockRecord block = view.getBlock(record.getReplica().getBlockId());
    return Quarantine.getRemainingMillis(record, block, view.getSummary(), retentionMillis) == 0;
  }

  private CompletableFuture<Void> expireReplicas(long storageId, List<QuarantineRecord> page) {
    List<QuarantineRecord> expired = page.stream().filter(this::isExpired).toList();
    return purgeFilter
        .selectBlockIds(expired.stream().map(record -> record.getReplica().getBlockId()).toList())
        .thenCompose(
            blockIds ->
                purgeReplicas(
                    storageId,
                    expired.stream()
                        .filter(this::isExpired)
                        .map(QuarantineRecord::getReplica)
                        .filter(replica -> blockIds.contains(replica.getBlockId()))
                        .map(ReplicaReport::getReplicaId)
                        .toList()));
  }

  private CompletableFuture<Void> purgeReplicas(long storageId, List<Long> replicaIds) {
    if (replicaIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    logger.info("Purging {} expired replicas of storageId={}", replicaIds.size(), storageId);
    ReleaseQuarantineCommand.Builder command =
        ReleaseQuarantineCommand.newBuilder()
            .setStorageId(storageId)
            .addAllPurgedReplicaIds(replicaIds);
    return runtime
        .propose(Command.newBuilder().setReleaseQuarantine(command), RequestClass.BACKGROUND)
        .thenRun(() -> runtime.countEvents(LeaderEvent.REPLICA_PURGED, replicaIds.size()));
  }
}
