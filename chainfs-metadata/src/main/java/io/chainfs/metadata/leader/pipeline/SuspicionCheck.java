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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Confirms a writer's early suspicion with probes. A stopped node stays silent while its peers
 * answer; overload delays the answers of all. See journal/early-suspicion.md.
 */
public final class SuspicionCheck {
  private static final long MAX_WAIT_MICROS = 1_000_000;
  private static final int WAIT_PER_PROBE_TIMEOUT = 4;

  /** A suspect must be silent for this many times as long as its peers took to answer. */
  private static final int PEER_FACTOR = 4;

  /** Justifies a copy. It is above the pauses of a healthy node, and below the final timeout. */
  private static final long LONG_SILENCE_NANOS = Duration.ofMillis(500).toNanos();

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
    final AllocatePipelineRequest request;
    final boolean cheap;

    /** A change takes several syncs, so it cannot shorten a pause below the peers' fastest one. */
    final long syncNanos;

    Check(AllocatePipelineRequest request, List<Node> peers, boolean cheap) {
      syncNanos =
          1000
              * peers.stream()
                  .mapToLong(node -> node.getLoad().getSyncLatencyMicros())
                  .min()
                  .orElse(0);
      this.request = request;
      this.cheap = cheap;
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
      long silenceNanos =
          silentIds.stream().mapToLong(id -> getProbe(id).getSilenceNanos()).min().orElseThrow();
      long requiredNanos = computeTimeoutNanos(silentIds.size());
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

    /** A second silent node makes the change a copy, and may be a sign of overload. */
    private long computeTimeoutNanos(int silentCount) {
      long peerNanos =
          probesByStorageId.values().stream()
              .mapToLong(Probe::getResponseNanos)
              .max()
              .orElseThrow();
      long minNanos =
          cheap && silentCount == 1
              ? Math.min(
                  LONG_SILENCE_NANOS,
                  Math.max(
                      Math.max(syncNanos, getWaitNanos(request) / WAIT_PER_PROBE_TIMEOUT),
                      PEER_FACTOR * probes.getTypicalPeakNanos()))
              : LONG_SILENCE_NANOS;
      return Math.max(Math.max(floorNanos, minNanos), PEER_FACTOR * peerNanos);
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

  public SuspicionCheck(
      LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness, Duration floor) {
    floorNanos = floor.toNanos();
    this.runtime = runtime;
    this.registry = registry;
    probes = new SharedProbes(runtime, registry, liveness);
  }

  /** Takes the suspicion of a request that {@link #checkRequest} has returned. */
  static boolean justifiesCopy(EarlySuspicion finding) {
    return finding.getStorageIdsCount() > 0 && finding.getWaitMicros() >= LONG_SILENCE_NANOS / 1000;
  }

  /**
   * Returns the request with the silent nodes and their silence, or nothing if its suspects answer.
   *
   * @param peers the members and the ready standby
   * @param cheap whether the replacement of one member copies little
   */
  CompletableFuture<Optional<AllocatePipelineRequest>> checkRequest(
      AllocatePipelineRequest request, List<Node> peers, boolean cheap) {
    if (request.hasFinalSilence()) {
      EarlySuspicion silence = request.getFinalSilence();
      return silence.getWaitMicros() >= computeOverloadSilenceNanos(request.getBulk()) / 1000
          ? CompletableFuture.completedFuture(Optional.of(request))
          : checkRequest(
              request.toBuilder().clearFinalSilence().setEarly(silence).build(),
              peers,
              /* cheap= */ false);
    }
    if (request.getEarly().getStorageIdsCount() == 0) {
      return CompletableFuture.completedFuture(
          getWaitNanos(request) < floorNanos ? declineRequest() : Optional.of(request));
    }
    Check check = new Check(request, peers, cheap);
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
