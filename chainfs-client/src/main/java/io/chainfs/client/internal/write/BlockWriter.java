package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link BlockRange} through a series of pipelines. Setup, recovery and planned
 * replacement are the same cycle: allocate a stamp, open the stream, resend, commit the pipeline. A
 * new pipeline rebuilds the block, or starts a continuation at the acked length. All lengths are
 * offsets in the range. See docs/protocol.md.
 */
final class BlockWriter {
  private enum State {
    /** The block was set up in advance and has lost its chain. Stalled blocks recover first. */
    DEFERRED,
    /** There is no chain. */
    ALLOCATING,
    /** The stream runs, but its acks do not count, because lease recovery would not find it. */
    OPENING,
    COMMITTING,
    /** The stream of the committed pipeline runs. */
    STREAMING,
    /** Every byte is on all members of the committed pipeline. Earlier blocks are sealed first. */
    COMPLETE,
    SEALING,
    SEALED,
    ABORTED
  }

  private static final Duration DEFERRAL = Duration.ofMillis(300);

  private final WriteContext context;
  private final BlockSequence file;
  private final WriteDemand demand;
  private final BlockRange range;
  private final FailureHistory failures;
  private final NextPipeline next;
  private final SuspicionTimeout timeout;
  private State state = State.ALLOCATING;

  /** The current or last stream; null until the block is allocated. */
  private @Nullable PipelineStream stream;

  /** The stream of the next pipeline, while a planned move waits for it to open. */
  private @Nullable PipelineStream nextStream;

  private Pipeline committed = Pipeline.getDefaultInstance();

  /** The start of the committed pipeline's block. */
  private long blockStart;

  /** Bytes that all members of the committed pipeline have acked. Only these count as flushed. */
  private long ackedLength;

  /** Readers may have seen what earlier streams sent, so a pipeline acks that before its commit. */
  private long resendLength;

  /** Whether a chain has failed or was suspected since the last commit. */
  private boolean afterFailure;

  private @Nullable RecoveryTimeline recovery;

  BlockWriter(
      WriteContext context,
      BlockSequence file,
      BlockRange range,
      @Nullable Pipeline initialPipeline) {
    this.context = context;
    this.file = file;
    this.range = range;
    demand = file.getDemand();
    failures = new FailureHistory(context.loop());
    timeout = new SuspicionTimeout(context, demand, failures);
    next =
        new NextPipeline(
            context,
            file,
            failures,
            request ->
                request.setBlockIndex(range.getBlockIndex()).setAckedLength(getAckedBlockBytes()),
            initialPipeline);
  }

  BlockRange getRange() {
    return range;
  }

  long getAckedLength() {
    return ackedLength;
  }

  @Nullable ChainFsException getLastError() {
    return failures.getLastError();
  }

  boolean isAllocated() {
    return stream != null;
  }

  boolean isSealed() {
    return state == State.SEALED;
  }

  /**
   * Takes the next step.
   *
   * @param first whether all earlier blocks are sealed
   */
  void advance(boolean first) {
    long length = range.toBlockLength(demand.sendLength);
    boolean lengthFinal = length == range.getCapacity() || demand.closing;
    switch (state) {
      case DEFERRED -> {
        if (length > 0 || first) {
          enterState(State.ALLOCATING);
        }
      }
      case ALLOCATING, OPENING, STREAMING -> advancePipeline(length, lengthFinal, first);
      case COMMITTING -> sendPackets(length, lengthFinal);
      case COMPLETE -> {
        if (first) {
          commitBlock(State.SEALING, committed, blockStart, ackedLength, /* seal= */ true);
        }
      }
      case SEALING, SEALED, ABORTED -> {}
    }
  }

  void markDelayed() {
    if (stream != null) {
      stream.markDelayed();
    }
    if (nextStream != null) {
      nextStream.markDelayed();
    }
  }

  void abort() {
    state = State.ABORTED;
    endPipelines(ChainFrames.ABORT);
  }

  private void advancePipeline(long length, boolean lengthFinal, boolean first) {
    if (state == State.STREAMING) {
      countAcks(length);
    }
    ChainFsException fatalError = failures.findFatalError(length > 0 && first);
    if (fatalError != null) {
      file.fail(fatalError);
    } else if (lengthFinal && ackedLength == length) {
      endPipelines(state == State.STREAMING ? ChainFrames.SEAL : ChainFrames.ABORT);
      enterState(State.COMPLETE);
    } else if (state == State.ALLOCATING) {
      openStream();
    } else {
      sendPackets(length, lengthFinal);
      if (next.hasPipeline()) {
        timeout.recordReplacement(
            getStream().getPipeline(), next.getPipeline(), getAckedBlockBytes());
      }
      ChainFault fault = getStream().findFault(timeout.getNanos(getAckedBlockBytes()));
      if (fault != null || next.hasPipeline()) {
        handleFault(fault);
      }
      // An allocation supersedes the uncommitted pipeline, unless the leader refuses it.
      if (state == State.OPENING && next.getState() != NextPipeline.State.ALLOCATING) {
        // A small file waits for its last ack, so that one call commits, seals and closes.
        boolean seal = first && demand.closing && committed.getStamp() == 0;
        PipelineStream opened = getStream();
        if (opened.getAckedLength() >= (seal ? length : resendLength)) {
          enterPhase(RecoveryTimeline.Phase.COMMIT);
          commitBlock(
              State.COMMITTING,
              opened.getPipeline(),
              opened.getBlockStart(),
              opened.getAckedLength(),
              seal);
        }
      }
    }
  }

  private void openStream() {
    if (next.getState() == NextPipeline.State.IDLE) {
      enterPhase(RecoveryTimeline.Phase.STAMP);
      next.requestPipeline();
    }
    if (!next.hasPipeline()) {
      return;
    }
    Pipeline pipeline = next.takePipeline();
    long previousBlockId =
        isContinuation(pipeline) ? pipeline.getContinuedBlockId() : pipeline.getBlockId();
    if (committed.getStamp() == 0) {
      range.limitCapacity(pipeline.getCapacity());
    } else if (previousBlockId != committed.getBlockId()) {
      file.fail(
          new ChainFsException(
              ErrorCode.LEASE_LOST,
              "the metadata was restored to blockId=%d, but the writer has reached blockId=%d"
                  .formatted(previousBlockId, committed.getBlockId())));
      return;
    }
    if (stream != null) {
      timeout.recordReplacement(stream.getPipeline(), pipeline, getAckedBlockBytes());
    }
    stream = nextStream == null ? createStream(pipeline) : nextStream;
    stream.setBlockStart(isContinuation(pipeline) ? ackedLength : blockStart);
    nextStream = null;
    if (recovery != null) {
      recovery.startAttempt(context.loop().nanoTime());
    }
    enterState(State.OPENING);
  }

  private PipelineStream createStream(Pipeline pipeline) {
    return new PipelineStream(
        context, file, range, pipeline, isContinuation(pipeline) ? 0 : getAckedBlockBytes());
  }

  private void sendPackets(long length, boolean lengthFinal) {
    PipelineStream current = getStream();
    if (isNextStreamOpen()) {
      current.sendPackets(current.getSentLength(), current.getSentLength());
    } else {
      current.sendPackets(
          length,
          lengthFinal ? length : Math.max(resendLength, range.toBlockLength(demand.syncLength)));
    }
  }

  private void countAcks(long length) {
    long streamLength = getStream().getAckedLength();
    if (streamLength == ackedLength && ackedLength < length) {
      return;
    }
    ackedLength = streamLength;
    failures.clear();
    timeout.recordProgress();
    if (recovery != null) {
      recovery.finish(committed, context.loop().nanoTime()).ifPresent(file::reportRecovery);
      recovery = null;
    }
  }

  /** Allocates a replacement while the chain is suspected, and keeps a chain that answers first. */
  private void handleFault(@Nullable ChainFault currentFault) {
    ChainFault fault = currentFault;
    if (fault == null && (state == State.OPENING || next.getSuspicion().isPlanned())) {
      fault = next.getSuspicion();
    }
    if (fault == null) {
      discardReplacement(/* failed= */ false);
    } else if (fault.kind() == ChainFault.Kind.FAILED
        || (state == State.OPENING && next.hasPipeline())) {
      leaveChain(fault);
    } else if (!next.hasPipeline()) {
      requestReplacement(fault);
    } else if (!fault.isAvoidedBy(next.getPipeline())) {
      discardReplacement(/* failed= */ false);
    } else if (fault.isPlanned() && isContinuation(next.getPipeline())) {
      prepareMove(fault);
    } else {
      leaveChain(fault);
    }
  }

  private void requestReplacement(ChainFault fault) {
    if (next.getState() == NextPipeline.State.IDLE
        && !(fault.isPlanned() && state == State.OPENING)) {
      if (!fault.isPlanned()) {
        startRecovery(fault);
      }
      next.requestReplacement(fault);
    }
  }

  /** Flushes use the old chain until the new one is open. The move follows their last ack. */
  private void prepareMove(ChainFault request) {
    if (nextStream == null) {
      nextStream = createStream(next.getPipeline());
    }
    ChainFault fault = nextStream.findFault(timeout.getNanos(0));
    if (fault != null && !fault.isPlanned()) {
      context.suspects().addFault(fault);
      discardReplacement(/* failed= */ true);
    } else if (isNextStreamOpen() && ackedLength == getStream().getSentLength()) {
      leaveChain(request);
    }
  }

  private boolean isNextStreamOpen() {
    return nextStream != null && nextStream.getAckedLength() != AckFrames.NOT_ACKED;
  }

  private void discardReplacement(boolean failed) {
    if (!next.getSuspicion().isPlanned()) {
      timeout.recordSuspicion();
    }
    endNextStream();
    next.discardPipeline(failed);
  }

  private void leaveChain(ChainFault fault) {
    startRecovery(fault);
    getStream().end(ChainFrames.ABORT);
    resendLength = Math.max(resendLength, getStream().getSentLength());
    afterFailure |= !fault.isPlanned();
    if (state == State.STREAMING && !fault.isPlanned() && fault.kind() != ChainFault.Kind.FAILED) {
      timeout.recordSuspicion();
    }
    context.suspects().addFault(fault);
    failures.addFailure(new ChainFsException(fault.code(), fault.describeCause()));
    next.onChainEnded();
    if (demand.sendLength >= range.getFileOffset() || next.hasPipeline()) {
      enterState(State.ALLOCATING);
      return;
    }
    enterPhase(RecoveryTimeline.Phase.DEFERRED);
    enterState(State.DEFERRED);
    context
        .loop()
        .schedule(
            DEFERRAL,
            () -> {
              if (state == State.DEFERRED) {
                enterState(State.ALLOCATING);
              }
            });
  }

  /** {@code start} is the start of the pipeline's block. */
  private void commitBlock(
      State callState, Pipeline pipeline, long start, long length, boolean seal) {
    state = callState;
    BlockCommit commit =
        BlockCommit.newBuilder()
            .setBlockIndex(range.getBlockIndex())
            .setStamp(pipeline.getStamp())
            .setLength(length - start)
            .setSeal(seal)
            .setContinuedLength(start - blockStart)
            .setAfterFailure(afterFailure && start > blockStart)
            .build();
    file.commitBlock(commit, range.getFileOffset() + start)
        .whenComplete(
            context
                .loop()
                .guardCallback(
                    (response, error) -> {
                      if (state != State.ABORTED) {
                        finishCommit(seal, error == null ? null : ChainFsException.from(error));
                      }
                    }));
  }

  private void finishCommit(boolean seal, @Nullable ChainFsException error) {
    if (error == null) {
      if (state == State.COMMITTING) {
        committed = getStream().getPipeline();
        blockStart = getStream().getBlockStart();
        afterFailure = false;
        timeout.recordCommit();
        context.suspects().removeMembers(committed);
        countAcks(range.toBlockLength(demand.sendLength));
      }
      if (seal) {
        endPipelines(ChainFrames.SEAL);
      }
      enterState(seal ? State.SEALED : State.STREAMING);
    } else if (state == State.COMMITTING
        && (error.getCode() == ErrorCode.STALE_STAMP
            || error.getCode() == ErrorCode.STALE_REPLICA)) {
      getStream().onFailure(-1, error);
      leaveChain(requireNonNull(getStream().findFault(0)));
    } else {
      file.fail(error);
    }
  }

  private void endPipelines(int finalPacketFlags) {
    next.cancel();
    endNextStream();
    if (stream != null) {
      stream.end(finalPacketFlags);
    }
  }

  private void endNextStream() {
    if (nextStream != null) {
      nextStream.end(ChainFrames.ABORT);
      nextStream = null;
    }
  }

  private static boolean isContinuation(Pipeline pipeline) {
    return pipeline.getContinuedBlockId() != 0;
  }

  private long getAckedBlockBytes() {
    return ackedLength - blockStart;
  }

  private PipelineStream getStream() {
    return requireNonNull(stream);
  }

  private void enterState(State nextState) {
    state = nextState;
    file.advance();
  }

  private void startRecovery(ChainFault fault) {
    if (recovery == null) {
      recovery =
          new RecoveryTimeline(
              fault,
              fault.isPlanned() ? context.loop().nanoTime() : getStream().getWaitStartNanos());
    }
    enterPhase(RecoveryTimeline.Phase.STAMP);
  }

  private void enterPhase(RecoveryTimeline.Phase phase) {
    if (recovery != null) {
      recovery.enterPhase(phase, context.loop().nanoTime());
    }
  }
}
