package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.EarlySuspicion;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a writer's early suspicion with probes. A stopped node stays silent while its peers
 * answer; overload delays the answers of all. See journal/early-suspicion.md.
 */
public final class SuspicionProber {
  private static final long MAX_WAIT_MICROS = 1_000_000;
  private static final int WAIT_PER_PROBE_TIMEOUT = 4;

  /** A suspect must be silent for this many times as long as its peers took to answer. */
  private static final int PEER_FACTOR = 4;

  /** Cold nodes on saturated cores were silent for up to this many mean waits for their loops. */
  private static final int LOOP_DELAY_FACTOR = 100;

  /** No flush waits for a bulk stream, and its change copies much. */
  private static final long BULK_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Below the time after which a writer closes a silent link. */
  private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /** The probes of one request. */
  private final class Check {
    final CompletableFuture<Optional<AllocatePipelineRequest>> result = new CompletableFuture<>();
    final Map<Long, Probe> probesByStorageId = new LinkedHashMap<>();

    /** The latest answered repetition of a peer's probe, and the peers with a running one. */
    final Map<Long, Probe> repeatedProbes = new HashMap<>();

    final Set<Long> repeatingIds = new HashSet<>();
    final AllocatePipelineRequest request;

    /** Null after the final timeout, which needs the longest silence. */
    final @Nullable ChangeCost cost;

    /** A change takes several syncs, so it cannot shorten a pause below the peers' fastest one. */
    final long syncNanos;

    Check(AllocatePipelineRequest request, List<Node> peers, @Nullable ChangeCost cost) {
      syncNanos =
          1000
              * peers.stream()
                  .mapToLong(node -> node.getLoad().getSyncLatencyMicros())
                  .min()
                  .orElse(0);
      this.request = request;
      this.cost = cost;
    }

    void evaluateProbes() {
      if (result.isDone()) {
        return;
      }
      List<Long> silentIds =
          probesByStorageId.keySet().stream().filter(id -> !getProbe(id).isAnswered()).toList();
      if (Collections.disjoint(silentIds, request.getEarly().getStorageIdsList())) {
        result.complete(declineRequest());
        return;
      }
      if (silentIds.size() == 1) {
        repeatStartupProbes();
      }
      long silenceNanos =
          silentIds.stream().mapToLong(id -> getProbe(id).getSilenceNanos()).min().orElseThrow();
      long requiredNanos = computeTimeoutNanos(silentIds);
      long timeoutNanos = Math.min(Probe.TIMEOUT_NANOS, requiredNanos);
      if (silenceNanos < timeoutNanos) {
        runtime.schedule(Duration.ofNanos(timeoutNanos - silenceNanos), this::evaluateProbes);
      } else if (silentIds.size() >= Limits.REPLICA_COUNT || requiredNanos > timeoutNanos) {
        // The leader itself may be cut off, or the peers are too slow for a comparison.
        result.complete(declineRequest());
      } else {
        result.complete(Optional.of(replaceSuspects(request, silentIds, silenceNanos)));
      }
    }

    /**
     * A new leader is busy with connections, so a slow answer then says nothing about the nodes.
     * While a second node is silent, its answer may only be slower still.
     */
    private void repeatStartupProbes() {
      probesByStorageId.forEach(
          (storageId, first) -> {
            Probe latest = repeatedProbes.getOrDefault(storageId, first);
            Node node = registry.findNode(storageId);
            if (node != null && probes.isSlowStartupProbe(latest) && repeatingIds.add(storageId)) {
              Probe probe = probes.getLaterProbe(node, latest);
              // The list of silent nodes stays valid until the caller has returned.
              probe.whenEnded(
                  () -> runtime.schedule(Duration.ZERO, () -> finishRepetition(storageId, probe)));
            }
          });
    }

    private void finishRepetition(long storageId, Probe probe) {
      if (probe.isAnswered()) {
        repeatingIds.remove(storageId);
        repeatedProbes.put(storageId, probe);
        evaluateProbes();
      }
    }

    private long computeTimeoutNanos(List<Long> silentIds) {
      long peerNanos = getPeerResponseNanos();
      long minNanos = ChangeCost.MAX_NANOS;
      if (cost != null && silentIds.size() < Limits.REPLICA_COUNT) {
        long noiseNanos =
            Math.max(
                Math.max(syncNanos, getWaitNanos(request) / WAIT_PER_PROBE_TIMEOUT),
                PEER_FACTOR * probes.getTypicalPeakNanos());
        long copyNanos =
            cost.estimateForSuspects(
                replaceSuspects(request, silentIds, 0).getSuspectStorageIdsList(), silentIds);
        // A second silent node may be a sign of overload.
        minNanos = Math.min(minNanos, Math.max(silentIds.size() * noiseNanos, copyNanos));
      }
      return Math.max(Math.max(floorNanos, minNanos), PEER_FACTOR * peerNanos);
    }

    /** Returns the second longest response time, because overload delays more than one peer. */
    private long getPeerResponseNanos() {
      long[] responseNanos =
          probesByStorageId.keySet().stream()
              .map(id -> repeatedProbes.getOrDefault(id, getProbe(id)))
              .filter(Probe::isAnswered)
              .mapToLong(Probe::getResponseNanos)
              .sorted()
              .toArray();
      return responseNanos.length == 0 ? 0 : responseNanos[Math.max(0, responseNanos.length - 2)];
    }

    private Probe getProbe(long storageId) {
      return Objects.requireNonNull(probesByStorageId.get(storageId));
    }
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final SharedProbes probes;

  /** No shorter delay counts against a node. */
  private final long floorNanos;

  public SuspicionProber(
      LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness, Duration floor) {
    floorNanos = floor.toNanos();
    this.runtime = runtime;
    this.registry = registry;
    probes = new SharedProbes(runtime, registry, liveness);
  }

  /**
   * Returns the request with the silent nodes and their silence, or nothing if its suspects answer.
   *
   * @param peers the members and the ready standby
   */
  CompletableFuture<Optional<AllocatePipelineRequest>> checkRequest(
      AllocatePipelineRequest request, List<Node> peers, @Nullable ChangeCost cost) {
    if (request.hasFinalSilence()) {
      EarlySuspicion silence = request.getFinalSilence();
      return silence.getWaitMicros() >= computeOverloadSilenceNanos(request.getBulk()) / 1000
          ? CompletableFuture.completedFuture(Optional.of(request))
          : checkRequest(
              request.toBuilder().clearFinalSilence().setEarly(silence).build(),
              peers,
              /* cost= */ null);
    }
    if (request.getEarly().getStorageIdsCount() == 0) {
      return CompletableFuture.completedFuture(
          getWaitNanos(request) < floorNanos ? declineRequest() : Optional.of(request));
    }
    Check check = new Check(request, peers, cost);
    Stream.concat(
            request.getEarly().getStorageIdsList().stream()
                .limit(Limits.REPLICA_COUNT)
                .map(registry::findNode)
                .filter(Objects::nonNull),
            peers.stream())
        .forEach(
            node ->
                check.probesByStorageId.put(
                    node.getStorageId(),
                    probes.getProbe(node, getWaitNanos(request) / WAIT_PER_PROBE_TIMEOUT)));
    check.probesByStorageId.values().forEach(probe -> probe.addEndListener(check::evaluateProbes));
    check.evaluateProbes();
    return check.result;
  }

  /**
   * Returns how long overload may silence a node that answers probes. Only a longer silence shows a
   * failed link.
   */
  private long computeOverloadSilenceNanos(boolean bulk) {
    long[] delayMicros =
        registry.getNodes().stream()
            .filter(Node::isServing)
            .mapToLong(node -> node.getLoad().getQueueMicros())
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    long medianNanos =
        delayMicros.length == 0 ? 0 : 1000 * delayMicros[(delayMicros.length - 1) / 2];
    return Math.min(
        MAX_SILENCE_NANOS,
        Math.max(floorNanos, (bulk ? BULK_SILENCE_NANOS : 0) + LOOP_DELAY_FACTOR * medianNanos));
  }

  private static long getWaitNanos(AllocatePipelineRequest request) {
    return 1000 * Math.max(0, Math.min(MAX_WAIT_MICROS, request.getEarly().getWaitMicros()));
  }

  private Optional<AllocatePipelineRequest> declineRequest() {
    runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
    return Optional.empty();
  }

  /** Replaces the writer's guesses about the probed members and their links with the results. */
  private static AllocatePipelineRequest replaceSuspects(
      AllocatePipelineRequest request, List<Long> silentIds, long silenceNanos) {
    List<Long> probedIds = request.getEarly().getStorageIdsList();
    AllocatePipelineRequest.Builder checked =
        request.toBuilder().clearSuspectStorageIds().clearSuspectLinks();
    request.getSuspectStorageIdsList().stream()
        .filter(storageId -> !probedIds.contains(storageId))
        .forEach(checked::addSuspectStorageIds);
    request.getSuspectLinksList().stream()
        .filter(link -> !probedIds.contains(link.getDownstreamStorageId()))
        .forEach(checked::addSuspectLinks);
    return checked
        .addAllSuspectStorageIds(silentIds)
        .setEarly(
            EarlySuspicion.newBuilder()
                .addAllStorageIds(silentIds)
                .setWaitMicros(silenceNanos / 1000))
        .build();
  }
}
