package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;

/** Fails new connections as the socket transport does when direct memory is exhausted. */
final class ExhaustibleNetwork implements Network {
  enum Buffer {
    SEND,
    RECEIVE
  }

  /** The buffer that cannot be allocated, or null. */
  Buffer failingBuffer;

  private final Network network;

  ExhaustibleNetwork(Network network) {
    this.network = network;
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    if (failingBuffer == null) {
      return network.connect(address, trafficClass, handler);
    }
    OutOfMemoryError error = new OutOfMemoryError("direct buffer memory");
    if (failingBuffer == Buffer.SEND) {
      throw error;
    }
    Connection connection = network.connect(address, trafficClass, handler);
    getEventLoop()
        .execute(
            () -> {
              handler.onClosed(
                  new ChainFsException(ErrorCode.UNAVAILABLE, error.getMessage(), error));
              connection.close();
            });
    return connection;
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return network.listen(address, acceptors);
  }

  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }
}
