package io.chainfs.metadata.leader.repair;

import io.chainfs.config.Settings;
import io.chainfs.metadata.leader.LeaderSettings;
import io.chainfs.metadata.leader.runtime.JobRuntime;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReleaseQuarantineCommand;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.ReplicaView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.replica.Quarantine;
import io.chainfs.protocol.message.ReplicaReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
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
  private final ReplicaUpdateSender updateSender;
  private final long retentionMillis;
  private final Queue<Long> remainingStorageIds = new ArrayDeque<>();

  /** The last examined replica ID of the first remaining node. */
  private long cursor;

  QuarantineScanner(JobRuntime runtime, ReplicaUpdateSender updateSender, Settings settings) {
    this.runtime = runtime;
    this.updateSender = updateSender;
    view = runtime.getView();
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
            .thenCompose(loaded -> releaseReplicas(storageId, page)),
        () -> runtime.schedule(PAGE_DELAY, this::scanPage));
  }

  private boolean isNodeReplaced(long storageId) {
    return Objects.requireNonNull(view.getNode(storageId)).getReplaced();
  }

  private CompletableFuture<Void> releaseReplicas(long storageId, List<QuarantineRecord> page) {
    StateSummary summary = view.getSummary();
    ReleaseQuarantineCommand.Builder command =
        ReleaseQuarantineCommand.newBuilder().setStorageId(storageId);

    for (QuarantineRecord record : page) {
      ReplicaReport replica = record.getReplica();
      BlockRecord block = view.getBlock(replica.getBlockId());
      if (block != null
          && Quarantine.isAdoptable(block, storageId, replica, summary, this::isNodeReplaced)) {
        command.addAdoptedReplicaIds(replica.getReplicaId());
      } else if (summary.getElapsedMillis() - record.getStartMillis() >= retentionMillis
          && (block == null || !Blocks.getValidReplicas(block).isEmpty())) {
        command.addPurgedReplicaIds(replica.getReplicaId());
      }
    }
    if (command.getAdoptedReplicaIdsCount() + command.getPurgedReplicaIdsCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    logger.info(
        "Releasing quarantined replicas of storageId={}: adopted={} expired={}",
        storageId,
        command.getAdoptedReplicaIdsCount(),
        command.getPurgedReplicaIdsCount());
    return runtime
        .propose(Command.newBuilder().setReleaseQuarantine(command), RequestClass.BACKGROUND)
        .thenRun(
            () -> {
              runtime.countEvents(LeaderEvent.REPLICA_ADOPTED, command.getAdoptedReplicaIdsCount());
              runtime.countEvents(LeaderEvent.REPLICA_PURGED, command.getPurgedReplicaIdsCount());
              updateSender.scrubReplicas(storageId, command.getAdoptedReplicaIdsList());
            });
  }
}
