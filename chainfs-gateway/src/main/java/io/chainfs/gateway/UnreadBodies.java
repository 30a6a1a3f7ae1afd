package io.chainfs.gateway;

import java.time.Duration;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Discards the rest of a request's body after an error or a redirect. Jetty would close the
 * connection instead, and a client that reads only after it has sent would get no response.
 */
final class UnreadBodies {
  /** Ends a refused upload from an endless source. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofMinutes(5);

  private UnreadBodies() {}

  /** Sends the response first, so that a client that reads while it sends can stop early. */
  static void finishExchange(Response response, Callback callback) {
    Request request = response.getRequest();
    if (!isSendingBody(request)) {
      callback.succeeded();
    } else if (response.hasLastWrite()) {
      discardBody(request, callback);
    } else {
      response.write(
          true, null, Callback.from(() -> discardBody(request, callback), callback::failed));
    }
  }

  private static boolean isSendingBody(Request request) {
    if (request.getHeaders().contains(HttpHeader.EXPECT, HttpHeaderValue.CONTINUE.asString())
        && Request.getContentBytesRead(request) == 0) {
      return false;
    }
    return request.getLength() > Request.getContentBytesRead(request)
        || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
  }

  private static void discardBody(Request request, Callback callback) {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    // A refused request has no admission permit, so it may idle only as long as a connection.
    endPoint.setIdleTimeout(request.getConnectionMetaData().getConnector().getIdleTimeout());
    Scheduler.Task timer =
        request.getComponents().getScheduler().schedule(endPoint::close, DISCARD_TIMEOUT);
    // The response is complete even if the body is not. Jetty then closes the connection.
    Content.Source.consumeAll(
        request,
        Callback.from(
            () -> {
              timer.cancel();
              callback.succeeded();
            }));
  }
}
