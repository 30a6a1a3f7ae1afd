package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link BlockRange} through a series of pipelines. Setup, recovery and planned
 * replacement are the same cycle: allocate a stamp, open the stream, resend, commit the pipeline.
 * See docs/internals/protocol.md.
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

  private Pipeline committed = Pipeline.getDefaultInstance();

  /** Bytes that all members of the committed pipeline have acked. Only these count as flushed. */
  private long ackedLength;

  /** Readers may have seen what earlier streams sent, so a pipeline acks that before its commit. */
  private long resendLength;

  /** Whether the leader must confirm the members at the seal. The stream stays open until then. */
  private boolean confirmingSeal;

  /** The number of slow copies abandoned since the last commit. */
  private int abandonedCopyCount;

  /**
   * The members that have stalled or copied too slowly since the last commit. They stay suspects
   * while a pipeline opens, because detecting the next stalled member can take longer than a
   * suspect's retention.
   */
  private final Set<Long> stalledStorageIds = new HashSet<>();

  private @Nullable PipelineRecoveryTimeline recovery;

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
    next = new NextPipeline(context, file, failures, timeout, this::describeBlock, initialPipeline);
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

  /** Returns whether the block has acked bytes, and has left the chain that acked them. */
  boolean isChangingChain() {
    return ackedLength > 0
        && switch (state) {
          case DEFERRED, ALLOCATING, OPENING, COMMITTING -> true;
          case STREAMING, COMPLETE, SEALING, SEALED, ABORTED -> false;
        };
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
          commitBlock(State.SEALING, committed, ackedLength, /* seal= */ true);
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
    ChainFsException fatalError = failures.findFatalError();
    if (fatalError != null) {
      file.fail(fatalError);
    } else if (lengthFinal && ackedLength == length && !isChangingChain()) {
      completeBlock();
    } else if (state == State.ALLOCATING) {
      openStream(/* needed= */ length > 0 && first);
    } else {
      handleFault(findFault());
      if (state == State.OPENING || state == State.STREAMING) {
        sendPackets(length, lengthFinal);
      }
      // An allocation supersedes the uncommitted pipeline, unless the leader refuses it.
      if (state == State.OPENING && next.getState() != NextPipeline.State.ALLOCATING) {
        // A small file waits for its last ack, so that one call commits, seals and closes.
        boolean seal = first && demand.closing && committed.getStamp() == 0;
        PipelineStream opened = getStream();
        if (opened.getAckedLength() >= (seal ? length : resendLength)) {
          enterPhase(PipelineRecoveryTimeline.Phase.COMMIT);
          commitBlock(State.COMMITTING, opened.getPipeline(), opened.getAckedLength(), seal);
        }
      }
    }
  }

  private void completeBlock() {
    confirmingSeal = demand.closing && ackedLength > 0 && !getStream().hasCurrentAck();
    if (confirmingSeal) {
      next.cancel();
    } else {
      endPipelines(state == State.STREAMING ? ChainFrames.SEAL : ChainFrames.ABORT);
    }
    enterState(State.COMPLETE);
  }

  private @Nullable ChainFault findFault() {
    if (!stalledStorageIds.isEmpty()) {
      context.suspects().extendRetention(stalledStorageIds);
    }
    ChainFault fault = getStream().findFault(timeout.getEarlyNanos(), timeout.getFinalNanos());
    // A request to leave has no effect before the commit.
    if (state == State.OPENING && (fault == null || fault.isPlanned())) {

      ChainFault slowCopy = getStream().findSlowCopy(abandonedCopyCount);
      return slowCopy == null ? fault : slowCopy;
    }
    return fault;
  }

  /** Suspects were chosen for lack of other targets, so they keep their copy until there is one. */
  private void describeBlock(
      AllocatePipelineRequest.Builder request, @Nullable ChainFault suspicion) {
    request.setBlockIndex(range.getBlockIndex()).setAckedLength(ackedLength);
    if (suspicion != null
        && suspicion.kind() == ChainFault.Kind.SLOW_COPY
        && isRepeatedCopy(suspicion)) {
      request.addAllTriedStorageIds(stalledStorageIds);
      suspicion
          .pipeline()
          .getMembersList()
          .forEach(member -> request.addTriedStorageIds(member.getStorageId()));
    }
  }

  private boolean isRepeatedCopy(ChainFault slowCopy) {
    return abandonedCopyCount > 0
        && slowCopy.listMembers().stream()
            .allMatch(member -> stalledStorageIds.contains(member.getStorageId()));
  }

  private void openStream(boolean needed) {
    if (needed && failures.hasQuotaError() && next.getState() == NextPipeline.State.DELAYED) {
      next.cancel();
    }
    if (next.getState() == NextPipeline.State.IDLE) {
      failures.recordRequest(needed);
      enterPhase(PipelineRecoveryTimeline.Phase.STAMP);
      next.requestPipeline();
    }
    if (!next.hasPipeline()) {
      return;
    }
    Pipeline pipeline = next.takePipeline();
    if (committed.getStamp() == 0) {
      range.limitCapacity(pipeline.getCapacity());
    } else if (pipeline.getBlockId() != committed.getBlockId()) {
      file.fail(
          new ChainFsException(
              ErrorCode.LEASE_LOST,
              "the metadata was restored to blockId=%d, but the writer has reached blockId=%d"
                  .formatted(pipeline.getBlockId(), committed.getBlockId())));
      return;
    }
    stream =
        new PipelineStream(
            context,
            file,
            range,
            pipeline,
            ackedLength,
            resendLength,
            /* keepalive= */ failures.getBackoffMillis() > 0);
    if (recovery != null) {
      recovery.startAttempt(context.loop().nanoTime());
    }
    enterState(State.OPENING);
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
    next.refuteSuspicion();
    failures.clear();
    timeout.recordProgress();
    if (recovery != null) {
      recovery.finish(committed, context.loop().nanoTime()).ifPresent(file::reportRecovery);
      recovery = null;
    }
  }

  private void handleFault(@Nullable ChainFault fault) {
    if (fault != null && fault.kind() == ChainFault.Kind.FAILED) {
      leaveChain(fault);
    } else if (next.hasPipeline() && state == State.OPENING) {
      leaveChain(fault == null ? next.getSuspicion() : fault);
    } else if (next.hasPipeline()) {
      ChainFault cause = next.findAvoidedFault(fault);
      if (cause == null) {
        next.discardPipeline();
      } else {
        leaveChain(cause);
      }
    } else if (fault != null
        && !(fault.isPlanned() && state == State.OPENING)
        && next.requestReplacement(fault)
        && !fault.isPlanned()
        && state == State.STREAMING) {
      startRecovery(fault);
    }
  }

  private void leaveChain(ChainFault fault) {
    startRecovery(fault);
    getStream().end(ChainFrames.ABORT);
    resendLength = Math.max(resendLength, getStream().getSentLength());
    confirmingSeal = false;
    boolean slowCopy = fault.kind() == ChainFault.Kind.SLOW_COPY;
    if (slowCopy) {
      abandonedCopyCount++;
    }
    if (slowCopy || fault.kind() == ChainFault.Kind.STALLED) {
      fault.listMembers().forEach(member -> stalledStorageIds.add(member.getStorageId()));
    }
    timeout.recordChange(fault, /* committed= */ state == State.STREAMING);
    context.suspects().addFault(fault);
    failures.addFailure(new ChainFsException(fault.code(), fault.describeCause()));
    next.onChainEnded();
    if (demand.sendLength >= range.getFileOffset() || next.hasPipeline()) {
      enterState(State.ALLOCATING);
      return;
    }
    enterPhase(PipelineRecoveryTimeline.Phase.DEFERRED);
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

  private void commitBlock(State callState, Pipeline pipeline, long length, boolean seal) {
    state = callState;
    BlockCommit commit =
        BlockCommit.newBuilder()
            .setBlockIndex(range.getBlockIndex())
            .setStamp(pipeline.getStamp())
            .setLength(length)
            .setSeal(seal)
            .build();
    file.commitBlock(commit, range.getFileOffset(), confirmingSeal)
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
        abandonedCopyCount = 0;
        stalledStorageIds.clear();
        context.suspects().removeMembers(committed);
        countAcks(range.toBlockLength(demand.sendLength));
      }
      if (seal) {
        endPipelines(ChainFrames.SEAL);
      }
      enterState(seal ? State.SEALED : State.STREAMING);
    } else if ((state == State.COMMITTING || confirmingSeal)
        && (error.getCode() == ErrorCode.STALE_STAMP
            || error.getCode() == ErrorCode.STALE_REPLICA)) {
      getStream().onFailure(-1, error);
      leaveChain(requireNonNull(getStream().findFault(0, 0)));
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
          new PipelineRecoveryTimeline(
              fault,
              fault.isPlanned() ? context.loop().nanoTime() : getStream().getWaitStartNanos());
    }
    enterPhase(PipelineRecoveryTimeline.Phase.STAMP);
  }

  private void enterPhase(PipelineRecoveryTimeline.Phase phase) {
    if (recovery != null) {
      recovery.enterPhase(phase, context.loop().nanoTime());
    }
  }
}
