package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.storage.volume.WriteLatencyMeter;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one partition that await a file write. Each work class has one request in the
 * volume's fair queue, and serves its replicas in turn.
 */
public final class FileWriteQueue {
  /** Small files share a directory sync. */
  private static final int MAX_REWRITE_FILE_COUNT = 16;

  // The bytes of one sync enter the device queue together, ahead of the log's next write.
  private static final int SHORT_STEP_BYTES = 1 << 20;
  private static final int LONG_STEP_BYTES = 2 << 20;
  private static final int RECOVERY_STEP_BYTES = 4 << 20;

  /** Shows the writer progress, but takes little of a device that has no time for it. */
  private static final int MIN_STEP_BYTES = 256 << 10;

  private final EventLoop loop;
  private final Volume volume;
  private final long storageId;
  private final boolean cacheBypassEnabled;
  private final BooleanSupplier rewritesUrgent;
  private final BooleanSupplier writesEnabled;
  private final Counter rewrittenByteCounter;
  private final Map<WorkClass, Set<ReplicaWriter>> writersByClass = new EnumMap<>(WorkClass.class);
  private final Set<WorkClass> requestedClasses = EnumSet.noneOf(WorkClass.class);
  private int runningRewriteCount;
  private boolean paused;
  private int bulkWriteCount;
  private long bulkWriteNanos;

  public FileWriteQueue(
      EventLoop loop,
      Volume volume,
      long storageId,
      boolean cacheBypassEnabled,
      BooleanSupplier rewritesUrgent,
      BooleanSupplier writesEnabled,
      MeterRegistry meters) {
    this.loop = loop;
    this.volume = volume;
    this.storageId = storageId;
    this.cacheBypassEnabled = cacheBypassEnabled;
    this.rewritesUrgent = rewritesUrgent;
    this.writesEnabled = writesEnabled;
    rewrittenByteCounter = meters.counter("chainfs.storage.rewritten.bytes");
  }

  void add(ReplicaWriter writer, WorkClass workClass) {
    getWriters(workClass).add(writer);
    requestTask(workClass);
  }

  void remove(ReplicaWriter writer) {
    writersByClass.values().forEach(writers -> writers.remove(writer));
  }

  public boolean hasRewrites() {
    return runningRewriteCount > 0 || !getWriters(WorkClass.REWRITE).isEmpty();
  }

  /** Returns the mean duration of the bulk writes since the previous call, or 0. */
  public long collectBulkWriteNanos() {
    long meanNanos = bulkWriteNanos / Math.max(1, bulkWriteCount);
    bulkWriteCount = 0;
    bulkWriteNanos = 0;
    return meanNanos;
  }

  private Set<ReplicaWriter> getWriters(WorkClass workClass) {
    return writersByClass.computeIfAbsent(workClass, absent -> new LinkedHashSet<>());
  }

  private void requestTask(WorkClass workClass) {
    if (!paused
        && writesEnabled.getAsBoolean()
        && !getWriters(workClass).isEmpty()
        && requestedClasses.add(workClass)) {
      boolean urgent = workClass == WorkClass.REWRITE && rewritesUrgent.getAsBoolean();
      loop.executeAfterBatch(
          () ->
              volume.submit(
                  loop,
                  urgent ? WorkClass.URGENT_REWRITE : workClass,
                  () -> createTask(workClass)));
    }
  }

  private Disk.@Nullable Task createTask(WorkClass workClass) {
    requestedClasses.remove(workClass);
    Set<ReplicaWriter> writers = getWriters(workClass);
    if (paused || volume.isFailed() || writers.isEmpty()) {
      return null;
    }
    boolean rewrite = workClass == WorkClass.REWRITE;
    boolean logBusy = volume.getQueue().isLogBusy(loop.nanoTime());
    int stepBytes = chooseStepBytes(workClass, logBusy);
    // Filling and freeing the page cache delays flushes. See journal/disk-scheduling.md.
    Directory.Mode mode =
        cacheBypassEnabled && (rewrite || logBusy)
            ? Directory.Mode.APPEND_UNCACHED
            : Directory.Mode.APPEND;
    List<ReplicaWrite> writes = new ArrayList<>();
    int byteCount = 0;
    do {
      ReplicaWriter writer = writers.iterator().next();
      remove(writer);
      ReplicaWrite write = writer.startWrite(stepBytes, mode);
      writes.add(write);
      byteCount += write.getLength();
    } while (rewrite
        && !writers.isEmpty()
        && writes.size() < MAX_REWRITE_FILE_COUNT
        && byteCount < stepBytes);
    if (rewrite) {
      runningRewriteCount++;
      rewrittenByteCounter.increment(byteCount);
    }
    requestTask(workClass);
    return new WriteTask(writes, workClass);
  }

  private int chooseStepBytes(WorkClass workClass, boolean logBusy) {
    if (workClass == WorkClass.RECOVERY) {
      return RECOVERY_STEP_BYTES;
    }
    if (!logBusy) {
      return LONG_STEP_BYTES;
    }
    boolean deferrable = workClass == WorkClass.BULK || workClass == WorkClass.REPAIR;
    return deferrable && volume.getQueue().isOverAllocation(workClass)
        ? MIN_STEP_BYTES
        : SHORT_STEP_BYTES;
  }

  /** The syncs of unlogged appends fail, so that their writers move to a node with space. */
  private void pause(ResourceExhaustedException cause) {
    volume.recordExhaustion(cause);
    writersByClass.values().stream()
        .flatMap(Set::stream)
        .filter(writer -> writer.getUnloggedBytes() > 0)
        .forEach(writer -> writer.failWaiters(volume.createNoSpaceError()));
    if (!paused) {
      paused = true;
      loop.schedule(Volume.RETRY_DELAY, this::resumeWrites);
    }
  }

  public void resumeWrites() {
    paused = false;
    List.copyOf(writersByClass.keySet()).forEach(this::requestTask);
  }

  private final class WriteTask implements Disk.Task {
    private final List<ReplicaWrite> writes;
    private final WorkClass workClass;
    private final WriteLatencyMeter.Sample sample;
    private @Nullable ResourceExhaustedException exhaustion;

    WriteTask(List<ReplicaWrite> writes, WorkClass workClass) {
      this.writes = writes;
      this.workClass = workClass;
      sample =
          volume
              .getLatencyMeter()
              .startSample(writes.stream().mapToInt(ReplicaWrite::countOperations).sum());
    }

    @Override
    public void run(Directory directory) throws IOException {
      try {
        for (ReplicaWrite write : writes) {
          write.run(volume, directory, storageId);
          volume.getLatencyMeter().recordProgress(sample);
        }
      } catch (ResourceExhaustedException error) {
        exhaustion = error;
      }
      if (writes.stream().anyMatch(ReplicaWrite::needsDirectorySync)) {
        directory.sync();
      }
      volume.setSpace(directory.getSpace());
    }

    @Override
    public void complete(@Nullable IOException error) {
      volume.getLatencyMeter().finishSample(sample);
      runningRewriteCount -= workClass == WorkClass.REWRITE ? 1 : 0;
      if (workClass == WorkClass.BULK) {
        bulkWriteCount++;
        bulkWriteNanos += loop.nanoTime() - sample.startNanos();
      }
      if (error != null) {
        volume.fail(error);
      }
      writes.forEach(write -> write.complete(error == null));
      if (exhaustion != null) {
        pause(exhaustion);
      }
    }
  }
}
