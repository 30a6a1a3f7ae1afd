package io.chainfs.transport.netty;

import io.chainfs.transport.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server socket with a limit on its accepted connections. */
final class SocketListener extends ChannelInboundHandlerAdapter implements Network.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SocketListener.class);

  /** The kernel reduces this to net.core.somaxconn. */
  private static final int BACKLOG = 65_535;

  /**
   * Many writers connect at once after a failure, and one that waits too long suspects the node.
   */
  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(250);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Channel serverChannel;
  private final NettyEventLoop eventLoop;
  private final int maxConnections;
  private final Consumer<Channel> initializer;
  private final Set<Channel> acceptedChannels = new HashSet<>();
  private long nextWarningNanos;

  private SocketListener(
      Channel serverChannel,
      NettyEventLoop eventLoop,
      int maxConnections,
      Consumer<Channel> initializer) {
    this.serverChannel = serverChannel;
    this.eventLoop = eventLoop;
    this.maxConnections = maxConnections;
    this.initializer = initializer;
    this.nextWarningNanos = eventLoop.nanoTime();
  }

  /** May be called from any thread. {@code initializer} must register each accepted channel. */
  static SocketListener bind(
      NettyTransport transport,
      NettyEventLoop eventLoop,
      InetSocketAddress address,
      int maxConnections,
      Consumer<Channel> initializer)
      throws IOException {
    Channel channel = transport.getBackend().serverSocketFactory().get();
    channel.config().setAllocator(transport.getAllocator());
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    channel.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
    SocketListener listener = new SocketListener(channel, eventLoop, maxConnections, initializer);
    channel.pipeline().addLast(listener);
    // On the event loop both operations complete inside the call, so nothing blocks.
    eventLoop.register(channel).syncUninterruptibly();
    Throwable error = channel.bind(address).awaitUninterruptibly().cause();
    if (error != null) {
      channel.close();
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), error.getMessage()),
          error);
    }
    return listener;
  }

  @Override
  public void close() {
    if (serverChannel.isOpen()) {
      ChannelFuture closure = serverChannel.close();
      if (!eventLoop.inEventLoop()) {
        closure.awaitUninterruptibly();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (acceptedChannels.size() >= maxConnections) {
      logWarning("the limit of " + maxConnections + " connections is reached");
      eventLoop.register(channel).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    channel.config().setAllocator(serverChannel.alloc());
    initializer.accept(channel);
    acceptedChannels.add(channel);
    channel
        .closeFuture()
        .addListener(closure -> eventLoop.tryExecute(() -> acceptedChannels.remove(channel)));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    acceptedChannels.stream().filter(Channel::isOpen).forEach(Channel::close);
  }

  /** Without the delay, a process that is out of file descriptors would spin on accept. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    logWarning(error.toString());
    serverChannel.config().setAutoRead(false);
    eventLoop.schedule(ACCEPT_RETRY_DELAY, () -> serverChannel.config().setAutoRead(true));
  }

  private void logWarning(String reason) {
    if (eventLoop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = eventLoop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn("Cannot accept connections on {}: {}", serverChannel.localAddress(), reason);
    }
  }
}
