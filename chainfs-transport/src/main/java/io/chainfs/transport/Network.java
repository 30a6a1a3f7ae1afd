package io.chainfs.transport;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Framed connections for one event loop. All methods and callbacks run on that loop. */
public interface Network {
  /** A bound address. */
  interface Listener {
    /** Stops listening and closes the accepted connections. */
    void close();
  }

  /** The owner of the accepted connections of one shard. */
  record Acceptor(Network network, Function<Connection, ConnectionHandler> handlerFactory) {
    public Acceptor selectForClass(TrafficClass trafficClass) {
      return network.createAcceptor(trafficClass, handlerFactory);
    }
  }

  EventLoop getEventLoop();

  ByteBufAllocator getAllocator();

  default HostCache getHostCache() {
    return HostCache.NONE;
  }

  /** Empty without TLS. */
  default Optional<Revocations> findRevocations() {
    return Optional.empty();
  }

  /**
   * Starts to connect to {@code host:port}, or to an address from {@link
   * io.chainfs.protocol.Shards}, and returns at once. Frames may be sent immediately. A failure is
   * reported to the handler, never inside this call.
   */
  Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler);

  /** Gives each connection, once its peer is known, to the acceptor of the shard that it names. */
  Listener listen(String address, List<Acceptor> acceptors) throws IOException;

  /** Returns the owner of the socket of an accepted connection whose handler runs on this loop. */
  default Acceptor createAcceptor(
      TrafficClass trafficClass, Function<Connection, ConnectionHandler> handlerFactory) {
    return new Acceptor(this, handlerFactory);
  }

  /** Runs work on many bytes where it delays no flush. The result arrives on this loop. */
  default <T> CompletableFuture<T> runBulkTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Runnable::run);
  }

  /** Serves all connections on this network's loop. */
  default Listener listen(String address, Function<Connection, ConnectionHandler> handlerFactory)
      throws IOException {
    return listen(address, List.of(new Acceptor(this, handlerFactory)));
  }
}
