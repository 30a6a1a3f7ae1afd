package io.chainfs.metadata.log.member;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.rpc.RpcFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;

/** A real network whose outgoing connections to blocked addresses are closed. */
final class PartitionedNetwork implements Network {
  /** Decides when and how often a received request is delivered. Runs on the event loop. */
  interface Interceptor {
    /** {@code delivery} is thread-safe, and works after the connection has closed. */
    void interceptRequest(int methodId, Runnable delivery);
  }

  private final Network network;
  private Interceptor interceptor = (methodId, delivery) -> delivery.run();
  private final Map<Connection, String> connections = new HashMap<>();
  private Set<String> blockedAddresses = Set.of();
  private volatile long maxReceivedIndex = Long.MAX_VALUE;
  private final Map<String, String> proxyAddresses = new ConcurrentHashMap<>();
  private final Map<ConnectionHandler, Set<Integer>> receivedMethodIds = new ConcurrentHashMap<>();

  PartitionedNetwork(Network network) {
    this.network = network;
  }

  /** Must precede {@link #listen}. */
  void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Removes later log entries from append requests, however the leader batches them. */
  void setMaxReceivedIndex(long logIndex) {
    maxReceivedIndex = logIndex;
  }

  /** Applies to later connections. */
  void setProxy(String address, String proxyAddress) {
    proxyAddresses.put(address, proxyAddress);
  }

  /** Returns the IDs of the requested methods, for each accepted connection. */
  Collection<Set<Integer>> getReceivedMethodIds() {
    return receivedMethodIds.values();
  }

  void setBlockedAddresses(Set<String> addresses) throws IOException {
    Tasks.runAndWait(
        getEventLoop(),
        () -> {
          blockedAddresses = addresses;
          closeBlockedConnections();
        });
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    Connection connection =
        network.connect(proxyAddresses.getOrDefault(address, address), trafficClass, handler);
    connections.put(connection, address);
    closeBlockedConnections();
    return connection;
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return network.listen(
        address,
        acceptors.stream()
            .map(
                acceptor ->
                    new Acceptor(
                        acceptor.network(),
                        acceptor.handlerFactory().andThen(InterceptingHandler::new)))
            .toList());
  }

  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  private void closeBlockedConnections() {
    connections.forEach(
        (connection, address) -> {
          if (blockedAddresses.contains(address)) {
            connection.close();
          }
        });
    connections.keySet().removeIf(connection -> !connection.isOpen());
  }

  /**
   * Returns the frame without entries above {@code maxReceivedIndex}, or null if all of them are.
   */
  private byte[] truncateEntries(RpcFrame request) throws IOException {
    RaftMessage message = request.parseMessage(RaftMessage.parser());
    AppendEntriesRequestProto append =
        AppendEntriesRequestProto.parseFrom(message.getPayload().toByteArray());
    AppendEntriesRequestProto.Builder truncated = append.toBuilder().clearEntries();
    append.getEntriesList().stream()
        .filter(entry -> entry.getIndex() <= maxReceivedIndex)
        .forEach(truncated::addEntries);
    if (truncated.getEntriesCount() == 0 && append.getEntriesCount() > 0) {
      return null;
    }
    ByteBuf frame = Unpooled.buffer();
    RpcFrame.encode(
        frame,
        FrameType.REQUEST,
        request.callId(),
        request.code(),
        message.toBuilder()
            .setPayload(ByteString.copyFrom(truncated.build().toByteArray()))
            .build());
    return ByteBufUtil.getBytes(frame);
  }

  private final class InterceptingHandler implements ConnectionHandler {
    private final ConnectionHandler handler;

    InterceptingHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      RpcFrame request = RpcFrame.decode(frame.duplicate(), FrameType.REQUEST);
      receivedMethodIds
          .computeIfAbsent(this, key -> ConcurrentHashMap.newKeySet())
          .add(request.code());
      byte[] bytes =
          request.code() == RaftMethods.APPEND_ENTRIES.id()
              ? truncateEntries(request)
              : ByteBufUtil.getBytes(frame);
      if (bytes == null) {
        return;
      }
      interceptor.interceptRequest(
          request.code(),
          () ->
              Tasks.submit(
                  getEventLoop(),
                  () -> {
                    handler.onFrame(Unpooled.wrappedBuffer(bytes));
                    return true;
                  }));
    }

    @Override
    public void onPartialFrame() {
      handler.onPartialFrame();
    }

    @Override
    public void onClosed(ChainFsException cause) {
      handler.onClosed(cause);
    }
  }
}
