package io.chainfs.transport.netty;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.VersionRange;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.HostCache;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.RefusalFrames;
import io.chainfs.transport.Revocations;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.TransportSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP connections for one event loop and one identity. Under TLS a socket starts on a handshake
 * loop, and moves to its owner's loop when it is ready for frames.
 */
final class NettyNetwork implements Network {

  private final NettyTransport transport;
  private final NettyEventLoop eventLoop;
  private final Settings settings;
  private final @Nullable TlsContext tls;
  private final String userName;
  private final VersionRange wireVersions;
  private volatile boolean closeOnRenewal;

  NettyNetwork(NettyTransport transport, NettyEventLoop eventLoop, Settings settings) {
    this(transport, eventLoop, settings, VersionRange.WIRE_VERSIONS);
  }

  NettyNetwork(
      NettyTransport transport,
      NettyEventLoop eventLoop,
      Settings settings,
      VersionRange wireVersions) {
    this.wireVersions = wireVersions;
    this.transport = transport;
    this.eventLoop = eventLoop;
    this.settings = settings;
    this.tls = transport.getTlsContext(settings);
    this.userName =
        tls == null
            ? TransportSettings.getUserName(settings)
            : settings.get(TransportSettings.DELEGATED_SUBJECT);
    Hello.checkUserName(userName);
  }

  /** Makes later connections close when the certificate of this process is replaced. */
  void enableCloseOnRenewal() {
    closeOnRenewal = true;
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
  public HostCache getHostCache() {
    return HostResolver.PROCESS_RESOLVER;
  }

  @Override
  public Optional<Revocations> findRevocations() {
    return Optional.ofNullable(tls);
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(eventLoop, unused -> handler);
    connection.setWireVersion(wireVersions.min());
    new Hello(wireVersions, trafficClass, Shards.parseShardIndex(address), userName)
        .send(connection);
    if (tls == null) {
      connectSocket(connection, address, trafficClass, socket -> {});
      return connection;
    }
    connection.setRenewalCheck(tls.createRenewalCheck());
    NettyEventLoop handshakeLoop = selectHandshakeLoop();
    NettyConnection setup =
        new NettyConnection(handshakeLoop, unused -> new SetupHandler(connection));
    connection.setSetupCanceler(() -> handshakeLoop.tryExecute(setup::close));
    handshakeLoop.tryExecute(
        () ->
            connectSocket(
                setup,
                address,
                trafficClass,
                socket -> socket.transferTo(connection, unused -> handler)));
    return connection;
  }

  /** Runs on the loop of {@code connection}. */
  private void connectSocket(
      NettyConnection connection,
      String address,
      TrafficClass trafficClass,
      Consumer<SocketHandler> handshakeListener) {
    NettyEventLoop loop = connection.getEventLoop();
    SocketConnector connector = new SocketConnector(transport, loop);
    connection.setSetupCanceler(() -> connector.getResult().cancel(false));
    connector
        .getResult()
        .whenComplete(
            loop.guardCallback(
                (channel, error) -> {
                  if (error != null) {
                    connection.close(SocketHandler.translateError(error));
                    return;
                  }
                  SocketHandler socket = new SocketHandler(channel, connection);
                  socket.setTrafficClass(trafficClass);
                  socket.setHandshakeListener(() -> handshakeListener.accept(socket));
                  socket.install(
                      transport.getBackend(),
                      tls == null ? null : tls.createClientHandler(getAllocator(), closeOnRenewal));
                }));
    try {
      connector.connect(
          HostResolver.PROCESS_RESOLVER.resolveAddress(Shards.parseNodeAddress(address)));
    } catch (ChainFsException e) {
      connection.close(e);
    }
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return SocketListener.bind(
        transport,
        eventLoop,
        Addresses.resolveListenAddress(address, settings),
        settings.get(TransportSettings.MAX_CONNECTIONS),
        channel -> acceptChannel(channel, acceptors));
  }

  private NettyEventLoop selectHandshakeLoop() {
    return closeOnRenewal ? transport.getReservedHandshakeLoop() : transport.selectHandshakeLoop();
  }

  private void acceptChannel(Channel channel, List<Acceptor> acceptors) {
    NettyEventLoop loop = tls == null ? eventLoop : selectHandshakeLoop();
    channel
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel registered) {
                NettyConnection connection =
                    new NettyConnection(loop, accepted -> new HelloHandler(accepted, acceptors));
                new SocketHandler(registered, connection)
                    .install(
                        transport.getBackend(),
                        tls == null
                            ? null
                            : tls.createServerHandler(getAllocator(), closeOnRenewal));
              }
            });
    loop.register(channel);
  }

  /** Passes the failure of an outgoing socket from its handshake loop to {@code owner}. */
  private record SetupHandler(NettyConnection owner) implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      throw new IOException("a frame arrived before the end of the TLS handshake");
    }

    @Override
    public void onClosed(ChainFsException cause) {
      owner.getEventLoop().tryExecute(() -> owner.close(cause));
    }
  }

  /** Handles an accepted connection until its HELLO frame has arrived. */
  private final class HelloHandler implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final NettyConnection connection;
    private final List<Acceptor> acceptors;
    private final EventLoop.Timer timer;

    HelloHandler(NettyConnection connection, List<Acceptor> acceptors) {
      this.connection = connection;
      this.acceptors = acceptors;
      this.timer = connection.getEventLoop().schedule(TIMEOUT, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Hello hello;
      try {
        hello = Hello.decode(frame);
        connection.setWireVersion(hello.negotiateVersion(connection, wireVersions));
        connection.setPeer(
            identifyPeer(hello.userName()).withAddress(connection.getSocket().getRemoteAddress()));
      } catch (ChainFsException e) {
        RefusalFrames.sendRefusal(connection, e);
        throw e;
      }
      timer.cancel();
      connection.getSocket().setTrafficClass(hello.trafficClass());
      // A peer may know the shard count of an earlier node at this address.
      Acceptor acceptor =
          acceptors.get(hello.shardIndex() % acceptors.size()).selectForClass(hello.trafficClass());
      NettyEventLoop ownerLoop = (NettyEventLoop) acceptor.network().getEventLoop();
      if (ownerLoop == connection.getEventLoop()) {
        connection.setHandler(acceptor.handlerFactory().apply(connection));
      } else {
        NettyConnection owner = new NettyConnection(ownerLoop, unused -> this);
        owner.setWireVersion(connection.getWireVersion());
        connection.getSocket().transferTo(owner, acceptor.handlerFactory());
      }
    }

    /** Under TLS, {@code claim} is empty or the subject on whose behalf the peer acts. */
    private PeerIdentity identifyPeer(String claim) throws ChainFsException {
      if (tls == null) {
        return PeerIdentity.createUnauthenticated(claim);
      }
      PeerIdentity peer = connection.getPeer();
      if (claim.isEmpty()) {
        return peer;
      }
      PeerIdentity user = peer.assumeIdentity(TlsContext.parseSubject(claim));
      if (!user.certificateId().isEmpty()) {
        tls.monitorDelegation(connection.getSocket().getChannel(), user);
      }
      return user;
    }

    @Override
    public void onClosed(ChainFsException cause) {
      timer.cancel();
      LOG.debug("Connection ended before HELLO: {}", cause.getMessage());
    }
  }
}
