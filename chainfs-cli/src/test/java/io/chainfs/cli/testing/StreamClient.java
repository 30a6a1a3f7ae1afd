package io.chainfs.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;

/** A WebSocket to the gateway that records what it receives. Closing drops the connection. */
public final class StreamClient implements WebSocket.Listener, AutoCloseable {
  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final StringBuilder text = new StringBuilder();
  private final ByteArrayOutputStream receivedBytes = new ByteArrayOutputStream();
  private WebSocket socket;

  public static StreamClient connect(HttpClient http, String uri) {
    StreamClient client = new StreamClient();
    client.socket = http.newWebSocketBuilder().buildAsync(URI.create(uri), client).join();
    return client;
  }

  public void sendRecord(String record) {
    sendBytes(record.getBytes(UTF_8));
  }

  public void sendBytes(byte[] bytes) {
    socket.sendBinary(ByteBuffer.wrap(bytes), true).join();
  }

  public void sendText(String message) {
    socket.sendText(message, true).join();
  }

  public JsonNode receiveMessage() throws IOException, InterruptedException {
    return CommandRunner.parseJson(messages.take());
  }

  public void awaitAck(long expectedLength) throws IOException, InterruptedException {
    JsonNode message;
    do {
      message = receiveMessage();
      assertThat(message.path("durable_length").asLong(-1))
          .as(message.toString())
          .isBetween(0L, expectedLength);
    } while (message.get("durable_length").asLong() < expectedLength);
  }

  /** Asserts that the next message is an error, and thus no ack. */
  public void expectError(String expectedCode) throws IOException, InterruptedException {
    JsonNode message = receiveMessage();
    assertThat(message.at("/RemoteException/code").asText())
        .as(message.toString())
        .isEqualTo(expectedCode);
  }

  public boolean isClosed() {
    return socket.isInputClosed();
  }

  public String getReceivedText() {
    return receivedBytes.toString(UTF_8);
  }

  @Override
  public CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
    text.append(part);
    if (last) {
      messages.add(text.toString());
      text.setLength(0);
    }
    source.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket source, ByteBuffer part, boolean last) {
    byte[] bytes = new byte[part.remaining()];
    part.get(bytes);
    receivedBytes.writeBytes(bytes);
    source.request(1);
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}
