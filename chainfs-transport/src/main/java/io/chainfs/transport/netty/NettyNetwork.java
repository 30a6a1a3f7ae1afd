package io.chainfs.transport.netty;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP connections for one event loop and one identity. */
final class NettyNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final NettyTransport transport;
  private final NettyEventLoop eventLoop;
  private final Settings settings;
  private final @Nullable TlsContext tls;
  private final String userName;

  NettyNetwork(NettyTransport transport, NettyEventLoop eventLoop, Settings settings) {
    this.transport = transport;
    this.eventLoop = eventLoop;
    this.settings = settings;
    this.tls = transport.getTlsContext(settings);
    this.userName =
        tls == null
            ? TransportSettings.getUserName(settings)
            : settings.get(TransportSettings.DELEGATED_SUBJECT);
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return transport.getAllocator();
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(eventLoop, null, unused -> handler);
    new Hello(trafficClass, userName).send(connection);
    try {
      openSocket(
          connection,
          Addresses.parse(address),
          trafficClass == TrafficClass.BULK ? transport.getNextBulkLoop() : eventLoop);
    } catch (ChainFsException e) {
      connection.close(e);
    } catch (ChannelException e) {
      connection.close(
          new ChainFsException(
              ErrorCode.UNAVAILABLE, "cannot open a socket: " + e.getMessage(), e));
    }
    return connection;
  }

  @Override
  public Listener listen(String address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    int maxConnections = settings.get(TransportSettings.MAX_CONNECTIONS);
    SocketRelayPool relayPool = transport.createRelayPool(eventLoop);
    return SocketListener.bind(
        transport,
        eventLoop,
        Addresses.resolveListenAddress(address, settings),
        maxConnections,
        channel -> {
          NettyConnection connection =
              new NettyConnection(
                  eventLoop, relayPool, accepted -> new HelloHandler(accepted, acceptor));
          new SocketHandler(channel, connection, eventLoop, eventLoop)
              .register(
                  transport.getBackend(),
                  tls == null ? null : tls.createServerHandler(getAllocator()));
        });
  }

  private void openSocket(
      NettyConnection connection, InetSocketAddress address, NettyEventLoop socketLoop) {
    Channel channel = transport.getBackend().socketFactory().get();
    channel.config().setAllocator(getAllocator()).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    SocketHandler socket = new SocketHandler(channel, connection, eventLoop, socketLoop);
    socket.register(
        transport.getBackend(), tls == null ? null : tls.createClientHandler(getAllocator()));
    if (address.isUnresolved()) {
      transport
          .getResolverExecutor()
          .execute(
              () -> {
                try {
                  socket.connect(Addresses.resolve(address));
                } catch (ChainFsException e) {
                  socket.fail(e);
                }
              });
    } else {
      socket.connect(address);
    }
  }

  /** Handles an accepted connection until its HELLO frame has arrived. */
  private final class HelloHandler implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final NettyConnection connection;
    private final Function<Connection, ConnectionHandler> acceptor;
    private final EventLoop.Timer timer;

    HelloHandler(NettyConnection connection, Function<Connection, ConnectionHandler> acceptor) {
      this.connection = connection;
      this.acceptor = acceptor;
      this.timer = eventLoop.schedule(TIMEOUT, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Hello hello;
      try {
        hello = Hello.decode(frame);
        connection.setPeer(identifyPeer(hello.userName()));
      } catch (ChainFsException e) {
        Hello.sendRefusal(connection, e);
        throw e;
      }
      timer.cancel();
      if (hello.trafficClass() == TrafficClass.BULK) {
        connection.moveSocket(transport.getNextBulkLoop());
      }
      connection.setHandler(acceptor.apply(connection));
    }

    /** Under TLS, {@code claim} is empty or the subject on whose behalf the peer acts. */
    private PeerIdentity identifyPeer(String claim) throws ChainFsException {
      if (tls == null) {
        return PeerIdentity.createUnauthenticated(claim);
      }
      PeerIdentity peer = connection.getPeer();
      return claim.isEmpty() ? peer : peer.assumeIdentity(TlsContext.parseSubject(claim));
    }

    @Override
    public void onClosed(ChainFsException cause) {
      timer.cancel();
      LOG.debug("Connection ended before HELLO: {}", cause.getMessage());
    }
  }
}
