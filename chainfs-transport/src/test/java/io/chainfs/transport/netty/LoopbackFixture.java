package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/** A real transport for tests. Closing it fails the test if a loop saw an uncaught error. */
public final class LoopbackFixture implements AutoCloseable {
  private static final PortReservations PORTS = new PortReservations();

  private final Queue<Throwable> uncaughtErrors = new ConcurrentLinkedQueue<>();
  private final NettyTransport transport;

  public LoopbackFixture(String backend) {
    transport =
        NettyTransport.create(
            "test", 2, Settings.of(Map.of("network.io.backend", backend)), uncaughtErrors::add);
  }

  public static String findFreeAddress() throws IOException {
    return reserveAddress(1);
  }

  /** Returns the address of the first of {@code portCount} ports, reserved until this JVM exits. */
  public static String reserveAddress(int portCount) throws IOException {
    return PortReservations.HOST + ":" + PORTS.reservePorts(portCount);
  }

  public static Socket openSocket(String address) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout(20_000);
    socket.connect(Addresses.parse(address));
    return socket;
  }

  static <T> T callOnLoop(Network network, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, network.getEventLoop()).join();
  }

  static void runOnLoop(Network network, Runnable task) {
    CompletableFuture.runAsync(task, network.getEventLoop()).join();
  }

  static ConnectionHandler createEchoHandler(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) {
        connection.sendFrame(
            Unpooled.EMPTY_BUFFER, frame, frame.readerIndex(), frame.readableBytes());
      }

      @Override
      public void onClosed(ChainFsException cause) {}
    };
  }

  static ConnectionHandler createIgnoringHandler() {
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuf frame) {}

      @Override
      public void onClosed(ChainFsException cause) {}
    };
  }

  public NettyTransport getTransport() {
    return transport;
  }

  Queue<Throwable> getUncaughtErrors() {
    return uncaughtErrors;
  }

  String startServer(Settings settings, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    String address = findFreeAddress();
    transport.createNetwork(settings).listen(address, acceptor);
    return address;
  }

  RecordingPeer connect(Settings settings, String address, TrafficClass trafficClass) {
    return new RecordingPeer(transport.createNetwork(settings), address, trafficClass);
  }

  @Override
  public void close() {
    transport.close();
    assertThat(uncaughtErrors).isEmpty();
  }
}
