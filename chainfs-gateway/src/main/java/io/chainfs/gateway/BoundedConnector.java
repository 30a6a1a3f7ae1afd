package io.chainfs.gateway;

import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.gateway.support.MonitoredEndPoint;
import io.chainfs.protocol.message.FollowReplicaResponse.State;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/**
 * The listener, within the {@link GatewayLimits}. Long request headers share one budget, which the
 * parser enforces, because no handler sees an incomplete header.
 */
final class BoundedConnector extends ServerConnector {
  /** Holds a percent-encoded source and destination of the maximum path length. */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /** Covered by the memory of the connection itself. */
  private static final int SHORT_HEADER_BYTES = 1536;

  /** The worst case is a header of one-letter fields. */
  private static final int HEAP_BYTES_PER_HEADER_BYTE = 32;

  private static final int ACCEPT_QUEUE_SIZE = 16_384;
  private static final Duration CONNECTION_IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REQUEST_IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** A charge lasts until its socket closes, because the parser keeps its largest buffers. */
  private final Map<EndPoint, Integer> chargedBytesBySocket = new HashMap<>();

  // Guarded by chargedBytesBySocket.
  private int availableHeaderBytes;

  BoundedConnector(Server server, SslContextFactory.@Nullable Server tls, int largeHeaderBytes) {
    super(server);
    availableHeaderBytes = largeHeaderBytes / HEAP_BYTES_PER_HEADER_BYTE;
    setConnectionFactories(
        List.of(AbstractConnectionFactory.getFactories(tls, new BoundedFactory())));
    if (tls != null) {
      addBean(tls);
    }
    setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    setIdleTimeout(CONNECTION_IDLE_TIMEOUT.toMillis());
  }

  @Override
  protected MonitoredEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    return new MonitoredEndPoint(channel, selector, key, this);
  }

  @Override
  protected void onEndPointClosed(EndPoint socket) {
    super.onEndPointClosed(socket);
    synchronized (chargedBytesBySocket) {
      Integer chargedBytes = chargedBytesBySocket.remove(socket);
      availableHeaderBytes += chargedBytes == null ? 0 : chargedBytes;
    }
  }

  private boolean tryCharge(EndPoint socket, int byteCount) {
    synchronized (chargedBytesBySocket) {
      if (byteCount > availableHeaderBytes || !socket.isOpen()) {
        return false;
      }
      availableHeaderBytes -= byteCount;
      chargedBytesBySocket.merge(socket, byteCount, Integer::sum);
      return true;
    }
  }

  private static HttpConfiguration createConfiguration() {
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setIdleTimeout(REQUEST_IDLE_TIMEOUT.toMillis());
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    http.setMaxResponseHeaderSize(2 * MAX_HEADER_BYTES);
    http.setInputBufferSize(GatewayLimits.BUFFER_BYTES);
    http.setOutputBufferSize(GatewayLimits.BUFFER_BYTES);
    // A file name may contain any character. Paths are decoded once, and metadata validates them.
    http.setUriCompliance(UriCompliance.UNSAFE);
    return http;
  }

  private final class BoundedFactory extends HttpConnectionFactory {
    BoundedFactory() {
      super(createConfiguration());
    }

    @Override
    public Connection newConnection(Connector connector, EndPoint endPoint) {
      EndPoint socket = endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
      HttpConnection connection =
          new HttpConnection(getHttpConfiguration(), connector, endPoint) {
            @Override
            protected HttpParser newHttpParser(HttpCompliance compliance) {
              HttpParser.HttpHandler handler = super.newHttpParser(compliance).getHandler();
              return new BoundedParser((HttpParser.RequestHandler) handler, compliance, socket);
            }
          };
      return configure(connection, connector, endPoint);
    }
  }

  private final class BoundedParser extends HttpParser {
    private final EndPoint socket;
    private int allowedBytes = SHORT_HEADER_BYTES;

    BoundedParser(RequestHandler handler, HttpCompliance compliance, EndPoint socket) {
      super(handler, MAX_HEADER_BYTES, compliance);
      this.socket = socket;
      // The cache would take more heap than the rest of the connection.
      setHeaderCacheSize(0);
      // The built-in cache would change the case of signed values.
      setHeaderCacheCaseSensitive(true);
    }

    @Override
    public boolean parseNext(ByteBuffer buffer) {
      boolean handled = super.parseNext(buffer);
      if (!tryCoverHeader()) {
        badMessage(createRefusal());
      }
      return handled;
    }

    /** Runs for each field, and thus before the handler learns that a header is complete. */
    @Override
    protected void setState(FieldState state) {
      if (!tryCoverHeader()) {
        throw createRefusal();
      }
      super.setState(state);
    }

    private boolean tryCoverHeader() {
      int missingBytes = getHeaderLength() - allowedBytes;
      if (missingBytes <= 0 || !(inHeaderState() || isState(State.TRAILER))) {
        return true;
      }
      boolean charged = tryCharge(socket, missingBytes);
      allowedBytes += charged ? missingBytes : 0;
      return charged;
    }

    private HttpException.RuntimeException createRefusal() {
      return new HttpException.RuntimeException(
          HttpStatus.TOO_MANY_REQUESTS_429, "the gateway has no memory left for long headers");
    }
  }
}
