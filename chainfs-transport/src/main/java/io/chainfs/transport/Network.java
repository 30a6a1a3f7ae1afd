package io.chainfs.transport;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Function;

/** Framed connections for one event loop. All methods and callbacks run on that loop. */
public interface Network {
  /** A bound address. */
  interface Listener {
    /** Stops listening and closes the accepted connections. */
    void close();
  }

  EventLoop getEventLoop();

  ByteBufAllocator getAllocator();

  /**
   * Starts to connect to {@code host:port} and returns at once. Frames may be sent immediately. A
   * failure is reported to the handler, never inside this call.
   */
  Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler);

  /** Calls the acceptor for each connection once its peer and traffic class are known. */
  Listener listen(String address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException;
}
