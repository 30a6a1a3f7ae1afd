package io.chainfs.bench.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** A client of {@code chainfs gateway} without TLS. It writes through the streaming endpoint. */
final class GatewayClient implements BackendClient {
  private final HttpClient http;
  private final String authority;

  private GatewayClient(HttpClient http, String authority) {
    this.http = http;
    this.authority = authority;
  }

  static Backend createBackend(URI uri) {
    // The callbacks never block, and a thread pool would add a handoff to each flush.
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(Runnable::run)
            .build();
    return () -> new GatewayClient(http, uri.getAuthority());
  }

  @Override
  public Output create(String path, long blockSize) throws IOException {
    return new GatewayOutput(
        http, URI.create("ws://" + authority + "/stream/v1" + path + "?op=APPEND"));
  }

  @Override
  public InputStream open(String path) throws IOException {
    return sendRequest("GET", path + "?op=OPEN");
  }

  @Override
  public void delete(String path) throws IOException {
    try (InputStream body = sendRequest("DELETE", path + "?op=DELETE&recursive=true")) {
      body.readAllBytes();
    }
  }

  @Override
  public void close() {}

  private InputStream sendRequest(String method, String target) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + authority + "/webhdfs/v1" + target))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    HttpResponse<InputStream> response =
        GatewayOutput.awaitResult(
            http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream()));
    if (response.statusCode() != 200) {
      throw new IOException(new String(response.body().readAllBytes(), UTF_8));
    }
    return response.body();
  }
}
