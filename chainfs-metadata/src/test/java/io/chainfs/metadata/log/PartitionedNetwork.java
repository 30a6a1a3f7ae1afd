package io.chainfs.metadata.log;

import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A real network whose outgoing connections to blocked addresses are closed. */
final class PartitionedNetwork implements Network {
  private final Network network;
  private final Map<Connection, String> connections = new HashMap<>();
  private Set<String> blockedAddresses = Set.of();

  PartitionedNetwork(Network network) {
    this.network = network;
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
    Connection connection = network.connect(address, trafficClass, handler);
    connections.put(connection, address);
    closeBlockedConnections();
    return connection;
  }

  @Override
  public Listener listen(String address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    return network.listen(address, acceptor);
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
}
