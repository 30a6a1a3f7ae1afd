package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.EarlySuspicion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private static final class Probe {
    final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    long startNanos;
    long endNanos;
  }

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final Map<Node, Probe> latestProbes = new HashMap<>();

  public SuspicionCheck(LeaderRuntime runtime, NodeRegistry registry, LivenessMonitor liveness) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    runtime.schedulePeriodic(LeaderRuntime.TICK_INTERVAL, this::refreshConnections);
  }

  /**
   * Returns the members that do not answer. The list is empty if the suspect answers, or if no
   * member does. The members behind the suspect get longer, because nothing else indicts them.
   */
  public CompletableFuture<List<Long>> listSilentMembers(EarlySuspicion suspicion) {
    long waitNanos = 1000 * Math.max(0, Math.min(MAX_WAIT_MICROS, suspicion.getWaitMicros()));
    long timeoutNanos = waitNanos / WAIT_PER_PROBE_TIMEOUT;
    List<Node> members =
        suspicion.getStorageIdsList().stream()
            .limit(Limits.REPLICA_COUNT)
            .map(registry::findNode)
            .filter(Objects::nonNull)
            .toList();
    List<Long> silentIds = new ArrayList<>();
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (Node member : members) {
      answers.add(awaitAnswer(member, timeoutNanos, answers.isEmpty() ? timeoutNanos : waitNanos));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              for (int index = 0; index < members.size(); index++) {
                if (!answers.get(index).join()) {
                  silentIds.add(members.get(index).getStorageId());
                }
              }
              if (silentIds.isEmpty()
                  || answers.get(0).join()
                  || silentIds.size() == Limits.REPLICA_COUNT) {
                runtime.countEvent(LeaderEvent.SUSPICION_DECLINED);
                return List.of();
              }
              return silentIds;
            });
  }

  private CompletableFuture<Boolean> awaitAnswer(Node node, long maxAgeNanos, long timeoutNanos) {
    if (!node.isServing()) {
      return CompletableFuture.completedFuture(false);
    }
    Probe probe = getProbe(node, maxAgeNanos);
    CompletableFuture<Boolean> answered = probe.answered.copy();
    if (!answered.isDone()) {
      runtime.schedule(
          Duration.ofNanos(Math.max(0, probe.startNanos + timeoutNanos - getNanos())),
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
