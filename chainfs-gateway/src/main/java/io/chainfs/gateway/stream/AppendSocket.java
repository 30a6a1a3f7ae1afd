package io.chainfs.gateway.stream;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.StatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Appends and flushes each binary message, and acknowledges the durable length. It reads from the
 * socket only while the stream's window has space, and has at most one unsent ack.
 */
public final class AppendSocket extends StreamSocket {
  private record OpenFile(ChainFsOutputStream output, ResentBytes resentBytes) {}

  private final AppendTarget target;
  private volatile @Nullable OpenFile file;

  // Guarded by this.
  private long durableLength;
  private long ackedLength = -1;
  private boolean ackInFlight;

  AppendSocket(StreamRequest request, AppendTarget target) {
    super(request);
    this.target = target;
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    ChainFsOutputStream output = target.openOutput(client);
    long length = output.getLength();
    ResentBytes resentBytes;
    try {
      resentBytes =
          new ResentBytes(client, request.path(), request.offset().orElse(length), length);
    } catch (IOException | RuntimeException e) {
      try (output) {
        throw e;
      }
    }
    file = new OpenFile(output, resentBytes);
    acknowledgeLength(resentBytes.getOffset());
    return disconnection.thenComposeAsync(
        unused -> {
          resentBytes.close();
          return output.closeAsync();
        });
  }

  @Override
  public void onWebSocketPartialBinary(ByteBuffer payload, boolean last, Callback callback) {
    ResentBytes resentBytes = requireNonNull(file).resentBytes();
    try {
      if (resentBytes.hasRemaining()) {
        resentBytes.skipEqualBytes(payload);
        acknowledgeLength(resentBytes.getOffset());
      }
    } catch (IOException e) {
      callback.succeed();
      failStream(e);
      return;
    }
    writePayload(payload, last && !resentBytes.hasRemaining(), callback);
  }

  @Override
  public void onWebSocketText(String message) {
    if (!message.strip().equals("close")) {
      failStream(
          new IllegalArgumentException(
              "send records as binary messages; the only text message is 'close'"));
      return;
    }
    requireNonNull(file)
        .output()
        .closeAsync()
        .thenAccept(
            length ->
                sendLastMessage(
                    "{\"durable_length\":" + length + ",\"closed\":true}", StatusCode.NORMAL, ""))
        .exceptionally(this::handleFailure);
    getSession().demand();
  }

  /** Never blocks, so it can continue on the client's event loop. */
  private void writePayload(ByteBuffer payload, boolean flush, Callback callback) {
    ChainFsOutputStream output = requireNonNull(file).output();
    try {
      output.tryWrite(payload);
    } catch (IOException e) {
      callback.succeed();
      failStream(e);
      return;
    }
    if (payload.hasRemaining()) {
      output.whenWritable().whenComplete((result, error) -> writePayload(payload, flush, callback));
      return;
    }
    if (flush) {
      output.flushAsync().thenAccept(this::acknowledgeLength).exceptionally(this::handleFailure);
    }
    callback.succeed();
    getSession().demand();
  }

  private void acknowledgeLength(long length) {
    long ackLength;
    synchronized (this) {
      durableLength = Math.max(durableLength, length);
      if (ackInFlight || durableLength == ackedLength) {
        return;
      }
      ackInFlight = true;
      ackedLength = durableLength;
      ackLength = durableLength;
    }
    getSession()
        .sendText(
            "{\"durable_length\":" + ackLength + "}",
            Callback.from(this::completeAck, this::failStream));
  }

  private void completeAck() {
    synchronized (this) {
      ackInFlight = false;
    }
    acknowledgeLength(0);
  }

  private @Nullable Void handleFailure(Throwable error) {
    failStream(error);
    return null;
  }
}
