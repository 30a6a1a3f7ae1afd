package io.chainfs.storage.replica;

import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads every replica at a limited rate. The reads themselves detect and report damage. */
final class Scrubber {
  private static final int READ_BYTES = 256 << 10;

  /** The least charge for a read, which limits the seek rate on small replicas. */
  private static final int MIN_CHARGED_BYTES = 128 << 10;

  private final ReplicaStore store;
  private final EventLoop loop;
  private final LongSupplier bytesPerSecond;
  private final Duration passDelay;
  private final Counter scrubbedBytes;
  private final Set<Long> suspectReplicaIds = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer passTimer;
  private long lastReplicaId;
  private boolean passRunning;
  private boolean reading;
  private boolean stopped;

  Scrubber(ReplicaStore store, StoreEnvironment environment) {
    this.store = store;
    loop = environment.loop();
    bytesPerSecond = () -> environment.settings().get(StoreSettings.SCRUB_RATE);
    passDelay = environment.settings().get(StoreSettings.SCRUB_DELAY);
    scrubbedBytes = environment.meters().counter("chainfs.storage.scrubbed.bytes");
  }

  /** Schedules a pass over the replicas with higher IDs. Later passes cover all replicas. */
  void schedulePass(long startAfterReplicaId) {
    passRunning = false;
    lastReplicaId = startAfterReplicaId;
    passTimer =
        loop.schedule(
            passDelay,
            () -> {
              passRunning = true;
              resumeReading();
            });
  }

  void addSuspect(long replicaId) {
    suspectReplicaIds.add(replicaId);
    resumeReading();
  }

  void stop() {
    stopped = true;
    if (passTimer != null) {
      passTimer.cancel();
    }
  }

  private void resumeReading() {
    if (!reading) {
      reading = true;
      loop.execute(this::scrubNextReplica);
    }
  }

  private void scrubNextReplica() {
    Replica replica = stopped ? null : chooseReplica();
    if (replica == null) {
      reading = false;
    } else {
      scrubRange(replica, 0, replica.isDamaged() ? 0 : replica.getDurableLength());
    }
  }

  private @Nullable Replica chooseReplica() {
    while (!suspectReplicaIds.isEmpty()) {
      long replicaId = suspectReplicaIds.iterator().next();
      suspectReplicaIds.remove(replicaId);
      Replica suspect = store.getReplica(replicaId);
      if (suspect != null) {
        return suspect;
      }
    }
    if (!passRunning) {
      return null;
    }
    List<Replica> next = store.listReplicas(lastReplicaId, 1);
    if (next.isEmpty()) {
      schedulePass(Long.MIN_VALUE);
      return null;
    }
    lastReplicaId = next.get(0).getReplicaId();
    return next.get(0);
  }

  private void scrubRange(Replica replica, long offset, long end) {
    int length = (int) Math.min(READ_BYTES, end - offset);
    Duration delay =
        Duration.ofSeconds(Math.max(length, MIN_CHARGED_BYTES))
            .dividedBy(bytesPerSecond.getAsLong());
    replica
        .read(offset, length)
        .whenComplete(
            (chunks, error) -> {
              if (error == null) {
                chunks.data().release();
                scrubbedBytes.increment(length);
              }
              boolean finished = error != null || offset + length == end;
              loop.schedule(
                  delay,
                  finished
                      ? this::scrubNextReplica
                      : () -> scrubRange(replica, offset + length, end));
            });
  }
}
