package io.chainfs.gateway.stream;

import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.websocket.server.ServerWebSocketContainer;

/** Turns a request into a WebSocket that appends, follows or watches. */
public final class StreamEndpoint {
  /** An appender holds a thread only while it opens or closes its file. */
  private static final int MAX_OPENING_THREAD_COUNT = 256;

  private static final int MAX_TEXT_MESSAGE_BYTES = 1024;

  private final GatewayContext context;
  private final Duration pingInterval;
  private final ServerWebSocketContainer container;
  private final Executor appenderExecutor;
  private final Executor followerExecutor;

  public StreamEndpoint(GatewayContext context, Duration pingInterval) {
    this.context = context;
    this.pingInterval = pingInterval;
    appenderExecutor = context.createExecutor("appender", MAX_OPENING_THREAD_COUNT);
    followerExecutor =
        context.createExecutor(
            "follower",
            Admission.MAX_FOLLOWER_COUNT + context.limits().getDirectoryFollowerCount());
    container = ServerWebSocketContainer.ensure(context.server());
    container.setIdleTimeout(Duration.ZERO);
    container.setInputBufferSize(GatewayLimits.BUFFER_BYTES);
    // Longer frames and messages are delivered in parts.
    container.setMaxFrameSize(GatewayLimits.BUFFER_BYTES);
    container.setMaxTextMessageSize(MAX_TEXT_MESSAGE_BYTES);
  }

  /** Ends all streams with status 1001, so that their clients resume at another gateway. */
  public void closeStreams() {
    container.getOpenSessions().forEach(StreamSocket::closeForShutdown);
  }

  public void upgradeConnection(Exchange exchange, PeerIdentity user, Callback callback) {
    StreamRequest followRequest = new StreamRequest(context, user, followerExecutor, pingInterval);
    StreamSocket socket =
        switch (exchange.getOperation()) {
          case "APPEND" ->
              new AppendSocket(
                  new StreamRequest(context, user, appenderExecutor, pingInterval),
                  AppendTarget.parseRequest(exchange),
                  exchange.getSocket());
          case "FOLLOW" -> new FollowSocket(followRequest, exchange);
          case "FOLLOWDIRECTORY" -> new DirectorySocket(followRequest, exchange);
          case "WATCH" -> new WatchSocket(followRequest, exchange);
          default ->
              throw new IllegalArgumentException(
                  "invalid op="
                      + exchange.getOperation()
                      + ": expected APPEND, FOLLOW, FOLLOWDIRECTORY or WATCH");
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
