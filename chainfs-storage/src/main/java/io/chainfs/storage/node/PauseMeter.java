package io.chainfs.storage.node;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Measures the time in which the event loop did not run, as the lateness of a periodic timer. */
final class PauseMeter {
  /** The timer misses up to this much of each pause. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(4);

  /** Shorter timer delays are scheduling noise. */
  private static final Duration MIN_PAUSE = Duration.ofMillis(5);

  private static final Duration PEAK_RETENTION = Duration.ofSeconds(2);

  private final EventLoop loop;
  private EventLoop.@Nullable Timer timer;
  private Duration interval = MIN_INTERVAL;
  private long dueNanos;
  private long pauseNanos;
  private double squaredPauseNanos;
  private long peakPauseNanos;
  private long peakEndNanos;

  PauseMeter(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts the timer or changes its interval. */
  void start(long intervalNanos) {
    interval = Duration.ofNanos(Math.max(MIN_INTERVAL.toNanos(), intervalNanos));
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

  /** Returns the pause time since the previous call. */
  long collectPauseNanos() {
    recordPause();
    long totalNanos = pauseNanos;
    pauseNanos = 0;
    return totalNanos;
  }

  /** Returns the mean wait of an event that arrived at a random time since the previous call. */
  long collectQueueNanos(long intervalNanos) {
    long meanNanos = (long) (squaredPauseNanos / 2 / Math.max(1, intervalNanos));
    squaredPauseNanos = 0;
    return meanNanos;
  }

  /** Returns the longest pause, which is forgotten {@link #PEAK_RETENTION} after its end. */
  int getRecentPauseMillis() {
    recordPause();
    return (int) Duration.ofNanos(peakPauseNanos).toMillis();
  }

  private void scheduleTimer() {
    recordPause();
    dueNanos = loop.nanoTime() + interval.toNanos();
    timer = loop.schedule(interval, this::scheduleTimer);
  }

  private void recordPause() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - peakEndNanos > PEAK_RETENTION.toNanos()) {
      peakPauseNanos = 0;
    }
    if (timer != null && nowNanos - dueNanos >= MIN_PAUSE.toNanos()) {
      pauseNanos += nowNanos - dueNanos;
      squaredPauseNanos += Math.pow((double) (nowNanos - dueNanos), 2);
      if (nowNanos - dueNanos > peakPauseNanos) {
        peakPauseNanos = nowNanos - dueNanos;
        peakEndNanos = nowNanos;
      }
      dueNanos = nowNanos;
    }
  }
}
