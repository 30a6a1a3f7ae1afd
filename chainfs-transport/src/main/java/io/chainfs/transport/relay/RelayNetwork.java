package io.chainfs.transport.relay;

import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.HostCache;
import io.chainfs.transport.Network;
import io.chainfs.transport.Revocations;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A network whose loop carries flushes. The sockets of its bulk connections belong to the loop of
 * {@code bulkNetwork}, which does all work that grows with their bytes: system calls, TLS and
 * checksums. Their handlers stay on the loop of {@code network}. See journal/bulk-loops.md.
 */
public record RelayNetwork(Network network, Network bulkNetwork) implements Network {
  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public HostCache getHostCache() {
    return network.getHostCache();
  }

  @Override
  public Optional<Revocations> findRevocations() {
    return network.findRevocations();
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    return trafficClass == TrafficClass.BULK
        ? createRelay()
            .connect(socketSide -> bulkNetwork.connect(address, trafficClass, socketSide), handler)
        : network.connect(address, trafficClass, handler);
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return network.listen(address, acceptors);
  }

  @Override
  public Acceptor createAcceptor(
      TrafficClass trafficClass, Function<Connection, ConnectionHandler> handlerFactory) {
    return trafficClass == TrafficClass.BULK
        ? new Acceptor(bulkNetwork, socket -> createRelay().accept(socket, handlerFactory))
        : new Acceptor(network, handlerFactory);
  }

  @Override
  public <T> CompletableFuture<T> runBulkTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, bulkNetwork.getEventLoop())
        .whenCompleteAsync((result, error) -> {}, getEventLoop());
  }

  private RelayedConnection createRelay() {
    return new RelayedConnection(getEventLoop(), bulkNetwork.getEventLoop());
  }
}
