package io.chainfs.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.transport.netty.LoopbackFixture;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpEndpointTest {
  private final LoopbackFixture fixture = new LoopbackFixture("auto");
  private final AtomicBoolean ready = new AtomicBoolean();
  private String address;
  private HttpEndpoint endpoint;

  @BeforeEach
  void startEndpoint() throws IOException {
    address = LoopbackFixture.findFreeAddress();
    endpoint =
        HttpEndpoint.start(
            Settings.of(Map.of("http.address", address)), fixture.getTransport(), ready::get);
  }

  @AfterEach
  void closeEndpoint() {
    endpoint.close();
    fixture.close();
  }

  @Test
  void readinessFollowsTheSupplierAndHealthDoesNot() throws IOException {
    assertThat(sendRequest("GET /health")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /ready")).startsWith("HTTP/1.1 503");
    ready.set(true);
    assertThat(sendRequest("GET /ready")).startsWith("HTTP/1.1 200");
  }

  @Test
  void metricsAreInPrometheusFormat() throws IOException {
    endpoint.getMeterRegistry().counter("chainfs.flushes").increment(3);
    assertThat(sendRequest("GET /metrics")).contains("chainfs_flushes_total 3.0");
  }

  @Test
  void addedPageIsServedAsUtf8Html() throws IOException {
    endpoint.addPage("/", query -> CompletableFuture.completedFuture("<p>é</p>"));
    assertThat(sendRequest("GET /?refresh=1"))
        .contains("text/html; charset=utf-8")
        .endsWith("<p>é</p>");
    assertThat(sendRequest("HEAD /")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
  }

  @Test
  void errorsHaveMatchingStatusCodes() throws IOException {
    endpoint.addPage("/failing", query -> CompletableFuture.failedFuture(new IOException()));
    assertThat(sendRequest("GET /failing")).startsWith("HTTP/1.1 500");
    assertThat(sendRequest("GET /failing?file=%zz")).startsWith("HTTP/1.1 400");
    assertThat(sendRequest("GET /absent")).startsWith("HTTP/1.1 404");
    assertThat(sendRequest("DELETE /health")).startsWith("HTTP/1.1 405");
    assertThat(sendRequest("GET / extra")).startsWith("HTTP/1.1 400");
  }

  @Test
  void pagesAreRefusedUnderAForeignHostName() throws IOException {
    endpoint.addPage("/", query -> CompletableFuture.completedFuture("names"));

    assertThat(sendRequest("GET /", "other.example:7402"))
        .startsWith("HTTP/1.1 421")
        .doesNotContain("names");
    assertThat(sendRequest("GET /metrics", "other.example:7402")).startsWith("HTTP/1.1 200");
    for (String host : List.of(address, "LocalHost.:1", "[::1]:80", "192.0.2.1")) {
      assertThat(sendRequest("GET /", host)).as(host).endsWith("names");
    }
  }

  private String sendRequest(String methodAndPath) throws IOException {
    return sendRequest(methodAndPath, "localhost");
  }

  private String sendRequest(String methodAndPath, String host) throws IOException {
    try (Socket socket = LoopbackFixture.openSocket(address)) {
      socket
          .getOutputStream()
          .write((methodAndPath + " HTTP/1.1\r\nHost: " + host + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
