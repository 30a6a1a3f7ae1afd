package io.chainfs.metadata.service.namespace;

import io.chainfs.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/** Bounds the ages of files below feature level 4, where the state does not record them. */
final class RetentionClock {
  private final EventLoop eventLoop;
  private final long startNanos;

  /** The earliest start of this leadership that any of its wall clock readings implies. */
  private long minStartTimeMillis;

  RetentionClock(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    startNanos = eventLoop.nanoTime();
    minStartTimeMillis = eventLoop.currentTimeMillis();
  }

  void recordEntryTime(long timeMillis) {
    minStartTimeMillis = Math.min(minStartTimeMillis, timeMillis - getLeadershipMillis());
  }

  /** Returns the least age of a file that an earlier leader has changed. */
  long getLeadershipMillis() {
    return TimeUnit.NANOSECONDS.toMillis(eventLoop.nanoTime() - startNanos);
  }

  /** Returns a time that overstates the age of no file that this leader has changed. */
  long getTimeMillis() {
    return minStartTimeMillis + getLeadershipMillis();
  }
}
