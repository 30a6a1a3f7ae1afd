package io.chainfs.transport.netty;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.PeerIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection as its state machine sees it: the output queue and the handler. */
final class NettyConnection implements Connection {
  private int wireVersion;

  /**
   * A peer that reads as fast as the loop writes would otherwise occupy it until the queue is
   * empty.
   */
  private static final int MAX_BYTES_PER_ITERATION = 256 << 10;

  private static final long PARTIAL_FRAME_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final NettyEventLoop eventLoop;
  private final OutputQueue output;
  private final Runnable socketWrite = this::writeOutput;
  private ConnectionHandler handler;
  private @Nullable SocketHandler socket;
  private @Nullable PeerIdentity peer;

  private Runnable socketCloser = () -> {};

  private BooleanSupplier renewalCheck = () -> false;
  private boolean writable;
  private boolean awaitingWrite;
  private int writeRequestCount;
  private long nextPartialFrameNanos;

  /** True for links between nodes under load, on each of whose writes many flushes wait. */
  private boolean previousWriteBatched;

  private boolean open = true;

  NettyConnection(
      NettyEventLoop eventLoop, Function<NettyConnection, ConnectionHandler> handlerFactory) {

    this.eventLoop = eventLoop;
    this.nextPartialFrameNanos = eventLoop.nanoTime();
    this.output = new OutputQueue(eventLoop.getOutputBufferPool());
    this.handler = handlerFactory.apply(this);
  }

  @Override
  public ByteBuf appendFrame(int frameBytes) {
    scheduleWrite();
    return output.appendFrame(frameBytes);
  }

  @Override
  public void sendFrame(ByteBuf header, ByteBuf payload, int payloadIndex, int payloadBytes) {
    scheduleWrite();
    output.addFrame(header, payload, payloadIndex, payloadBytes);
  }

  @Override
  public long getQueuedBytes() {
    return open ? output.getQueuedBytes() + getChannelBytes() : 0;
  }

  @Override
  public PeerIdentity getPeer() {
    return requireNonNull(peer, "the peer's identity is not known");
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  void setWireVersion(int wireVersion) {
    this.wireVersion = wireVersion;
  }

  @Override
  public boolean isCertificateReplaced() {
    return renewalCheck.getAsBoolean();
  }

  void setRenewalCheck(BooleanSupplier renewalCheck) {
    this.renewalCheck = renewalCheck;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    close(new ChainFsException(ErrorCode.UNAVAILABLE, "connection closed locally"));
  }

  void close(ChainFsException cause) {
    if (open) {
      writeQueuedFrames(Long.MAX_VALUE);
      open = false;
      output.discard();
      eventLoop.execute(() -> handler.onClosed(cause));
      socketCloser.run();
    }
  }

  void setSocket(SocketHandler socket) {
    this.socket = socket;
    socketCloser = socket::close;
  }

  /** Sets what ends the setup if the connection is closed before it has a socket. */
  void setSetupCanceler(Runnable canceler) {
    socketCloser = canceler;
  }

  NettyEventLoop getEventLoop() {
    return eventLoop;
  }

  SocketHandler getSocket() {
    return requireNonNull(socket);
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  void setPeer(PeerIdentity peer) {
    this.peer = peer;
  }

  /** Called once the socket is connected, and the peer verified if TLS is on. */
  void startWriting() {
    writable = true;

    scheduleWrite();
  }

  /** Writes the queued frames now, because another loop is about to take the socket. */
  void flushFrames() {
    writeQueuedFrames(Long.MAX_VALUE);
  }

  void deliverFrame(ByteBuf frame) {
    if (!open) {
      return;
    }
    try {
      handler.onFrame(frame);
    } catch (IOException e) {
      close(new ChainFsException(ErrorCode.UNAVAILABLE, "malformed frame: " + e.getMessage(), e));
    } catch (RuntimeException | Error e) {
      output.discard();
      close(ChainFsException.from(e));
      eventLoop.reportError(e);
    }
  }

  void reportPartialFrame() {
    long nowNanos = eventLoop.nanoTime();
    if (open && nowNanos - nextPartialFrameNanos >= 0) {
      nextPartialFrameNanos = nowNanos + PARTIAL_FRAME_INTERVAL_NANOS;
      handler.onPartialFrame();
    }
  }

  private void scheduleWrite() {
    if (writeRequestCount++ == 0) {
      eventLoop.scheduleSocketWrite(socketWrite, /* urgent= */ previousWriteBatched);
    }
  }

  private void writeOutput() {
    previousWriteBatched = writeRequestCount > 1;
    writeRequestCount = 0;
    if (!open) {
      output.discard();
    } else if (!awaitingWrite) {
      writeQueuedFrames(MAX_BYTES_PER_ITERATION);
    }
  }

  private void writeQueuedFrames(long maxBytes) {
    if (!writable || output.getQueuedBytes() == 0) {
      return;
    }

    try {
      output.sendTo(requireNonNull(socket));
    } catch (IOException e) {
      writable = false;
      requireNonNull(socket).fail(e);
      return;
    }
    if (output.getQueuedBytes() > 0) {
      Channel channel = socket.startChannelWrite();
      awaitingWrite = output.getQueuedBytes() > maxBytes;
      output.writeTo(
          channel,
          maxBytes,
          awaitingWrite
              ? channel.newPromise().addListener(write -> resumeWriting(write.cause()))
              : channel.voidPromise());
    }
  }

  private void resumeWriting(@Nullable Throwable error) {
    if (error != null) {
      getSocket().fail(error);
      return;
    }
    eventLoop.tryExecute(
        () -> {
          awaitingWrite = false;
          scheduleWrite();
        });
  }

  private long getChannelBytes() {
    return socket == null ? 0 : socket.getUnwrittenBytes();
  }
}
