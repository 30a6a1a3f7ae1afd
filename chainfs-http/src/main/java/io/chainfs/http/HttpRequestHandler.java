package io.chainfs.http;

import io.chainfs.protocol.Role;
import io.chainfs.transport.netty.TlsContext;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection and then closes it. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpRequestHandler.class);
  private static final int CONNECTION_TIMEOUT_SECONDS = 30;

  /** The paths that a monitoring system may read with a user certificate. */
  private static final Set<String> MONITORING_PATHS = Set.of("/metrics", "/health", "/ready");

  private final Map<String, Supplier<CompletableFuture<Page>>> routes;
  private boolean awaitingRequest = true;

  HttpRequestHandler(Map<String, Supplier<CompletableFuture<Page>>> routes) {
    this.routes = routes;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Future<?> timer =
        context
            .executor()
            .schedule(() -> context.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(closure -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message instanceof HttpRequest request && awaitingRequest) {
      awaitingRequest = false;
      boolean admin = hasAdminAccess(context);
      CompletableFuture.completedFuture(request)
          .thenCompose(received -> renderPage(received, admin))
          .exceptionally(
              error -> {
                LOG.warn("Cannot render an HTTP response", error);
                return Page.ofStatus(HttpResponseStatus.INTERNAL_SERVER_ERROR);
              })
          .thenAccept(
              page ->
                  context
                      .writeAndFlush(page.toResponse())
                      .addListener(ChannelFutureListener.CLOSE));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOG.debug("HTTP connection failed", error);
    awaitingRequest = false;
    context.close();
  }

  private CompletableFuture<Page> renderPage(HttpRequest request, boolean admin) {
    if (request.decoderResult().isFailure()) {
      return refuseRequest(HttpResponseStatus.BAD_REQUEST);
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED);
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (!admin && !MONITORING_PATHS.contains(path)) {
      return refuseRequest(HttpResponseStatus.FORBIDDEN);
    }
    Supplier<CompletableFuture<Page>> route = routes.get(path);
    return route == null ? refuseRequest(HttpResponseStatus.NOT_FOUND) : route.get();
  }

  private static boolean hasAdminAccess(ChannelHandlerContext context) throws IOException {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    return tls == null
        || TlsContext.getPeerIdentity(tls.engine().getSession()).role().includes(Role.ADMIN);
  }

  private static CompletableFuture<Page> refuseRequest(HttpResponseStatus status) {
    return CompletableFuture.completedFuture(Page.ofStatus(status));
  }
}
