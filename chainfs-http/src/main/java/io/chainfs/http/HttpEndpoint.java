package io.chainfs.http;

import io.chainfs.config.Settings;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.NettyTransport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A server's read-only HTTP interface: /metrics, /health, /ready and added pages. Thread-safe.
 * Requests run on a bulk thread, so gauges and suppliers must tolerate calls from outside the loop.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 64;

  /** Holds a percent-encoded path of the maximum length. */
  private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

  private static final String PROMETHEUS_CONTENT_TYPE = "text/plain; version=0.0.4";

  private final MeterRegistry meterRegistry;
  private final Map<String, Route> routes;
  private final Network.Listener listener;

  private HttpEndpoint(
      MeterRegistry meterRegistry, Map<String, Route> routes, Network.Listener listener) {
    this.meterRegistry = meterRegistry;
    this.routes = routes;
    this.listener = listener;
  }

  /** Listens on {@code http.address}, unless that is empty. */
  public static HttpEndpoint start(
      Settings settings, NettyTransport transport, BooleanSupplier ready) throws IOException {
    return start(settings, transport, ready, (peer, path) -> {});
  }

  /**
   * {@code denialListener} gets the peer and the path of each denied request, and must not block.
   */
  public static HttpEndpoint start(
      Settings settings,
      NettyTransport transport,
      BooleanSupplier ready,
      BiConsumer<PeerIdentity, String> denialListener)
      throws IOException {
    String address = settings.get(TransportSettings.HTTP_ADDRESS);
    Map<String, Route> routes = new ConcurrentHashMap<>();
    if (address.isEmpty()) {
      return new HttpEndpoint(new SimpleMeterRegistry(), routes, () -> {});
    }
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    routes.put(
        "/metrics",
        query ->
            CompletableFuture.completedFuture(
                new Page(HttpResponseStatus.OK, PROMETHEUS_CONTENT_TYPE, registry.scrape())));
    routes.put("/health", query -> reportCondition(true));
    routes.put("/ready", query -> reportCondition(ready.getAsBoolean()));
    HostHeaderValidator hostValidator = new HostHeaderValidator(settings);
    Network.Listener listener =
        transport.listenWithPipeline(
            address,
            settings,
            MAX_CONNECTIONS,
            pipeline ->
                pipeline.addLast(
                    new HttpServerCodec(
                        new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
                    new HttpRequestHandler(routes, hostValidator, denialListener)));
    transport
        .findTlsContext()
        .ifPresent(
            tls ->
                Gauge.builder(
                        "chainfs.certificate.expiry.seconds",
                        () -> tls.getExpiry().getEpochSecond())
                    .register(registry));
    return new HttpEndpoint(registry, routes, listener);
  }

  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  /**
   * Serves HTML at {@code path}, rendered from the query parameters. Browsers allow it inline
   * styles and added scripts, but no other assets. Under TLS it requires the role {@code ADMIN},
   * because it may show any user's file names.
   */
  public void addPage(
      String path, Function<Map<String, List<String>>, CompletableFuture<String>> html) {
    routes.put(
        path,
        query ->
            html.apply(query)
                .thenApply(body -> new Page(HttpResponseStatus.OK, "text/html", body)));
  }

  public void addScript(String path, String script) {
    Page page = new Page(HttpResponseStatus.OK, "text/javascript", script);
    routes.put(path, query -> CompletableFuture.completedFuture(page));
  }

  @Override
  public void close() {
    listener.close();
    meterRegistry.close();
  }

  private static CompletableFuture<Page> reportCondition(boolean satisfied) {
    return CompletableFuture.completedFuture(
        Page.ofStatus(satisfied ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE));
  }
}
