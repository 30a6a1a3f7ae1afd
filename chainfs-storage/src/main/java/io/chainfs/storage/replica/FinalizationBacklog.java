package io.chainfs.storage.replica;

import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Bounds a shard's sealed replicas that await their files, by delaying new replicas. Those that are
 * already running never wait here, because their appends add no replica.
 *
 * <p>At the limit, a client that flushes may still use a reserve, for as long as it holds less of
 * it than remains free. So a job that flushes each of its files cannot take the reserve from logs.
 * See journal/finalization-backlog.md.
 */
public final class FinalizationBacklog {
  private static final int RESERVE_DIVISOR = 4;

  /** Fewer sealed replicas are not what fills a journal. */
  private static final int MIN_SEALED_COUNT = 64;

  /** While the journal is nearly full, the backlog shrinks, but new replicas do not starve. */
  private static final int REMOVALS_PER_ADMISSION = 2;

  private record Request(OptionalLong reserveClientId, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final UnfinalizedReplicas unfinalized;
  private final BooleanSupplier logNearlyFull;
  private final Counter delayCounter;

  /** In the order of arrival. */
  private final Map<ReplicaWriter, Request> requests = new LinkedHashMap<>();

  private final Map<ReplicaWriter, Long> reserveClientIds = new HashMap<>();
  private final Map<Long, Integer> reservedCountsByClientId = new HashMap<>();

  /** The sealed replicas that have left during a wait, and that no admission has replaced. */
  private int removalCount;

  private boolean admissionScheduled;

  public FinalizationBacklog(
      EventLoop loop,
      UnfinalizedReplicas unfinalized,
      BooleanSupplier logNearlyFull,
      MeterRegistry meters) {
    this.loop = loop;
    this.unfinalized = unfinalized;
    this.logNearlyFull = logNearlyFull;
    delayCounter = meters.counter("chainfs.storage.delayed.replicas");
    unfinalized.setRetirementListener(this::removeReplica);
  }

  /** See {@link Replica#requestAdmission}. */
  public CompletableFuture<Void> requestAdmission(
      ReplicaWriter writer, OptionalLong reserveClientId) {
    Request request = requests.get(writer);
    if (request == null) {
      if ((requests.isEmpty() && countFreeSlots() > 0) || tryBypass(writer, reserveClientId)) {
        return CompletableFuture.completedFuture(null);
      }
      delayCounter.increment();
      request = new Request(reserveClientId, new CompletableFuture<>());
      requests.put(writer, request);
      if (countFreeSlots() > 0) {
        scheduleAdmission();
      }
    }
    return request.future;
  }

  /** Must also run periodically, because the states of the log and the volumes send no event. */
  public void admitReplicas() {
    admissionScheduled = false;
    int freeCount = countFreeSlots();
    List<CompletableFuture<Void>> admitted = new ArrayList<>();
    for (var entries = requests.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<ReplicaWriter, Request> entry = entries.next();
      if (freeCount-- > 0 || tryBypass(entry.getKey(), entry.getValue().reserveClientId)) {
        admitted.add(entry.getValue().future);
        entries.remove();
      }
    }
    removalCount = requests.isEmpty() ? 0 : removalCount % REMOVALS_PER_ADMISSION;
    admitted.forEach(future -> future.complete(null));
  }

  private int countFreeSlots() {
    int sealedCount = unfinalized.getSealNanosByWriter().size() - reserveClientIds.size();
    int freeCount = unfinalized.getSealedReplicaLimit() - sealedCount;
    return logNearlyFull.getAsBoolean()
        ? Math.min(
            freeCount,
            Math.max(MIN_SEALED_COUNT - sealedCount, removalCount / REMOVALS_PER_ADMISSION))
        : freeCount;
  }

  /** Returns whether a replica needs no slot, because of its volume or through the reserve. */
  private boolean tryBypass(ReplicaWriter writer, OptionalLong reserveClientId) {
    if (!writer.getReplica().getPartition().isAwaitingRewrites()
        || reserveClientIds.containsKey(writer)) {
      return true;
    }
    if (reserveClientId.isEmpty()) {
      return false;
    }
    long clientId = reserveClientId.getAsLong();
    int freeCount = unfinalized.getSealedReplicaLimit() / RESERVE_DIVISOR - reserveClientIds.size();
    if (reservedCountsByClientId.getOrDefault(clientId, 0) >= freeCount) {
      return false;
    }
    reserveClientIds.put(writer, clientId);
    reservedCountsByClientId.merge(clientId, 1, Integer::sum);
    return true;
  }

  private void removeReplica(ReplicaWriter writer) {
    Long clientId = reserveClientIds.remove(writer);
    if (clientId != null) {
      reservedCountsByClientId.computeIfPresent(
          clientId, (unused, count) -> count == 1 ? null : count - 1);
    }
    Request request = requests.remove(writer);
    if (request != null) {
      loop.execute(() -> request.future.complete(null));
    }
    if (!requests.isEmpty()) {
      removalCount += writer.getReplica().isSealed() ? 1 : 0;
      scheduleAdmission();
    }
  }

  private void scheduleAdmission() {
    if (!admissionScheduled) {
      admissionScheduled = true;
      loop.execute(this::admitReplicas);
    }
  }
}
