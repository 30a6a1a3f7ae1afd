package io.chainfs.gateway.webhdfs;

import io.chainfs.gateway.support.Exchange;
import java.io.IOException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/** WebHDFS transfers have two steps. The gateway names itself as the server of the second. */
final class Redirects {
  private Redirects() {}

  /** Answers a first step that asks for the location in the body. Returns whether it did. */
  static boolean sendRequestedLocation(Exchange exchange) throws IOException {
    return exchange.getFlag("noredirect", false) && sendLocation(exchange);
  }

  /** Answers any first step. Returns whether it did. */
  static boolean sendLocation(Exchange exchange) throws IOException {
    if (exchange.getFlag("data", false)) {
      return false;
    }
    String location =
        exchange.getRequest().getHttpURI().asString().replaceFirst("\\?", "?data=true&");
    if (exchange.getFlag("noredirect", false)) {
      exchange.sendJson("Location", location);
    } else {
      exchange.getResponse().setStatus(HttpStatus.TEMPORARY_REDIRECT_307);
      exchange.getResponse().getHeaders().put(HttpHeader.LOCATION, location);
    }
    return true;
  }
}
