package io.chainfs.storage.node;

import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.replica.ReplicaStore;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Measures what the leader compares between nodes: pauses, link round trips and disk latency. */
final class LoadMonitor {
  private static final int SAMPLES_PER_HEARTBEAT = 5;

  private final EventLoop loop;
  private final ReplicaStore store;
  private final StreamService streams;
  private final LinkMonitor links;
  private final TrafficStatistics statistics;
  private final PauseMeter pauses;
  private final AtomicInteger streamCount = new AtomicInteger();
  private HeartbeatResponse instructions = HeartbeatResponse.getDefaultInstance();
  private EventLoop.@Nullable Timer sampleTimer;
  private long intervalStartNanos;
  private long packetCount;
  private boolean diskProbeRunning;

  LoadMonitor(
      EventLoop loop,
      ReplicaStore store,
      StreamService streams,
      LinkMonitor links,
      TrafficStatistics statistics,
      PauseMeter pauses,
      MeterRegistry meters) {
    this.loop = loop;
    this.store = store;
    this.streams = streams;
    this.links = links;
    this.statistics = statistics;
    this.pauses = pauses;
    intervalStartNanos = loop.nanoTime();
    meters.gauge("chainfs.storage.streams", streamCount);
  }

  void applyInstructions(HeartbeatResponse response) {
    instructions = response;
    scheduleSample();
    if (isSampling()) {
      // The timer runs no more often than packets arrive, so a nearly idle node rarely wakes up.
      pauses.start(
          Duration.ofMillis(response.getIntervalMillis()).toNanos()
              / Math.max(SAMPLES_PER_HEARTBEAT, packetCount));
    } else {
      pauses.stop();
    }
  }

  /** Returns the load since the previous call. */
  NodeLoad collectLoad() {
    long nowNanos = loop.nanoTime();
    streamCount.set(streams.getStreamCount());
    NodeLoad.Builder load = NodeLoad.newBuilder();
    store.collectLoad(load);
    statistics.collectLoad(load);
    packetCount = load.getPacketCount();
    load.setStreamCount(streams.getStreamCount())
        .setIntervalMicros((nowNanos - intervalStartNanos) / 1000)
        .setQueueMicros(pauses.collectQueueNanos(nowNanos - intervalStartNanos) / 1000)
        .setPauseMicros(pauses.collectPauseNanos() / 1000);
    load.addAllLinks(LinkMonitor.mergeLinks(links.collectLinks()));
    intervalStartNanos = nowNanos;
    return load.build();
  }

  void close() {
    pauses.stop();
    if (sampleTimer != null) {
      sampleTimer.cancel();
    }
  }

  private boolean isSampling() {
    return streams.getStreamCount() > 0 || instructions.getRunProbes();
  }

  private void scheduleSample() {
    if (sampleTimer == null
        && (isSampling() || links.hasFailures() || instructions.getProbePeersCount() > 0)) {
      int meanMillis = Math.max(10, instructions.getIntervalMillis() / SAMPLES_PER_HEARTBEAT);
      // With a fixed interval, every sample could fall between a peer's periodic pauses.
      int delayMillis = meanMillis / 2 + loop.getRandom().nextInt(meanMillis);
      sampleTimer = loop.schedule(Duration.ofMillis(delayMillis), this::takeSample);
    }
  }

  private void takeSample() {
    sampleTimer = null;
    if (instructions.getRunProbes()) {
      probeDisk();
    }
    links.sendPings(instructions.getProbePeersList());
    scheduleSample();
  }

  private void probeDisk() {
    if (!diskProbeRunning) {
      diskProbeRunning = true;
      store
          .recordWitnessedLogIndex(store.getWitnessedLogIndex(), store.getWitnessedLogTerm())
          .whenComplete((result, error) -> diskProbeRunning = false);
    }
  }
}
