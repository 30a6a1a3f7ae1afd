package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.Tasks;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership if this member syncs far more slowly than its followers, if its
 * management loop hangs, if a majority cannot connect to it, or if it was elected with an apply
 * backlog that a follower lacks. Unlike a stalled member, it keeps serving if it has no successor.
 */
public final class SlowLeaderMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLeaderMonitor.class);
  private static final long INTERVAL_MILLIS = 100;
  private static final long MANAGEMENT_TIMEOUT_MILLIS = 30_000;

  /** How long a follower must have been able to serve before a new leader gives way to it. */
  private static final long BACKLOG_TIMEOUT_MILLIS = 1000;

  private final MemberContext context;
  private final RaftNode node;
  private final LeaderProbe raftPortProbe;
  private final LeaderProbe clientPortProbe;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("raft-leader-monitor", true));
  private SyncLagDetector syncLag = new SyncLagDetector();
  private CompletableFuture<Boolean> managementProbe = CompletableFuture.completedFuture(true);

  /** Counted in polls, so a pause of the process adds none. */
  private long managementWaitMillis;

  private long backlogWaitMillis;

  public SlowLeaderMonitor(MemberContext context, RaftNode node) {
    this.context = context;
    this.node = node;
    raftPortProbe = new LeaderProbe(context, node, /* clientPort= */ false);
    clientPortProbe = new LeaderProbe(context, node, /* clientPort= */ true);
    executor.scheduleWithFixedDelay(this::checkLeader, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void checkLeader() {
    try {
      probeLeader();
      checkBacklog();
      if (!context.log().isLeader()) {
        resetMeasurements();
        return;
      }
      managementWaitMillis += INTERVAL_MILLIS;
      if (managementProbe.isDone()) {
        managementProbe = Tasks.submit(context.managementLoop(), () -> true);
        managementWaitMillis = 0;
      }
      List<FollowerAppender> followers = node.getResponsiveVoters();
      List<FollowerAppender> disconnectedFollowers =
          followers.stream().filter(FollowerAppender::isLeaderUnreachable).toList();
      if (disconnectedFollowers.size() > node.getVoters().size() / 2) {
        transferLeadership(
            disconnectedFollowers,
            "a majority cannot connect to this member; check its firewall and its limit of open files");
      } else if (syncLag.recordPoll(
          node.getLastIndex(), node.getSyncedIndex(), getMajorityIndex(followers))) {
        transferLeadership(
            followers,
            "metadata.directory syncs far more slowly than on the followers; check the disk");
      } else if (managementWaitMillis >= MANAGEMENT_TIMEOUT_MILLIS) {
        transferLeadership(
            followers,
            "the management loop has not responded for "
                + managementWaitMillis
                + " ms; check the disk");
      }
    } catch (RuntimeException e) {
      LOG.debug("The Raft server is restarting or has stopped", e);
    }
  }

  private void probeLeader() {
    long term = node.getTerm();
    boolean raftPortUnreachable = raftPortProbe.advanceRound(term);
    boolean clientPortUnreachable = clientPortProbe.advanceRound(term);
    node.setUnreachableLeaderTerm(raftPortUnreachable || clientPortUnreachable ? term : -1);
  }

  /** Votes ignore the applied index, so that a backlog never prevents an election. */
  private void checkBacklog() {
    FollowerAppender successor = findCurrentFollower();
    backlogWaitMillis = successor == null ? 0 : backlogWaitMillis + INTERVAL_MILLIS;
    if (successor != null && backlogWaitMillis > BACKLOG_TIMEOUT_MILLIS) {
      backlogWaitMillis = 0;
      LOG.warn(
          "Transferring the leadership to {}, because it has appliedIndex={} and this member only appliedIndex={}",
          successor.getAddress(),
          successor.getAppliedIndex(),
          context.log().getAppliedPosition().index());
      try {
        node.requestElection(successor);
      } catch (IOException e) {
        LOG.warn("Leadership transfer failed: {}", e.getMessage());
      }
    }
  }

  /**
   * Returns a follower that has applied the first entry of this leader's term before it, or null.
   */
  private @Nullable FollowerAppender findCurrentFollower() {
    if (!node.isRaftLeader()
        || context.log().getAppliedTerm() >= node.getTerm()
        || node.getElectionControl().isConfigurationChanging()) {
      return null;
    }
    long lastIndex = node.getLastIndex();
    return node.getResponsiveVoters().stream()
        .filter(voter -> voter.getMatchIndex() == lastIndex && voter.getAppliedIndex() == lastIndex)
        .findFirst()
        .orElse(null);
  }

  /** Returns 0 if the majority needs this member, whose disk would then delay any leader. */
  private long getMajorityIndex(List<FollowerAppender> followers) {
    return followers.stream()
        .map(FollowerAppender::getMatchIndex)
        .sorted(Comparator.reverseOrder())
        .skip(node.getVoters().size() / 2)
        .findFirst()
        .orElse(0L);
  }

  private void transferLeadership(List<FollowerAppender> followers, String reason) {
    followers.stream()
        .filter(follower -> !follower.hasApplyBacklog())
        .max(Comparator.comparingLong(FollowerAppender::getMatchIndex))
        .ifPresent(
            successor -> {
              LOG.warn(
                  "Transferring the leadership to {}, because {}", successor.getAddress(), reason);
              resetMeasurements();
              node.transferLeadershipTo(successor);
            });
  }

  private void resetMeasurements() {
    syncLag = new SyncLagDetector();
    managementWaitMillis = 0;
  }
}
