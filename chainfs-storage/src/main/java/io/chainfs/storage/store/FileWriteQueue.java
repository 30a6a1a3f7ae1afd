package io.chainfs.storage.store;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the replica file writes of one volume. A write takes the bytes that are buffered when it
 * starts, so a slower disk receives larger writes. Background writes use at most half of the
 * threads, which leaves the others to direct writes, on which acks wait, unless the buffer is
 * nearly full.
 */
final class FileWriteQueue {
  private static final Logger LOG = LoggerFactory.getLogger(FileWriteQueue.class);

  private static final int MAX_BACKGROUND_FILE_COUNT = 16;

  private final Volume volume;
  private final EventLoop loop;
  private final int threadCount;
  private final Lane directLane;
  private final Lane backgroundLane;
  private final Runnable dispatcher = this::dispatchTasks;
  private boolean dispatchScheduled;
  private boolean paused;

  /** Whether the delay that {@link BulkWritePacer} requires after a direct write is running. */
  private boolean directWritesDelayed;

  FileWriteQueue(Volume volume, EventLoop loop, int threadCount) {
    this.volume = volume;
    this.loop = loop;
    this.threadCount = threadCount;
    directLane = new Lane(threadCount - threadCount / 2, 1);
    backgroundLane = new Lane(Math.max(1, threadCount / 2), MAX_BACKGROUND_FILE_COUNT);
  }

  void addDirect(ReplicaWriter writer) {
    directLane.writers.add(writer);
    scheduleDispatch();
  }

  void addBackground(ReplicaWriter writer) {
    backgroundLane.writers.add(writer);
    scheduleDispatch();
  }

  void remove(ReplicaWriter writer) {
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
      dispatchTasks(directLane, getDirectTaskLimit());
      dispatchTasks(backgroundLane, getBackgroundTaskLimit());
    }
  }

  private int getBackgroundTaskLimit() {
    return volume.getStore().getWriteBack().isBufferNearlyFull()
        ? threadCount
        : backgroundLane.maxTaskCount;
  }

  private int getDirectTaskLimit() {
    if (!volume.getStore().getBulkPacer().isActive()) {
      return directLane.maxTaskCount;
    }
    return directWritesDelayed ? 0 : 1;
  }

  private void delayDirectWrites(long writeNanos) {
    BulkWritePacer pacer = volume.getStore().getBulkPacer();
    if (!directWritesDelayed && pacer.isActive()) {
      directWritesDelayed = true;
      loop.schedule(
          pacer.computeDelay(writeNanos),
          () -> {
            directWritesDelayed = false;
            scheduleDispatch();
          });
    }
  }

  private void dispatchTasks(Lane lane, int taskLimit) {
    int stepBytes = volume.getStore().getWriteBack().getSyncStepBytes();
    while (lane.taskCount < taskLimit && !lane.writers.isEmpty()) {
      List<ReplicaWrite> writes = new ArrayList<>();
      int byteCount = 0;
      while (!lane.writers.isEmpty()
          && writes.size() < lane.maxFilesPerTask
          && byteCount < stepBytes) {
        // Starting a write removes the writer from both lanes.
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
  }

  private final class WriteTask implements Disk.Task {
    private final Lane lane;
    private final List<ReplicaWrite> writes;
    private final long startNanos = loop.nanoTime();
    private @Nullable ResourceExhaustedException exhaustion;
    private Directory.@Nullable Space space;

    WriteTask(Lane lane, List<ReplicaWrite> writes) {
      this.lane = lane;
      this.writes = writes;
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
      if (lane == directLane) {
        delayDirectWrites(loop.nanoTime() - startNanos);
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
