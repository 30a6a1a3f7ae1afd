package io.chainfs.gateway;

import io.chainfs.config.Settings;
import io.chainfs.gateway.stream.StreamEndpoint;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.ClientPool;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.component.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Serves WebHDFS and the streaming endpoint on one port, and S3 on another. It stores nothing. */
public final class GatewayServer implements Closeable {
  public static final Duration DEFAULT_PING_INTERVAL = Duration.ofSeconds(10);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private static final int BUFFER_POOL_STEP_BYTES = 4096;

  private final GracefulHandler runningRequests = new GracefulHandler();
  private final Server server;
  private final List<BoundedConnector> connectors = new ArrayList<>();
  private final ClientPool clients;
  private final ClusterProbe probe;
  private final StreamEndpoint streams;

  private GatewayServer(
      ClientPool clients,
      Authenticator authenticator,
      GatewayLimits limits,
      String s3Root,
      List<String> s3Names,
      Duration pingInterval) {
    this.clients = clients;
    probe = new ClusterProbe(clients.getOwnClient());
    long pooledBytes = limits.getPooledBufferBytes();
    server =
        new Server(
            null,
            null,
            new ArrayByteBufferPool(
                0,
                BUFFER_POOL_STEP_BYTES,
                GatewayLimits.LARGE_BUFFER_BYTES,
                Integer.MAX_VALUE,
                pooledBytes,
                pooledBytes));
    server.addBean(new NetworkConnectionLimit(limits.getConnectionCount(), server));
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Optional.ofNullable(authenticator.getSslContextFactory())
        .ifPresent(tls -> tls.registerMetrics(meters));
    GatewayContext context =
        new GatewayContext(
            server,
            limits,
            new Admission(limits),
            clients,
            meters,
            new Semaphore(limits.getUnsentPageBytes()),
            new Semaphore(limits.getLargeBufferCount()),
            probe::isReady);
    streams = new StreamEndpoint(context, pingInterval);
    RequestRouter router = new RequestRouter(context, authenticator, streams);
    S3Router s3Router = new S3Router(context, s3Root, s3Names);
    runningRequests.setHandler(new Handler.Sequence(s3Router, router));
    server.setHandler(
        new Handler.Sequence(new MonitoringHandler(context, meters, probe), runningRequests));
    server.setErrorHandler(
        (request, response, callback) ->
            S3Router.isS3Request(request)
                ? s3Router.handleServerError(request, response, callback)
                : router.handleServerError(request, response, callback));
  }

  public static GatewayServer start(String uri, String listenAddress, Settings settings)
      throws IOException {
    return start(uri, listenAddress, null, "/", List.of(), settings, DEFAULT_PING_INTERVAL);
  }

  /**
   * Starts a gateway to the cluster at {@code uri}.
   *
   * @param listenAddress the address of WebHDFS, or null for none
   * @param s3Address the address of the S3 endpoint, or null for none
   * @param s3Names its host names besides localhost and those of its certificate
   * @param settings client settings and {@code security.insecure}
   * @param pingInterval the time between the pings of a stream
   */
  public static GatewayServer start(
      String uri,
      @Nullable String listenAddress,
      @Nullable String s3Address,
      String s3Root,
      List<String> s3Names,
      Settings settings,
      Duration pingInterval)
      throws IOException {
    InetSocketAddress address = resolveAddress(listenAddress, settings);
    InetSocketAddress s3SocketAddress = resolveAddress(s3Address, settings);
    Authenticator authenticator = new Authenticator(settings);
    GatewayLimits limits =
        GatewayLimits.createForRuntime(authenticator.getSslContextFactory() != null);
    GatewayServer gateway =
        new GatewayServer(
            new ClientPool(uri, settings), authenticator, limits, s3Root, s3Names, pingInterval);
    int headerBytes =
        limits.getLargeHeaderBytes() / (address != null && s3SocketAddress != null ? 2 : 1);
    try {
      if (address != null) {
        gateway.addConnector("webhdfs", address, authenticator.getSslContextFactory(), headerBytes);
      }
      if (s3SocketAddress != null) {
        Path tlsDirectory = Path.of(settings.get(TransportSettings.TLS_DIRECTORY));
        GatewayTls tls =
            limits.tls() ? new GatewayTls(tlsDirectory, /* needsClientCertificate= */ false) : null;
        gateway.addConnector(S3Router.CONNECTOR_NAME, s3SocketAddress, tls, headerBytes);
      }
      gateway.probe.start();
      gateway.server.start();
      return gateway;
    } catch (Exception e) {
      gateway.close();
      throw new IOException("cannot start the gateway: " + e.getMessage(), e);
    }
  }

  private static @Nullable InetSocketAddress resolveAddress(
      @Nullable String address, Settings settings) throws IOException {
    return address == null ? null : Addresses.resolveListenAddress(address, settings);
  }

  private void addConnector(
      String name, InetSocketAddress address, @Nullable GatewayTls tls, int largeHeaderBytes) {
    BoundedConnector connector = new BoundedConnector(server, tls, largeHeaderBytes);
    connector.setName(name);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connectors.add(connector);
    server.addConnector(connector);
  }

  public void awaitTermination() throws InterruptedException {
    server.join();
  }

  /** Refuses new requests and ends the streams, but lets running requests finish. */
  @Override
  public void close() {
    try {
      connectors.forEach(BoundedConnector::close);
      CompletableFuture<Void> drained = runningRequests.shutdown();
      streams.closeStreams();
      drained
          .copy()
          .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      // Transfers need the server's threads to close their files once their connections have ended.
      connectors.forEach(connector -> LifeCycle.stop(connector));
    } finally {
      probe.close();
      clients.close();
      LifeCycle.stop(server);
    }
  }
}
