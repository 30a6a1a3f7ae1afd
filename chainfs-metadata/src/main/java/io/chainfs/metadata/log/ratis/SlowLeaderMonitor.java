package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.Tasks;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.leader.FollowerInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership if this member syncs far more slowly than its followers, or if its
 * management loop hangs. Unlike a stalled member, it keeps serving if it has no successor.
 */
public final class SlowLeaderMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLeaderMonitor.class);
  private static final long INTERVAL_MILLIS = 100;
  private static final long MANAGEMENT_TIMEOUT_MILLIS = 30_000;

  private final MemberContext context;
  private final RaftNode node;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("raft-leader-monitor", true));
  private SyncLagDetector syncLag = new SyncLagDetector();
  private CompletableFuture<Boolean> managementProbe = CompletableFuture.completedFuture(true);

  /** Counted in polls, so a pause of the process adds none. */
  private long managementWaitMillis;

  public SlowLeaderMonitor(MemberContext context, RaftNode node) {
    this.context = context;
    this.node = node;
    executor.scheduleWithFixedDelay(this::checkLeader, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void checkLeader() {
    try {
      if (!context.log().isLeader()) {
        resetMeasurements();
        return;
      }
      managementWaitMillis += INTERVAL_MILLIS;
      if (managementProbe.isDone()) {
        managementProbe = Tasks.submit(context.managementLoop(), () -> true);
        managementWaitMillis = 0;
      }
      List<FollowerInfo> followers = node.getResponsiveVoters();
      if (syncLag.recordPoll(
          node.getLastIndex(), node.getSyncedIndex(), getMajorityIndex(followers))) {
        transferLeadership(
            followers, "metadata.directory syncs far more slowly than on the followers");
      } else if (managementWaitMillis >= MANAGEMENT_TIMEOUT_MILLIS) {
        transferLeadership(
            followers, "the management loop has not responded for " + managementWaitMillis + " ms");
      }
    } catch (RuntimeException e) {
      LOG.debug("The Raft server is restarting or has stopped", e);
    }
  }

  /** Returns 0 if the majority needs this member, whose disk would then delay any leader. */
  private long getMajorityIndex(List<FollowerInfo> followers) {
    return followers.stream()
        .map(FollowerInfo::getMatchIndex)
        .sorted(Comparator.reverseOrder())
        .skip(node.getVoters().size() / 2)
        .findFirst()
        .orElse(0L);
  }

  private void transferLeadership(List<FollowerInfo> followers, String reason) {
    followers.stream()
        .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
        .ifPresent(
            successor -> {
              LOG.warn(
                  "Transferring the leadership to {}, because {}; check the disk",
                  successor.getPeer().getAddress(),
                  reason);
              resetMeasurements();
              node.transferLeadershipTo(successor);
            });
  }

  private void resetMeasurements() {
    syncLag = new SyncLagDetector();
    managementWaitMillis = 0;
  }
}
