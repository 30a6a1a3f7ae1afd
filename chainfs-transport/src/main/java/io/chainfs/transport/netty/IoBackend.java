package io.chainfs.transport.netty;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Settings;
import io.chainfs.transport.TransportSettings;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** The kernel interface for socket I/O: epoll or the JDK's portable selector. */
record IoBackend(
    IoHandlerFactory handlerFactory,
    Supplier<Channel> socketFactory,
    Supplier<Channel> serverSocketFactory,
    KeepaliveOptions keepaliveOptions) {
  private static final int KEEPALIVE_IDLE_SECONDS = 15;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
  private static final int KEEPALIVE_PROBE_COUNT = 3;

  record KeepaliveOptions(
      ChannelOption<Integer> idle, ChannelOption<Integer> interval, ChannelOption<Integer> count) {}

  static IoBackend select(Settings settings) {
    return switch (settings.get(TransportSettings.IO_BACKEND)) {
      case "epoll" -> createEpoll();
      case "nio" -> createNio();
      default -> Epoll.isAvailable() ? createEpoll() : createNio();
    };
  }

  void configureSocket(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(keepaliveOptions.idle(), KEEPALIVE_IDLE_SECONDS);
    channel.config().setOption(keepaliveOptions.interval(), KEEPALIVE_INTERVAL_SECONDS);
    channel.config().setOption(keepaliveOptions.count(), KEEPALIVE_PROBE_COUNT);
  }

  private static IoBackend createEpoll() {
    checkAvailable("epoll", Epoll.unavailabilityCause());
    return new IoBackend(
        EpollIoHandler.newFactory(),
        EpollSocketChannel::new,
        EpollServerSocketChannel::new,
        new KeepaliveOptions(
            EpollChannelOption.TCP_KEEPIDLE,
            EpollChannelOption.TCP_KEEPINTVL,
            EpollChannelOption.TCP_KEEPCNT));
  }

  private static IoBackend createNio() {
    return new IoBackend(
        NioIoHandler.newFactory(),
        NioSocketChannel::new,
        NioServerSocketChannel::new,
        new KeepaliveOptions(
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT)));
  }

  private static void checkAvailable(String name, @Nullable Throwable cause) {
    if (cause != null) {
      throw new ConfigurationException(
          "%s=%s is unavailable on this system: %s"
              .formatted(TransportSettings.IO_BACKEND, name, cause),
          cause);
    }
  }
}
