package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyNetworkTest {
  private static final Settings DEFAULTS = Settings.empty();
  private static final String VALID_HELLO = "000000080143484653000200";

  private LoopbackFixture fixture = new LoopbackFixture("auto");

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource({"auto,LOW_LATENCY", "auto,BULK", "nio,LOW_LATENCY", "nio,BULK"})
  void framesOfAllSizesArriveInOrderAndRetainedSlicesStayIntact(
      String backend, TrafficClass trafficClass) throws Exception {
    selectBackend(backend);
    RecordingPeer peer = fixture.connect(DEFAULTS, startEchoServer(DEFAULTS), trafficClass);
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      byte[] frame =
          new byte
              [index == 200 ? Limits.MAX_FRAME_BYTES : 1 + random.nextInt(1 << random.nextInt(21))];
      random.nextBytes(frame);
      frame[0] = FrameType.PACKET;
      frames.add(frame);
      peer.sendFrame(frame);
    }
    for (byte[] expected : frames) {
      assertThat(Arrays.mismatch(peer.takeFrame(), expected)).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @CsvSource({"auto,LOW_LATENCY", "auto,BULK", "nio,BULK"})
  void pausedReaderMakesFramesQueueAtTheSender(String backend, TrafficClass trafficClass)
      throws Exception {
    selectBackend(backend);
    Network server = fixture.getTransport().createNetwork(DEFAULTS);
    String address = LoopbackFixture.findFreeAddress();
    CompletableFuture<Void> resumption = startPausedEchoServer(server, address);
    RecordingPeer peer = fixture.connect(DEFAULTS, address, trafficClass);

    for (int index = 0; index < 48; index++) {
      peer.sendFrame(new byte[1 << 20]);
    }
    await().during(Duration.ofMillis(200)).until(() -> peer.getQueuedBytes() > 16 << 20);

    resumption.complete(null);
    for (int index = 0; index < 48; index++) {
      assertThat(peer.takeFrame()).hasSize(1 << 20);
    }
    await().until(() -> peer.getQueuedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "nio"})
  void listenerBoundOnItsLoopClosesItsConnections(String backend) throws Exception {
    selectBackend(backend);
    Network server = fixture.getTransport().createNetwork(DEFAULTS);
    String address = LoopbackFixture.findFreeAddress();
    Network.Listener listener =
        LoopbackFixture.callOnLoop(
            server,
            () -> {
              try {
                return server.listen(address, LoopbackFixture::createEchoHandler);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    RecordingPeer peer = fixture.connect(DEFAULTS, address, TrafficClass.BULK);
    peer.verifyEcho();

    LoopbackFixture.runOnLoop(server, listener::close);

    assertThat(peer.awaitClosure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void partialFrameIsReportedToTheHandler() throws Exception {
    CompletableFuture<Void> report = new CompletableFuture<>();
    String address =
        fixture.startServer(
            DEFAULTS,
            connection ->
                new ConnectionHandler() {
                  @Override
                  public void onFrame(ByteBuf frame) {
                    connection.appendFrame(1).writeByte(FrameType.PING);
                  }

                  @Override
                  public void onPartialFrame() {
                    report.complete(null);
                  }

                  @Override
                  public void onClosed(ChainFsException cause) {}
                });
    try (Socket socket = LoopbackFixture.openSocket(address)) {
      socket.getOutputStream().write(ByteBufUtil.decodeHexDump(VALID_HELLO + "0000000107"));
      assertThat(socket.getInputStream().readNBytes(5)).endsWith(FrameType.PING);
      assertThat(report).isNotDone();

      socket.getOutputStream().write(ByteBufUtil.decodeHexDump("0000000207"));

      assertThat(report).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void refusedConnectionIsReportedToTheHandler(TrafficClass trafficClass) throws Exception {
    ChainFsException cause =
        fixture.connect(DEFAULTS, LoopbackFixture.findFreeAddress(), trafficClass).awaitClosure();
    assertThat(cause.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cause).hasMessageContaining("refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "localhost", "localhost:0", "localhost:65536", "::1:80", "a b:1"})
  void malformedAddressIsReportedToTheHandler(String address) throws Exception {
    assertThat(fixture.connect(DEFAULTS, address, TrafficClass.LOW_LATENCY).awaitClosure())
        .hasMessageContaining("expected host:port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "nio"})
  void namedShardOwnsTheConnectionFromItsFirstFrame(String backend) throws Exception {
    selectBackend(backend);
    BlockingQueue<Network> owners = new LinkedBlockingQueue<>();
    List<Network> shards =
        Stream.generate(() -> fixture.getTransport().createNetwork(DEFAULTS)).limit(2).toList();
    String address = LoopbackFixture.findFreeAddress();
    Function<Connection, ConnectionHandler> handlerFactory =
        connection -> {
          shards.stream().filter(shard -> shard.getEventLoop().inEventLoop()).forEach(owners::add);
          return LoopbackFixture.createEchoHandler(connection);
        };
    shards
        .get(0)
        .listen(
            address,
            shards.stream().map(shard -> new Network.Acceptor(shard, handlerFactory)).toList());

    for (int shardIndex = 0; shardIndex < 8; shardIndex++) {
      RecordingPeer peer = fixture.connect(DEFAULTS, address + "#" + shardIndex, TrafficClass.BULK);
      for (int index = 0; index < 21; index++) {
        peer.sendFrame(new byte[1 << index]);
      }
      for (int index = 0; index < 21; index++) {
        assertThat(peer.takeFrame()).hasSize(1 << index);
      }
      assertThat(owners.take()).isSameAs(shards.get(shardIndex % 2));
    }
  }

  @Test
  void smallFramesStayInOrderWhileTheSocketFillsAndDrains() throws Exception {
    Network server = fixture.getTransport().createNetwork(DEFAULTS);
    String address = LoopbackFixture.findFreeAddress();
    CompletableFuture<Void> resumption = startPausedEchoServer(server, address);
    RecordingPeer peer = fixture.connect(DEFAULTS, address, TrafficClass.LOW_LATENCY);

    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int laterCount = 0; laterCount < 500; ) {
      byte[] frame = new byte[1 + random.nextInt(Connection.MAX_COPIED_PAYLOAD_BYTES)];
      random.nextBytes(frame);
      frame[0] = FrameType.PACKET;
      frames.add(frame);
      peer.sendFrame(frame);
      if ((peer.getQueuedBytes() > 256 << 10 || laterCount > 0) && laterCount++ == 0) {
        resumption.complete(null);
      }
    }
    for (byte[] expected : frames) {
      assertThat(Arrays.mismatch(peer.takeFrame(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void serverSeesTheClaimedUserOfAConnectionByHostName() throws Exception {
    CompletableFuture<PeerIdentity> identity = new CompletableFuture<>();
    String address =
        fixture.startServer(
            DEFAULTS,
            connection -> {
              identity.complete(connection.getPeer());
              return LoopbackFixture.createEchoHandler(connection);
            });
    fixture
        .connect(
            Settings.of(Map.of("security.user", "zoë")),
            address.replace("127.0.0.1", "localhost"),
            TrafficClass.BULK)
        .verifyEcho();
    assertThat(identity.get().address()).startsWith("127.0.0.1:");
    assertThat(identity.get().withAddress("")).isEqualTo(PeerIdentity.createUnauthenticated("zoë"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "474554202f20485454502f312e310d0a0d0a",
        "00000000",
        "00040001",
        "0000000101",
        "000000080100000000000100",
        VALID_HELLO + "00800001",
        VALID_HELLO + "ffffffff",
        VALID_HELLO + "00000000"
      })
  void malformedInputClosesOnlyItsOwnConnection(String hexInput) throws Exception {
    String address = startEchoServer(DEFAULTS);
    RecordingPeer healthyPeer = fixture.connect(DEFAULTS, address, TrafficClass.LOW_LATENCY);
    try (Socket socket = LoopbackFixture.openSocket(address)) {
      socket.getOutputStream().write(ByteBufUtil.decodeHexDump(hexInput));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    healthyPeer.verifyEcho();
  }

  @Test
  void otherWireVersionIsRefusedWithBothVersions() throws Exception {
    try (Socket socket = LoopbackFixture.openSocket(startEchoServer(DEFAULTS))) {
      socket.getOutputStream().write(ByteBufUtil.decodeHexDump("000000080143484653006300"));
      ChainFsException refusal =
          Hello.decodeRefusal(
              Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes())
                  .skipBytes(Integer.BYTES));
      assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
      assertThat(refusal)
          .hasMessageContainingAll("wireVersion=99", "wireVersion=" + VersionRange.WIRE_VERSIONS);
    }
  }

  @Test
  void connectionsBeyondTheLimitAreClosedUntilOneEnds() throws Exception {
    String address = startEchoServer(Settings.of(Map.of("network.max.connections", "1")));
    try (Socket first = LoopbackFixture.openSocket(address)) {
      assertThat(
              fixture.connect(DEFAULTS, address, TrafficClass.LOW_LATENCY).awaitClosure().getCode())
          .isEqualTo(ErrorCode.UNAVAILABLE);
      first.shutdownOutput();
      assertThat(first.getInputStream().read()).isEqualTo(-1);
    }
    fixture.connect(DEFAULTS, address, TrafficClass.LOW_LATENCY).verifyEcho();
  }

  @Test
  void localCloseNotifiesTheHandlerAndDiscardsLaterFrames() throws Exception {
    RecordingPeer peer = fixture.connect(DEFAULTS, startEchoServer(DEFAULTS), TrafficClass.BULK);
    peer.close();
    peer.sendFrame(new byte[100]);
    assertThat(peer.awaitClosure()).hasMessageContaining("closed locally");
    assertThat(peer.getQueuedBytes()).isZero();
  }

  @Test
  void nonLoopbackAddressRequiresTlsOrTheInsecureSetting() throws Exception {
    Network network = fixture.getTransport().createNetwork(DEFAULTS);
    assertThatThrownBy(() -> network.listen("0.0.0.0:7400", LoopbackFixture::createEchoHandler))
        .hasMessageContainingAll("tls.directory", "security.insecure");
    assertThat(
            Addresses.resolveListenAddress(
                    "0.0.0.0:7400", Settings.of(Map.of("security.insecure", "true")))
                .getPort())
        .isEqualTo(7400);
  }

  @Test
  void addressInUseIsNamedInTheError() throws Exception {
    String address = startEchoServer(DEFAULTS);
    Network network = fixture.getTransport().createNetwork(DEFAULTS);
    assertThatThrownBy(() -> network.listen(address, LoopbackFixture::createEchoHandler))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(address);
  }

  private String startEchoServer(Settings settings) throws IOException {
    return fixture.startServer(settings, LoopbackFixture::createEchoHandler);
  }

  /** The server blocks its loop until the result is completed. */
  private static CompletableFuture<Void> startPausedEchoServer(Network server, String address)
      throws IOException {
    CompletableFuture<Void> resumption =
        new CompletableFuture<Void>().completeOnTimeout(null, 30, TimeUnit.SECONDS);
    server.listen(
        address,
        connection -> {
          resumption.join();
          return LoopbackFixture.createEchoHandler(connection);
        });
    return resumption;
  }

  private void selectBackend(String backend) {
    fixture.close();
    fixture = new LoopbackFixture(backend);
  }
}
