package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests an echo server that offloads each socket at its first frame. */
@Timeout(60)
class SocketRelayTest {
  private final LoopbackFixture fixture = new LoopbackFixture("auto");
  private final CompletableFuture<Connection> accepted = new CompletableFuture<>();
  private final CompletableFuture<Integer> frameCountAtClosure = new CompletableFuture<>();
  private final Random random = new Random(1);
  private NettyTransport serverTransport;
  private Network server;
  private String address;

  @AfterEach
  void closeTransports() {
    serverTransport.close();
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "nio"})
  void framesOfManyConnectionsStayInOrderAcrossTheMove(String backend) throws Exception {
    startServer(backend);
    List<RecordingPeer> peers = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      peers.add(fixture.connect(Settings.empty(), address, TrafficClass.LOW_LATENCY));
    }
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 6000; index++) {
      frames.add(createFrame(1 + random.nextInt(1 << random.nextInt(18))));
      peers.get(index / 20).sendFrame(frames.get(index));
    }
    for (int index = 0; index < frames.size(); index++) {
      assertThat(Arrays.mismatch(peers.get(index / 20).takeFrame(), frames.get(index)))
          .isEqualTo(-1);
    }
    await().until(() -> countSocketThreads() == 2);
  }

  @Test
  void blockedEventLoopStopsTheSocketThreadFromReading() throws Exception {
    startServer("auto");
    RecordingPeer peer = fixture.connect(Settings.empty(), address, TrafficClass.LOW_LATENCY);
    peer.verifyEcho();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    server.getEventLoop().execute(unblocked::join);
    try {
      for (int index = 0; index < 96; index++) {
        peer.sendFrame(new byte[1 << 20]);
      }
      await().during(Duration.ofMillis(500)).until(() -> peer.getQueuedBytes() > 16 << 20);
    } finally {
      unblocked.complete(null);
    }
    for (int index = 0; index < 96; index++) {
      assertThat(peer.takeFrame()).hasSize(1 << 20);
    }
  }

  @Test
  void unreadRepliesCountAsQueuedAndArriveInOrder() throws Exception {
    startServer("auto");
    try (Socket socket = openOffloadedSocket()) {
      List<byte[]> frames = new ArrayList<>();
      while (LoopbackFixture.callOnLoop(server, accepted.get()::getQueuedBytes) < 256 << 10) {
        frames.add(createFrame(1 + random.nextInt(8000)));
        writeFrame(socket, frames.get(frames.size() - 1));
      }
      for (byte[] expected : frames) {
        assertThat(readFrame(socket)).isEqualTo(expected);
      }
    }
  }

  @Test
  void framesBeforeTheEndOfInputPrecedeTheClosure() throws Exception {
    startServer("auto");
    try (Socket socket = openOffloadedSocket()) {
      for (int index = 0; index < 1000; index++) {
        writeFrame(socket, createFrame(20));
      }
      socket.shutdownOutput();
      assertThat(frameCountAtClosure.get()).isEqualTo(1001);
    }
  }

  private void startServer(String backend) throws IOException {
    Settings settings = Settings.of(Map.of("network.io.backend", backend));
    address = LoopbackFixture.findFreeAddress();
    serverTransport =
        NettyTransport.createForServer(address, 8, settings, fixture.getUncaughtErrors()::add);
    server = serverTransport.createNetwork(settings);
    server.listen(address, this::createHandler);
  }

  private ConnectionHandler createHandler(Connection connection) {
    accepted.complete(connection);
    ConnectionHandler echoHandler = LoopbackFixture.createEchoHandler(connection);
    return new ConnectionHandler() {
      private int frameCount;

      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        frameCount++;
        connection.offloadSocket();
        echoHandler.onFrame(frame);
      }

      @Override
      public void onClosed(ChainFsException cause) {
        frameCountAtClosure.complete(frameCount);
      }
    };
  }

  private long countSocketThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(address + "-socket"))
        .count();
  }

  private Socket openOffloadedSocket() throws IOException {
    Socket socket = LoopbackFixture.openSocket(address);
    writeFrame(socket, ByteBufUtil.decodeHexDump("0143484653000100"));
    writeFrame(socket, createFrame(1));
    readFrame(socket);
    return socket;
  }

  private byte[] createFrame(int length) {
    byte[] frame = new byte[length];
    random.nextBytes(frame);
    frame[0] = FrameType.PACKET;
    return frame;
  }

  private static void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }
}
