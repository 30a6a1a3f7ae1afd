package io.chainfs.storage.load;

import io.chainfs.protocol.message.Stall;
import io.chainfs.storage.stall.StallHistory;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Measures how long events wait for the event loop, from the lateness of a periodic timer. */
final class LoopDelayMeter {
  /** The timer misses up to this much of each delay. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(4);

  /** On a saturated host every tick is late, and more ticks would lengthen the delays. */
  private static final int MAX_TICKS_PER_HEARTBEAT = 64;

  private final EventLoop loop;
  private final StallHistory stalls;
  private EventLoop.@Nullable Timer timer;
  private Duration interval = MIN_INTERVAL;
  private long minIntervalNanos = MIN_INTERVAL.toNanos();
  private long nextIntervalNanos = Long.MAX_VALUE;
  private long dueNanos;
  private double squaredDelayNanos;

  LoopDelayMeter(EventLoop loop, StallHistory stalls) {
    this.stalls = stalls;
    this.loop = loop;
  }

  /** Starts the timer or changes its interval. */
  void start(Duration heartbeatInterval, long ticksPerHeartbeat) {
    long heartbeatNanos = heartbeatInterval.toNanos();
    minIntervalNanos = Math.max(MIN_INTERVAL.toNanos(), heartbeatNanos / MAX_TICKS_PER_HEARTBEAT);
    interval = Duration.ofNanos(Math.max(minIntervalNanos, heartbeatNanos / ticksPerHeartbeat));
    if (timer == null) {
      scheduleTimer();
    }
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Returns the mean wait of an event that arrived at a random time since the previous call. */
  long collectQueueNanos(long intervalNanos) {
    recordDelay();
    long meanNanos = (long) (squaredDelayNanos / 2 / Math.max(1, intervalNanos));
    squaredDelayNanos = 0;
    return meanNanos;
  }

  private void scheduleTimer() {
    recordDelay();
    long intervalNanos = Math.min(nextIntervalNanos, interval.toNanos());
    nextIntervalNanos = 2 * intervalNanos;
    dueNanos = loop.nanoTime() + intervalNanos;
    timer = loop.schedule(Duration.ofNanos(intervalNanos), this::scheduleTimer);
  }

  private void recordDelay() {
    long nowNanos = loop.nanoTime();
    if (timer != null && nowNanos - dueNanos > 0) {
      squaredDelayNanos += Math.pow((double) (nowNanos - dueNanos), 2);
      if (nowNanos - dueNanos > minIntervalNanos) {
        // A long interval would miss most of the next delay too.
        nextIntervalNanos = minIntervalNanos;
      }
      stalls.recordStall(Stall.Cause.PAUSE, 0, dueNanos, nowNanos);
      dueNanos = nowNanos;
    }
  }
}
