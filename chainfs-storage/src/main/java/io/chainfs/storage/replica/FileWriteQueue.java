package io.chainfs.storage.replica;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replica file writes of one volume. A write takes the bytes that are buffered when it
 * starts, so a slower disk receives larger writes.
 *
 * <p>Flushes wait for urgent writes, and for background writes once the buffer is full. Direct
 * writes, which belong to bulk streams and repair, therefore yield to both.
 */
final class FileWriteQueue {
  private static final Logger LOG = LoggerFactory.getLogger(FileWriteQueue.class);

  private static final int MAX_BACKGROUND_FILE_COUNT = 16;
  private static final int URGENT_SYNC_STEP_BYTES = 4 << 20;

  /** Covers the gaps between the ranges of a copy. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(100);

  /** A yielding replica is written at least this often, so its writer does not blame the disk. */
  private static final Duration YIELD_ROUND_DURATION = Duration.ofSeconds(1);

  private static final int MIN_WRITES_PER_YIELD_ROUND = 10;

  private final Volume volume;
  private final EventLoop loop;
  private final int threadCount;
  private final WriteLatencyMeter latencyMeter;
  private final Lane urgentLane;
  private final Lane directLane;
  private final Lane backgroundLane;
  private final Runnable dispatcher = this::dispatchTasks;
  private boolean dispatchScheduled;
  private boolean paused;
  private long urgentEndNanos;

  /** Whether the delay after a direct write is running. */
  private boolean directWritesDelayed;

  FileWriteQueue(Volume volume, EventLoop loop, int threadCount) {
    this.volume = volume;
    this.loop = loop;
    this.threadCount = threadCount;
    latencyMeter = new WriteLatencyMeter(loop::nanoTime);
    urgentEndNanos = loop.nanoTime();
    urgentLane = new Lane(threadCount - threadCount / 2, 1);
    directLane = new Lane(threadCount - threadCount / 2, 1);
    backgroundLane = new Lane(Math.max(1, threadCount / 2), MAX_BACKGROUND_FILE_COUNT);
  }

  WriteLatencyMeter getLatencyMeter() {
    return latencyMeter;
  }

  void addUrgent(ReplicaWriter writer) {
    directLane.writers.remove(writer);
    urgentLane.writers.add(writer);
    scheduleDispatch();
  }

  void addDirect(ReplicaWriter writer) {
    directLane.writers.add(writer);
    scheduleDispatch();
  }

  void addBackground(ReplicaWriter writer) {
    backgroundLane.writers.add(writer);
    scheduleDispatch();
  }

  /** Returns whether flushes wait for writes to this volume, or soon will. */
  boolean hasPriorityWrites() {
    return urgentLane.isBusy()
        || loop.nanoTime() - urgentEndNanos < 0
        || (backgroundLane.isBusy() && volume.getStore().getWriteBack().isBehindSchedule());
  }

  void remove(ReplicaWriter writer) {
    urgentLane.writers.remove(writer);
    directLane.writers.remove(writer);
    backgroundLane.writers.remove(writer);
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled) {
      dispatchScheduled = true;
      loop.executeAfterBatch(dispatcher);
    }
  }

  private void dispatchTasks() {
    dispatchScheduled = false;
    if (!paused) {
      int stepBytes = volume.getStore().getWriteBack().getSyncStepBytes();
      dispatchTasks(urgentLane, urgentLane.maxTaskCount, URGENT_SYNC_STEP_BYTES);
      dispatchTasks(directLane, getDirectTaskLimit(), stepBytes);
      dispatchTasks(backgroundLane, getBackgroundTaskLimit(), stepBytes);
    }
  }

  private int getBackgroundTaskLimit() {
    return volume.getStore().getWriteBack().isBufferNearlyFull() && !urgentLane.isBusy()
        ? threadCount
        : backgroundLane.maxTaskCount;
  }

  private boolean areDirectWritesPaced() {
    return hasPriorityWrites() || volume.getStore().getBulkPacer().isActive();
  }

  private int getDirectTaskLimit() {
    if (!areDirectWritesPaced()) {
      return directLane.maxTaskCount;
    }
    return directWritesDelayed ? 0 : 1;
  }

  private void delayDirectWrites(long writeNanos) {
    BulkWritePacer pacer = volume.getStore().getBulkPacer();
    if (!directWritesDelayed && areDirectWritesPaced()) {
      directWritesDelayed = true;
      loop.schedule(
          hasPriorityWrites()
              ? YIELD_ROUND_DURATION.dividedBy(
                  Math.max(MIN_WRITES_PER_YIELD_ROUND, directLane.writers.size()))
              : pacer.computeDelay(writeNanos),
          () -> {
            directWritesDelayed = false;
            scheduleDispatch();
          });
    }
  }

  private void dispatchTasks(Lane lane, int taskLimit, int stepBytes) {
    while (lane.taskCount < taskLimit && !lane.writers.isEmpty()) {
      List<ReplicaWrite> writes = new ArrayList<>();
      int byteCount = 0;
      while (!lane.writers.isEmpty()
          && writes.size() < lane.maxFilesPerTask
          && byteCount < stepBytes) {
        // Starting a write removes the writer from all lanes.
        ReplicaWrite write = lane.writers.iterator().next().startWrite(stepBytes);
        writes.add(write);
        byteCount += write.getLength();
      }
      lane.taskCount++;
      volume.getDisk().submit(Disk.Queue.WRITE, new WriteTask(lane, writes));
    }
  }

  private void pause(IOException cause) {
    if (!paused) {
      paused = true;
      LOG.warn("Write-back to {} is paused: {}", volume.getDisk().getName(), cause.getMessage());
      loop.schedule(
          Volume.RETRY_DELAY,
          () -> {
            paused = false;
            scheduleDispatch();
          });
    }
  }

  private static final class Lane {
    private final Set<ReplicaWriter> writers = new LinkedHashSet<>();
    private final int maxTaskCount;
    private final int maxFilesPerTask;
    private int taskCount;

    Lane(int maxTaskCount, int maxFilesPerTask) {
      this.maxTaskCount = maxTaskCount;
      this.maxFilesPerTask = maxFilesPerTask;
    }

    boolean isBusy() {
      return taskCount > 0 || !writers.isEmpty();
    }
  }

  private final class WriteTask implements Disk.Task {
    private final Lane lane;
    private final List<ReplicaWrite> writes;
    private final WriteLatencyMeter.Sample sample;
    private @Nullable ResourceExhaustedException exhaustion;
    private Directory.@Nullable Space space;

    WriteTask(Lane lane, List<ReplicaWrite> writes) {
      this.lane = lane;
      this.writes = writes;
      sample = latencyMeter.startSample(writes.size());
    }

    @Override
    public void run(Directory directory) throws IOException {
      try {
        for (ReplicaWrite write : writes) {
          write.run(directory, volume.getStore().getStorageId());
        }
      } catch (ResourceExhaustedException error) {
        exhaustion = error;
      }
      if (writes.stream().anyMatch(ReplicaWrite::needsDirectorySync)) {
        directory.sync();
      }
      space = directory.getSpace();
    }

    @Override
    public void complete(@Nullable IOException error) {
      lane.taskCount--;
      latencyMeter.finishSample(sample);
      if (lane == urgentLane) {
        urgentEndNanos = loop.nanoTime() + URGENT_PERIOD.toNanos();
      } else if (lane == directLane) {
        delayDirectWrites(loop.nanoTime() - sample.startNanos());
      }
      if (error != null) {
        volume.fail(error);
      } else if (exhaustion != null) {
        pause(exhaustion);
      }
      if (space != null) {
        volume.setSpace(space);
      }
      writes.forEach(ReplicaWrite::complete);
      scheduleDispatch();
    }
  }
}
