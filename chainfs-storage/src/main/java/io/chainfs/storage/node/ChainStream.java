package io.chainfs.storage.node;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.ProbeStreamResponse;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.Connection;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ControlFrames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's part of a stream: it verifies each packet, forwards it while it is written, and acks
 * the prefix that is both durable here and acked downstream.
 */
final class ChainStream implements ChainLink.StreamListener, ActiveReplica.Appender {
  /** The node's services that all streams share. */
  record Context(
      EventLoop loop,
      ReplicaTable replicas,
      Backpressure backpressure,
      TrafficStatistics statistics,
      Consumer<ChainStream> endListener) {}

  /** Smaller packets of a bulk stream are journaled, because that needs only one sync. */
  private static final int MIN_DIRECT_PACKET_BYTES = 64 << 10;

  private static final long NOT_ACKED = -1;

  private final Context context;
  private final Connection upstream;
  private final @Nullable ChainLink downstream;
  private final ActiveReplica active;
  private final Replica replica;
  private final long stamp;
  private final long capacity;
  private final int memberIndex;
  private final boolean bulk;

  private @Nullable ReplicaCopy prefixCopy;
  private boolean prefixDurable;
  private boolean ended;
  private boolean lastPacketDirect;
  private long receivedFrameCount = 1;
  private long receivedLength;
  private long downstreamAckedLength;
  private long ackedLength = NOT_ACKED;
  private long unackedBytes;
  private int unsentAckFlags;

  /** The length up to which a sync has been requested, and when the disk last made progress. */
  private long syncLength;

  private long diskWaitStartNanos;

  /** One packet at a time is timed from its arrival to its ack; 0 if none is. */
  private long sampledLength;

  private long sampleStartNanos;

  ChainStream(
      Context context,
      OpenStream request,
      ActiveReplica active,
      Connection upstream,
      @Nullable ChainLink downstream) {
    this.context = context;
    this.upstream = upstream;
    this.downstream = downstream;
    this.active = active;
    replica = active.getReplica();
    stamp = request.getPipeline().getStamp();
    capacity = request.getPipeline().getCapacity();
    memberIndex = request.getMemberIndex();
    bulk = request.getBulk();
    receivedLength = request.getStartLength();
    downstreamAckedLength = downstream == null ? Long.MAX_VALUE : NOT_ACKED;
  }

  /** Forwards the request, and makes the stamp and the prefix durable. */
  void start(OpenStream request, ReplicaCopier copier) {
    active.setAppender(this);
    if (downstream != null) {
      downstream.openStream(request.toBuilder().setMemberIndex(memberIndex + 1).build(), this);
    }
    if (replica.getLength() >= receivedLength) {
      syncPrefix();
      return;
    }
    prefixCopy = copier.copyPrefix(replica, request.getPipeline(), receivedLength);
    continueAfter(prefixCopy.getResult(), this::syncPrefix);
  }

  /** Handles a packet whose checksum has been verified. */
  void onPacket(ByteBuf frame) {
    receivedFrameCount++;
    int flags = ChainFrames.getFlags(frame);
    if ((flags & ChainFrames.ABORT) != 0) {
      end(ChainFrames.ABORT);
      return;
    }
    try {
      checkPacketRange(ChainFrames.getOffset(frame), ChainFrames.getPayloadBytes(frame));
      if ((flags & ChainFrames.SEAL) != 0) {
        sealReplica();
        return;
      }
      forwardPacket(frame);
      storePacket(frame, (flags & ChainFrames.FLUSH) != 0);
    } catch (ChainFsException e) {
      cancel(e);
      return;
    }
    // The bytes may be durable already: a survivor receives again what was not acked.
    sendAck(downstream == null ? flags & ChainFrames.KEEPALIVE : 0);
    context.backpressure().applyAfterPacket(this);
  }

  @Override
  public void onAck(long length, int flags) {
    downstreamAckedLength = length;
    sendAck(flags);
  }

  @Override
  public void onStreamError(int faultyMemberIndex, ChainFsException error) {
    if (!ended) {
      sendError(upstream, stamp, faultyMemberIndex, error);
      end(ChainFrames.ABORT);
    }
  }

  @Override
  public void onLinkClosed(ChainFsException cause) {
    onStreamError(memberIndex + 1, cause);
  }

  @Override
  public void cancel(ChainFsException cause) {
    onStreamError(memberIndex, cause);
  }

  void onUpstreamClosed() {
    end(ChainFrames.ABORT);
  }

  /**
   * Returns the ack flag of this member if it is leaving, or of the next one behind a slow link.
   */
  int getLeavingMemberMask(boolean leaving, List<Long> slowPeerStorageIds) {
    if (leaving) {
      return 1 << memberIndex;
    }
    boolean slowLink =
        downstream != null && slowPeerStorageIds.contains(downstream.getPeerStorageId());
    return slowLink ? 1 << (memberIndex + 1) : 0;
  }

  void requestReplacement(int memberMask) {
    sendAck(memberMask);
  }

  static void sendError(Connection upstream, long stamp, int memberIndex, ChainFsException error) {
    // A fence, or a copy without a source, is not the fault of the member that reports it.
    boolean memberAtFault =
        error.getCode() != ErrorCode.STALE_STAMP && error.getCode() != ErrorCode.BLOCK_UNAVAILABLE;
    ControlFrames.sendMessage(
        upstream,
        FrameType.STREAM_ERROR,
        StreamError.newBuilder()
            .setStamp(stamp)
            .setMemberIndex(memberAtFault ? memberIndex : -1)
            .setError(error.toResponse())
            .build());
  }

  private void syncPrefix() {
    prefixCopy = null;
    diskWaitStartNanos = context.loop().nanoTime();
    replica.setDurabilityListener(this::onDurableLengthGrown);
    replica.expediteWrites();
    continueAfter(
        replica.sync(),
        () -> {
          prefixDurable = true;
          active.raiseVisibleLength(receivedLength - unackedBytes);
          active.confirmComplete();
          sendAck(0);
        });
  }

  private void checkPacketRange(long offset, int payloadBytes) throws ChainFsException {
    if (offset != receivedLength || offset + payloadBytes > capacity || prefixCopy != null) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "unexpected packet: offset=%d payloadBytes=%d receivedLength=%d capacity=%d"
              .formatted(offset, payloadBytes, receivedLength, capacity));
    }
  }

  private void forwardPacket(ByteBuf frame) {
    if (downstream != null) {
      Connection connection = downstream.getConnection();
      connection.sendFrame(
          Unpooled.EMPTY_BUFFER, frame, frame.readerIndex(), frame.readableBytes());
      if (context.backpressure().isLinkOverflowing(connection.getQueuedBytes())) {
        connection.close();
      }
    }
  }

  private void storePacket(ByteBuf frame, boolean flush) throws ChainFsException {
    int payloadBytes = ChainFrames.getPayloadBytes(frame);
    // All replicas are prefixes of one byte sequence, so bytes that are present need no rewrite.
    int presentBytes = (int) Math.min(payloadBytes, replica.getLength() - receivedLength);
    lastPacketDirect = bulk && payloadBytes >= MIN_DIRECT_PACKET_BYTES;
    if (presentBytes < payloadBytes) {
      replica.append(
          frame,
          ChainFrames.getPayloadIndex(frame) + presentBytes,
          payloadBytes - presentBytes,
          lastPacketDirect);
    }
    receivedLength += payloadBytes;
    addUnackedBytes(payloadBytes);
    context.statistics().recordPacket(payloadBytes);
    if (flush) {
      startWaitTimers();
      boolean journaled = presentBytes < payloadBytes && !lastPacketDirect;
      if (!journaled && replica.getDurableLength() < receivedLength) {
        continueAfter(replica.sync(), this::onDurableLengthGrown);
      }
    }
  }

  private void startWaitTimers() {
    long nowNanos = context.loop().nanoTime();
    if (!isWaitingForDisk()) {
      diskWaitStartNanos = nowNanos;
    }
    syncLength = receivedLength;
    if (sampledLength == 0 && unackedBytes > 0 && isLowLatencyHead()) {
      sampledLength = receivedLength;
      sampleStartNanos = nowNanos;
    }
  }

  private void onDurableLengthGrown() {
    if (isWaitingForDisk()) {
      diskWaitStartNanos = context.loop().nanoTime();
    }
    sendAck(0);
  }

  private void sendAck(int flags) {
    unsentAckFlags |= flags;
    long length =
        Math.min(Math.min(receivedLength, replica.getDurableLength()), downstreamAckedLength);
    if (ended
        || !prefixDurable
        || length == NOT_ACKED
        || (length <= ackedLength && unsentAckFlags == 0)) {
      return;
    }
    if (memberIndex == 0) { active.confirmReplicated(stamp, length); }
active.raiseVisibleLength(length);
    ChainFrames.writeAck(
        upstream.appendFrame(ChainFrames.HEADER_BYTES), unsentAckFlags, stamp, length);
    unsentAckFlags = 0;
    ackedLength = length;
    addUnackedBytes(receivedLength - length - unackedBytes);
    if (sampledLength != 0 && length >= sampledLength) {
      sampledLength = 0;
      context.statistics().recordFlushLatency(context.loop().nanoTime() - sampleStartNanos);
    }
  }

  private void addUnackedBytes(long byteCount) {
    unackedBytes += byteCount;
    if (isLowLatencyHead()) {
      context.backpressure().addUnackedBytes(byteCount);
    }
  }

  private void sealReplica() throws ChainFsException {
    if (ackedLength != replica.getLength()) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "seal at ackedLength=%d of a replica with length=%d"
              .formatted(ackedLength, replica.getLength()));
    }
    end(ChainFrames.SEAL);
    context.replicas().sealReplica(replica.getReplicaId(), ackedLength);
  }

  private void end(int finalPacketFlags) {
    if (ended) {
      return;
    }
    ended = true;
    replica.setDurabilityListener(null);
    addUnackedBytes(-unackedBytes);
    if (prefixCopy != null) {
      prefixCopy.cancel(
          new ChainFsException(ErrorCode.STALE_STAMP, "stamp=" + stamp + " has ended"));
    }
    if (downstream != null) {
      downstream.endStream(stamp, finalPacketFlags, receivedLength);
    }
    context.endListener().accept(this);
    if (finalPacketFlags == ChainFrames.ABORT) {
      active.notifyFollowers();
    }
  }

  private void continueAfter(CompletableFuture<Void> operation, Runnable nextStep) {
    operation.whenComplete(
        context
            .loop()
            .guardCallback(
                (result, error) -> {
                  if (error != null) {
                    cancel(ChainFsException.from(error));
                  } else if (!ended) {
                    nextStep.run();
                  }
                }));
  }

  private boolean isWaitingForDisk() {
    return prefixCopy == null && (!prefixDurable || replica.getDurableLength() < syncLength);
  }

  int getDiskWaitMillis(long nowNanos) {
    if (prefixCopy != null) {
      return (int) (prefixCopy.getDiskWaitNanos() / 1_000_000);
    }
    return isWaitingForDisk() ? (int) ((nowNanos - diskWaitStartNanos) / 1_000_000) : 0;
  }

  void describeProgress(ProbeStreamResponse.Builder response) {
    response
        .setOpen(true)
        .setReceivedFrameCount(receivedFrameCount)
        .setAckedLength(ackedLength)
        .setDiskWaitMillis(getDiskWaitMillis(context.loop().nanoTime()))
        .setCopying(prefixCopy != null);
    if (downstream != null) {
      response.setDownstreamSilenceMillis(
          (int) Math.min(Integer.MAX_VALUE, downstream.getSilenceNanos() / 1_000_000));
    }
  }

  long getReceivedLength() {
    return receivedLength;
  }

  long getStamp() {
    return stamp;
  }

  Connection getUpstream() {
    return upstream;
  }

  long getDownstreamQueuedBytes() {
    return downstream == null ? 0 : downstream.getConnection().getQueuedBytes();
  }

  boolean isBulk() {
    return bulk;
  }

  boolean isLowLatencyHead() {
    return memberIndex == 0 && !bulk;
  }

  boolean wasLastPacketDirect() {
    return lastPacketDirect;
  }

  boolean hasEnded() {
    return ended;
  }
}
