package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.LeaseLostException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose client has timed out and closed its connection. */
class AbandonedRequestIT extends GatewayTestBase {
  /** Exceeds the longest backoff of a metadata call. */
  private static final Duration RESEND_WINDOW = Duration.ofSeconds(3);

  /** More than the gateway reads ahead, and less than a socket buffers. */
  private static final int LARGE_BODY_BYTES = 60_000;

  private static final int TEXT_FRAME_TYPE = 0x81;
  private static final int PING_FRAME_TYPE = 0x89;
  private static final byte[] CLOSE_FRAME = {(byte) 0x88, (byte) 0x80, 0, 0, 0, 0};

  private static final List<String> CHANGES =
      List.of(
          "POST /webhdfs/v1%s?op=TRUNCATE&newlength=1",
          "DELETE /webhdfs/v1%s?op=DELETE",
          "PUT /webhdfs/v1%s?op=CREATE&overwrite=true&data=true",
          "POST /webhdfs/v1%s?op=APPEND&data=true");

  @BeforeEach
  void connectGatewayToCluster() throws IOException {
    assertThat(readResponse(sendChange("PUT /webhdfs/v1/?op=MKDIRS", 0))).contains(" 200 ");
  }

  @Test
  void changesThatWaitForMetadataEndWithTheirConnections() throws Exception {
    List<String> paths = createFiles("/outage-");
    CLUSTER.getCluster().getNode("metadata-0").kill();
    List<Socket> sockets = sendChanges(paths);
    await().atMost(TIMEOUT).until(() -> gateway.countTransfers("request") == sockets.size());
    for (Socket socket : sockets) {
      socket.close();
    }
    CLUSTER.getCluster().start();

    assertUnchanged(paths);
  }

  @Test
  void pausedGatewayExecutesNoChangeOrTakeoverOfAClosedConnection() throws Exception {
    List<String> paths = createFiles("/paused-");
    gateway.sendSignal("STOP");
    for (Socket socket : sendChanges(paths)) {
      socket.close();
    }
    sendTakeover("/log").close();
    try (ChainFsOutputStream successor = client.create("/log")) {
      gateway.sendSignal("CONT");
      awaitIdleGateway();
      successor.write(1);
    }

    assertUnchanged(paths);
  }

  @Test
  void largeAppendDoesNotOvertakeALaterTruncate() throws Exception {
    List<String> paths = createFiles("/ordered-");
    CLUSTER.getCluster().getNode("metadata-0").pause();
    for (String path : paths) {
      sendChange(CHANGES.get(3).formatted(path), LARGE_BODY_BYTES).close();
    }
    await().atMost(TIMEOUT).until(() -> gateway.countTransfers("request") == paths.size());
    String truncate = "POST /webhdfs/v1%s?op=TRUNCATE&newlength=4";
    List<Socket> sockets = new ArrayList<>();
    for (String path : paths) {
      sockets.add(sendChange(truncate.formatted(path), 0));
    }
    await().atMost(TIMEOUT).until(() -> gateway.countTransfers("request") == 2 * paths.size());
    CLUSTER.getCluster().getNode("metadata-0").resume();
    for (int index = 0; index < paths.size(); index++) {
      String request = truncate.formatted(paths.get(index));
      if (!readResponse(sockets.get(index)).contains(" 200 ")) {
        await().atMost(TIMEOUT).until(() -> readResponse(sendChange(request, 0)).contains(" 200 "));
      }
    }

    assertUnchanged(paths);
  }

  @Test
  void largeAppendDoesNotFollowAChangeThatBypassesItsGateway() throws Exception {
    writeText("/hidden-close", "kept-partial");
    gateway.sendSignal("STOP");
    sendChange(CHANGES.get(3).formatted("/hidden-close"), LARGE_BODY_BYTES).close();
    client.truncate("/hidden-close", 4);
    gateway.sendSignal("CONT");

    assertUnchanged(List.of("/hidden-close"));
  }

  @Test
  void appendThatAProxyHasBufferedDoesNotFollowALaterChange() throws Exception {
    replayBufferedAppendAfterTruncate("/buffered", 64 << 20);

    assertUnchanged(List.of("/buffered"));
  }

  @Test
  void hugeBufferedAppendDoesNotFollowALaterChange() throws Exception {
    replayBufferedAppendAfterTruncate("/overflowing", HUGE_BODY_BYTES);

    assertUnchanged(List.of("/overflowing"));
  }

  /** A proxy receives {@code byteCount} bytes of a longer body, and then its client's close. */
  private static void replayBufferedAppendAfterTruncate(String path, int byteCount)
      throws Exception {
    writeText(path, "kept-partial");
    byte[] bufferedBytes;
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket sender = new Socket(proxy.getInetAddress(), proxy.getLocalPort());
        Socket receiver = proxy.accept()) {
      FutureTask<byte[]> reception = new FutureTask<>(receiver.getInputStream()::readAllBytes);
      new Thread(reception).start();
      sender.getOutputStream().write(new byte[byteCount]);
      sender.shutdownOutput();
      bufferedBytes = reception.get();
    }
    client.truncate(path, 4);

    try (Socket upstream =
        sendRawRequest(
            CHANGES.get(3).formatted(path),
            "Host: localhost\r\nContent-Length: " + (byteCount + (8 << 20)))) {
      upstream.getOutputStream().write(bufferedBytes);
      upstream.shutdownOutput();
      upstream.getInputStream().readAllBytes();
    }
  }

  @Test
  void largeAppendTakesNoLeaseAfterALaterWriter() throws Exception {
    String path = "/later-writer";
    UUID writerId = UUID.randomUUID();
    gateway.sendSignal("STOP");
    sendChange(CHANGES.get(3).formatted(path), LARGE_BODY_BYTES).close();
    try (ChainFsOutputStream output = client.openResumable(path, writerId)) {
      output.write(new byte[4]);
    }
    var expectedStatus = client.getStatus(path);

    gateway.sendSignal("CONT");
    awaitIdleGateway();

    assertThat(client.getStatus(path)).isEqualTo(expectedStatus);
    client.resume(path, writerId, 4).close();
  }

  @Test
  void takeoverEndsWithItsCloseFrame() throws Exception {
    gateway.sendSignal("STOP");
    try (Socket socket = sendTakeover("/close-frame");
        ChainFsOutputStream successor = client.create("/close-frame")) {
      socket.getOutputStream().write(CLOSE_FRAME);
      gateway.sendSignal("CONT");
      socket.getInputStream().readAllBytes();
      successor.write(1);
    }
  }

  @Test
  void takeoverEndsWithACloseFrameBehindData() throws Throwable {
    gateway.sendSignal("STOP");
    try (Socket socket = sendTakeover("/close-behind-data");
        ChainFsOutputStream successor = client.create("/close-behind-data")) {
      sendLargeFrame(socket);
      socket.getOutputStream().write(CLOSE_FRAME);
      gateway.sendSignal("CONT");
      runUntilReset(socket.getInputStream()::readAllBytes);
      awaitIdleGateway();
      successor.write(new byte[4]);
    }

    assertUnchanged(List.of("/close-behind-data"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeoverThatWaitsForMetadataEndsWithItsConnection(boolean sendsCloseFrame) throws Exception {
    String path = "/waiting-" + sendsCloseFrame;
    writeText(path, "kept");
    CLUSTER.getCluster().getNode("metadata-0").kill();
    try (Socket socket = sendTakeover(path)) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      if (sendsCloseFrame) {
        socket.getOutputStream().write(CLOSE_FRAME);
      } else {
        socket.shutdownOutput();
      }
      assertThat(readResponse(socket)).doesNotContain("RemoteException");
      await().atMost(TIMEOUT).until(() -> gateway.countTransfers("appender") == 0);
    } finally {
      CLUSTER.getCluster().start();
    }

    assertUnchanged(List.of(path));
  }

  @ParameterizedTest
  @ValueSource(ints = {LARGE_BODY_BYTES, HUGE_BODY_BYTES})
  void takeoverThatWaitsForMetadataEndsAtItsFirstData(int byteCount) throws Throwable {
    String path = "/early-" + byteCount;
    writeText(path, "kept");
    CLUSTER.getCluster().getNode("metadata-0").kill();
    try (Socket socket = sendTakeover(path)) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      runUntilReset(
          () -> {
            for (int sentBytes = 0; sentBytes < byteCount; sentBytes += LARGE_BODY_BYTES) {
              sendLargeFrame(socket);
            }
            socket.getOutputStream().write(CLOSE_FRAME);
          });
      await().atMost(TIMEOUT).until(() -> gateway.countTransfers("appender") == 0);
    } finally {
      CLUSTER.getCluster().start();
    }

    assertUnchanged(List.of(path));
  }

  @Test
  void earlyMessageOfATakeoverIsRefusedWithTheRule() throws Exception {
    writeText("/early-record", "kept");
    CLUSTER.getCluster().getNode("metadata-0").pause();
    try (StreamClient writer = connectStream("/early-record?op=APPEND&recover=true")) {
      writer.sendRecord("record");
      assertThat(writer.receiveMessage().toString())
          .contains("wait for the gateway's first message");
    } finally {
      CLUSTER.getCluster().getNode("metadata-0").resume();
    }

    assertUnchanged(List.of("/early-record"));
  }

  /** The connection stays open, as it does behind a proxy that has not forwarded the close. */
  @Test
  void takeoverWithoutAMatchingPongFencesNobody() throws Exception {
    try (ChainFsOutputStream writer = client.create("/silent");
        Socket socket = sendTakeover("/silent")) {
      sendPong(socket, new byte[receivePing(socket).length]);
      Thread.sleep(RESEND_WINDOW.toMillis());
      writer.write(new byte[4]);
    }

    assertUnchanged(List.of("/silent"));
  }

  /** The client answered, timed out and started again, and its pong arrives only then. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedPongFencesNoLaterWriter(boolean writerIsDisconnected) throws Exception {
    String path = "/delayed-pong-" + writerIsDisconnected;
    UUID writerId = UUID.randomUUID();
    try (Socket socket = sendTakeover(path)) {
      byte[] payload = receivePing(socket);
      try (ChainFsOutputStream successor = client.openResumable(path, writerId)) {
        successor.write(new byte[4]);
        if (writerIsDisconnected) {
          successor.close();
        }
        sendPong(socket, payload);
        while (Arrays.equals(receivePing(socket), payload)) {}
      }
      client.resume(path, writerId, 4).close();
    }

    assertUnchanged(List.of(path));
  }

  @Test
  void connectedTakeoverAlsoFencesAWriterThatPrecededItsPong() throws Exception {
    try (Socket socket = sendTakeover("/repeated")) {
      byte[] payload = receivePing(socket);
      ChainFsOutputStream competingWriter = client.create("/repeated");
      sendPong(socket, payload);
      byte[] nextPayload;
      do {
        nextPayload = receivePing(socket);
      } while (Arrays.equals(nextPayload, payload));
      sendPong(socket, nextPayload);

      assertThat(receiveFrame(socket, TEXT_FRAME_TYPE)).asString(UTF_8).contains("durable_length");
      assertThatThrownBy(competingWriter::close).isInstanceOf(LeaseLostException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LISTSTATUS", "OPEN", "GETCONTENTSUMMARY"})
  void readThatWaitsForMetadataEndsWithItsConnection(String operation) throws Exception {
    CLUSTER.getCluster().getNode("metadata-0").pause();
    try (Socket socket = sendRawRequest("GET /webhdfs/v1/?op=" + operation, "Host: localhost")) {
      socket.shutdownOutput();
      socket.setSoTimeout((int) TIMEOUT.dividedBy(2).toMillis());

      assertThat(readResponse(socket)).doesNotContain(" 200 ");
    } finally {
      CLUSTER.getCluster().getNode("metadata-0").resume();
    }
    await().atMost(TIMEOUT).until(() -> gateway.countTransfers("request") == 0);
  }

  /** With one grace period per request, the 6 listing threads would need over 60 s. */
  @Test
  void queuedListingsOfClosedConnectionsShareTheirGracePeriod() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      CLUSTER.getCluster().getNode("metadata-0").pause();
      for (int index = 0; index < 200; index++) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
        sockets.add(socket);
        socket
            .getOutputStream()
            .write(
                "GET /webhdfs/v1/?op=LISTSTATUS HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    .getBytes(UTF_8));
      }
      await().atMost(TIMEOUT).until(() -> gateway.countTransfers("request") == sockets.size());

      for (Socket socket : sockets) {
        socket.close();
      }

      await().atMost(TIMEOUT.dividedBy(2)).until(() -> gateway.countTransfers("request") == 0);
    } finally {
      CLUSTER.getCluster().getNode("metadata-0").resume();
    }
  }

  @Test
  void shortReadOfAHalfClosedConnectionIsAnswered() throws Exception {
    Socket socket = sendRawRequest("GET /webhdfs/v1/?op=GETHOMEDIRECTORY", "Host: localhost");
    socket.shutdownOutput();

    assertThat(readResponse(socket)).contains(" 200 ");
  }

  /** The refusal of a takeover's early data closes the connection with unread bytes. */
  private static void runUntilReset(Executable transfer) throws Throwable {
    try {
      transfer.execute();
    } catch (SocketException e) {
      assertThat(e).hasMessageMatching("(?i).*(reset|broken pipe).*");
    }
  }

  private static byte[] receivePing(Socket socket) throws IOException {
    return receiveFrame(socket, PING_FRAME_TYPE);
  }

  /** Skips the handshake's response and other frames, which here are ASCII after their type. */
  private static byte[] receiveFrame(Socket socket, int type) throws IOException {
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (input.readUnsignedByte() != type) {}
    return input.readNBytes(input.readUnsignedByte());
  }

  private static void sendPong(Socket socket, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(6 + payload.length);
    frame.put((byte) 0x8A).put((byte) (0x80 | payload.length)).putInt(0).put(payload);
    socket.getOutputStream().write(frame.array());
  }

  /** Sends a binary frame whose mask and payload are zero. */
  private static void sendLargeFrame(Socket socket) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(8 + LARGE_BODY_BYTES);
    socket
        .getOutputStream()
        .write(frame.putShort((short) 0x82FE).putShort((short) LARGE_BODY_BYTES).array());
  }

  private static Socket sendTakeover(String path) throws IOException {
    return sendRawRequest(
        "GET /stream/v1" + path + "?op=APPEND&recover=true",
        "Host: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");
  }

  private static List<String> createFiles(String prefix) throws IOException {
    List<String> paths = new ArrayList<>();
    for (int index = 0; index < CHANGES.size(); index++) {
      paths.add(prefix + index);
      writeText(prefix + index, "kept");
    }
    return paths;
  }

  private static List<Socket> sendChanges(List<String> paths) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < CHANGES.size(); index++) {
      String change = CHANGES.get(index).formatted(paths.get(index));
      sockets.add(sendChange(change, change.contains("data=true") ? 9 : 0));
    }
    return sockets;
  }

  private static Socket sendChange(String methodAndTarget, int bodyBytes) throws IOException {
    Socket socket =
        sendRawRequest(methodAndTarget, "Host: localhost\r\nContent-Length: " + bodyBytes);
    socket.getOutputStream().write(new byte[bodyBytes]);
    return socket;
  }

  private static void awaitIdleGateway() {
    await()
        .atMost(TIMEOUT)
        .during(RESEND_WINDOW)
        .until(() -> gateway.countTransfers("request") + gateway.countTransfers("appender") == 0);
  }

  private static void assertUnchanged(List<String> paths) throws IOException {
    awaitIdleGateway();
    for (String path : paths) {
      assertThat(client.getStatus(path).length()).as("length of " + path).isEqualTo(4);
    }
  }
}
