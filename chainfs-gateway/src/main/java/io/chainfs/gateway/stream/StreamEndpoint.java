package io.chainfs.gateway.stream;

import io.chainfs.gateway.support.ClientPool;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.transport.PeerIdentity;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Scheduler;
import org.eclipse.jetty.websocket.api.StatusCode;
import org.eclipse.jetty.websocket.server.ServerWebSocketContainer;

/** Turns a request into a WebSocket that appends to a file or follows one. */
public final class StreamEndpoint {
  /** Each follower holds a thread. Appenders hold none. */
  static final int MAX_FOLLOWER_COUNT = 2048;

  private static final int INPUT_BUFFER_BYTES = 256 * 1024;

  private final ServerWebSocketContainer container;
  private final Scheduler scheduler;
  private final ClientPool clients;
  private final Executor followerExecutor =
      new ThreadPoolExecutor(
          0,
          MAX_FOLLOWER_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("follower", /* daemon= */ true));

  public StreamEndpoint(Server server, ClientPool clients) {
    this.clients = clients;
    scheduler = server.getScheduler();
    container = ServerWebSocketContainer.ensure(server);
    container.setIdleTimeout(Duration.ZERO);
    container.setInputBufferSize(INPUT_BUFFER_BYTES);
    // Longer frames and messages are delivered in parts.
    container.setMaxFrameSize(INPUT_BUFFER_BYTES);
  }

  /** Ends all streams with status 1001, so that their clients resume at another gateway. */
  public void closeStreams() {
    container
        .getOpenSessions()
        .forEach(
            session ->
                session.close(
                    StatusCode.SHUTDOWN,
                    "the gateway is stopping",
                    org.eclipse.jetty.websocket.api.Callback.NOOP));
  }

  public void upgradeConnection(Exchange exchange, PeerIdentity user, Callback callback) {
    StreamRequest request =
        new StreamRequest(
            clients, user, scheduler, exchange.getPath(), exchange.findLong("offset"));
    StreamSocket socket =
        switch (exchange.getOperation()) {
          case "APPEND" -> new AppendSocket(request, AppendTarget.parseRequest(exchange));
          case "FOLLOW" -> new FollowSocket(request, followerExecutor);
          default ->
              throw new IllegalArgumentException(
                  "invalid op=" + exchange.getOperation() + ": expected APPEND or FOLLOW");
        };
    boolean upgraded =
        container.upgrade(
            (upgradeRequest, upgradeResponse, unused) -> {
              // Compression would cost more CPU time and memory than the rest of a stream.
              upgradeResponse.setExtensions(List.of());
              return socket;
            },
            exchange.getRequest(),
            exchange.getResponse(),
            callback);
    if (!upgraded) {
      throw new IllegalArgumentException("/stream/v1 requires a WebSocket handshake");
    }
  }
}
