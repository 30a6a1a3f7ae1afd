package io.chainfs.gateway.support;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.PeerIdentity;
import java.time.Instant;
import org.eclipse.jetty.server.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The denials that no metadata member sees. They are logged in the format of the audit log. */
public final class Denials {
  private static final Logger LOG = LoggerFactory.getLogger(Denials.class);

  private Denials() {}

  /** Returns the error for the client. */
  public static ChainFsException recordDenial(Exchange exchange, PeerIdentity user, String reason) {
    logDenial(exchange, user.name(), exchange.findParameter("op").orElse(""), reason);
    return new ChainFsException(ErrorCode.PERMISSION_DENIED, reason);
  }

  public static void logDenial(
      HttpExchange exchange, String user, String operation, String reason) {
    Request request = exchange.getRequest();
    LOG.info(
        "{}",
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.now().toString())
            .put("user", user)
            .put("address", Request.getRemoteAddr(request) + ":" + Request.getRemotePort(request))
            .put("operation", operation)
            .put("result", ErrorCode.PERMISSION_DENIED.name())
            .put("path", exchange.getPath())
            .put("reason", reason));
  }
}
