package io.chainfs.transport.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.Future;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection and then closes it. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpRequestHandler.class);
  private static final int CONNECTION_TIMEOUT_SECONDS = 30;

  private final Map<String, Supplier<CompletableFuture<Page>>> routes;
  private boolean requestReceived;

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
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request && !requestReceived) {
      requestReceived = true;
      CompletableFuture.completedFuture(request)
          .thenCompose(this::renderPage)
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
    context.close();
  }

  private CompletableFuture<Page> renderPage(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return refuseRequest(HttpResponseStatus.BAD_REQUEST);
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED);
    }
    Supplier<CompletableFuture<Page>> route =
        routes.get(new QueryStringDecoder(request.uri()).rawPath());
    return route == null ? refuseRequest(HttpResponseStatus.NOT_FOUND) : route.get();
  }

  private static CompletableFuture<Page> refuseRequest(HttpResponseStatus status) {
    return CompletableFuture.completedFuture(Page.ofStatus(status));
  }
}
