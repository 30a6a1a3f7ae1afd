package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.gateway.support.Outputs;
import io.chainfs.gateway.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.StatusCode;
import org.jspecify.annotations.Nullable;

/**
 * Appends and flushes each binary message. It reads from the socket only while the stream's window
 * has space, and holds no thread while it waits. Its handlers must not block.
 *
 * <p>A takeover must not fence its own client's next attempt, however long it is delayed. It reads
 * the stamp counter, lets the client answer a ping, and then fences only writers up to that stamp.
 * A client starts its next attempt after its last pong, so that attempt has a higher stamp.
 */
public final class AppendSocket extends StreamSocket {
  private record OpenFile(ChainFsOutputStream output, ResentBytes resentBytes, AckSender acks) {}

  private static final int MAX_UNANSWERED_PING_COUNT = 3;

  /** The gateway is not reading, so it cannot see a pong. */
  private static final int NOT_READING = -1;

  /** Each failed attempt means that another writer has opened the file meanwhile. */
  private static final int MAX_TAKEOVER_ATTEMPT_COUNT = 8;

  private final AppendTarget target;
  private final MonitoredEndPoint socket;
  private final AtomicInteger unansweredPingCount = new AtomicInteger(NOT_READING);
  private final AtomicBoolean closeRequested = new AtomicBoolean();

  /** Guarded by this, so that no ack overtakes the first message. */
  private @Nullable OpenFile file;

  AppendSocket(StreamRequest request, AppendTarget target, MonitoredEndPoint socket) {
    super(request, Admission.Kind.APPENDER);
    this.target = target;
    this.socket = socket;
  }

  @Override
  CompletableFuture<?> startStream(ChainFsClient client) throws IOException {
    if (target.isTakeover()) {
      disconnection.thenRun(socket::recordDisconnect);
      readFrame();
      return Tasks.startAsync(() -> startTakeover(client, 1), Runnable::run)
          .whenComplete(
              (closed, error) -> {
                // The socket can interrupt a call before Jetty has read the disconnect.
                if (socket.isDisconnected()) {
                  disconnection.complete(null);
                }
              });
    }
    CompletableFuture<?> closed =
        serveFile(client, socket.callWhileConnected(() -> target.openOutput(client)));
    readFrame();
    return closed;
  }

  private CompletableFuture<?> startTakeover(ChainFsClient client, int attempt) throws IOException {
    long lastStamp = socket.callWhileConnected(client::getLastStamp);
    return confirmPeer()
        .thenCompose(
            confirmed ->
                Tasks.startAsync(
                    () -> finishTakeover(client, lastStamp, attempt), request.executor()));
  }

  private CompletableFuture<?> finishTakeover(ChainFsClient client, long maxStamp, int attempt)
      throws IOException {
    try {
      return serveFile(
          client,
          socket.callWhileConnected(
              () -> client.takeOver(target.path(), target.writerId(), maxStamp)));
    } catch (ChainFsException e) {
      if (e.getCode() != ErrorCode.PRECONDITION_FAILED || attempt == MAX_TAKEOVER_ATTEMPT_COUNT) {
        throw e;
      }
      return startTakeover(client, attempt + 1);
    }
  }

  /** Sends the first message. The result completes when the file is closed. */
  private CompletableFuture<?> serveFile(ChainFsClient client, ChainFsOutputStream output)
      throws IOException {
    ResentBytes resentBytes;
    try {
      resentBytes =
          new ResentBytes(client, request.context().clients().getOwnClient(), target, output);
    } catch (IOException | RuntimeException e) {
      try (output) {
        output.suspendAsync();
        throw e;
      }
    }
    synchronized (this) {
      file = new OpenFile(output, resentBytes, new AckSender(this, output));
      if (target.sendsFileId()) {
        getSession()
            .sendText(
                "{\"file_id\":" + output.getFileId() + ",\"length\":" + output.getLength() + "}",
                Callback.NOOP);
      }
      file.acks().acknowledgeLength(resentBytes.getOffset());
    }
    socket.enableInlineReads();
    return disconnection.thenComposeAsync(
        unused -> {
          resentBytes.close();
          return output.suspendAsync();
        },
        request.executor());
  }

  /** Only a takeover reads before its file is open. Data could hide its pong or its Close frame. */
  private synchronized OpenFile requireFile() {
    if (file == null) {
      throw new IllegalArgumentException(
          "with recover=true, wait for the gateway's first message before sending any");
    }
    return file;
  }

  /** Ends the connection of a silent writer, which would otherwise keep its file open. */
  @Override
  void checkPeer() {
    if (unansweredPingCount.updateAndGet(count -> count == NOT_READING ? count : count + 1)
        > MAX_UNANSWERED_PING_COUNT) {
      getSession().disconnect();
    } else if (target.sendsFileId() && !request.context().readiness().getAsBoolean()) {
      warnOfLeaseExpiry();
    }
  }

  /**
   * Flushes continue without the metadata service, but the lease is not renewed. Only the client
   * can tell whether another gateway is better off, so the stream does not end.
   */
  private synchronized void warnOfLeaseExpiry() {
    if (file != null && !closeRequested.get()) {
      file.acks().sendReadinessWarning();
    }
  }

  @Override
  public void onWebSocketPong(ByteBuffer payload) {
    recordPong(payload);
    readFrame();
  }

  @Override
  public void onWebSocketPartialBinary(ByteBuffer payload, boolean last, Callback callback) {
    unansweredPingCount.set(NOT_READING);
    CompletableFuture.completedFuture(payload)
        .thenCompose(bytes -> appendPayload(requireFile(), bytes, last))
        .whenComplete(
            (result, error) -> {
              callback.succeed();
              if (error != null) {
                // A peer that reads nothing would never receive the error.
                unansweredPingCount.set(0);
                failStream(error);
                return;
              }
              readFrame();
            });
  }

  @Override
  public void onWebSocketText(String message) {
    if (!message.strip().equals("close")) {
      failStream(
          new IllegalArgumentException(
              "send records as binary messages; the only text message is 'close'"));
      return;
    }
    if (!closeRequested.getAndSet(true)) {
      try {
        closeFile(requireFile());
      } catch (IllegalArgumentException e) {
        failStream(e);
        return;
      }
    }
    readFrame();
  }

  private void closeFile(OpenFile current) {
    current
        .output()
        .closeAsync()
        .thenAccept(
            length ->
                sendLastMessage(
                    "{\"durable_length\":" + length + ",\"closed\":true}", StatusCode.NORMAL, ""))
        .exceptionally(this::failStream);
  }

  private CompletableFuture<Void> appendPayload(
      OpenFile current, ByteBuffer payload, boolean last) {
    CompletableFuture<Void> written =
        current.resentBytes().hasRemaining()
            ? current
                .resentBytes()
                .skipEqualBytes(payload)
                .thenAccept(current.acks()::acknowledgeLength)
                .thenCompose(skipped -> writePayload(current, payload))
            : writePayload(current, payload);
    return written.thenRun(
        () -> {
          if (last && !current.resentBytes().hasRemaining()) {
            current.acks().requestFlush();
          }
        });
  }

  private CompletableFuture<Void> writePayload(OpenFile current, ByteBuffer payload) {
    return Outputs.writeFully(
        current.output(), payload, request.context().server().getThreadPool());
  }

  private void readFrame() {
    unansweredPingCount.set(0);
    getSession().demand();
  }
}
