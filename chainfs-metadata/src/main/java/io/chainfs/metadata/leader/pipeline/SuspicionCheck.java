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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms a writer's early suspicion with a probe. An overloaded node delays its links but still
 * answers probes, which a stopped one does not. See journal/early-suspicion.md.
 */
public final class SuspicionCheck {
  /** Below the idle timeout of a connection, so that no check waits for a handshake. */
  private static final long REFRESH_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MAX_WAIT_MICROS = 1_000_000;
  private static final int WAIT_PER_PROBE_TIMEOUT = 4;

  /** Above the pauses of a healthy node, and below a writer's final timeout. */
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private static final class Probe {
    final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    long startNanos;
    long endNanos;
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;

  /** No shorter delay counts against a node. */
  private final long floorNanos;

  private final Map<Node, Probe> latestProbes = new HashMap<>();

  public SuspicionCheck(
      LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness, Duration floor) {
    floorNanos = floor.toNanos();
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    runtime.schedulePeriodic(LeaderRuntime.TICK_INTERVAL, this::refreshConnections);
  }

  /** Returns nothing if all probed members answer, or no member of the chain does. */
  public CompletableFuture<Optional<AllocatePipelineRequest>> checkRequest(
      AllocatePipelineRequest request) {
    if (request.getEarly().getStorageIdsCount() == 0) {
      boolean belowFloor =
          request.hasEarly() && request.getEarly().getWaitMicros() < floorNanos / 1000;
      return CompletableFuture.completedFuture(
          belowFloor ? declineRequest() : Optional.of(request));
    }
    boolean cheap = request.getAckedLength() <= Limits.MAX_CHEAP_COPY_BYTES;
    return listSilentMembers(request.getEarly(), cheap ? 0 : PROBE_TIMEOUT_NANOS)
        .thenApply(
            silentIds -> {
              if (silentIds.isEmpty() || silentIds.size() == Limits.REPLICA_COUNT) {
                return declineRequest();
              }
              return Optional.of(replaceSuspects(request, silentIds));
            });
  }

  private Optional<AllocatePipelineRequest> declineRequest() {
    runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
    return Optional.empty();
  }

  /** The members behind the suspect get longer, because nothing else indicts them. */
  private CompletableFuture<List<Long>> listSilentMembers(
      EarlySuspicion suspicion, long minTimeoutNanos) {
    long waitNanos = 1000 * Math.max(0, Math.min(MAX_WAIT_MICROS, suspicion.getWaitMicros()));
    long timeoutNanos = waitNanos / WAIT_PER_PROBE_TIMEOUT;
    Map<Long, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();
    for (long storageId : suspicion.getStorageIdsList()) {
      Node node = registry.findNode(storageId);
      if (node != null && answers.size() < Limits.REPLICA_COUNT) {
        answers.put(
            storageId,
            awaitAnswer(
                node,
                timeoutNanos,
                Math.max(minTimeoutNanos, answers.isEmpty() ? timeoutNanos : waitNanos)));
      }
    }
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                answers.entrySet().stream()
                    .filter(answer -> !answer.getValue().join())
                    .map(Map.Entry::getKey)
                    .toList());
  }

  /** Replaces the writer's guesses about the probed members and their links with the results. */
  private static AllocatePipelineRequest replaceSuspects(
      AllocatePipelineRequest request, List<Long> silentIds) {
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
        .setEarly(EarlySuspicion.newBuilder().addAllStorageIds(silentIds))
        .build();
  }

  private CompletableFuture<Boolean> awaitAnswer(Node node, long maxAgeNanos, long timeoutNanos) {
    if (!node.isServing()) {
      return CompletableFuture.completedFuture(false);
    }
    Probe probe = getProbe(node, maxAgeNanos);
    CompletableFuture<Boolean> answered = probe.answered.copy();
    if (!answered.isDone()) {
      runtime.schedule(
          Duration.ofNanos(
              Math.max(0, probe.startNanos + Math.max(floorNanos, timeoutNanos) - getNanos())),
          () -> answered.complete(false));
    }
    return answered;
  }

  /** All callers share the running probe, and one that ended at most {@code maxAgeNanos} ago. */
  private Probe getProbe(Node node, long maxAgeNanos) {
    Probe latest = latestProbes.get(node);
    if (latest != null
        && (!latest.answered.isDone() || getNanos() - latest.endNanos <= maxAgeNanos)) {
      return latest;
    }
    Probe probe = new Probe();
    probe.startNanos = getNanos();
    latestProbes.put(node, probe);
    runtime.handleResult(
        liveness.checkRunning(node),
        ready -> finishProbe(probe, /* answered= */ true),
        error -> finishProbe(probe, /* answered= */ false));
    return probe;
  }

  private void finishProbe(Probe probe, boolean answered) {
    probe.endNanos = getNanos();
    probe.answered.complete(answered);
  }

  private void refreshConnections() {
    latestProbes.keySet().removeIf(node -> !node.isServing());
    for (Node node : registry.getNodes()) {
      if (node.isServing()) {
        getProbe(node, REFRESH_NANOS);
      }
    }
  }

  private long getNanos() {
    return runtime.getContext().getEventLoop().nanoTime();
  }
}
