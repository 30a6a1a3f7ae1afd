package io.chainfs.gateway.stream;

import static java.util.Objects.requireNonNull;

import io.chainfs.client.ChainFsClient;
import io.chainfs.gateway.support.ClientPool;
import io.chainfs.gateway.support.RemoteError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.Session;
import org.eclipse.jetty.websocket.api.StatusCode;
import org.jspecify.annotations.Nullable;

/** The life cycle of a WebSocket with an open file. Public because Jetty uses reflection. */
public abstract class StreamSocket implements Session.Listener {
  /** A ping makes TCP detect a vanished peer, whose file would otherwise stay open. */
  private static final Duration PING_INTERVAL = Duration.ofSeconds(20);

  final StreamRequest request;

  /** Completes when the connection has ended for any reason. */
  final CompletableFuture<Void> disconnection = new CompletableFuture<>();

  private final AtomicBoolean failed = new AtomicBoolean();
  private volatile @Nullable Session session;

  StreamSocket(StreamRequest request) {
    this.request = request;
  }

  /** Opens the file. The result completes when the stream no longer needs {@code client}. */
  abstract CompletableFuture<?> startStream(ChainFsClient client) throws IOException;

  @Override
  public final void onWebSocketOpen(Session openedSession) {
    session = openedSession;
    schedulePing();
    try (ClientPool.Reference client = request.clients().acquireClient(request.user())) {
      CompletableFuture<?> completion = startStream(client.getClient());
      ClientPool.Reference retained = client.retain();
      completion.whenComplete((result, error) -> retained.close());
      openedSession.demand();
    } catch (IOException | RuntimeException e) {
      failStream(e);
    }
  }

  @Override
  public final void onWebSocketClose(int statusCode, String reason, Callback callback) {
    disconnection.complete(null);
    callback.succeed();
  }

  @Override
  public final void onWebSocketError(Throwable cause) {
    disconnection.complete(null);
  }

  final Session getSession() {
    return requireNonNull(session);
  }

  /** Sends the first error as a text message, and closes the connection. */
  final void failStream(Throwable cause) {
    if (!disconnection.isDone() && failed.compareAndSet(false, true)) {
      RemoteError error = RemoteError.convertException(cause);
      sendLastMessage(error.json(), StatusCode.POLICY_VIOLATION, error.code().name());
    }
  }

  final void sendLastMessage(String text, int statusCode, String reason) {
    getSession()
        .sendText(
            text,
            Callback.from(
                () -> getSession().close(statusCode, reason, Callback.NOOP),
                error -> getSession().disconnect()));
  }

  private void schedulePing() {
    request.scheduler().schedule(this::sendPing, PING_INTERVAL);
  }

  private void sendPing() {
    if (!disconnection.isDone()) {
      getSession()
          .sendPing(ByteBuffer.allocate(0), Callback.from(this::schedulePing, this::failStream));
    }
  }
}
