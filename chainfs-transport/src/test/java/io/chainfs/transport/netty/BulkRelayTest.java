package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The sockets of bulk connections work on another loop than their handlers. */
class BulkRelayTest {
  private static final int FRAME_BYTES = 1 << 20;

  private final LoopbackFixture fixture = new LoopbackFixture("auto");
  private final Network server = fixture.getTransport().createNetworkWithBulkLoop(Settings.empty());
  private final Network client = fixture.getTransport().createNetworkWithBulkLoop(Settings.empty());

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void framesOfAllSizesKeepTheirOrderAndClosureReachesThePeer() throws Exception {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    RecordingPeer peer =
        connect(
            connection -> {
              assertThat(server.getEventLoop().inEventLoop()).isTrue();
              accepted.complete(connection);
              return LoopbackFixture.createEchoHandler(connection);
            });
    Random random = new Random(1);
    List<byte[]> frames =
        random.ints(100, 0, 20).mapToObj(shift -> new byte[1 + (1 << shift)]).toList();
    for (byte[] frame : frames) {
      random.nextBytes(frame);
      frame[0] = FrameType.PING;
      peer.sendFrame(frame);
    }
    for (byte[] frame : frames) {
      assertThat(peer.takeFrame()).isEqualTo(frame);
    }

    LoopbackFixture.runOnLoop(server, accepted.get()::close);
    assertThat(peer.awaitClosure()).hasMessageContaining("closed by peer");
  }

  @Test
  void checksumsAreComputedAndVerifiedOffTheOwnersLoops() throws Exception {
    List<String> events = new CopyOnWriteArrayList<>();
    String address = LoopbackFixture.findFreeAddress();
    server.listen(
        address,
        connection ->
            new ConnectionHandler() {
              @Override
              public void onFrame(ByteBuf frame) {
                events.add("unverified, intact=" + ChainFrames.isIntact(frame));
              }

              @Override
              public void onIntactPacket(ByteBuf frame) {
                events.add("verified");
              }

              @Override
              public void onClosed(ChainFsException cause) {}
            });
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[FRAME_BYTES]);

    LoopbackFixture.runOnLoop(
        client,
        () -> {
          Connection connection =
              client.connect(address, TrafficClass.BULK, LoopbackFixture.createEchoHandler(null));
          for (int checksumError : new int[] {0, 1}) {
            connection.sendChecksummedFrame(
                checksum -> {
                  assertThat(client.getEventLoop().inEventLoop()).isFalse();
                  ByteBuf header = Unpooled.buffer();
                  ChainFrames.writePacketHeader(header, 0, 1, 0, checksum ^ checksumError);
                  return header;
                },
                payload,
                0,
                FRAME_BYTES);
          }
        });

    await()
        .untilAsserted(
            () -> assertThat(events).containsExactly("verified", "unverified, intact=false"));
    await().until(() -> payload.refCnt() == 1);
  }

  @Test
  void queuedBytesCountUntilThePeerReadsThem() throws Exception {
    long frameCount = 32;
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      RecordingPeer peer =
          new RecordingPeer(client, "127.0.0.1:" + listener.getLocalPort(), TrafficClass.BULK);
      for (int count = 0; count < frameCount; count++) {
        peer.sendFrame(new byte[FRAME_BYTES]);
      }
      try (Socket socket = listener.accept()) {
        assertThat(peer.getQueuedBytes()).isGreaterThan(frameCount / 2 * FRAME_BYTES);

        socket.getInputStream().skipNBytes(frameCount * FRAME_BYTES);
        await().until(() -> peer.getQueuedBytes() == 0);
      }
    }
  }

  @Test
  void inputIsBoundedWhileTheOwnersLoopIsBlocked() throws Exception {
    RecordingPeer peer = connect(LoopbackFixture::createEchoHandler);
    peer.verifyEcho();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    server.getEventLoop().execute(unblocked::join);
    try {
      for (int count = 0; count < 40; count++) {
        peer.sendFrame(new byte[FRAME_BYTES]);
      }
      assertThat(peer.awaitClosure()).isNotNull();
    } finally {
      unblocked.complete(null);
    }
  }

  private RecordingPeer connect(Function<Connection, ConnectionHandler> handlerFactory)
      throws IOException {
    String address = LoopbackFixture.findFreeAddress();
    server.listen(address, handlerFactory);
    return new RecordingPeer(client, address, TrafficClass.BULK);
  }
}
