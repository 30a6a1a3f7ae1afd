package io.chainfs.gateway;

import io.chainfs.transport.netty.TlsContext;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * Gives Jetty the current content of {@code tls.directory}. As a bean of the connector, it also
 * closes the connections, including WebSockets, whose certificate has expired or is revoked.
 */
final class GatewayTls extends SslContextFactory.Server implements SslHandshakeListener {
  private final TlsContext context;

  GatewayTls(Path directory, boolean needsClientCertificate) throws IOException {
    context = TlsContext.createForJdkServer(directory);
    setSslContext(context.getJdkServerContext());
    setIncludeProtocols("TLSv1.3");
    setNeedClientAuth(needsClientCertificate);
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("chainfs.certificate.expiry.seconds", () -> context.getExpiry().getEpochSecond())
        .register(registry);
  }

  @Override
  public SSLContext getSslContext() {
    return context.getJdkServerContext();
  }

  @Override
  public void handshakeSucceeded(SslHandshakeListener.Event event) throws SSLException {
    if (!getNeedClientAuth()) {
      return;
    }
    // The decrypted endpoint replaces its connection at an upgrade to a WebSocket.
    EndPoint socket = ((EndPoint.Wrapper) event.getEndPoint()).unwrap();
    Runnable removal;
    try {
      removal = context.monitorPeer(event.getSSLEngine().getSession(), socket::close);
    } catch (IOException | CertificateException e) {
      throw new SSLException(e);
    }
    socket
        .getConnection()
        .addEventListener(
            new Connection.Listener() {
              @Override
              public void onClosed(Connection connection) {
                removal.run();
              }
            });
    if (!socket.isOpen()) {
      removal.run();
    }
  }

  @Override
  protected void doStop() throws Exception {
    context.close();
    super.doStop();
  }
}
