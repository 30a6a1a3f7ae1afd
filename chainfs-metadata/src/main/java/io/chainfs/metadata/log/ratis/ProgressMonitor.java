package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.Tasks;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the {@link VoteGate} that the member syncs its log, applies entries and runs its event
 * loop. A stall shows as the absence of these reports, so it is detected even if it blocks this
 * thread too.
 */
public final class ProgressMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressMonitor.class);
  private static final long INTERVAL_MILLIS = 100;

  private static final class IndexProgress {
    private long lastIndex;
    private long lastStepCount;
    private long progressNanos = System.nanoTime();

    /**
     * Returns the time since {@code index} or {@code stepCount} last changed, or the former was at
     * {@code targetIndex}.
     */
    long measureStallNanos(long index, long targetIndex, long stepCount) {
      if (index != lastIndex || index >= targetIndex || stepCount != lastStepCount) {
        lastIndex = index;
        lastStepCount = stepCount;
        progressNanos = System.nanoTime();
      }
      return System.nanoTime() - progressNanos;
    }
  }

  private final MemberContext context;
  private final RaftNode node;
  private final IndexProgress syncProgress = new IndexProgress();
  private final IndexProgress applyProgress = new IndexProgress();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("raft-progress", true));

  public ProgressMonitor(MemberContext context, RaftNode node) {
    this.context = context;
    this.node = node;
    executor.scheduleWithFixedDelay(
        this::reportProgress, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void reportProgress() {
    try {
      Tasks.runAndWait(context.serviceLoop(), () -> {});
      long syncedIndex =
          Math.max(node.getSyncedIndex(), node.getSnapshots().getLatest().getIndex());
      long stallNanos =
          Math.max(
              syncProgress.measureStallNanos(
                  syncedIndex,
                  node.getLastIndex(),
                  node.getDirectorySyncer().getSegmentStepCount()),
              applyProgress.measureStallNanos(
                  context.log().getAppliedPosition().index(), node.getCommittedIndex(), 0));
      node.getGate().recordProgress(System.nanoTime() - stallNanos);
    } catch (IOException | RuntimeException e) {
      LOG.debug("The Raft server is restarting or has stopped", e);
    }
  }
}
