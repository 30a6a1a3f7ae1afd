package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** One call to a node's probe loop, which carries no data. */
final class Probe {
  /** The silence of a probe that has failed. */
  static final long TIMEOUT_NANOS = LivenessMonitor.PROBE_TIMEOUT.toNanos();

  private final EventLoop loop;
  private final long startNanos;
  private final List<Runnable> endListeners = new ArrayList<>();
  private long endNanos;
  private boolean ended;
  private boolean answered;

  Probe(EventLoop loop) {
    this.loop = loop;
    startNanos = loop.nanoTime();
  }

  void finishCall(boolean success) {
    endNanos = loop.nanoTime();
    ended = true;
    answered = success;
    endListeners.forEach(Runnable::run);
    endListeners.clear();
  }

  /** Has no effect on a probe that has ended. */
  void addEndListener(Runnable listener) {
    if (!ended) {
      endListeners.add(listener);
    }
  }

  /** Unlike {@link #addEndListener}, runs the listener at once if the probe has ended. */
  void whenEnded(Runnable listener) {
    if (ended) {
      listener.run();
    } else {
      endListeners.add(listener);
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean isAnswered() {
    return answered;
  }

  boolean isCurrent(long maxAgeNanos) {
    return !ended || loop.nanoTime() - endNanos <= maxAgeNanos;
  }

  /** Returns 0 without an answer. */
  long getResponseNanos() {
    return answered ? endNanos - startNanos : 0;
  }

  /** Counts from the probe's start, so an earlier suspicion shortens the wait of a later one. */
  long getSilenceNanos() {
    return ended ? TIMEOUT_NANOS : loop.nanoTime() - startNanos;
  }
}
