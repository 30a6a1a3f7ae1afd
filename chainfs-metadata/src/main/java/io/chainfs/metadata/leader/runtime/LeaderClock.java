package io.chainfs.metadata.leader.runtime;

import io.chainfs.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a leader has been running. It stands still while the serving loop is paused,
 * so a pause expires no lease and no heartbeat deadline. Any thread may read it.
 */
final class LeaderClock {
  private static final long MAX_TICK_NANOS = 2 * JobRuntime.TICK_INTERVAL.toNanos();

  private record Tick(long nanoTime, long activeNanos) {
    long getActiveNanos(long nowNanos) {
      return activeNanos + Math.min(nowNanos - nanoTime, MAX_TICK_NANOS);
    }
  }

  private final EventLoop loop;
  private volatile Tick lastTick;
  private volatile boolean stopped;

  LeaderClock(EventLoop loop) {
    this.loop = loop;
    lastTick = new Tick(loop.nanoTime(), 0);
  }

  long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(lastTick.getActiveNanos(loop.nanoTime()));
  }

  void recordTick() {
    long nowNanos = loop.nanoTime();
    Tick previous = lastTick;
    lastTick = new Tick(nowNanos, previous.getActiveNanos(nowNanos));
  }

  /** Marks the end of the leadership. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }
}
