package io.chainfs.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.chainfs.cli.support.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A page that stays open in headless Chromium, driven through the DevTools protocol. */
final class BrowserTab implements WebSocket.Listener, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ObjectMapper mapper = new ObjectMapper();
  private final StringBuilder message = new StringBuilder();
  private final Process process;
  private final WebSocket socket;
  private volatile CompletableFuture<String> response = new CompletableFuture<>();

  BrowserTab(Browser browser, String url, Path workDirectory) throws IOException {
    process =
        browser.createProcess(workDirectory, "--remote-debugging-port=0", "about:blank").start();
    try {
      Path portFile = workDirectory.resolve("profile/DevToolsActivePort");
      Polling.waitUntil(
          TIMEOUT, () -> Files.exists(portFile) && Files.readAllLines(portFile).size() > 1);
      HttpClient client = HttpClient.newHttpClient();
      URI uri =
          URI.create(
              "http://127.0.0.1:%s/json/new?%s"
                  .formatted(Files.readAllLines(portFile).get(0), url));
      String tab =
          client
              .sendAsync(
                  HttpRequest.newBuilder(uri).PUT(HttpRequest.BodyPublishers.noBody()).build(),
                  HttpResponse.BodyHandlers.ofString())
              .join()
              .body();
      URI socketUri = URI.create(mapper.readTree(tab).get("webSocketDebuggerUrl").asText());
      socket = client.newWebSocketBuilder().buildAsync(socketUri, this).join();
    } catch (IOException | RuntimeException e) {
      process.destroy();
      throw e;
    }
  }

  /** Returns the value of a JavaScript expression, or an empty string if it throws. */
  String evaluateScript(String expression) throws IOException {
    response = new CompletableFuture<>();
    socket
        .sendText(
            mapper.writeValueAsString(
                Map.of(
                    "id",
                    1,
                    "method",
                    "Runtime.evaluate",
                    "params",
                    Map.of("expression", expression))),
            true)
        .join();
    JsonNode result = mapper.readTree(response.join());
    return result.at("/result/result/value").asText();
  }

  /** Waits until the visible text of the page contains {@code expectedText}, and returns it. */
  String awaitText(String expectedText) throws IOException {
    Polling.waitUntil(TIMEOUT, () -> readText().contains(expectedText));
    String text = readText();
    assertThat(text).contains(expectedText);
    return text;
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket source, CharSequence data, boolean last) {
    message.append(data);
    if (last) {
      response.complete(message.toString());
      message.setLength(0);
    }
    source.request(1);
    return null;
  }

  /** Waits for the exit, so that the profile directory can be deleted. */
  @Override
  public void close() {
    socket.sendText("{\"id\":2,\"method\":\"Browser.close\"}", true);
    process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join();
    process.destroyForcibly();
  }

  private String readText() throws IOException {
    return evaluateScript("document.readyState == 'loading' ? '' : document.body.innerText");
  }
}
