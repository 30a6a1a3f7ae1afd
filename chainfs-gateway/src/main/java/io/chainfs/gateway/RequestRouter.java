package io.chainfs.gateway;

import io.chainfs.gateway.stream.StreamEndpoint;
import io.chainfs.gateway.support.Denials;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.RemoteError;
import io.chainfs.gateway.webhdfs.WebHdfsEndpoint;
import io.chainfs.transport.PeerIdentity;
import java.io.IOException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/**
 * Passes each authenticated request to its endpoint, and converts failures to responses. Never
 * blocks.
 */
final class RequestRouter extends Handler.Abstract {
  private final GatewayContext context;
  private final Authenticator authenticator;
  private final StreamEndpoint streams;
  private final WebHdfsEndpoint webHdfs;

  RequestRouter(GatewayContext context, Authenticator authenticator, StreamEndpoint streams) {
    this.context = context;
    this.authenticator = authenticator;
    this.streams = streams;
    webHdfs = new WebHdfsEndpoint(context);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    try {
      routeRequest(new Exchange(request, response), callback);
    } catch (IOException | RuntimeException e) {
      sendError(response, e, callback);
    }
    return true;
  }

  /** Answers a request that the server has refused before it was routed. */
  boolean handleServerError(Request request, Response response, Callback callback) {
    String message = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    context
        .recordError(RemoteError.convertStatus(response.getStatus(), message))
        .sendResponse(response, callback);
    return true;
  }

  private void routeRequest(Exchange exchange, Callback callback) throws IOException {
    PeerIdentity user = authenticator.authenticateUser(exchange);
    String effectiveName = exchange.findParameter("doas").orElse(user.name());
    if (!effectiveName.equals(user.name())) {
      throw Denials.recordDenial(
          exchange,
          user,
          "user=%s cannot impersonate doas=%s".formatted(user.name(), effectiveName));
    }
    ParameterNames.checkSpelling(exchange);
    if (exchange.isStream()) {
      streams.upgradeConnection(exchange, user, callback);
      return;
    }
    webHdfs
        .submitRequest(exchange, user)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                UnreadBodies.finishExchange(exchange.getResponse(), callback);
              } else {
                sendError(exchange.getResponse(), error, callback);
              }
            });
  }

  private void sendError(Response response, Throwable cause, Callback callback) {
    RemoteError error = context.recordError(cause);
    if (response.isCommitted()) {
      // Resets the connection, so that a partial body cannot pass for a complete one.
      callback.failed(cause);
      return;
    }
    response.reset();
    error.sendResponse(
        response,
        Callback.from(() -> UnreadBodies.finishExchange(response, callback), callback::failed));
  }
}
