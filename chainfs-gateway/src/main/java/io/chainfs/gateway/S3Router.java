package io.chainfs.gateway;

import io.chainfs.gateway.s3.S3Endpoint;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.RemoteError;
import io.chainfs.gateway.support.Tasks;
import java.util.List;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;

/** Passes the requests of the S3 port to their endpoint, and converts failures. Never blocks. */
final class S3Router extends Handler.Abstract {
  static final String CONNECTOR_NAME = "s3";

  private final S3Endpoint endpoint;

  S3Router(GatewayContext context, String root, List<String> hostNames) {
    endpoint = new S3Endpoint(context, root, hostNames);
  }

  static boolean isS3Request(Request request) {
    return CONNECTOR_NAME.equals(request.getConnectionMetaData().getConnector().getName());
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    if (!isS3Request(request)) {
      return false;
    }
    Tasks.startAsync(() -> endpoint.submitRequest(request, response), Runnable::run)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                UnreadBodies.finishExchange(response, callback);
              } else if (response.isCommitted()) {
                // Resets the connection, so that a partial body cannot pass for a complete one.
                callback.failed(error);
              } else {
                endpoint.sendError(
                    response,
                    error,
                    Callback.from(
                        () -> UnreadBodies.finishExchange(response, callback), callback::failed));
              }
            });
    return true;
  }

  /** Answers a request that the server has refused before it was routed. */
  boolean handleServerError(Request request, Response response, Callback callback) {
    String message = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    endpoint.sendError(
        response, RemoteError.convertStatus(response.getStatus(), message), callback);
    return true;
  }
}
