package io.chainfs.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.message.Pipeline;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the successor of a running chain, and decides when to change. A continuation opens
 * beside the old chain. After a suspicion it also gets the unacked bytes, and the chain that acks
 * first is kept.
 */
final class ChainReplacement {
  private final WriteContext context;
  private final NextPipeline next;
  private final SuspicionTimeout timeout;
  private final Function<Pipeline, PipelineStream> streamFactory;

  /** The stream of the continuation. */
  private @Nullable PipelineStream stream;

  /** Whether that stream has been given its start in the range. */
  private boolean started;

  ChainReplacement(
      WriteContext context,
      NextPipeline next,
      SuspicionTimeout timeout,
      Function<Pipeline, PipelineStream> streamFactory) {
    this.context = context;
    this.next = next;
    this.timeout = timeout;
    this.streamFactory = streamFactory;
  }

  /**
   * Takes the next step for the allocated pipeline, and returns the reason to leave {@code current}
   * now, if any.
   *
   * @param fault what is wrong with {@code current} at this moment
   */
  @Nullable ChainFault advance(PipelineStream current, @Nullable ChainFault fault) {
    ChainFault cause = findCause(fault);
    if (cause == null || !cause.isAvoidedBy(next.getPipeline())) {
      discard(/* failed= */ false);
      return null;
    }
    if (next.getPipeline().getContinuedBlockId() == 0) {
      return cause; // A rebuild ends the old stream on the survivors.
    }
    if (stream == null) {
      stream = streamFactory.apply(next.getPipeline());
    }
    if (!cause.isPlanned() && !started) {
      started = true;
      stream.setBlockStart(current.getAckedLength());
    }
    long finalNanos = timeout.getFinalNanos();
    ChainFault newFault =
        stream.findFault(started ? timeout.getEarlyNanos() : finalNanos, finalNanos);
    if (newFault == null || newFault.isPlanned()) {
      long ackedLength = Math.max(current.getAckedLength(), stream.getAckedLength());
      return isOpen() && ackedLength >= current.getSentLength() ? cause : null;
    }
    if (started) {
      return cause;
    }
    context.suspects().addFault(newFault);
    discard(/* failed= */ true);
    return null;
  }

  /** Sends new bytes to the chain that will probably ack them, if that is known. */
  void sendPackets(PipelineStream current, long sendEnd, long flushEnd) {
    long sentLength = current.getSentLength();
    if (started) {
      requireNonNull(stream).sendPackets(sendEnd, Math.max(sentLength, flushEnd));
    } else if (isOpen()) {
      current.sendPackets(sentLength, sentLength);
    } else {
      current.sendPackets(sendEnd, flushEnd);
    }
  }

  /** The continuation must start at the acked length, so a later ack invalidates its bytes. */
  void onOldChainProgress() {
    next.refuteSuspicion();
    if (started) {
      discard(/* failed= */ false);
    }
  }

  /** Returns the stream of the pipeline that has just been taken. */
  PipelineStream takeStream(Pipeline pipeline) {
    PipelineStream taken = stream == null ? streamFactory.apply(pipeline) : stream;
    stream = null;
    started = false;
    return taken;
  }

  boolean hasStream() {
    return stream != null;
  }

  void markDelayed() {
    if (stream != null) {
      stream.markDelayed();
    }
  }

  void endStream() {
    if (stream != null) {
      stream.end(ChainFrames.ABORT);
    }
    stream = null;
    started = false;
  }

  /**
   * The links before a silent member also turn silent at times. So the leader's finding holds until
   * the old chain acks.
   */
  private @Nullable ChainFault findCause(@Nullable ChainFault fault) {
    ChainFault suspicion = next.getSuspicion();
    if (suspicion.isEarly() && !next.isSuspicionRefuted()) {
      return suspicion.blameReplacedMembers(next.getPipeline());
    }
    return fault == null && suspicion.isPlanned() ? suspicion : fault;
  }

  private boolean isOpen() {
    return stream != null && stream.getAckedLength() != AckFrames.NOT_ACKED;
  }

  private void discard(boolean failed) {
    endStream();
    next.discardPipeline(failed);
  }
}
