package io.chainfs.transport.netty;

import static java.util.Objects.requireNonNull;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Joins a connected channel to its {@link NettyConnection}, on the connection's loop. */
final class SocketHandler extends ChannelInboundHandlerAdapter
    implements TlsRecordLayer.PlaintextReceiver {
  private static final String EARLY_CLOSE_MESSAGE =
      "connection closed by peer before its first frame; it has stopped, is at its connection limit, or requires TLS";

  /**
   * A read is repeated within an iteration only if it filled its buffer. A link between nodes
   * carries the packets of many clients' sockets, so it must be able to keep up with all of them.
   */
  private static final int MAX_READS_PER_ITERATION = 16;

  /** Netty exposes the unwritten bytes only as the distance to this water mark. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private final Channel channel;
  private final boolean accepted;
  private final FrameDecoder decoder;
  private final ReadBufferSelector readBuffers = new ReadBufferSelector();

  /** Set if output may bypass the channel's pipeline. */
  private @Nullable Socket directSocket;

  private @Nullable TlsRecordLayer tlsRecords;
  private volatile NettyConnection connection;
  private Runnable handshakeListener = () -> {};

  /** The frames that arrive while the channel moves to another loop. */
  private @Nullable List<byte[]> heldFrames;

  /** Whether the channel may hold unwritten bytes, which a direct send must not overtake. */
  private boolean channelWritePending;

  private boolean receivedFrame;
  private boolean failed;
  private @Nullable Throwable unhandledError;

  SocketHandler(Channel channel, NettyConnection connection) {
    this.channel = channel;
    this.connection = connection;
    accepted = channel.parent() != null;
    decoder =
        new FrameDecoder(
            channel.alloc(),
            accepted ? Hello.MAX_FRAME_BYTES : Limits.MAX_FRAME_BYTES,
            this::handleFrame);
  }

  /** Configures the channel. Must precede its {@code channelActive} event. */
  void install(IoBackend backend, @Nullable SslHandler tlsHandler) {
    connection.setSocket(this);
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.config().setRecvByteBufAllocator(readBuffers);
    if (channel instanceof EpollSocketChannel epollChannel
        && epollChannel.fd() instanceof Socket descriptor) {
      directSocket = descriptor;
    }
    if (tlsHandler != null) {
      tlsRecords = new TlsRecordLayer(tlsHandler, this);
      channelWritePending = true; // The handshake writes through the channel.
      channel.pipeline().addLast(tlsRecords, tlsHandler);
    }
    channel.pipeline().addLast(this);
    try {
      backend.configureSocket(channel);
    } catch (ChannelException e) {
      fail(e);
    }
  }

  /** {@code listener} runs when the TLS handshake has verified the peer. */
  void setHandshakeListener(Runnable listener) {
    handshakeListener = listener;
  }

  void setTrafficClass(TrafficClass trafficClass) {
    readBuffers.maxMessagesPerRead(trafficClass == TrafficClass.BULK ? 1 : MAX_READS_PER_ITERATION);
  }

  /** Consumes as many bytes of a direct buffer as can bypass the channel, possibly none. */
  void sendDirectly(ByteBuf bytes) throws IOException {
    // A closed descriptor's number may already belong to another file.
    if (directSocket != null && directSocket.isOpen() && getUnwrittenBytes() == 0) {
      channelWritePending = false;
      if (tlsRecords == null) {
        sendBytes(directSocket, bytes);
        return;
      }
      OutputBufferPool pool = connection.getEventLoop().getOutputBufferPool();
      ByteBuf records = tlsRecords.encryptBytes(bytes, pool);
      try {
        sendBytes(directSocket, records);
        if (records.isReadable()) {
          startChannelWrite()
              .pipeline()
              .context(tlsRecords)
              .writeAndFlush(records.copy(), channel.voidPromise());
        }
      } finally {
        pool.recycle(records);
      }
    }
  }

  private static void sendBytes(Socket socket, ByteBuf bytes) throws IOException {
    ByteBuffer view = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
    bytes.skipBytes(socket.send(view, view.position(), view.limit()));
  }

  @Override
  public ByteBuf acquireBuffer(int minBytes) {
    return decoder.acquireReadBuffer(connection.getEventLoop().getReadBuffer(), minBytes);
  }

  @Override
  public void receiveBytes(ByteBuf buffer) throws IOException {
    if (!failed) {
      decoder.decode(buffer);
      if (decoder.hasPartialFrame() && heldFrames == null) {
        connection.reportPartialFrame();
      }
    }
  }

  /** Returns the channel for the output that {@link #sendDirectly} has left. */
  Channel startChannelWrite() {
    channelWritePending = true;
    return channel;
  }

  long getUnwrittenBytes() {
    if (!channelWritePending) {
      return 0;
    }
    long remainingBytes = channel.bytesBeforeUnwritable();
    return channel.isOpen() ? Math.max(0, WATER_MARK.high() - remainingBytes) : 0;
  }

  /** Moves the channel to the loop of {@code owner}, which replaces its connection. */
  void transferTo(NettyConnection owner, Function<Connection, ConnectionHandler> handlerFactory) {
    heldFrames = new ArrayList<>();
    connection.flushFrames();
    PeerIdentity peer = connection.getPeer();
    channel
        .deregister()
        .addListener(
            deregistration -> {
              if (checkSuccess(deregistration)
                  && channel.isOpen()
                  && !failed
                  && !owner
                      .getEventLoop()
                      .tryExecute(() -> finishTransfer(owner, peer, handlerFactory))) {
                channel.close();
              }
            });
  }

  private void finishTransfer(
      NettyConnection owner,
      PeerIdentity peer,
      Function<Connection, ConnectionHandler> handlerFactory) {
    if (!owner.isOpen()) {
      channel.close();
      return;
    }
    // On its own loop, a registration completes inside the call.
    if (checkSuccess(owner.getEventLoop().register(channel)) && channel.isOpen()) {
      List<byte[]> frames = requireNonNull(heldFrames);
      heldFrames = null;
      connection = owner;
      owner.setPeer(peer);
      owner.setSocket(this);
      owner.setHandler(handlerFactory.apply(owner));
      owner.startWriting();
      frames.forEach(frame -> owner.deliverFrame(Unpooled.wrappedBuffer(frame)));
    }
  }

  void close() {
    channel.close();
  }

  /** Closes the connection. May be called from any thread. */
  void fail(Throwable error) {
    ChainFsException cause = translateError(error);
    NettyConnection failedConnection = connection;
    failedConnection.getEventLoop().tryExecute(() -> failedConnection.close(cause));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      connection.startWriting();
    }
  }

  Channel getChannel() {
    return channel;
  }

  String getRemoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (failed) {
      return; // The resumed session of a peer that is no longer trusted.
    }
    if (!handshake.isSuccess()) {
      exceptionCaught(context, handshake.cause());
      return;
    }
    PeerIdentity peer =
        TlsContext.getPeerIdentity(context.pipeline().get(SslHandler.class).engine().getSession());
    if (!accepted && peer.role() != Role.NODE) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "the server's certificate has role=%s, expected NODE".formatted(peer.role()));
    }
    connection.setPeer(peer);
    connection.startWriting();
    handshakeListener.run();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    try {
      receiveBytes(input);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (unhandledError != null) {
      exceptionCaught(context, unhandledError);
    }
    connection.getEventLoop().finishRead();
  }

  /**
   * Throws no {@link OutOfMemoryError}. Netty would fail to log it, and then release the input of
   * {@link #channelRead} a second time, which is the loop's shared buffer.
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    failed = true;
    try {
      unhandledError = null;
      handleError(error);
    } catch (OutOfMemoryError e) {
      unhandledError = error;
    }
  }

  private void handleError(Throwable error) {
    // A peer that closes with unread input resets the connection.
    boolean earlyReset =
        !receivedFrame && String.valueOf(error.getMessage()).contains("Connection reset");
    fail(
        earlyReset
            ? new ChainFsException(ErrorCode.UNAVAILABLE, EARLY_CLOSE_MESSAGE, error)
            : error);
    if (error instanceof Error) {
      connection.getEventLoop().reportError(error);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(
        new ChainFsException(
            ErrorCode.UNAVAILABLE,
            receivedFrame ? "connection closed by peer" : EARLY_CLOSE_MESSAGE));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    decoder.release();
  }

  private void handleFrame(ByteBuf frame) throws IOException {
    if (!receivedFrame && !accepted && frame.getByte(frame.readerIndex()) == FrameType.HELLO) {
      connection.setWireVersion(Hello.decodeAnswer(frame));
      return;
    }
    receivedFrame = true;
    if (heldFrames == null) {
      connection.deliverFrame(frame);
    } else {
      heldFrames.add(ByteBufUtil.getBytes(frame));
    }
  }

  private boolean checkSuccess(Future<?> future) {
    if (!future.isSuccess()) {
      fail(future.cause());
    }
    return future.isSuccess();
  }

  static ChainFsException translateError(Throwable error) {
    Throwable cause = error.getCause();
    if (cause != null
        && (error instanceof DecoderException || error instanceof CompletionException)) {
      return translateError(cause);
    }
    if (error instanceof ChainFsException coded) {
      return coded;
    }
    if (error instanceof SSLException) {
      // Not PERMISSION_DENIED, which is final: one server's invalid certificate would then end
      // writers and storage nodes that could use another server.
      return new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "TLS failed (both ends need a certificate of the same CA that is neither expired nor revoked): "
              + (cause == null ? error : cause).getMessage(),
          error);
    }
    return new ChainFsException(
        ErrorCode.UNAVAILABLE,
        Objects.requireNonNullElse(error.getMessage(), error.toString()),
        error);
  }

  /** Makes Netty read into the buffer that the decoder chooses. */
  private final class ReadBufferSelector extends DefaultMaxMessagesRecvByteBufAllocator {
    ReadBufferSelector() {
      super(MAX_READS_PER_ITERATION);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          NettyEventLoop loop = connection.getEventLoop();
          return tlsRecords == null
              ? decoder.acquireReadBuffer(loop.getReadBuffer())
              : loop.getTlsReadBuffer().acquire();
        }

        @Override
        public int guess() {
          return SharedReadBuffer.CAPACITY_BYTES;
        }
      };
    }
  }
}
