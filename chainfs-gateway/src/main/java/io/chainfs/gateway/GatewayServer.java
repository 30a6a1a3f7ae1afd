package io.chainfs.gateway;

import io.chainfs.config.Settings;
import io.chainfs.gateway.stream.StreamEndpoint;
import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.ClientPool;
import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.gateway.support.GatewayLimits;
import io.chainfs.transport.netty.Addresses;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.component.LifeCycle;

/** Serves WebHDFS and the streaming endpoint on one port. It stores nothing. */
public final class GatewayServer implements Closeable {
  public static final Duration DEFAULT_PING_INTERVAL = Duration.ofSeconds(10);

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private static final int BUFFER_POOL_STEP_BYTES = 4096;

  private final GracefulHandler runningRequests = new GracefulHandler();
  private final Server server;
  private final BoundedConnector connector;
  private final ClientPool clients;
  private final ClusterProbe probe;
  private final StreamEndpoint streams;

  private GatewayServer(
      ClientPool clients,
      Authenticator authenticator,
      GatewayLimits limits,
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
    connector = new BoundedConnector(server, authenticator.getSslContextFactory(), limits);
    server.addConnector(connector);
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Optional.ofNullable(authenticator.getSslContextFactory())
        .ifPresent(tls -> tls.registerMetrics(meters));
    GatewayContext context =
        new GatewayContext(server, limits, new Admission(limits), clients, meters);
    streams = new StreamEndpoint(context, pingInterval);
    RequestRouter router = new RequestRouter(context, authenticator, streams);
    runningRequests.setHandler(router);
    server.setHandler(
        new Handler.Sequence(
            new MonitoringHandler(context, meters, connector, probe), runningRequests));
    server.setErrorHandler(router::handleServerError);
  }

  public static GatewayServer start(String uri, String listenAddress, Settings settings)
      throws IOException {
    return start(uri, listenAddress, settings, DEFAULT_PING_INTERVAL);
  }

  /**
   * Starts a gateway to the cluster at {@code uri}.
   *
   * @param settings client settings and {@code security.insecure}
   * @param pingInterval the time between the pings of a stream
   */
  public static GatewayServer start(
      String uri, String listenAddress, Settings settings, Duration pingInterval)
      throws IOException {
    InetSocketAddress address = Addresses.resolveListenAddress(listenAddress, settings);
    Authenticator authenticator = new Authenticator(settings);
    GatewayLimits limits =
        GatewayLimits.createForRuntime(authenticator.getSslContextFactory() != null);
    GatewayServer gateway =
        new GatewayServer(new ClientPool(uri, settings), authenticator, limits, pingInterval);
    gateway.connector.setHost(address.getAddress().getHostAddress());
    gateway.connector.setPort(address.getPort());
    try {
      gateway.probe.start();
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
    try {
      connector.close();
      CompletableFuture<Void> drained = runningRequests.shutdown();
      streams.closeStreams();
      drained
          .copy()
          .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      // Transfers need the server's threads to close their files once their connections have ended.
      LifeCycle.stop(connector);
    } finally {
      probe.close();
      clients.close();
      LifeCycle.stop(server);
    }
  }
}
