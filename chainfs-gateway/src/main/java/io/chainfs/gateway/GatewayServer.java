package io.chainfs.gateway;

import io.chainfs.config.Settings;
import io.chainfs.gateway.stream.StreamEndpoint;
import io.chainfs.gateway.support.ClientPool;
import io.chainfs.transport.netty.Addresses;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.NetworkConnector;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Serves WebHDFS and the streaming endpoint on one port. It stores nothing. */
public final class GatewayServer implements Closeable {
  /** Each WebHDFS request holds a thread. Further requests wait. */
  private static final int MAX_THREAD_COUNT = 512;

  private static final int MAX_CONNECTION_COUNT = 16_384;

  /** Holds a percent-encoded source and destination of the maximum path length. */
  private static final int MAX_HEADER_BYTES = 64 * 1024;

  private static final int SOCKET_BUFFER_BYTES = 256 * 1024;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final Server server =
      new Server(
          new QueuedThreadPool(MAX_THREAD_COUNT),
          null,
          new ArrayByteBufferPool(0, 4096, SOCKET_BUFFER_BYTES));
  private final GracefulHandler runningRequests = new GracefulHandler();
  private final ClientPool clients;
  private final StreamEndpoint streams;

  private GatewayServer(ClientPool clients) {
    this.clients = clients;
    streams = new StreamEndpoint(server, clients);
  }

  /**
   * Starts a gateway to the cluster at {@code uri}.
   *
   * @param settings client settings and {@code security.insecure}
   */
  public static GatewayServer start(String uri, String listenAddress, Settings settings)
      throws IOException {
    InetSocketAddress address = Addresses.resolveListenAddress(listenAddress, settings);
    Authenticator authenticator = new Authenticator(settings);
    GatewayServer gateway = new GatewayServer(new ClientPool(uri, settings));
    gateway.configureServer(address, authenticator);
    try {
      gateway.server.start();
      return gateway;
    } catch (Exception e) {
      gateway.close();
      throw new IOException("cannot start the gateway: " + e.getMessage(), e);
    }
  }

  public void awaitTermination() throws InterruptedException {
    server.join();
  }

  /** Refuses new requests and ends the streams, but lets running requests finish. */
  @Override
  public void close() {
    try (clients) {
      Stream.of(server.getConnectors())
          .forEach(connector -> ((NetworkConnector) connector).close());
      CompletableFuture<Void> drained = runningRequests.shutdown();
      streams.closeStreams();
      drained
          .copy()
          .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      LifeCycle.stop(server);
    }
  }

  private void configureServer(InetSocketAddress address, Authenticator authenticator) {
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    http.setMaxResponseHeaderSize(2 * MAX_HEADER_BYTES);
    http.setInputBufferSize(SOCKET_BUFFER_BYTES);
    // A file name may contain any character. Paths are decoded once, and metadata validates them.
    http.setUriCompliance(UriCompliance.UNSAFE);
    ServerConnector connector =
        new ServerConnector(
            server, authenticator.getSslContextFactory(), new HttpConnectionFactory(http));
    if (authenticator.getSslContextFactory() != null) {
      connector.addBean(authenticator.getSslContextFactory());
    }
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setAcceptQueueSize(MAX_CONNECTION_COUNT);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, connector));
    runningRequests.setHandler(new RequestRouter(authenticator, clients, streams));
    server.setHandler(runningRequests);
    server.setErrorHandler(RequestRouter::handleServerError);
  }
}
