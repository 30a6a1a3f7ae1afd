package io.chainfs.gateway.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainfs.client.ChainFsClient;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.RemoteError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.websocket.api.Callback;
import org.eclipse.jetty.websocket.api.Session;
import org.eclipse.jetty.websocket.api.StatusCode;
import org.jspecify.annotations.Nullable;

/** The life cycle of a WebSocket with an open file. Public because Jetty uses reflection. */
public abstract class StreamSocket implements Session.Listener {
  /** A ping's payload, and the future that a pong with that payload completes. */
  private record Challenge(ByteBuffer payload, CompletableFuture<Void> answered) {}

  final StreamRequest request;

  /** Completes when the connection has ended for any reason. */
  final CompletableFuture<Void> disconnection = new CompletableFuture<>();

  private final Admission.Kind kind;
  private final AtomicBoolean lastMessageSent = new AtomicBoolean();
  private final AtomicBoolean pingInFlight = new AtomicBoolean();
  private volatile @Nullable Session session;
  private volatile Challenge challenge =
      new Challenge(ByteBuffer.allocate(0), CompletableFuture.completedFuture(null));

  StreamSocket(StreamRequest request, Admission.Kind kind) {
    this.request = request;
    this.kind = kind;
  }

  static void closeForShutdown(Session session) {
    session.close(StatusCode.SHUTDOWN, "the gateway is stopping", Callback.NOOP);
  }

  /**
   * Opens the file and starts reading frames. May block. The result completes when the stream no
   * longer needs {@code client}.
   */
  abstract CompletableFuture<?> startStream(ChainFsClient client) throws IOException;

  /** Runs once per ping interval. */
  void checkPeer() {}

  @Override
  public final void onWebSocketOpen(Session openedSession) {
    session = openedSession;
    GatewayContext context = request.context();
    try {
      context.admission().acquirePermit(kind);
    } catch (IOException e) {
      failStream(e);
      return;
    }
    schedulePing();
    context
        .clients()
        .startWithClient(request.user(), this::startStream, request.executor())
        .exceptionally(this::failStream)
        .thenRun(() -> context.admission().releasePermit(kind));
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

  /** Blocks until the socket has taken the message, which bounds the memory for a slow peer. */
  final void sendText(String text) {
    Callback.Completable.with(sent -> getSession().sendText(text, sent)).join();
  }

  /** Blocks like {@link #sendText}. */
  final void sendBinary(ByteBuffer bytes) {
    Callback.Completable.with(sent -> getSession().sendBinary(bytes, sent)).join();
  }

  /** Sends the first error as a text message, and closes the connection. */
  final @Nullable Void failStream(Throwable cause) {
    if (!disconnection.isDone() && !lastMessageSent.get()) {
      RemoteError error = request.context().recordError(cause);
      sendLastMessage(error.json(), StatusCode.POLICY_VIOLATION, error.code().name());
    }
    return null;
  }

  final void sendLastMessage(String text, int statusCode, String reason) {
    if (lastMessageSent.compareAndSet(false, true)) {
      getSession().sendText(text, Callback.NOOP);
      getSession().close(statusCode, reason, Callback.NOOP);
    }
  }

  /** Completes once the peer has answered a ping sent after this call. Fails at a disconnect. */
  final CompletableFuture<Void> confirmPeer() {
    CompletableFuture<Void> answered = new CompletableFuture<>();
    challenge = new Challenge(UTF_8.encode(UUID.randomUUID().toString()), answered);
    disconnection.thenRun(() -> answered.completeExceptionally(new ClosedChannelException()));
    getSession()
        .sendPing(challenge.payload().duplicate(), Callback.from(() -> {}, this::failStream));
    return answered;
  }

  final void recordPong(ByteBuffer payload) {
    Challenge current = challenge;
    if (current.payload().equals(payload)) {
      current.answered().complete(null);
    }
  }

  private void schedulePing() {
    request.context().server().getScheduler().schedule(this::sendPing, request.pingInterval());
  }

  /**
   * A ping also makes TCP detect a vanished peer. It repeats the challenge, because a peer may
   * answer only the latest ping.
   */
  private void sendPing() {
    if (disconnection.isDone()) {
      return;
    }
    schedulePing();
    checkPeer();
    if (!lastMessageSent.get() && pingInFlight.compareAndSet(false, true)) {
      getSession()
          .sendPing(
              challenge.payload().duplicate(),
              Callback.from(() -> pingInFlight.set(false), this::failStream));
    }
  }
}
