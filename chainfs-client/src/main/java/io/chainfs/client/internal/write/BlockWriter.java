package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one block through a series of pipelines. Setup and recovery are the same cycle: allocate a
 * stamp, open the stream, commit the pipeline, send. At most one metadata call runs at a time, so
 * the committed stamp is always known.
 */
final class BlockWriter implements PipelineStream.Listener {
  private static final int IMMEDIATE_RETRY_COUNT = 3;
  private static final int MAX_RETRY_DELAY_MILLIS = 1000;

  /** If every attempt is corrupted for this long, the writer's own host is probably faulty. */
  private static final Duration CORRUPTION_TIMEOUT = Duration.ofSeconds(20);

  private static final int MIN_CORRUPT_ATTEMPT_COUNT = 10;

  /** Lets the stalled blocks of all writers recover before those that were set up in advance. */
  private static final Duration UNUSED_BLOCK_RECOVERY_DELAY = Duration.ofMillis(300);

  private static final Set<ErrorCode> FATAL_ERRORS =
      EnumSet.of(
          ErrorCode.LEASE_LOST,
          ErrorCode.FILE_NOT_FOUND,
          ErrorCode.PERMISSION_DENIED,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.LIMIT_EXCEEDED);

  private final WriteContext context;
  private final BlockSequence file;
  private final BlockRange range;
  private final PlannedReplacement replacement;

  /** A pending pipeline that has not been opened. */
  private @Nullable Pipeline nextPipeline;

  private @Nullable PipelineStream stream;
  private long committedStamp;

  /** Bytes that all members of the committed pipeline have acked. Only these count as flushed. */
  private long ackedLength;

  /**
   * Bytes sent on earlier streams. Readers may have seen them, so a new pipeline acks them before
   * its commit.
   */
  private long resendLength;

  /** A metadata call or a retry delay is running. */
  private boolean busy;

  private boolean recoveryDeferred;
  private boolean allocated;
  private boolean sealed;
  private boolean aborted;

  // These describe the failures since the last progress.
  private @Nullable RecoveryTimeline recovery;
  private @Nullable ChainFsException lastError;
  private int failureCount;
  private int checksumFailureCount;
  private long firstChecksumFailureNanos;
  private long lastReporterStorageId;

  BlockWriter(
      WriteContext context,
      BlockSequence file,
      BlockRange range,
      @Nullable Pipeline initialPipeline) {
    this.context = context;
    this.file = file;
    this.range = range;
    nextPipeline = initialPipeline;
    allocated = initialPipeline != null;
    replacement = new PlannedReplacement(context);
  }

  BlockRange getRange() {
    return range;
  }

  long getAckedLength() {
    return ackedLength;
  }

  @Nullable ChainFsException getLastError() {
    return lastError;
  }

  boolean isAllocated() {
    return allocated;
  }

  boolean isSealed() {
    return sealed;
  }

  /**
   * Takes the next steps.
   *
   * @param maySeal whether all earlier blocks are sealed
   */
  void advance(boolean maySeal) {
    if (aborted || sealed) {
      return;
    }
    WriteDemand demand = file.getDemand();
    long length = range.toBlockLength(demand.sendLength());
    boolean lengthFinal = length == range.capacity() || demand.closing();
    if (lengthFinal && ackedLength == length) {
      finishBlock(maySeal);
      return;
    }
    if (stream == null && nextPipeline != null) {
      enterPhase(RecoveryTimeline.Phase.COPY);
      stream = new PipelineStream(context, range, nextPipeline, ackedLength, demand.bulk(), this);
      nextPipeline = null;
    }
    if (stream != null) {
      stream.sendPackets(
          length,
          lengthFinal ? length : Math.max(resendLength, range.toBlockLength(demand.syncLength())));
    }
    if (busy || (recoveryDeferred && length == 0 && !maySeal)) {
      return;
    }
    if (stream == null) {
      allocateNextPipeline();
    } else if (stream.getStamp() != committedStamp) {
      // A small file waits for its last ack, so that one call commits, seals and closes.
      boolean seal = maySeal && demand.closing() && committedStamp == 0;
      if (stream.getAckedLength() >= (seal ? length : resendLength)) {
        commitPipeline(stream, seal);
      }
    } else if (replacement.isDue(stream)) {
      replaceMembers(stream);
    } else if (stream.isBulk() != demand.bulk() && !lengthFinal && !replacement.isRunning()) {
      endStream(ChainFrames.ABORT);
      allocateNextPipeline();
    }
  }

  void sendKeepaliveIfIdle() {
    if (stream != null) {
      stream.sendKeepaliveIfIdle();
    }
  }

  void abort() {
    aborted = true;
    endStream(ChainFrames.ABORT);
  }

  @Override
  public void onAck(PipelineStream ackedStream) {
    countAcks(ackedStream);
    file.advance();
  }

  @Override
  public void onFailure(PipelineStream failedStream, ChainFault fault) {
    releaseStream(failedStream);
    Pipeline pipeline = failedStream.getPipeline();
    List<ReplicaLocation> blamedMembers =
        fault.memberIndexes().stream().map(pipeline::getMembers).toList();
    blamedMembers.forEach(context.suspects()::addNode);
    suspectRepeatedReporter(pipeline, fault);
    if (recovery == null) {
      recovery =
          new RecoveryTimeline(
              pipeline,
              blamedMembers,
              fault.error().toResponse().getMessage(),
              false,
              failedStream.getWaitStartNanos());
    }
    enterPhase(RecoveryTimeline.Phase.STAMP);
    recordFailure(fault.error());
    if (file.getDemand().sendLength() < range.fileOffset()) {
      deferRecovery();
    }
    file.advance();
  }

  /** Delays the recovery, at most until the block receives its first byte. */
  private void deferRecovery() {
    recoveryDeferred = true;
    enterPhase(RecoveryTimeline.Phase.DEFERRED);
    context
        .loop()
        .schedule(
            UNUSED_BLOCK_RECOVERY_DELAY,
            () -> {
              recoveryDeferred = false;
              file.advance();
            });
  }

  /** A member whose downstream neighbors fail twice in a row may itself be cut off from them. */
  private void suspectRepeatedReporter(Pipeline pipeline, ChainFault fault) {
    if (fault.isLinkFault()) {
      ReplicaLocation reporter = pipeline.getMembers(fault.memberIndexes().get(0) - 1);
      if (reporter.getStorageId() == lastReporterStorageId) {
        context.suspects().addNode(reporter);
      }
      lastReporterStorageId = reporter.getStorageId();
    }
  }

  /** Acks of an uncommitted pipeline do not count, because lease recovery would not find it. */
  private void countAcks(PipelineStream ackedStream) {
    if (ackedStream.getStamp() != committedStamp) {
      return;
    }
    boolean progressed = ackedStream.getAckedLength() > ackedLength;
    ackedLength = Math.max(ackedLength, ackedStream.getAckedLength());
    if (!ackedStream.equals(stream)
        || !(progressed || ackedLength == range.toBlockLength(file.getDemand().sendLength()))) {
      return;
    }
    if (failureCount > 0) {
      lastError = null;
      failureCount = 0;
      checksumFailureCount = 0;
      lastReporterStorageId = 0;
    }
    if (recovery != null) {
      context.recoveryListener().accept(recovery.finish(committedStamp, context.loop().nanoTime()));
      recovery = null;
    }
  }

  private void allocateNextPipeline() {
    enterPhase(RecoveryTimeline.Phase.STAMP);
    String cause = lastError == null ? "" : lastError.toResponse().getMessage();
    CompletableFuture<Pipeline> allocation;
    if (failureCount <= IMMEDIATE_RETRY_COUNT) {
      allocation = allocatePipeline(cause);
    } else {
      int maxMillis =
          Math.min(
              MAX_RETRY_DELAY_MILLIS, 10 << Math.min(10, failureCount - IMMEDIATE_RETRY_COUNT));
      Duration delay =
          Duration.ofMillis(context.loop().getRandom().nextInt(maxMillis / 2, maxMillis));
      allocation =
          context
              .loop()
              .sleep(delay)
              .thenCompose(
                  elapsed -> aborted ? new CompletableFuture<>() : allocatePipeline(cause));
    }
    awaitCall(
        allocation,
        pipeline -> {
          allocated = true;
          nextPipeline = pipeline;
        },
        this::recordFailure);
  }

  private CompletableFuture<Pipeline> allocatePipeline(String cause) {
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(file.getHandle())
            .setBlockIndex(range.blockIndex())
            .addAllSuspectStorageIds(context.suspects().listStorageIds())
            .setAckedLength(ackedLength)
            .setCause(cause);
    return context
        .metadata()
        .mutate(
            NamespaceMethods.ALLOCATE_PIPELINE,
            call -> request.setCall(call).build(),
            context.writeTimeout());
  }

  private void commitPipeline(PipelineStream openedStream, boolean seal) {
    awaitCall(
        commitBlock(openedStream.getStamp(), openedStream.getAckedLength(), seal),
        response -> {
          committedStamp = openedStream.getStamp();
          enterPhase(
              openedStream.equals(stream)
                  ? RecoveryTimeline.Phase.RESEND
                  : RecoveryTimeline.Phase.STAMP);
          countAcks(openedStream);
          if (seal) {
            sealed = true;
            endStream(ChainFrames.SEAL);
          }
        },
        error -> {
          if (error.getCode() == ErrorCode.STALE_STAMP
              || error.getCode() == ErrorCode.STALE_REPLICA) {
            endStream(ChainFrames.ABORT);
            recordFailure(error);
          } else {
            file.fail(error);
          }
        });
    enterPhase(RecoveryTimeline.Phase.COMMIT);
  }

  /** Every byte is on all members of the committed pipeline, so no chain is needed anymore. */
  private void finishBlock(boolean maySeal) {
    if (stream != null) {
      endStream(stream.getStamp() == committedStamp ? ChainFrames.SEAL : ChainFrames.ABORT);
    }
    if (maySeal && !busy) {
      awaitCall(
          commitBlock(committedStamp, ackedLength, true), response -> sealed = true, file::fail);
    }
  }

  private CompletableFuture<Empty> commitBlock(long stamp, long length, boolean seal) {
    return file.commitBlock(
        BlockCommit.newBuilder()
            .setBlockIndex(range.blockIndex())
            .setStamp(stamp)
            .setLength(length)
            .setSeal(seal)
            .build(),
        range.fileOffset());
  }

  /** Prepares a new pipeline while {@code oldStream} keeps running, and then switches to it. */
  private void replaceMembers(PipelineStream oldStream) {
    List<ReplicaLocation> leavingMembers = replacement.start(oldStream);
    String cause = leavingMembers.get(0).getAddress() + " is slow or leaving";
    awaitCall(
        allocatePipeline(cause),
        pipeline ->
            replacement
                .prepare(pipeline, leavingMembers, ackedLength)
                .thenAccept(
                    prepared -> {
                      if (prepared && oldStream.equals(stream)) {
                        endStream(ChainFrames.ABORT);
                        nextPipeline = pipeline;
                        recovery =
                            new RecoveryTimeline(
                                oldStream.getPipeline(),
                                leavingMembers,
                                cause,
                                true,
                                context.loop().nanoTime());
                        file.advance();
                      }
                    }),
        error -> replacement.finish(false));
  }

  private <T> void awaitCall(
      CompletableFuture<T> call,
      Consumer<T> resultHandler,
      Consumer<ChainFsException> errorHandler) {
    busy = true;
    call.whenComplete(
        context
            .loop()
            .guardCallback(
                (response, error) -> {
                  busy = false;
                  if (aborted) {
                    return;
                  }
                  if (error == null) {
                    resultHandler.accept(response);
                  } else {
                    errorHandler.accept(ChainFsException.from(error));
                  }
                  file.advance();
                }));
  }

  private void recordFailure(ChainFsException error) {
    lastError = error;
    failureCount++;
    if (error.getCode() != ErrorCode.CHECKSUM_MISMATCH) {
      checksumFailureCount = 0;
    } else if (checksumFailureCount++ == 0) {
      firstChecksumFailureNanos = context.loop().nanoTime();
    }
    if (FATAL_ERRORS.contains(error.getCode()) || isCorruptionPersistent()) {
      file.fail(error);
    }
  }

  private boolean isCorruptionPersistent() {
    return checksumFailureCount >= MIN_CORRUPT_ATTEMPT_COUNT
        && context.loop().nanoTime() - firstChecksumFailureNanos >= CORRUPTION_TIMEOUT.toNanos();
  }

  private void endStream(int finalPacketFlags) {
    if (stream != null) {
      stream.end(finalPacketFlags);
      releaseStream(stream);
    }
  }

  private void releaseStream(PipelineStream endedStream) {
    stream = null;
    resendLength = Math.max(resendLength, endedStream.getSentLength());
  }

  private void enterPhase(RecoveryTimeline.Phase phase) {
    if (recovery != null) {
      recovery.enterPhase(phase, context.loop().nanoTime());
    }
  }
}
