package io.chainfs.storage.node;

import io.chainfs.protocol.Limits;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.Connection;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the memory of streams by pausing upstream connections. A connection that streams share is
 * paused only for the local disk, never for a downstream link, so pauses cannot form a cycle.
 */
final class Backpressure {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration REPORTING_PERIOD = Duration.ofSeconds(1);
  private static final long MAX_BULK_QUEUE_BYTES = 2 << 20;

  private final EventLoop loop;
  private final ReplicaStore store;
  private final long maxUnackedBytes;
  private final Map<Connection, ChainStream> pausedConnections = new LinkedHashMap<>();
  private long unackedBytes;
  private long lastPauseNanos;
  private boolean pollScheduled;

  Backpressure(EventLoop loop, ReplicaStore store, long maxUnackedBytes) {
    this.loop = loop;
    this.store = store;
    this.maxUnackedBytes = maxUnackedBytes;
    lastPauseNanos = loop.nanoTime() - REPORTING_PERIOD.toNanos();
  }

  /** Accounts for the low-latency streams that this node heads. */
  void addUnackedBytes(long byteCount) {
    unackedBytes += byteCount;
  }

  void applyAfterPacket(ChainStream stream) {
    if (isOverloaded(stream) && pausedConnections.put(stream.getUpstream(), stream) == null) {
      stream.getUpstream().setReadPaused(true);
      schedulePoll();
    }
  }

  /** Heads limit their own streams, so only a stuck peer lets a shared link grow this far. */
  boolean isLinkOverflowing(long queuedBytes) {
    return queuedBytes > 4 * maxUnackedBytes + Limits.MAX_FRAME_BYTES;
  }

  boolean wasRecentlyPaused() {
    return !pausedConnections.isEmpty()
        || loop.nanoTime() - lastPauseNanos < REPORTING_PERIOD.toNanos();
  }

  void resumeConnections() {
    for (var iterator = pausedConnections.values().iterator(); iterator.hasNext(); ) {
      ChainStream stream = iterator.next();
      if (stream.hasEnded() || !isOverloaded(stream)) {
        iterator.remove();
        stream.getUpstream().setReadPaused(false);
        lastPauseNanos = loop.nanoTime();
      }
    }
  }

  private boolean isOverloaded(ChainStream stream) {
    if (store.isSaturated(stream.wasLastPacketDirect())) {
      return true;
    }
    return stream.isBulk()
        ? stream.getDownstreamQueuedBytes() > MAX_BULK_QUEUE_BYTES
        : stream.isLowLatencyHead() && unackedBytes > maxUnackedBytes;
  }

  private void schedulePoll() {
    if (!pollScheduled && !pausedConnections.isEmpty()) {
      pollScheduled = true;
      loop.schedule(
          POLL_INTERVAL,
          () -> {
            pollScheduled = false;
            resumeConnections();
            schedulePoll();
          });
    }
  }
}
