package io.chainfs.transport.chain;

import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the peer of one connection answers, and measures its round trips. It counts timer
 * ticks instead of elapsed time, so a pause of this process is not taken for the peer's silence. A
 * link that has been quiet for the timeout gets a ping, and is silent after half as long again.
 *
 * <p>A link with a short round trip and prompt acks is <em>fast</em>, and has a shorter timeout.
 * Each needless ping or silence uses a budget, without which the link is not fast.
 *
 * <p>A link that was idle before a send is <em>sparse</em> until it is idle again or has sent
 * several frames. Its first tick comes after the timeout, and its answer cancels that tick, because
 * ticks would otherwise cause most wake-ups of its loop.
 *
 * <p>While only pongs arrive, the streams wait for another member, and the pings back off. A silent
 * link ticks rarely. One stalled node would otherwise load all its neighbors, and so stall more
 * nodes. See journal/large-cluster-wake-ups.md.
 */
final class LinkLiveness {
  /** The connection that is watched. */
  interface Link {
    boolean isAwaitingAck();

    void writePing();

    void onLivenessChanged();

    void close();
  }

  private static final long MIN_TICK_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_TICK_NANOS = 4 * MIN_TICK_NANOS;
  private static final long BUSY_PING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long IDLE_PING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MIN_TIMEOUT_NANOS = 2 * MIN_TICK_NANOS;
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int ROUND_TRIP_FACTOR = 3;

  private static final long FAST_TICK_NANOS = Duration.ofMillis(2).toNanos();
  private static final long FAST_TIMEOUT_NANOS = 2 * FAST_TICK_NANOS;
  private static final long MAX_FAST_ROUND_TRIP_NANOS = FAST_TICK_NANOS / 2;

  private static final long MIN_SPARSE_IDLE_NANOS = MAX_TICK_NANOS;
  private static final int MAX_SPARSE_SEND_COUNT = 8;

  private static final int PONGS_BEFORE_BACKOFF = 3;
  private static final long MAX_BACKOFF_NANOS = ChainLink.MAX_PING_BACKOFF.toNanos();
  private static final long SILENT_TICK_NANOS = Duration.ofMillis(250).toNanos();

  // The budget refills in real time.
  private static final long BUDGET_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PING_COST_NANOS = BUDGET_NANOS / 10;
  private static final long SILENCE_COST_NANOS = BUDGET_NANOS / 2;

  /** Covers the TCP and TLS handshakes. */
  private static final long FIRST_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  /** After a partition, TCP's retransmission backoff would keep the link unusable for minutes. */
  private static final long CLOSE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final EventLoop loop;
  private final Link link;
  private final Runnable tickTask = this::runTick;
  private EventLoop.@Nullable Timer timer;
  private boolean ticking;
  private boolean stopped;
  private boolean answered;
  private boolean silent;

  /** Whether the timeout reflects the link's round trip. */
  private boolean calibrated;

  /** The sum of the ticks since the last frame, or since the start of the wait for one. */
  private long idleTickNanos;

  /** Changes only when a frame arrives, so that one rule judges a whole quiet period. */
  private boolean fast;

  /** On a fast link, the part of {@link #idleTickNanos} in which a stream has waited. */
  private long waitTickNanos;

  /** The further sends after which the link is no longer sparse, or 0 if it is not. */
  private int sparseSendCount;

  private long idleStartNanos;

  /** The pongs since the last other frame, or since the start of the ticks. */
  private int consecutivePongCount;

  private boolean backingOff;

  private boolean shortRoundTrip;
  private long refillEndNanos;

  private boolean pingPending;
  private long pingNanos;

  private long roundTripNanos;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private long totalRoundTripNanos;
  private int sampleCount;

  LinkLiveness(EventLoop loop, Link link) {
    this.loop = loop;
    this.link = link;
    refillEndNanos = loop.nanoTime();
  }

  /** Called after sending a frame that may need an answer. */
  void startWatching() {
    if (ticking || stopped) {
      sparseSendCount = Math.max(0, sparseSendCount - 1);
      return;
    }
    ticking = true;
    consecutivePongCount = 0;
    cancelTimer();
    long nowNanos = loop.nanoTime();
    if (calibrated && nowNanos - idleStartNanos >= MIN_SPARSE_IDLE_NANOS) {
      sparseSendCount = MAX_SPARSE_SEND_COUNT;
      // The skipped ticks count, because none of them could find a silence.
      idleTickNanos = fast ? FAST_TIMEOUT_NANOS : timeoutNanos;
      waitTickNanos = fast ? FAST_TIMEOUT_NANOS : 0;
      long delayNanos = fast ? FAST_TIMEOUT_NANOS + FAST_TICK_NANOS : timeoutNanos;
      timer = loop.schedule(Duration.ofNanos(delayNanos), tickTask);
    } else {
      idleTickNanos = 0;
      waitTickNanos = 0;
      scheduleTick();
    }
    // Only a pong shortens the timeout. This ping shares the write of the frame.
    if (!calibrated || (isSparse() && nowNanos - pingNanos >= IDLE_PING_NANOS)) {
      sendPing();
    }
  }

  /** Sends a ping unless one is unanswered. */
  void sendPing() {
    if (!pingPending) {
      pingPending = true;
      pingNanos = loop.nanoTime();
      link.writePing();
    }
    if (backingOff) {
      restartTicks();
    }
    startWatching();
  }

  void recordFrame() {
    if (waitTickNanos > FAST_TIMEOUT_NANOS) {
      long nowNanos = loop.nanoTime();
      refillEndNanos =
          nowNanos
              + Math.max(0, refillEndNanos - nowNanos)
              + (silent ? SILENCE_COST_NANOS : PING_COST_NANOS);
      updateMode(nowNanos);
    }
    idleTickNanos = 0;
    waitTickNanos = 0;
    boolean changed = silent || !answered;
    if (silent || backingOff) {
      silent = false;
      restartTicks();
    }
    if (changed) {
      answered = true;
      link.onLivenessChanged();
    }
  }

  /** Called after the streams have handled a frame. */
  void finishFrame(boolean pong) {
    consecutivePongCount = pong ? consecutivePongCount + 1 : 0;
    if (stopped || !ticking || pingPending) {
      return;
    }
    if (isSparse() && !link.isAwaitingAck()) {
      cancelTimer();
      stopTicking();
    } else if (consecutivePongCount > PONGS_BEFORE_BACKOFF) {
      int exponent = Math.min(consecutivePongCount - PONGS_BEFORE_BACKOFF, 6);
      long delayNanos =
          Math.max(timeoutNanos, Math.min(MAX_BACKOFF_NANOS, timeoutNanos << exponent));
      backingOff = true;
      idleTickNanos = timeoutNanos;
      cancelTimer();
      timer = loop.schedule(Duration.ofNanos(delayNanos), tickTask);
    }
  }

  void recordPong() {
    if (!pingPending) {
      return;
    }
    long nowNanos = loop.nanoTime();
    pingPending = false;

    long previousNanos = roundTripNanos;
    roundTripNanos = nowNanos - pingNanos;
    totalRoundTripNanos += roundTripNanos;
    sampleCount++;
    // A stall or a handshake delays one ping, so only two slow ones in a row lengthen the timeout.
    timeoutNanos =
        Math.max(
            Math.max(MIN_TIMEOUT_NANOS, timeoutNanos * 3 / 4),
            toTimeoutNanos(Math.min(previousNanos, roundTripNanos)));
    if (toTimeoutNanos(roundTripNanos) > timeoutNanos) {
      sendPing();
    }
    calibrated |= previousNanos > 0 || !pingPending;
    shortRoundTrip =
        previousNanos > 0 && Math.min(previousNanos, roundTripNanos) <= MAX_FAST_ROUND_TRIP_NANOS;
    updateMode(nowNanos);
  }

  private void updateMode(long nowNanos) {
    fast =
        shortRoundTrip
            && timeoutNanos == MIN_TIMEOUT_NANOS
            && refillEndNanos - nowNanos < BUDGET_NANOS;
  }

  void stop() {
    stopped = true;
    cancelTimer();
  }

  boolean isSilent() {
    return silent;
  }

  boolean isAnswering() {
    return answered && !silent && !stopped;
  }

  boolean isPingPending() {
    return pingPending;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the latency since the previous call. */
  LinkLatency.Builder collectLatency() {
    long meanNanos = totalRoundTripNanos / Math.max(1, sampleCount);
    long pendingNanos = pingPending ? loop.nanoTime() - pingNanos : 0;
    LinkLatency.Builder latency =
        LinkLatency.newBuilder()
            .setRoundTripMicros(Math.max(meanNanos, pendingNanos) / 1000)
            .setSampleCount(Math.max(sampleCount, pingPending ? 1 : 0));
    totalRoundTripNanos = 0;
    sampleCount = 0;
    return latency;
  }

  private void runTick() {
    backingOff = false;
    long idleNanos = idleTickNanos;
    idleTickNanos += getTickNanos();
    long waitNanos = waitTickNanos;
    waitTickNanos = fast && link.isAwaitingAck() ? waitNanos + FAST_TICK_NANOS : 0;
    boolean idle = idleNanos >= timeoutNanos;
    if (idle && !pingPending && !link.isAwaitingAck()) {
      stopTicking();
      return;
    }
    scheduleTick();
    if (!pingPending) {
      if (idle
          || waitTickNanos > FAST_TIMEOUT_NANOS
          || loop.nanoTime() - pingNanos >= BUSY_PING_NANOS) {
        sendPing();
      }
    } else if (idleNanos >= CLOSE_TIMEOUT_NANOS) {
      link.close();
    } else if (!silent
        && (waitNanos > FAST_TIMEOUT_NANOS
            || idleNanos >= (calibrated ? timeoutNanos * 3 / 2 : FIRST_TIMEOUT_NANOS))) {
      silent = true;
      link.onLivenessChanged();
    }
  }

  private boolean isSparse() {
    return sparseSendCount > 0;
  }

  private void restartTicks() {
    backingOff = false;
    idleTickNanos = 0;
    cancelTimer();
    if (!stopped) {
      scheduleTick();
    }
  }

  private void stopTicking() {
    ticking = false;
    sparseSendCount = 0;
    idleStartNanos = loop.nanoTime();
    timer = loop.schedule(Duration.ofNanos(IDLE_PING_NANOS), this::sendPing);
  }

  private static long toTimeoutNanos(long sampleNanos) {
    return Math.min(MAX_TIMEOUT_NANOS, ROUND_TRIP_FACTOR * sampleNanos);
  }

  private long getTickNanos() {
    if (silent) {
      return SILENT_TICK_NANOS;
    }
    if (fast) {
      return FAST_TICK_NANOS;
    }
    return isSparse()
        ? timeoutNanos / 2
        : Math.min(MAX_TICK_NANOS, timeoutNanos / MIN_TIMEOUT_NANOS * MIN_TICK_NANOS);
  }

  /** Ticks fall on multiples of their interval, so all links of a loop share one wake-up. */
  private void scheduleTick() {
    long tickNanos = getTickNanos();
    long delayNanos = tickNanos * 3 / 2 - Math.floorMod(loop.nanoTime() + tickNanos / 2, tickNanos);
    timer = loop.schedule(Duration.ofNanos(delayNanos), tickTask);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
