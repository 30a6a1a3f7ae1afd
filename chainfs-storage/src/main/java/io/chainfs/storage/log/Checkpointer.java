package io.chainfs.storage.log;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.storage.volume.Volume;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds replay by periodically writing a shard's state and extents, but no replica bytes. */
public final class Checkpointer {
  /** The source of a checkpoint's records. */
  public interface StateWriter {
    /**
     * Writes the first records, and returns writers of the others, which must not depend on later
     * changes. Those run on an I/O thread, because thousands of extents would stall the loop.
     */
    List<Consumer<RecordHandler>> writeState(RecordHandler records);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** Keeps checkpoints below about 3% of the written bytes. */
  private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 32;

  private final EventLoop loop;
  private final Volume volume;
  private final SegmentedLog log;
  private final StateWriter stateWriter;
  private final Consumer<IOException> errorListener;
  private final Counter checkpointCounter;
  private @Nullable CheckpointHeader lastHeader;
  private @Nullable CompletableFuture<Void> verification;
  private long lastClosedBytes;
  private long lastCheckpointBytes;
  private boolean running = true;
  private int formatVersion = CheckpointFile.FORMAT_VERSION;

  /** The requests that no checkpoint has fulfilled yet. */
  private final List<CompletableFuture<Void>> requests = new ArrayList<>();

  /**
   * @param errorListener see {@link SegmentedLog.Listener#onLogError}
   */
  public Checkpointer(
      EventLoop loop,
      Volume volume,
      SegmentedLog log,
      StateWriter stateWriter,
      Consumer<IOException> errorListener,
      MeterRegistry meters) {
    this.loop = loop;
    this.volume = volume;
    this.log = log;
    this.stateWriter = stateWriter;
    this.errorListener = errorListener;
    checkpointCounter = meters.counter("chainfs.storage.checkpoints");
  }

  /** Returns false until the first {@link #writeCheckpoint} has completed. */
  public boolean isDue() {
    return !running
        && !log.isStopped()
        && (!requests.isEmpty()
            || log.getSegments().needsCheckpoint()
            || log.getClosedBytes() - lastClosedBytes >= computeIntervalBytes());
  }

  /** Makes a checkpoint due after the next batch, and completes when one is durable. */
  public CompletableFuture<Void> requestCheckpoint() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    requests.add(request);
    log.sync();
    return request;
  }

  /** Replaces the first {@link #writeCheckpoint}, and repeats it after a retryable error. */
  public CompletableFuture<Void> requestFirstCheckpoint() {
    running = false;
    return requestCheckpoint();
  }

  /**
   * Verifies what a start would replay, or joins a running verification. After an error it writes a
   * checkpoint, which makes those files unnecessary, and then fails with {@code CHECKSUM_MISMATCH}.
   */
  public CompletableFuture<Void> verifyLog() {
    if (lastHeader == null || log.isStopped()) {
      return CompletableFuture.completedFuture(null);
    }
    if (verification == null || verification.isDone()) {
      verification =
          LogVerifier.verifyLog(loop, volume, log, lastHeader)
              .exceptionallyCompose(error -> repairLog(ChainFsException.from(error)));
    }
    return verification.copy();
  }

  private CompletableFuture<Void> repairLog(ChainFsException error) {
    if (log.isStopped() || error.getCause() instanceof RetryableIoException) {
      return CompletableFuture.failedFuture(error);
    }
    String message =
        "the journal in %s was damaged, and a new checkpoint replaces that part: %s"
            .formatted(
                volume.getDisk().getName(),
                Objects.requireNonNullElse(error.getCause(), error).getMessage());
    LOG.warn("{}", message);
    return requestCheckpoint()
        .thenCompose(
            written ->
                CompletableFuture.failedFuture(
                    new ChainFsException(ErrorCode.CHECKSUM_MISMATCH, message, error)));
  }

  /** Fails the pending requests. */
  public void stop(ChainFsException cause) {
    List<CompletableFuture<Void>> pendingRequests = List.copyOf(requests);
    loop.execute(() -> pendingRequests.forEach(request -> request.completeExceptionally(cause)));
  }

  /** Applies to every later checkpoint. */
  public void raiseFormatVersion() {
    formatVersion = CheckpointFile.RAISED_FORMAT_VERSION;
  }

  /** Lets the next checkpoint start, which only a durable batch triggers. */
  private void finishCheckpoint() {
    running = false;
    if (!requests.isEmpty()) {
      log.sync();
    }
  }

  /**
   * The segments since the last checkpoint cannot be recycled, so a large index gets less slack.
   */
  private long computeIntervalBytes() {
    long minBytes = log.getLayout().minBytes();
    long maxBytes = Math.max(minBytes, 2 * lastCheckpointBytes);
    return Math.max(
        minBytes / 4, Math.min(maxBytes, LOG_BYTES_PER_CHECKPOINT_BYTE * lastCheckpointBytes));
  }

  /** Captures the state now, and writes it once the records that it includes are durable. */
  public CompletableFuture<Void> writeCheckpoint() {
    running = true;
    List<CompletableFuture<Void>> fulfilledRequests = List.copyOf(requests);
    CompletableFuture<Void> earlierRecords = log.sync();
    CheckpointHeader header = log.createCheckpointHeader();
    Supplier<List<ByteBuf>> batches =
        CheckpointFile.encodeBatches(formatVersion, header, stateWriter);
    long closedBytes = log.getClosedBytes();
    Disk.Operation<Long> write = directory -> writeFile(directory, batches.get());
    // An error in the first one fails the start, so the shards use the last free inode in turn.
    Disk.Operation<Long> operation =
        lastCheckpointBytes == 0 ? directory -> volume.runExclusively(directory, write) : write;
    return earlierRecords.thenCompose(
        unused ->
            volume
                .getDisk()
                .call(loop, Disk.Queue.WRITE, operation)
                .whenComplete(
                    loop.guardCallback(
                        (checkpointBytes, error) -> {
                          if (error instanceof IOException cause) {
                            loop.schedule(Volume.RETRY_DELAY, this::finishCheckpoint);
                            errorListener.accept(cause);
                          } else {
                            checkpointCounter.increment();
                            log.getSegments()
                                .setReplayStart(LogLayout.getSegmentNumber(header.startAddress()));
                            lastHeader = header;
                            lastClosedBytes = closedBytes;
                            lastCheckpointBytes = checkpointBytes;
                            requests.subList(0, fulfilledRequests.size()).clear();
                            finishCheckpoint();
                            fulfilledRequests.forEach(request -> request.complete(null));
                          }
                        }))
                .thenApply(written -> null));
  }

  /** Returns the size of the file. */
  private long writeFile(Directory directory, List<ByteBuf> batches) throws IOException {
    long checkpointBytes = batches.stream().mapToLong(ByteBuf::writerIndex).sum();
    LogLayout layout = log.getLayout();
    String name = LogLayout.getCheckpointName(layout.shardIndex());
    try {
      CheckpointFile.writeBatches(directory, name, batches);
    } catch (ResourceExhaustedException error) {
      ReserveFile.release(directory);
      CheckpointFile.writeBatches(directory, name, batches);
      return checkpointBytes;
    }
    if (layout.shardIndex() == 0) {
      ReserveFile.allocate(directory, layout.segmentBytes());
    }
    return checkpointBytes;
  }
}
