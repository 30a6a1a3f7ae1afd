package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.log.LogPosition;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a follower takes to apply what its leader has committed, for one commit index
 * after another. The number of entries would say little, because their costs differ a thousandfold.
 * Thread-safe.
 */
final class ApplyBacklog {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The leader's term and commit index that are being timed. */
  private @Nullable LogPosition target;

  private long targetNanos;
  private boolean lastTargetTimely;

  synchronized void recordCommit(LogPosition commit, LogPosition applied, long nowNanos) {
    update(applied, nowNanos);
    if (target == null) {
      target = commit;
      targetNanos = nowNanos;
    }
  }

  /** Returns true until the member has first caught up. */
  synchronized boolean isPresent(LogPosition applied, long nowNanos) {
    update(applied, nowNanos);
    return !lastTargetTimely;
  }

  private void update(LogPosition applied, long nowNanos) {
    if (target == null) {
      return;
    }
    boolean timely = nowNanos - targetNanos < MAX_DELAY_NANOS;
    // A new leader learns the commit index only with the first entry of its term.
    if (applied.index() >= target.index() && applied.term() >= target.term()) {
      lastTargetTimely = timely;
      target = null;
    } else if (!timely) {
      lastTargetTimely = false;
    }
  }
}
