package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.storage.replica.VolumePartition;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads every replica of one partition at a limited rate. The reads detect and report damage. */
public final class Scrubber {
  /** The least charge for a read, which limits the seek rate on small replicas. */
  private static final int MIN_CHARGED_BYTES = 128 << 10;

  /** Later reads make up for a delay of up to this time, such as a pause of background work. */
  private static final long MAX_LAG_NANOS = Duration.ofMillis(250).toNanos();

  private final EventLoop loop;
  private final VolumePartition partition;
  private final LongSupplier minBytesPerSecond;
  private final Duration period;
  private final Duration passDelay;
  private final Counter scrubbedBytes;
  private final Set<Long> suspectReplicaIds = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer passTimer;
  private long lastReplicaId;

  /** Later replicas wait for the next pass, or else a steady arrival would prolong this one. */
  private long endReplicaId;

  private long nextReadNanos;
  private boolean passRunning;
  private boolean reading;
  private boolean stopped;

  /** The node has {@code partitionCount} scrubbers. */
  Scrubber(
      EventLoop loop,
      VolumePartition partition,
      Settings settings,
      int partitionCount,
      MeterRegistry meters) {
    this.loop = loop;
    this.partition = partition;
    minBytesPerSecond = () -> Math.max(1, settings.get(StoreSettings.SCRUB_RATE) / partitionCount);
    period = settings.get(StoreSettings.SCRUB_PERIOD);
    passDelay = settings.get(StoreSettings.SCRUB_DELAY);
    scrubbedBytes = meters.counter("chainfs.storage.scrubbed.bytes");
  }

  /** A random start lets the scrubber reach every replica despite frequent restarts. */
  void start() {
    Set<Long> replicaIds = partition.getReplicas().keySet();
    int skippedCount = loop.getRandom().nextInt(replicaIds.size() + 1);
    schedulePass(
        replicaIds.stream()
            .skip(skippedCount)
            .findFirst()
            .map(replicaId -> replicaId - 1)
            .orElse(Long.MIN_VALUE));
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

  private void schedulePass(long startAfterReplicaId) {
    passRunning = false;
    lastReplicaId = startAfterReplicaId;
    passTimer =
        loop.schedule(
            passDelay,
            () -> {
              passRunning = true;
              endReplicaId =
                  partition.getReplicas().isEmpty()
                      ? Long.MIN_VALUE
                      : partition.getReplicas().lastKey();
              resumeReading();
            });
  }

  void resumeReading() {
    if (!reading) {
      reading = true;
      nextReadNanos = loop.nanoTime();
      loop.execute(this::scrubNextReplica);
    }
  }

  private void scrubNextReplica() {
    StoredReplica replica = stopped || partition.getVolume().isFailed() ? null : chooseReplica();
    if (replica == null) {
      reading = false;
    } else {
      scrubRange(replica, 0, replica.isAvailable() ? replica.getDurableLength() : 0);
    }
  }

  private @Nullable StoredReplica chooseReplica() {
    while (!suspectReplicaIds.isEmpty()) {
      long replicaId = suspectReplicaIds.iterator().next();
      suspectReplicaIds.remove(replicaId);
      StoredReplica suspect = partition.getReplicas().get(replicaId);
      if (suspect != null) {
        return suspect;
      }
    }
    if (!passRunning) {
      return null;
    }
    Map.Entry<Long, StoredReplica> next = partition.getReplicas().higherEntry(lastReplicaId);
    if (next == null || next.getKey() > endReplicaId) {
      schedulePass(Long.MIN_VALUE);
      return null;
    }
    lastReplicaId = next.getKey();
    return next.getValue();
  }

  private long computeBytesPerSecond() {
    long chargedBytes =
        partition.getFinalizedBytes() + (long) MIN_CHARGED_BYTES * partition.getReplicas().size();
    return Math.max(minBytesPerSecond.getAsLong(), chargedBytes / period.toSeconds());
  }

  private void scrubRange(StoredReplica replica, long offset, long end) {
    int length = (int) Math.min(StoredReplica.SCAN_READ_BYTES, end - offset);
    nextReadNanos +=
        Math.max(0, loop.nanoTime() - nextReadNanos - MAX_LAG_NANOS)
            + Duration.ofSeconds(Math.max(length, MIN_CHARGED_BYTES)).toNanos()
                / computeBytesPerSecond();
    replica
        .read(offset, length, WorkClass.SCRUB)
        .whenComplete(
            (chunks, error) -> {
              if (error == null) {
                chunks.data().release();
                scrubbedBytes.increment(length);
              }
              boolean finished = error != null || offset + length == end;
              loop.schedule(
                  Duration.ofNanos(Math.max(0, nextReadNanos - loop.nanoTime())),
                  finished
                      ? this::scrubNextReplica
                      : () -> scrubRange(replica, offset + length, end));
            });
  }
}
