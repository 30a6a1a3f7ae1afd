package io.chainfs.transport.chain;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.LinkLatency;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A connection from a writer or a member to the next member, with the streams that use it. */
public final class ChainLink implements ConnectionHandler {
  /** The upstream end of a stream. */
  public interface StreamListener {
    /** Receives the fields of an entry of {@link AckFrames}. The latest values hold. */
    void onAck(long ackedLength, long sendLimit, int flags, long timings);

    /**
     * Returns whether the stream waits for an ack or for credit. Polled while the link is quiet.
     */
    boolean isAwaitingAck();

    /** The result of {@link ChainLink#isSilent} has changed. */
    void onLivenessChanged();

    /** The stream has ended downstream. {@code memberIndex} is the member at fault, or -1. */
    void onStreamError(int memberIndex, ChainFsException error);

    void onLinkClosed(ChainFsException cause);
  }

  /** The longest interval between pings. None exceeds the wait for an ack that precedes it. */
  public static final Duration MAX_PING_BACKOFF = Duration.ofMillis(500);

  static final Duration ACTIVE_DURATION = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final ReplicaLocation peer;
  private final boolean bulk;
  private final LongObjectHashMap<StreamListener> streams = new LongObjectHashMap<>();
  private final Consumer<ChainLink> livenessListener;
  private final LinkLiveness liveness;
  private final Connection connection;
  private long lastUseNanos;
  private long idleStartNanos;
  private boolean reportedSilent;

  /** The sum of the lengths and limits in the last frame that acked only ended streams. */
  private long endedOffsetSum;

  ChainLink(
      Network network,
      ReplicaLocation peer,
      String address,
      boolean bulk,
      Consumer<ChainLink> livenessListener) {
    this.loop = network.getEventLoop();
    this.peer = peer;
    this.bulk = bulk;
    this.livenessListener = livenessListener;
    lastUseNanos = loop.nanoTime() - ACTIVE_DURATION.toNanos();
    liveness = new LinkLiveness(loop, new WatchedLink());
    connection =
        network.connect(address, bulk ? TrafficClass.BULK : TrafficClass.LOW_LATENCY, this);
  }

  public void openStream(OpenStream request, StreamListener listener) {
    streams.put(request.getPipeline().getStamp(), listener);
    ControlFrames.sendMessage(connection, FrameType.OPEN_STREAM, request);
    liveness.startWatching();
  }

  /** Forgets a stream without ending it, so that it can resume on another link. */
  public void detachStream(long stamp) {
    removeStream(stamp);
  }

  /** Sends a range of {@code payload}, under the rules of {@link Connection#sendFrame}. */
  public void sendPacket(
      long stamp, int flags, long offset, ByteBuf payload, int payloadIndex, int payloadBytes) {
    if (payloadBytes <= Connection.MAX_COPIED_PAYLOAD_BYTES) {
      int checksum = Checksums.compute(payload, payloadIndex, payloadBytes);
      ByteBuf frame = connection.appendFrame(ChainFrames.HEADER_BYTES + payloadBytes);
      ChainFrames.writePacketHeader(frame, flags, stamp, offset, checksum);
      frame.writeBytes(payload, payloadIndex, payloadBytes);
    } else {
      connection.sendChecksummedFrame(
          checksum -> {
            ByteBuf header = Unpooled.wrappedBuffer(new byte[ChainFrames.HEADER_BYTES]).clear();
            ChainFrames.writePacketHeader(header, flags, stamp, offset, checksum);
            return header;
          },
          payload,
          payloadIndex,
          payloadBytes);
    }
    liveness.startWatching();
  }

  /** Sends a received packet unchanged. */
  public void forwardPacket(ByteBuf frame) {
    connection.sendFrame(Unpooled.EMPTY_BUFFER, frame, frame.readerIndex(), frame.readableBytes());
    liveness.startWatching();
  }

  /** Ends a stream with a {@code SEAL} or {@code ABORT} packet, unless it has ended downstream. */
  public void endStream(long stamp, int flags, long offset) {
    if (removeStream(stamp)) {
      sendEmptyPacket(stamp, flags, offset);
    }
  }

  public void sendEmptyPacket(long stamp, int flags, long offset) {
    ChainFrames.writePacketHeader(
        connection.appendFrame(ChainFrames.HEADER_BYTES), flags, stamp, offset, 0);
    liveness.startWatching();
  }

  /** Sends a ping unless one is unanswered. */
  public void sendPing() {
    liveness.sendPing();
  }

  /** Returns whether the peer has sent nothing within the timeout of a ping. */
  public boolean isSilent() {
    return liveness.isSilent();
  }

  /** Returns whether the link is open, has received a frame, and is not silent. */
  public boolean isAnswering() {
    return liveness.isAnswering();
  }

  /** Returns the duration of the last ping, or 0 before the first. */
  public long getRoundTripNanos() {
    return liveness.getRoundTripNanos();
  }

  /** Returns the round trips since the previous call. */
  public LinkLatency.Builder collectLatency() {
    return liveness.collectLatency().setPeerStorageId(peer.getStorageId());
  }

  /** Closes the connection, which fails all its streams. */
  public void close() {
    connection.close();
  }

  public boolean isOpen() {
    return connection.isOpen();
  }

  public ReplicaLocation getPeer() {
    return peer;
  }

  public boolean isBulk() {
    return bulk;
  }

  boolean hasStreams() {
    return !streams.isEmpty();
  }

  /** Returns whether a stream or a probe uses the link, or has just done so. */
  boolean isActive() {
    return hasStreams() || loop.nanoTime() - lastUseNanos < ACTIVE_DURATION.toNanos();
  }

  /** Returns when the link was last used or on standby. */
  long getIdleStartNanos() {
    return idleStartNanos;
  }

  void markStandby() {
    idleStartNanos = loop.nanoTime();
  }

  void markUsed() {
    lastUseNanos = loop.nanoTime();
    idleStartNanos = lastUseNanos;
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    byte frameType = frame.getByte(frame.readerIndex());
    if (frameType != FrameType.ACK) {
      liveness.recordFrame();
    }
    switch (frameType) {
      case FrameType.ACK -> handleAcks(frame);
      case FrameType.STREAM_ERROR ->
          handleError(ControlFrames.parseMessage(frame, StreamError.parser()));
      case FrameType.PONG -> liveness.recordPong();
      default -> throw new IOException("unexpected frameType=" + frameType + " on a chain link");
    }
    liveness.finishFrame(frameType == FrameType.PONG);
  }

  @Override
  public void onClosed(ChainFsException cause) {
    var listeners = new ArrayList<>(streams.values());
    streams.clear();
    liveness.stop();
    if (!isSilent() && (!listeners.isEmpty() || liveness.isPingPending())) {
      livenessListener.accept(this);
    }
    listeners.forEach(listener -> listener.onLinkClosed(cause));
  }

  private void handleAcks(ByteBuf frame) throws ChainFsException {
    int entryCount = AckFrames.verifyFrame(frame);
    if (provesLiveness(frame, entryCount)) {
      liveness.recordFrame();
    }
    for (int entryNumber = 0; entryNumber < entryCount; entryNumber++) {
      int index = AckFrames.getEntryIndex(frame, entryNumber);
      StreamListener listener = streams.get(AckFrames.getStamp(frame, index));
      if (listener != null) {
        listener.onAck(
            AckFrames.getAckedLength(frame, index),
            AckFrames.getSendLimit(frame, index),
            AckFrames.getFlags(frame, index),
            AckFrames.getTimings(frame, index));
      }
    }
  }

  /**
   * A one-way cut may have lost the end of a stream, whose member then repeats its status. Behind a
   * slow link, the acks of such a stream advance. An empty frame is a keepalive.
   */
  private boolean provesLiveness(ByteBuf frame, int entryCount) {
    long offsetSum = 0;
    for (int entryNumber = 0; entryNumber < entryCount; entryNumber++) {
      int index = AckFrames.getEntryIndex(frame, entryNumber);
      if (streams.containsKey(AckFrames.getStamp(frame, index))) {
        return true;
      }
      offsetSum += AckFrames.getAckedLength(frame, index) + AckFrames.getSendLimit(frame, index);
    }
    boolean advanced = offsetSum != endedOffsetSum;
    endedOffsetSum = offsetSum;
    return advanced || entryCount == 0;
  }

  private void handleError(StreamError error) throws IOException {
    if (error.getMemberIndex() < -1 || error.getMemberIndex() >= Limits.REPLICA_COUNT) {
      throw new IOException("invalid memberIndex=" + error.getMemberIndex());
    }
    StreamListener listener = streams.get(error.getStamp());
    if (listener != null) {
      removeStream(error.getStamp());
      listener.onStreamError(error.getMemberIndex(), new ChainFsException(error.getError()));
    }
  }

  private boolean removeStream(long stamp) {
    markUsed();
    return streams.remove(stamp) != null;
  }

  private final class WatchedLink implements LinkLiveness.Link {
    @Override
    public boolean isAwaitingAck() {
      for (StreamListener listener : streams.values()) {
        if (listener.isAwaitingAck()) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void writePing() {
      connection.appendFrame(1).writeByte(FrameType.PING);
    }

    @Override
    public void onLivenessChanged() {
      livenessListener.accept(ChainLink.this);
      if (reportedSilent != isSilent()) {
        reportedSilent = isSilent();
        for (long stamp : List.copyOf(streams.keySet())) {
          StreamListener listener = streams.get(stamp);
          if (listener != null) {
            listener.onLivenessChanged();
          }
        }
      }
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
