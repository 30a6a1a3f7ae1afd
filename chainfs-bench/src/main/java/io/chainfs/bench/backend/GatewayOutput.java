package io.chainfs.bench.backend;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A file that is open through the gateway's streaming endpoint. */
final class GatewayOutput implements BackendClient.Output {
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
  private final ByteArrayOutputStream unsentBytes = new ByteArrayOutputStream();
  private final WebSocket socket;
  private long writtenLength;
  private long durableLength;

  GatewayOutput(HttpClient http, URI uri) throws IOException {
    socket = awaitResult(http.newWebSocketBuilder().buildAsync(uri, new MessageListener()));
    awaitAck("");
  }

  static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException error) {
      throw new IOException(error.getMessage(), error);
    }
  }

  @Override
  public void write(byte[] buffer, int length) throws IOException {
    unsentBytes.write(buffer, 0, length);
    writtenLength += length;
    if (unsentBytes.size() >= MAX_MESSAGE_BYTES) {
      sendBytes();
    }
  }

  @Override
  public void flush() throws IOException {
    if (writtenLength > durableLength) {
      sendBytes();
      awaitAck("");
    }
  }

  @Override
  public void close() throws IOException {
    sendBytes();
    awaitResult(socket.sendText("close", true));
    awaitAck(",\"closed\":true");
  }

  @Override
  public void abort() {
    socket.abort();
  }

  private void sendBytes() throws IOException {
    awaitResult(socket.sendBinary(ByteBuffer.wrap(unsentBytes.toByteArray()), true));
    unsentBytes.reset();
  }

  private void awaitAck(String additionalFields) throws IOException {
    String prefix = "{\"durable_length\":";
    String expected = prefix + writtenLength + additionalFields + "}";
    try {
      for (String message = messages.take(); !message.equals(expected); message = messages.take()) {
        if (!message.startsWith(prefix)) {
          messages.add(message);
          throw new IOException(message);
        }
      }
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IOException(error);
    }
    durableLength = writtenLength;
  }

  private final class MessageListener implements WebSocket.Listener {
    private final StringBuilder text = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        messages.add(text.toString());
        text.setLength(0);
      }
      source.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket source, int statusCode, String reason) {
      messages.add("the gateway closed the stream with statusCode=" + statusCode);
      return null;
    }

    @Override
    public void onError(WebSocket source, Throwable error) {
      messages.add(error.toString());
    }
  }
}
