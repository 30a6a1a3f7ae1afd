package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster, a gateway process and a Java client for each test class. */
@Timeout(300)
abstract class GatewayTestBase {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(4, 1, Map.of("lease.timeout", "1h"));

  /** Exceeds the gateway's memory and every socket buffer, so it hides a close behind it. */
  static final int HUGE_BODY_BYTES = 136 << 20;

  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final HttpClient HTTP =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();

  static GatewayProcess gateway;
  static ChainFsClient client;

  @BeforeAll
  static void startGateway() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    gateway = new GatewayProcess(CLUSTER.getUri());
  }

  @AfterAll
  static void stopGateway() throws IOException {
    client.close();
    gateway.close();
  }

  static Socket sendRawRequest(String methodAndTarget, String headers) throws IOException {
    String connection = headers.contains("Connection:") ? "" : "Connection: close\r\n";
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.getPort());
    socket
        .getOutputStream()
        .write(
            (methodAndTarget + " HTTP/1.1\r\n" + connection + headers + "\r\n\r\n")
                .getBytes(UTF_8));
    return socket;
  }

  static HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(
        URI.create("http://" + gateway.getAddress() + "/webhdfs/v1" + target));
  }

  static HttpResponse<String> sendRequest(String method, String target, String body)
      throws IOException, InterruptedException {
    return HTTP.send(
        createRequest(target).method(method, BodyPublishers.ofString(body)).build(),
        BodyHandlers.ofString());
  }

  static StreamClient connectStream(String target) {
    return StreamClient.connect(HTTP, "ws://" + gateway.getAddress() + "/stream/v1" + target);
  }

  static String readResponse(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static void writeText(String path, String text) throws IOException {
    try (OutputStream output = client.create(path)) {
      output.write(text.getBytes(UTF_8));
    }
  }

  static String readText(String path) throws IOException {
    try (InputStream input = client.open(path)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
