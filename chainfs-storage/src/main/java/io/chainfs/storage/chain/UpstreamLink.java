package io.chainfs.storage.chain;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.Connection;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.chain.ControlFrames;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** An accepted connection with its streams. The acks of one loop iteration share a frame. */
final class UpstreamLink implements Runnable {
  /** Below the final timeout of a writer at its longest backoff. */
  private static final long KEEPALIVE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventLoop loop;
  private final Connection connection;

  private final Set<ChainStream> streams = new LinkedHashSet<>();
  private final Queue<ChainStream> unsentAcks = new ArrayDeque<>(1);
  private long lastKeepaliveNanos;

  UpstreamLink(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
    lastKeepaliveNanos = loop.nanoTime();
  }

  PeerIdentity getPeer() {
    return connection.getPeer();
  }

  void addStream(ChainStream stream) {
    streams.add(stream);
  }

  void removeStream(ChainStream stream) {
    streams.remove(stream);
  }

  void abortStreams() {
    List.copyOf(streams).forEach(ChainStream::abort);
  }

  void queueAck(ChainStream stream) {
    if (unsentAcks.isEmpty()) {
      loop.executeAfterBatch(this);
    }
    unsentAcks.add(stream);
  }

  @Override
  public void run() {
    sendAcks();
  }

  void sendAcks() {
    while (!unsentAcks.isEmpty()) {
      sendAckFrame(Math.min(unsentAcks.size(), AckFrames.MAX_ENTRY_COUNT));
    }
    closeIfNotReading();
  }

  /** Sends an empty ack frame, because the peer's ping may be queued behind the arriving packet. */
  void sendKeepalive() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastKeepaliveNanos >= KEEPALIVE_INTERVAL_NANOS
        && streams.stream().anyMatch(ChainStream::needsKeepalive)) {
      lastKeepaliveNanos = nowNanos;
      sendAckFrame(0);
      closeIfNotReading();
    }
  }

  private void sendAckFrame(int entryCount) {
    ByteBuf frame = connection.appendFrame(AckFrames.getFrameBytes(entryCount));
    int startIndex = AckFrames.startFrame(frame);
    for (int entryNumber = 0; entryNumber < entryCount; entryNumber++) {
      unsentAcks.remove().writeAck(frame);
    }
    AckFrames.finishFrame(frame, startIndex);
  }

  void sendError(long stamp, int memberIndex, ChainFsException error) {
    sendAcks();
    // A fence, or a copy without a source, is not the fault of the member that reports it.
    boolean memberAtFault =
        error.getCode() != ErrorCode.STALE_STAMP && error.getCode() != ErrorCode.BLOCK_UNAVAILABLE;
    ControlFrames.sendMessage(
        connection,
        FrameType.STREAM_ERROR,
        StreamError.newBuilder()
            .setStamp(stamp)
            .setMemberIndex(memberAtFault ? memberIndex : -1)
            .setError(error.toResponse())
            .build());
  }

  void sendPong() {
    connection.appendFrame(1).writeByte(FrameType.PONG);
    closeIfNotReading();
  }

  /** Bounds the replies that are queued for a peer that sends without reading. */
  private void closeIfNotReading() {
    if (connection.getQueuedBytes() > Limits.MAX_FRAME_BYTES) {
      connection.close();
    }
  }
}
