package io.chainfs.transport.relay;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose socket belongs to another loop. Frames pass between the loops by reference, so
 * the owner's loop spends the same time on a frame of any size.
 */
final class RelayedConnection implements Connection {
  /** A peer that respects its credit has far less input that waits for the owner's loop. */
  private static final long MAX_UNDELIVERED_BYTES = 32 << 20;

  /** The memory of a frame that waits for a loop, besides its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 256;

  private static final long MAX_POLL_MILLIS = 64;

  /** {@code sender} runs on the socket's loop, which then releases {@code bytes}. */
  private record OutputFrame(ByteBuf bytes, int frameBytes, Consumer<Connection> sender) {}

  private final EventLoop loop;
  private final EventLoop socketLoop;
  private final SocketSide socketSide = new SocketSide();
  private final AtomicLong undeliveredBytes = new AtomicLong();

  /** The bytes that this side has queued and the socket's side has not. */
  private final AtomicLong unrelayedBytes = new AtomicLong();

  private volatile long socketQueuedBytes;
  private volatile int wireVersion = VersionRange.WIRE_VERSIONS.min();
  private volatile @Nullable PeerIdentity peer;

  // Confined to the owner's loop.
  private List<OutputFrame> output = new ArrayList<>();
  private @Nullable ConnectionHandler handler;
  private boolean open = true;

  RelayedConnection(EventLoop loop, EventLoop socketLoop) {
    this.loop = loop;
    this.socketLoop = socketLoop;
  }

  /** Runs on the owner's loop, and {@code connector} on the socket's. */
  Connection connect(Function<ConnectionHandler, Connection> connector, ConnectionHandler target) {
    handler = target;
    tryExecute(socketLoop, () -> socketSide.socket = connector.apply(socketSide));
    return this;
  }

  /** Runs on the socket's loop, and {@code handlerFactory} on the owner's. */
  ConnectionHandler accept(
      Connection socket, Function<Connection, ConnectionHandler> handlerFactory) {
    socketSide.socket = socket;
    peer = socket.getPeer();
    wireVersion = socket.getWireVersion();
    tryExecute(loop, () -> handler = handlerFactory.apply(this));
    return socketSide;
  }

  @Override
  public ByteBuf appendFrame(int frameBytes) {
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[frameBytes]).clear();
    queueFrame(frame, frameBytes, socket -> socket.appendFrame(frameBytes).writeBytes(frame));
    return frame;
  }

  @Override
  public void sendFrame(ByteBuf header, ByteBuf payload, int payloadIndex, int payloadBytes) {
    ByteBuf copy = Unpooled.copiedBuffer(header);
    ByteBuf range = payload.retainedSlice(payloadIndex, payloadBytes);
    queueFrame(
        range,
        copy.readableBytes() + payloadBytes,
        socket -> socket.sendFrame(copy, range, 0, payloadBytes));
  }

  @Override
  public void sendChecksummedFrame(
      IntFunction<ByteBuf> headerFactory, ByteBuf payload, int payloadIndex, int payloadBytes) {
    ByteBuf range = payload.retainedSlice(payloadIndex, payloadBytes);
    queueFrame(
        range,
        payloadBytes,
        socket -> socket.sendChecksummedFrame(headerFactory, range, 0, payloadBytes));
  }

  /** May overstate the bytes by those that the socket has accepted since its last poll. */
  @Override
  public long getQueuedBytes() {
    return open ? unrelayedBytes.get() + socketQueuedBytes : 0;
  }

  @Override
  public PeerIdentity getPeer() {
    return requireNonNull(peer, "the peer's identity is not known");
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    close(new ChainFsException(ErrorCode.UNAVAILABLE, "connection closed locally"));
  }

  private void close(ChainFsException cause) {
    if (open) {
      relayOutput();
      open = false;
      tryExecute(socketLoop, () -> socketSide.getSocket().close());
      loop.execute(() -> requireNonNull(handler).onClosed(cause));
    }
  }

  private void queueFrame(ByteBuf bytes, int frameBytes, Consumer<Connection> sender) {
    if (output.isEmpty()) {
      loop.executeAfterBatch(this::relayOutput);
    }
    output.add(new OutputFrame(bytes, frameBytes, sender));
    unrelayedBytes.addAndGet(frameBytes);
  }

  private void relayOutput() {
    List<OutputFrame> frames = output;
    if (frames.isEmpty()) {
      return;
    }
    output = new ArrayList<>();
    if (!open || !tryExecute(socketLoop, () -> socketSide.sendFrames(frames))) {
      frames.forEach(frame -> frame.bytes.release());
    }
  }

  private void deliverFrame(ByteBuf frame, boolean intactPacket) {
    undeliveredBytes.addAndGet(-frame.readableBytes() - FRAME_OVERHEAD_BYTES);
    try {
      if (open && intactPacket) {
        requireNonNull(handler).onIntactPacket(frame);
      } else if (open) {
        requireNonNull(handler).onFrame(frame);
      }
    } catch (IOException e) {
      close(new ChainFsException(ErrorCode.UNAVAILABLE, "malformed frame: " + e.getMessage(), e));
    } catch (RuntimeException | Error e) {
      close(ChainFsException.from(e));
      throw e;
    } finally {
      frame.release();
    }
  }

  /** Returns false if the loop has terminated, because the process is stopping. */
  private static boolean tryExecute(EventLoop target, Runnable task) {
    try {
      target.execute(task);
      return true;
    } catch (RejectedExecutionException terminated) {
      return false;
    }
  }

  /** Confined to the socket's loop. */
  private final class SocketSide implements ConnectionHandler {
    private @Nullable Connection socket;
    private boolean polling;

    Connection getSocket() {
      return requireNonNull(socket);
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      long waitingBytes = undeliveredBytes.addAndGet(frame.readableBytes() + FRAME_OVERHEAD_BYTES);
      // The responses on an outgoing connection are bounded by its requests.
      if (peer != null && waitingBytes > MAX_UNDELIVERED_BYTES) {
        throw new IOException("undeliveredBytes=" + waitingBytes + " exceeds the limit");
      }
      wireVersion = getSocket().getWireVersion();
      boolean intactPacket =
          frame.getByte(frame.readerIndex()) == FrameType.PACKET
              && frame.readableBytes() >= ChainFrames.HEADER_BYTES
              && ChainFrames.isIntact(frame);
      ByteBuf retained = frame.retainedSlice();
      if (!tryExecute(loop, () -> deliverFrame(retained, intactPacket))) {
        retained.release();
      }
    }

    @Override
    public void onPartialFrame() {
      tryExecute(
          loop,
          () -> {
            if (open) {
              requireNonNull(handler).onPartialFrame();
            }
          });
    }

    @Override
    public void onClosed(ChainFsException cause) {
      tryExecute(loop, () -> close(cause));
    }

    void sendFrames(List<OutputFrame> frames) {
      long byteCount = 0;
      for (OutputFrame frame : frames) {
        frame.sender.accept(getSocket());
        frame.bytes.release();
        byteCount += frame.frameBytes;
      }
      // In this order, the owner never sees too few bytes.
      socketQueuedBytes = getSocket().getQueuedBytes();
      unrelayedBytes.addAndGet(-byteCount);
      if (!polling) {
        schedulePoll(1);
      }
    }

    /** A socket does not report when it has written its queue. */
    private void schedulePoll(long delayMillis) {
      polling = true;
      socketLoop.schedule(
          Duration.ofMillis(delayMillis),
          () -> {
            long queuedBytes = getSocket().getQueuedBytes();
            boolean stalled = queuedBytes >= socketQueuedBytes;
            socketQueuedBytes = queuedBytes;
            polling = false;
            if (queuedBytes > 0) {
              schedulePoll(stalled ? Math.min(2 * delayMillis, MAX_POLL_MILLIS) : 1);
            }
          });
    }
  }
}
