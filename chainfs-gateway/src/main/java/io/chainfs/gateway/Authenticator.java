package io.chainfs.gateway;

import io.chainfs.config.Settings;
import io.chainfs.gateway.support.Denials;
import io.chainfs.gateway.support.Exchange;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/** Determines the user of a request: its certificate with TLS, and otherwise its own claim. */
final class Authenticator {
  private final @Nullable GatewayTls sslContextFactory;
  private final String defaultUserName;
  private final boolean insecure;

  Authenticator(Settings settings) throws IOException {
    String tlsDirectory = settings.get(TransportSettings.TLS_DIRECTORY);
    sslContextFactory =
        tlsDirectory.isEmpty()
            ? null
            : new GatewayTls(Path.of(tlsDirectory), /* needsClientCertificate= */ true);
    defaultUserName = TransportSettings.getUserName(settings);
    insecure = settings.get(TransportSettings.INSECURE);
  }

  @Nullable GatewayTls getSslContextFactory() {
    return sslContextFactory;
  }

  PeerIdentity authenticateUser(Exchange exchange) throws IOException {
    PeerIdentity user = identifyUser(exchange);
    checkOrigin(exchange, user);
    if (sslContextFactory == null && !insecure) {
      checkLoopbackHost(exchange, user);
    }
    return user;
  }

  private PeerIdentity identifyUser(Exchange exchange) throws IOException {
    Request request = exchange.getRequest();
    if (sslContextFactory != null) {
      return TlsContext.getPeerIdentity(
          request
              .getConnectionMetaData()
              .getConnection()
              .getEndPoint()
              .getSslSessionData()
              .sslSession());
    }
    return PeerIdentity.createUnauthenticated(
        exchange.findParameter("user.name").orElse(defaultUserName));
  }

  /** A browser would otherwise let any web page use its certificate or its loopback interface. */
  private static void checkOrigin(Exchange exchange, PeerIdentity user) throws ChainFsException {
    Request request = exchange.getRequest();
    String origin = request.getHeaders().get(HttpHeader.ORIGIN);
    if (origin != null
        && !Objects.equals(
            HttpURI.from(origin).getAuthority(), request.getHttpURI().getAuthority())) {
      throw Denials.recordDenial(
          exchange, user, "cross-origin requests are refused: Origin=" + origin);
    }
  }

  /** A web page can rebind its own host name to the loopback address. */
  private static void checkLoopbackHost(Exchange exchange, PeerIdentity user)
      throws ChainFsException {
    String host = Request.getServerName(exchange.getRequest());
    if (!host.equals("localhost") && NetUtil.createInetAddressFromIpAddressString(host) == null) {
      throw Denials.recordDenial(
          exchange,
          user,
          "without TLS or --insecure, Host=%s must be localhost or an IP address".formatted(host));
    }
  }
}
