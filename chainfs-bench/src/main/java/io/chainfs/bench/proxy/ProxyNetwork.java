package io.chainfs.bench.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.bench.support.Tasks;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.PortReservations;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Partitions and delays the traffic of a local cluster without privileges. Each node advertises the
 * address of a TCP proxy, and claims its own name as its user name, so a connection's HELLO frame
 * identifies its origin.
 */
public final class ProxyNetwork implements Closeable {
  private static final String USER_PREFIX = "chaos-node-";
  private static final int MAX_HELLO_BYTES = 1024;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 3),
          Tasks.createDaemonFactory("proxy"),
          NioIoHandler.newFactory());
  private final PortReservations ports = new PortReservations();
  private final List<Partition> partitions = new CopyOnWriteArrayList<>();
  private final Map<String, Duration> delaysBySender = new ConcurrentHashMap<>();
  private final Set<ProxyRelay> relays = ConcurrentHashMap.newKeySet();

  /** Starts the proxies, and returns the cluster settings that route all traffic through them. */
  public Map<String, String> startProxies(int storageNodeCount, int metadataNodeCount)
      throws IOException {
    Map<String, String> settings = new HashMap<>();
    List<String> memberAddresses = new ArrayList<>();
    for (int index = 0; index < metadataNodeCount; index++) {
      // Raft uses the port above the RPC port.
      memberAddresses.add(startNodeProxy("metadata-" + index, 2, settings));
    }
    for (int index = 0; index < storageNodeCount; index++) {
      startNodeProxy("storage-" + index, 1, settings);
    }
    settings.put(TransportSettings.METADATA_ADDRESSES.key(), String.join(",", memberAddresses));
    return settings;
  }

  public void addPartition(Partition partition) {
    partitions.add(partition);
    updateRelays(false);
  }

  /** With {@code resetConnections}, the bytes that were held back are lost instead of delayed. */
  public void removePartition(Partition partition, boolean resetConnections) {
    partitions.remove(partition);
    updateRelays(resetConnections);
  }

  /** Delays everything that {@code node} sends from now on. */
  public void setDelay(String node, Duration delay) {
    delaysBySender.put(node, delay);
  }

  @Override
  public void close() throws IOException {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    ports.close();
  }

  /** Returns once every relay has applied the current partitions. */
  private void updateRelays(boolean resetConnections) {
    relays.forEach(relay -> relay.updateBlocking(resetConnections));
    eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
  }

  /** Adds the node's settings to {@code settings} and returns its advertised address. */
  private String startNodeProxy(String node, int portCount, Map<String, String> settings)
      throws IOException {
    int proxyPort = ports.reservePorts(portCount);
    int listenPort = ports.reservePorts(portCount);
    for (int index = 0; index < portCount; index++) {
      startListener(node, proxyPort + index, listenPort + index);
    }
    String advertisedAddress = PortReservations.HOST + ":" + proxyPort;
    settings.put(
        node + ":" + TransportSettings.LISTEN_ADDRESS.key(),
        PortReservations.HOST + ":" + listenPort);
    settings.put(node + ":" + TransportSettings.ADVERTISED_ADDRESS.key(), advertisedAddress);
    settings.put(node + ":" + TransportSettings.USER_NAME.key(), USER_PREFIX + node);
    return advertisedAddress;
  }

  private void startListener(String node, int proxyPort, int listenPort) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel accepted) {
                    connectToNode(accepted, node, listenPort);
                  }
                })
            .bind(PortReservations.HOST, proxyPort)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot bind proxyPort=" + proxyPort, binding.cause());
    }
  }

  private void connectToNode(Channel accepted, String node, int listenPort) {
    ChannelFuture connection =
        new Bootstrap()
            .group(accepted.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(PortReservations.HOST, listenPort);
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            accepted.pipeline().addLast(new OriginDetector(connection.channel(), node));
            accepted.config().setAutoRead(true);
          } else {
            accepted.close();
          }
        });
  }

  private void startRelay(Channel input, Channel output, String sender, String receiver) {
    ProxyRelay relay =
        new ProxyRelay(
            input,
            output,
            () ->
                partitions.stream()
                    .anyMatch(partition -> partition.blocksTraffic(sender, receiver)),
            () -> delaysBySender.getOrDefault(sender, Duration.ZERO));
    input.pipeline().addLast(relay);
    relays.add(relay);
    relay.updateBlocking(false);
    output
        .closeFuture()
        .addListener(
            closed -> {
              relays.remove(relay);
              relay.forwardBuffers();
            });
  }

  /** Waits for the HELLO frame, and then replaces itself with the relays. */
  private final class OriginDetector extends ByteToMessageDecoder {
    private final Channel nodeChannel;
    private final String node;

    OriginDetector(Channel nodeChannel, String node) {
      this.nodeChannel = nodeChannel;
      this.node = node;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
      if (bytes.readableBytes() < Integer.BYTES) {
        return;
      }
      int frameBytes = (int) Math.min(MAX_HELLO_BYTES, bytes.getUnsignedInt(bytes.readerIndex()));
      if (bytes.readableBytes() < Integer.BYTES + frameBytes) {
        return;
      }
      // The user name is the frame's last field.
      String hello = bytes.toString(bytes.readerIndex() + Integer.BYTES, frameBytes, UTF_8);
      int prefixIndex = hello.indexOf(USER_PREFIX);
      String origin =
          prefixIndex < 0 ? Partition.CLIENTS : hello.substring(prefixIndex + USER_PREFIX.length());
      startRelay(context.channel(), nodeChannel, origin, node);
      startRelay(nodeChannel, context.channel(), node, origin);
      context.pipeline().remove(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      nodeChannel.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
