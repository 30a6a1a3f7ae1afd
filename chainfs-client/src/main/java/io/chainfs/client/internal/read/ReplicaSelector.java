package io.chainfs.client.internal.read;

import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Orders replicas, and derives hedge delays from the latencies that one client has observed. */
final class ReplicaSelector {
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(10);
  private static final int MAX_SUSPECT_COUNT = 64;
  private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(30).toNanos();
  private static final int HEDGE_LATENCY_FACTOR = 4;
  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  private final EventLoop loop;
  private final Map<Long, Long> suspicionNanosByStorageId = new LinkedHashMap<>();
  private long smallReadLatencyNanos = Duration.ofMillis(25).toNanos();
  private long bulkReadLatencyNanos = Duration.ofMillis(60).toNanos();
  private int rotationSeed = -1;

  ReplicaSelector(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the replicas in metadata's order, with suspects last. */
  List<ReplicaLocation> orderReplicas(LocatedBlock block) {
    return rotateHealthyReplicas(block, 0);
  }

  /**
   * Spreads stripes and clients over the healthy replicas. One client's choice is stable, so that a
   * repeated read finds the node's page cache filled.
   */
  List<ReplicaLocation> orderReplicas(LocatedBlock block, long stripeIndex) {
    if (rotationSeed < 0) {
      rotationSeed = loop.getRandom().nextInt(Integer.MAX_VALUE);
    }
    return rotateHealthyReplicas(block, rotationSeed + block.getBlockId() + stripeIndex);
  }

  void addSuspect(ReplicaLocation replica) {
    removeSuspect(replica);
    suspicionNanosByStorageId.put(replica.getStorageId(), loop.nanoTime());
    if (suspicionNanosByStorageId.size() > MAX_SUSPECT_COUNT) {
      suspicionNanosByStorageId.remove(suspicionNanosByStorageId.keySet().iterator().next());
    }
  }

  void removeSuspect(ReplicaLocation replica) {
    suspicionNanosByStorageId.remove(replica.getStorageId());
  }

  /** Only the first answer to a read counts, so that a slow node does not delay its own hedge. */
  void recordLatency(TrafficClass trafficClass, long latencyNanos) {
    if (trafficClass == TrafficClass.BULK) {
      bulkReadLatencyNanos += (latencyNanos - bulkReadLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
    } else {
      smallReadLatencyNanos += (latencyNanos - smallReadLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
    }
  }

  Duration getHedgeDelay(TrafficClass trafficClass) {
    long latencyNanos =
        trafficClass == TrafficClass.BULK ? bulkReadLatencyNanos : smallReadLatencyNanos;
    return Duration.ofNanos(Math.max(MIN_HEDGE_DELAY_NANOS, HEDGE_LATENCY_FACTOR * latencyNanos));
  }

  private List<ReplicaLocation> rotateHealthyReplicas(LocatedBlock block, long distance) {
    List<ReplicaLocation> ordered = new ArrayList<>();
    List<ReplicaLocation> suspects = new ArrayList<>();
    for (ReplicaLocation replica : block.getReplicasList()) {
      boolean degraded = block.getDegradedReplicaIdsList().contains(replica.getReplicaId());
      (degraded || isSuspect(replica) ? suspects : ordered).add(replica);
    }
    Collections.rotate(ordered, (int) distance);
    ordered.addAll(suspects);
    return ordered;
  }

  private boolean isSuspect(ReplicaLocation replica) {
    Long suspicionNanos = suspicionNanosByStorageId.get(replica.getStorageId());
    return suspicionNanos != null && loop.nanoTime() - suspicionNanos < SUSPICION_PERIOD.toNanos();
  }
}
