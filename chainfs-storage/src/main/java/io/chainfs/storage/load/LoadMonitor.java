package io.chainfs.storage.load;

import io.chainfs.protocol.message.HeartbeatResponse;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.chain.StreamService;
import io.chainfs.storage.chain.TrafficStatistics;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what the leader compares between nodes: loop delay, link round trips and disk latency.
 */
public final class LoadMonitor {
  private static final int SAMPLES_PER_HEARTBEAT = 5;

  /** A round of pings wakes both ends of each link, and so costs as much as several packets. */
  private static final int PACKETS_PER_SAMPLE = 16;

  private static final int PACKETS_PER_DELAY_SAMPLE = 4;

  private final EventLoop loop;
  private final ReplicaStore store;
  private final StreamService streams;
  private final LinkMonitor links;
  private final TrafficStatistics statistics;
  private final LoopDelayMeter loopDelay;

  private HeartbeatResponse instructions = HeartbeatResponse.getDefaultInstance();
  private EventLoop.@Nullable Timer sampleTimer;
  private long intervalStartNanos;
  private long packetCount;
  private boolean diskProbeRunning;

  public LoadMonitor(
      EventLoop loop,
      ReplicaStore store,
      StreamService streams,
      LinkMonitor links,
      TrafficStatistics statistics) {
    this.loop = loop;
    this.store = store;
    this.streams = streams;
    this.links = links;
    this.statistics = statistics;
    loopDelay = new LoopDelayMeter(loop, store.getStallHistory());
    intervalStartNanos = loop.nanoTime();
  }

  public void applyInstructions(HeartbeatResponse response) {
    instructions = response;
    scheduleSample();
    if (isSampling()) {
      // The timer follows the packet rate, so it adds few wake-ups to those of the traffic.
      loopDelay.start(
          Duration.ofMillis(response.getIntervalMillis()),
          Math.max(SAMPLES_PER_HEARTBEAT, packetCount / PACKETS_PER_DELAY_SAMPLE));
    } else {
      loopDelay.stop();
    }
  }

  /** Returns the load since the previous call. */
  public NodeLoad collectLoad() {
    long nowNanos = loop.nanoTime();

    NodeLoad.Builder load = NodeLoad.newBuilder();
    store.collectLoad(load);
    statistics.collectLoad(load);
    packetCount = load.getPacketCount();
    load.setStreamCount(streams.getStreamCount())
        .setIntervalMicros((nowNanos - intervalStartNanos) / 1000)
        .setQueueMicros(loopDelay.collectQueueNanos(nowNanos - intervalStartNanos) / 1000);
    load.addAllLinks(links.collectLinks());
    intervalStartNanos = nowNanos;
    return load.build();
  }

  public void close() {
    loopDelay.stop();
    if (sampleTimer != null) {
      sampleTimer.cancel();
    }
  }

  private boolean isSampling() {
    return streams.getStreamCount() > 0 || instructions.getRunProbes();
  }

  /** Returns the samples per heartbeat, which follow the traffic unless a fault is suspected. */
  private int computeSampleCount() {
    if (instructions.getRunProbes()
        || instructions.getProbePeersCount() > 0
        || links.hasFailures()) {
      return SAMPLES_PER_HEARTBEAT;
    }
    return isSampling()
        ? (int) Math.min(SAMPLES_PER_HEARTBEAT, 1 + packetCount / PACKETS_PER_SAMPLE)
        : 0;
  }

  private void scheduleSample() {
    int sampleCount = computeSampleCount();
    if (sampleTimer == null && sampleCount > 0) {
      int meanMillis = Math.max(10, instructions.getIntervalMillis() / sampleCount);
      // With a fixed interval, every sample could fall between a peer's periodic loopDelay.
      int delayMillis = meanMillis / 2 + loop.getRandom().nextInt(meanMillis);
      sampleTimer = loop.schedule(Duration.ofMillis(delayMillis), this::takeSample);
    }
  }

  private void takeSample() {
    sampleTimer = null;
    if (instructions.getRunProbes()) {
      probeDisk();
    }
    // Only round trips between nodes show a slow network interface, and fan-out causes none.
    links.sendPings(
        Stream.concat(
                instructions.getProbePeersList().stream(), streams.listBypassedPeers().stream())
            .toList());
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
