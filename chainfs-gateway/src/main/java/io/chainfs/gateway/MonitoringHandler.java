package io.chainfs.gateway;

import io.chainfs.gateway.support.Admission;
import io.chainfs.gateway.support.GatewayContext;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Locale;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Serves /health, /ready and /metrics, without waiting for the cluster. */
final class MonitoringHandler extends Handler.Abstract {
  private final PrometheusMeterRegistry registry;
  private final ClusterProbe probe;

  MonitoringHandler(GatewayContext context, PrometheusMeterRegistry registry, ClusterProbe probe) {
    this.registry = registry;
    this.probe = probe;
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Gauge.builder("chainfs.gateway.ready", () -> probe.isReady() ? 1 : 0).register(registry);
    Gauge.builder(
            "chainfs.gateway.connections",
            () ->
                Stream.of(context.server().getConnectors())
                    .mapToInt(connector -> connector.getConnectedEndPoints().size())
                    .sum())
        .register(registry);
    Gauge.builder("chainfs.gateway.transfer.limit", context.limits()::getTransferCount)
        .register(registry);
    for (Admission.Kind kind : Admission.Kind.values()) {
      Gauge.builder("chainfs.gateway.transfers", () -> context.admission().getCount(kind))
          .tag("kind", kind.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    if (S3Router.isS3Request(request)) {
      return false;
    }
    switch (String.valueOf(request.getHttpURI().getPath())) {
      case "/health" -> sendCondition(true, response, callback);
      case "/ready" -> sendCondition(probe.isReady(), response, callback);
      case "/metrics" ->
          sendText("text/plain; version=0.0.4", registry.scrape(), response, callback);
      default -> {
        return false;
      }
    }
    return true;
  }

  private static void sendCondition(boolean satisfied, Response response, Callback callback) {
    response.setStatus(satisfied ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503);
    sendText("text/plain", HttpStatus.getMessage(response.getStatus()) + "\n", response, callback);
  }

  private static void sendText(
      String contentType, String text, Response response, Callback callback) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType + "; charset=utf-8");
    Content.Sink.write(response, true, text, callback);
  }
}
