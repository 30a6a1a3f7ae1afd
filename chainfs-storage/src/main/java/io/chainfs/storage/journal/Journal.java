package io.chainfs.storage.journal;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Group commit, confined to the event loop. One synchronous write runs at a time, and the records
 * that arrive meanwhile form the next batch.
 */
public final class Journal {
  /** Waits for durability without allocating a future. */
  public interface Observer {
    /** Called once for each {@link #notifyWhenDurable}, in order, with its value. */
    void onDurable(int value);
  }

  /** Receives the events of the whole journal. */
  public interface Listener {
    /** A batch has become durable, or the journal {@linkplain #isFull is full}. */
    void onJournalProgress();

    /** The listener must call {@link #stop}. */
    void onJournalFailed(IOException error);
  }

  private static final int SATURATED_BATCH_COUNT = 4;
  private static final int MAX_SPARE_BATCH_COUNT = 16;

  private final EventLoop loop;
  private final Disk disk;
  private final DiskFile file;
  private final CheckpointHeader origin;
  private final Listener listener;
  private final Timer syncTimer;
  private final RecordHandler encoder = new RecordCodec(this::reserveBytes);
  private final Runnable writeStarter = this::startWrite;
  private final WriteTask writeTask = new WriteTask();
  private final ArrayDeque<Batch> closedBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> spareBatches = new ArrayDeque<>();
  private @Nullable Batch openBatch;
  private @Nullable ChainFsException stopCause;
  private boolean writeScheduled;
  private long startPosition;
  private long endPosition;
  private long closedSequence;
  private long durableSequence;
  private boolean sequenceRunning;
  private int intervalSyncCount;
  private long intervalSyncNanos;

  /** Starts an empty journal that follows the durable checkpoint {@code origin}. */
  public Journal(
      EventLoop loop,
      Disk disk,
      DiskFile file,
      CheckpointHeader origin,
      Listener listener,
      MeterRegistry meters) {
    this.loop = loop;
    this.disk = disk;
    this.file = file;
    this.origin = origin;
    this.listener = listener;
    syncTimer = meters.timer("chainfs.storage.journal.sync");
    startPosition = origin.snapshotPosition();
    endPosition = startPosition;
    closedSequence = origin.sequence();
    durableSequence = closedSequence;
  }

  /** Returns the handler that adds records to the next batch. */
  public RecordHandler getEncoder() {
    return encoder;
  }

  /** Calls the observer once all records added so far are durable, unless the journal stops. */
  public void notifyWhenDurable(Observer observer, int value) {
    if (stopCause == null) {
      getOpenBatch().addObserver(observer, value);
    }
  }

  /** Completes once all records added so far are durable. Always causes a write. */
  public CompletableFuture<Void> sync() {
    return stopCause == null
        ? getOpenBatch().addFuture()
        : CompletableFuture.failedFuture(stopCause);
  }

  public long getDurableSequence() {
    return durableSequence;
  }

  /**
   * Gives the open batch a sequence number above {@code minimumSequence}. Until the first call, the
   * number stays at its recovered value, so that new writes cannot conceal a rollback.
   */
  public void raiseSequence(long minimumSequence) {
    sequenceRunning = true;
    closedSequence = Math.max(closedSequence, minimumSequence);
  }

  public long getCapacityBytes() {
    return origin.journalBytes();
  }

  /** Returns the end of the closed batches. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns whether a closed batch cannot be written before {@link #releaseSpace}. */
  public boolean isFull() {
    return endPosition - startPosition > getCapacityBytes();
  }

  public boolean isStopped() {
    return stopCause != null;
  }

  public boolean isSaturated() {
    return closedBatches.size() >= SATURATED_BATCH_COUNT;
  }

  /** Makes {@link #getEndPosition} separate the records added so far from later ones. */
  public void closeBatch() {
    if (openBatch != null) {
      closedSequence += sequenceRunning ? 1 : 0;
      openBatch.close(origin.salt(), endPosition, closedSequence);
      endPosition = openBatch.getEndPosition();
      closedBatches.add(openBatch);
      openBatch = null;
    }
  }

  /** Describes a checkpoint of the state right after {@link #closeBatch}. */
  public CheckpointHeader createCheckpointHeader(long replayPosition) {
    return new CheckpointHeader(
        origin.storageId(),
        origin.salt(),
        origin.journalBytes(),
        replayPosition,
        endPosition,
        closedSequence);
  }

  /** Allows overwriting the batches before the start position of a durable checkpoint. */
  public void releaseSpace(long position) {
    startPosition = position;
    scheduleWrite();
  }

  /** Sets the sync fields and starts a new measurement interval. */
  public void collectLoad(NodeLoad.Builder load) {
    long meanNanos = intervalSyncCount == 0 ? 0 : intervalSyncNanos / intervalSyncCount;
    long runningNanos = writeTask.batch == null ? 0 : loop.nanoTime() - writeTask.startNanos;
    load.setSyncCount(intervalSyncCount);
    load.setSyncLatencyMicros(TimeUnit.NANOSECONDS.toMicros(Math.max(meanNanos, runningNanos)));
    intervalSyncCount = 0;
    intervalSyncNanos = 0;
  }

  /** Fails pending futures, discards later records, and closes the file. */
  public void stop(ChainFsException cause) {
    if (stopCause != null) {
      return;
    }
    stopCause = cause;
    closeBatch();
    List<Batch> unwrittenBatches = List.copyOf(closedBatches);
    closedBatches.clear();
    loop.execute(() -> unwrittenBatches.forEach(batch -> batch.fail(cause)));
    if (writeTask.batch == null) {
      closeFile();
    }
  }

  private void closeFile() {
    disk.call(
        Disk.Queue.JOURNAL,
        directory -> {
          file.close();
          return file;
        });
  }

  private ByteBuf reserveBytes(int byteCount) {
    if (stopCause != null) {
      return Unpooled.buffer(Disk.PAGE_BYTES + byteCount);
    }
    if (getOpenBatch().getContent().writableBytes() < byteCount) {
      closeBatch();
    }
    return getOpenBatch().getContent();
  }

  private Batch getOpenBatch() {
    if (openBatch == null) {
      int capacity = JournalFile.getBatchCapacity(getCapacityBytes());
      openBatch =
          spareBatches.isEmpty()
              ? new Batch(disk.allocateAlignedBuffer(capacity))
              : spareBatches.pop();
      scheduleWrite();
    }
    return openBatch;
  }

  private void scheduleWrite() {
    if (!writeScheduled
        && writeTask.batch == null
        && (openBatch != null || !closedBatches.isEmpty())) {
      writeScheduled = true;
      loop.executeAfterBatch(writeStarter);
    }
  }

  private void startWrite() {
    writeScheduled = false;
    if (closedBatches.isEmpty()) {
      closeBatch();
    }
    Batch batch = closedBatches.peek();
    if (batch == null) {
      return;
    }
    if (batch.getEndPosition() - startPosition > getCapacityBytes()) {
      listener.onJournalProgress();
      return;
    }
    writeTask.batch = batch;
    writeTask.startNanos = loop.nanoTime();
    disk.submit(Disk.Queue.JOURNAL, writeTask);
  }

  private void completeWrite(long durationNanos) {
    Batch batch = closedBatches.remove();
    durableSequence = batch.getSequence();
    intervalSyncCount++;
    intervalSyncNanos += durationNanos;
    syncTimer.record(durationNanos, TimeUnit.NANOSECONDS);
    scheduleWrite();
    batch.complete();
    if (spareBatches.size() < MAX_SPARE_BATCH_COUNT) {
      spareBatches.push(batch);
    }
    listener.onJournalProgress();
  }

  private final class WriteTask implements Disk.Task {
    /** The first closed batch while it is being written, otherwise null. */
    private @Nullable Batch batch;

    private long startNanos;
    private long endNanos;

    @Override
    public void run(Directory directory) throws IOException {
      Objects.requireNonNull(batch).writeTo(file, getCapacityBytes());
      endNanos = loop.nanoTime();
    }

    @Override
    public void complete(@Nullable IOException error) {
      batch = null;
      if (stopCause != null) {
        closeFile();
      } else if (error != null) {
        listener.onJournalFailed(error);
      } else {
        completeWrite(endNanos - startNanos);
      }
    }
  }
}
