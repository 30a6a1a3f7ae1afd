package io.chainfs.client.internal.write;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.chain.ChainLink;
import java.util.List;
import java.util.stream.IntStream;

/** The writer's end of one stream: it sends a block's packets to the head and receives the acks. */
final class PipelineStream implements ChainLink.StreamListener {
  /** The owner of a stream. No event follows a failure or {@link #end}. */
  interface Listener {
    void onAck(PipelineStream stream);

    void onFailure(PipelineStream stream, ChainFault fault);
  }

  private static final int LOW_LATENCY_PACKET_BYTES = 64 << 10;
  private static final long BULK_SYNC_STEP_BYTES = 4 << 20;

  private final BlockRange range;
  private final Pipeline pipeline;
  private final long stamp;
  private final long startLength;
  private final boolean bulk;
  private final Listener listener;
  private final ChainLink link;
  private final StallDetector stallDetector;
  private long sentLength;
  private long sendLimit;
  private boolean awaitingCredit;

  /** The end of the last packet that requested a sync. */
  private long awaitedLength;

  /** -1 until all members have opened the stream. */
  private long ackedLength = -1;

  private long sentFrameCount = 1;
  private long frameCountAtLastTick;
  private int leavingMemberMask;
  private boolean keepalivePending;
  private boolean ended;

  PipelineStream(
      WriteContext context,
      BlockRange range,
      Pipeline pipeline,
      long startLength,
      boolean bulk,
      Listener listener) {

    this.range = range;
    this.pipeline = pipeline;
    this.startLength = startLength;
    this.bulk = bulk;
    this.listener = listener;
    stamp = pipeline.getStamp();
    sentLength = startLength;
    awaitedLength = startLength;
    link = context.links().acquireLink(pipeline, 0, bulk);
    sendLimit = startLength + Limits.INITIAL_CREDIT_BYTES;
    stallDetector = new StallDetector(context, this);
    link.openStream(
        OpenStream.newBuilder()
            .setPipeline(pipeline)
            .setStartLength(startLength)
            .setBulk(bulk)
            .build(),
        this);
    stallDetector.startWaiting();
  }

  /** Sends the block's bytes up to {@code length}, and requests a sync up to {@code syncLength}. */
  void sendPackets(long length, long syncLength) {
    if (startLength > 0 && ackedLength < 0) {
      return; // A member may still be copying the prefix.
    }
    while (sentLength < Math.min(length, sendLimit)) {
      sendPacket(Math.min(length, sendLimit), syncLength);
    }
    awaitingCredit = sentLength < length;
    if (awaitingCredit) {
      stallDetector.startWaiting();
    }
    if (awaitedLength < (awaitingCredit ? sentLength : Math.min(syncLength, sentLength))) {
      sendEmptyPacket(ChainFrames.FLUSH);
    }
  }

  /** Called periodically, so that an idle chain is repaired before the next flush needs it. */
  void sendKeepaliveIfIdle() {
    if (sentFrameCount == frameCountAtLastTick && !isAwaitingAck()) {
      keepalivePending = true;
      sendEmptyPacket(ChainFrames.FLUSH | ChainFrames.KEEPALIVE);
    } else {
      frameCountAtLastTick = sentFrameCount;
    }
  }

  void end(int finalPacketFlags) {
    ended = true;
    stallDetector.stop();
    link.endStream(stamp, finalPacketFlags, sentLength);
    if (bulk && finalPacketFlags == ChainFrames.ABORT && ackedLength < sentLength) {
      link.close(); // The next stream must not queue behind obsolete packets.
    }
  }

  void fail(ChainFault fault) {
    if (!ended) {
      end(ChainFrames.ABORT);
      listener.onFailure(this, fault);
    }
  }

  /** Fails the stream after a stall, and drops a connection that may be stuck. */
  void failStalled(ChainFault fault) {
    if (link.isSilent()) {
      link.close();
    }
    fail(fault);
  }

  @Override
  public void onAck(long length, long newSendLimit, int flags, long timings) {
    sendLimit = newSendLimit;
    if (length < 0 && ackedLength < 0) {
      return;
    }
    if (length > sentLength || length < Math.max(startLength, ackedLength)) {
      fail(
          ChainFault.blameMember(
              pipeline,
              0,
              ErrorCode.INTERNAL,
              "ack with length=%d is outside [%d, %d]".formatted(length, ackedLength, sentLength)));
      return;
    }
    boolean keepalive = (flags & ChainFrames.KEEPALIVE) != 0;
    boolean progressed = keepalive || length > ackedLength;
    ackedLength = length;
    keepalivePending &= !keepalive;
    leavingMemberMask |= AckFrames.getLeavingMembers(flags);
    if (progressed) {
      stallDetector.recordProgress(isAwaitingAck());
    }
    listener.onAck(this);
  }

  @Override
  public void onStreamError(int memberIndex, ChainFsException error) {
    if (memberIndex < 0) {
      fail(new ChainFault(List.of(), error));
      return;
    }
    // Only metadata can end a writer. A node's refusal, as of an expired token, needs a new chain.
    ErrorCode code =
        switch (error.getCode()) {
          case PERMISSION_DENIED, INVALID_ARGUMENT, LIMIT_EXCEEDED -> ErrorCode.UNAVAILABLE;
          default -> error.getCode();
        };
    fail(ChainFault.blameMember(pipeline, memberIndex, code, error.toResponse().getMessage()));
  }

  @Override
  public void onLinkClosed(ChainFsException cause) {
    onStreamError(0, cause);
  }

  @Override
  public void onLivenessChanged() {}

  Pipeline getPipeline() {
    return pipeline;
  }

  long getStamp() {
    return stamp;
  }

  long getAckedLength() {
    return ackedLength;
  }

  long getSentLength() {
    return sentLength;
  }

  long getSentFrameCount() {
    return sentFrameCount;
  }

  long getWaitStartNanos() {
    return stallDetector.getWaitStartNanos();
  }

  boolean isBulk() {
    return bulk;
  }

  boolean hasLeavingMembers() {
    return leavingMemberMask != 0;
  }

  /** Returns and forgets the members that asked to be replaced. They repeat the request. */
  List<ReplicaLocation> takeLeavingMembers() {
    int mask = leavingMemberMask;
    leavingMemberMask = 0;
    return IntStream.range(0, pipeline.getMembersCount())
        .filter(index -> (mask & (1 << index)) != 0)
        .mapToObj(pipeline::getMembers)
        .toList();
  }

  private void sendPacket(long length, long syncLength) {
    long fileOffset = range.fileOffset() + sentLength;
    WriteBuffer.Segment segment = range.buffer().findSegment(fileOffset);
    int payloadIndex = (int) (fileOffset - segment.fileOffset());
    int payloadBytes = (int) Math.min(length - sentLength, segment.getEndOffset() - fileOffset);
    if (!bulk) {
      payloadBytes = Math.min(payloadBytes, LOW_LATENCY_PACKET_BYTES);
    }
    long endLength = sentLength + payloadBytes;
    boolean flush =
        !bulk
            || endLength - awaitedLength
                >= Math.min(BULK_SYNC_STEP_BYTES, (sendLimit - ackedLength) / 4)
            || (awaitedLength < syncLength && endLength >= syncLength);
    int flags = flush ? ChainFrames.FLUSH : 0;
    link.sendPacket(stamp, flags, sentLength, segment.data(), payloadIndex, payloadBytes);
    sentLength = endLength;
    sentFrameCount++;
    if (flush) {
      awaitAck();
    }
  }

  private void sendEmptyPacket(int flags) {
    link.sendEmptyPacket(stamp, flags, sentLength);
    sentFrameCount++;
    awaitAck();
  }

  private void awaitAck() {
    awaitedLength = sentLength;
    if (isAwaitingAck()) {
      stallDetector.startWaiting();
    }
  }

  @Override
  public boolean isAwaitingAck() {
    return awaitingCredit || keepalivePending || ackedLength < awaitedLength;
  }
}
