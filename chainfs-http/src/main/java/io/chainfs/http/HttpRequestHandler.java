package io.chainfs.http;

import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.netty.TlsContext;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection and then closes it. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpRequestHandler.class);
  private static final int CONNECTION_TIMEOUT_SECONDS = 30;

  /** The paths that a monitoring system may read with a user certificate. */
  private static final Set<String> MONITORING_PATHS = Set.of("/metrics", "/health", "/ready");

  private final Map<String, Route> routes;
  private final HostHeaderValidator hostValidator;
  private final BiConsumer<PeerIdentity, String> denialListener;
  private boolean awaitingRequest = true;

  HttpRequestHandler(
      Map<String, Route> routes,
      HostHeaderValidator hostValidator,
      BiConsumer<PeerIdentity, String> denialListener) {
    this.denialListener = denialListener;
    this.hostValidator = hostValidator;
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
      PeerIdentity peer = identifyPeer(context);
      CompletableFuture.completedFuture(request)
          .thenCompose(received -> renderPage(received, peer))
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

  private CompletableFuture<Page> renderPage(HttpRequest request, PeerIdentity peer) {
    if (request.decoderResult().isFailure()) {
      return refuseRequest(HttpResponseStatus.BAD_REQUEST);
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED);
    }
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    if (!MONITORING_PATHS.contains(uri.rawPath())) {
      if (peer.authenticated() && !peer.role().includes(Role.ADMIN)) {
        denialListener.accept(peer, uri.rawPath());
        return refuseRequest(HttpResponseStatus.FORBIDDEN);
      }
      if (!hostValidator.isAllowed(request.headers().get(HttpHeaderNames.HOST, "localhost"))) {
        denialListener.accept(peer, uri.rawPath());
        return CompletableFuture.completedFuture(hostValidator.createRefusal());
      }
    }
    Route route = routes.get(uri.rawPath());
    if (route == null) {
      return refuseRequest(HttpResponseStatus.NOT_FOUND);
    }
    Map<String, List<String>> parameters;
    try {
      parameters = uri.parameters();
    } catch (IllegalArgumentException e) {
      return refuseRequest(HttpResponseStatus.BAD_REQUEST);
    }
    return route.renderPage(parameters);
  }

  private static PeerIdentity identifyPeer(ChannelHandlerContext context) throws IOException {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    PeerIdentity peer =
        tls == null
            ? PeerIdentity.createUnauthenticated("")
            : TlsContext.getPeerIdentity(tls.engine().getSession());
    return peer.withAddress(
        NetUtil.toSocketAddressString((InetSocketAddress) context.channel().remoteAddress()));
  }

  private static CompletableFuture<Page> refuseRequest(HttpResponseStatus status) {
    return CompletableFuture.completedFuture(Page.ofStatus(status));
  }
}
