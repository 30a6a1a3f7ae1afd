package io.chainfs.metadata.service.namespace;

import io.chainfs.transport.EventLoop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Bounds the ages of files below feature level 4, where the state does not record them. */
final class RetentionClock {
  private final EventLoop eventLoop;
  private final long startNanos;

  /**
   * By {@link #getLeadershipMillis}: the earliest start of this leadership that the time of that or
   * a later entry implies. The values ascend.
   */
  private final NavigableMap<Long, Long> minStartTimesMillis = new TreeMap<>();

  RetentionClock(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    startNanos = eventLoop.nanoTime();
  }

  void recordEntryTime(long timeMillis) {
    long leadershipMillis = getLeadershipMillis();
    long startTimeMillis = timeMillis - leadershipMillis;
    while (!minStartTimesMillis.isEmpty()
        && minStartTimesMillis.lastEntry().getValue() >= startTimeMillis) {
      minStartTimesMillis.pollLastEntry();
    }
    minStartTimesMillis.putIfAbsent(leadershipMillis, startTimeMillis);
  }

  /** Returns the least age of a file that an earlier leader has changed. */
  long getLeadershipMillis() {
    return TimeUnit.NANOSECONDS.toMillis(eventLoop.nanoTime() - startNanos);
  }

  /** Returns a time that overstates the age of no file changed within {@code maxAgeMillis}. */
  long getTimeMillis(long maxAgeMillis) {
    long leadershipMillis = getLeadershipMillis();
    long timeMillis = eventLoop.currentTimeMillis();
    Map.Entry<Long, Long> minStartTime =
        minStartTimesMillis.ceilingEntry(leadershipMillis - maxAgeMillis);
    return minStartTime == null
        ? timeMillis
        : Math.min(timeMillis, minStartTime.getValue() + leadershipMillis);
  }
}
