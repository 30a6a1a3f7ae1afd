package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Writes one block through a series of pipelines. Setup, recovery and planned replacement are the
 * same cycle: allocate a stamp, open the stream, commit the pipeline, send. See docs/protocol.md.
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
  private State state = State.ALLOCATING;

  /** The current or last stream; null until the block is allocated. */
  private @Nullable PipelineStream stream;

  private long committedStamp;

  /** Bytes that all members of the committed pipeline have acked. Only these count as flushed. */
  private long ackedLength;

  /** Readers may have seen what earlier streams sent, so a pipeline acks that before its commit. */
  private long resendLength;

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
    next = new NextPipeline(context, file, range, failures, this::getAckedLength, initialPipeline);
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
          commitBlock(State.SEALING, committedStamp, ackedLength, /* seal= */ true);
        }
      }
      case SEALING, SEALED, ABORTED -> {}
    }
  }

  void markDelayed() {
    if (stream != null) {
      stream.markDelayed();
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
      ChainFault fault = getStream().findFault();
      if (fault != null || next.hasPipeline()) {
        handleFault(fault);
      }
      // An allocation supersedes the uncommitted pipeline, unless the leader refuses it.
      if (state == State.OPENING && next.getState() != NextPipeline.State.ALLOCATING) {
        // A small file waits for its last ack, so that one call commits, seals and closes.
        boolean seal = first && demand.closing && committedStamp == 0;
        if (getStream().getAckedLength() >= (seal ? length : resendLength)) {
          enterPhase(RecoveryTimeline.Phase.COMMIT);
          commitBlock(
              State.COMMITTING,
              getStream().getPipeline().getStamp(),
              getStream().getAckedLength(),
              seal);
        }
      }
    }
  }

  private void openStream() {
    if (next.hasPipeline()) {
      Pipeline pipeline = next.takePipeline();
      range.limitCapacity(pipeline.getCapacity());
      stream =
          new PipelineStream(
              context,
              file,
              range.getFileOffset(),
              pipeline,
              ackedLength,
              failures.getTimeoutFactor());
      if (recovery != null) {
        recovery.startAttempt(context.loop().nanoTime());
      }
      enterState(State.OPENING);
    } else if (next.getState() == NextPipeline.State.IDLE) {
      enterPhase(RecoveryTimeline.Phase.STAMP);
      next.requestPipeline();
    }
  }

  private void sendPackets(long length, boolean lengthFinal) {
    getStream()
        .sendPackets(
            length,
            lengthFinal ? length : Math.max(resendLength, range.toBlockLength(demand.syncLength)));
  }

  private void countAcks(long length) {
    long streamLength = getStream().getAckedLength();
    if (streamLength == ackedLength && ackedLength < length) {
      return;
    }
    ackedLength = streamLength;
    failures.clear();
    if (recovery != null) {
      recovery.finish(committedStamp, context.loop().nanoTime()).ifPresent(file::reportRecovery);
      recovery = null;
    }
  }

  /** Prepares a replacement while the chain is suspected, and uses whichever is ready first. */
  private void handleFault(@Nullable ChainFault currentFault) {
    ChainFault fault = currentFault;
    if (fault == null
        && (state == State.OPENING || next.getSuspicion().kind() == ChainFault.Kind.LEAVING)) {
      fault = next.getSuspicion();
    }
    if (fault == null) {
      next.discardPipeline();
    } else if (fault.kind() == ChainFault.Kind.FAILED
        || (state == State.OPENING && next.hasPipeline())) {
      leaveChain(fault);
    } else if (!next.hasPipeline()) {
      requestReplacement(fault);
    } else if (!fault.isAvoidedBy(next.getPipeline())) {
      next.discardPipeline();
    } else if (next.getState() == NextPipeline.State.COPIED || getStream().isOverdue()) {
      leaveChain(fault);
    } else if (next.getState() == NextPipeline.State.ALLOCATED) {
      enterPhase(RecoveryTimeline.Phase.COPY);
      next.copyPrefix(ackedLength, fault.kind() != ChainFault.Kind.LEAVING);
    }
  }

  private void requestReplacement(ChainFault fault) {
    boolean planned = fault.kind() == ChainFault.Kind.LEAVING;
    if (next.getState() != NextPipeline.State.IDLE || (planned && state == State.OPENING)) {
      return;
    }
    if (!planned) {
      startRecovery(fault);
    }
    boolean presumedFailed = fault.kind() == ChainFault.Kind.SILENT && getStream().isOverdue();
    next.requestReplacement(fault, /* speculative= */ !presumedFailed);
  }

  private void leaveChain(ChainFault fault) {
    startRecovery(fault);
    getStream().end(ChainFrames.ABORT);
    resendLength = Math.max(resendLength, getStream().getSentLength());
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

  private void commitBlock(State callState, long stamp, long length, boolean seal) {
    state = callState;
    BlockCommit commit =
        BlockCommit.newBuilder()
            .setBlockIndex(range.getBlockIndex())
            .setStamp(stamp)
            .setLength(length)
            .setSeal(seal)
            .build();
    file.commitBlock(commit, range.getFileOffset())
        .whenComplete(
            context
                .loop()
                .guardCallback(
                    (response, error) -> {
                      if (state != State.ABORTED) {
                        finishCommit(commit, error == null ? null : ChainFsException.from(error));
                      }
                    }));
  }

  private void finishCommit(BlockCommit commit, @Nullable ChainFsException error) {
    if (error == null) {
      committedStamp = commit.getStamp();
      if (state == State.COMMITTING) {
        countAcks(range.toBlockLength(demand.sendLength));
      }
      if (commit.getSeal()) {
        endPipelines(ChainFrames.SEAL);
      }
      enterState(commit.getSeal() ? State.SEALED : State.STREAMING);
    } else if (state == State.COMMITTING
        && (error.getCode() == ErrorCode.STALE_STAMP
            || error.getCode() == ErrorCode.STALE_REPLICA)) {
      getStream().onFailure(-1, error);
      leaveChain(requireNonNull(getStream().findFault()));
    } else {
      file.fail(error);
    }
  }

  private void endPipelines(int finalPacketFlags) {
    next.cancel();
    if (stream != null) {
      stream.end(finalPacketFlags);
    }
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
              fault.kind() == ChainFault.Kind.LEAVING
                  ? context.loop().nanoTime()
                  : getStream().getWaitStartNanos());
    }
    enterPhase(RecoveryTimeline.Phase.STAMP);
  }

  private void enterPhase(RecoveryTimeline.Phase phase) {
    if (recovery != null) {
      recovery.enterPhase(phase, context.loop().nanoTime());
    }
  }
}
