package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WebHDFS {@code APPEND} stores its whole body or nothing. */
class AtomicAppendIT extends GatewayTestBase {
  @ParameterizedTest
  @ValueSource(ints = {60_000, 20 << 20, HUGE_BODY_BYTES})
  void connectedAppendStoresItsWholeBody(int byteCount) throws Exception {
    String path = "/whole-" + byteCount;
    byte[] content = createContent(byteCount);
    writeText(path, "");
    HttpRequest request =
        createRequest(path + "?op=APPEND&data=true")
            .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(content)))
            .build();

    assertThat(HTTP.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);

    assertContent(path, content);
  }

  /** A body that waited in the gateway would be copied within its client's response timeout. */
  @Test
  void longAppendReachesTheClusterBeforeItsBodyEndsButIsInvisible() throws Exception {
    writeText("/long", "");
    byte[] content = createContent(HUGE_BODY_BYTES + 1);
    try (Socket socket = startAppend("/long", content.length)) {
      socket.getOutputStream().write(content, 0, HUGE_BODY_BYTES);
      long blockSize = client.getStatus("/long").blockSize();
      await().atMost(TIMEOUT).until(() -> client.getUsage("/long").reservedBytes() > blockSize);
      assertThat(client.getStatus("/long").length()).isZero();
      socket.getOutputStream().write(content, HUGE_BODY_BYTES, 1);

      assertThat(readResponse(socket)).contains(" 200 ");
    }

    assertContent("/long", content);
  }

  @Test
  void interruptedAppendChangesNothing() throws Exception {
    UUID writerId = UUID.randomUUID();
    client.openResumable("/interrupted", writerId).close();
    FileStatus expectedStatus = client.getStatus("/interrupted");
    try (Socket socket = startAppend("/interrupted", HUGE_BODY_BYTES + 1)) {
      socket.getOutputStream().write(new byte[HUGE_BODY_BYTES]);
    }

    await().atMost(TIMEOUT).until(() -> !client.getStatus("/interrupted").open());
    assertThat(client.getStatus("/interrupted")).isEqualTo(expectedStatus);
    client.resume("/interrupted", writerId, 0).close();
  }

  @ParameterizedTest
  @ValueSource(ints = {40 << 20, HUGE_BODY_BYTES})
  void appendThatLosesItsGatewayStoresNothingAndCanBeRepeated(int sentBytes) throws Exception {
    String path = "/cut-" + sentBytes;
    writeText(path, "old,");
    try (Socket socket = startAppend(path, sentBytes + 1)) {
      socket.getOutputStream().write(new byte[sentBytes]);
      gateway.kill();
      assertThat(receivesResponse(socket)).isFalse();
    } finally {
      gateway.start();
    }
    String retry = path + "?op=APPEND&offset=4";
    assertThat(sendRequest("POST", retry, "new").body()).contains("LEASE_HELD");

    client.recoverLease(path);

    assertThat(sendRequest("POST", retry, "new").statusCode()).isEqualTo(200);
    assertThat(readText(path)).isEqualTo("old,new");
  }

  /** The kill may precede or follow the publication. */
  @Test
  void appendThatLosesItsGatewayAfterItsBodyIsWholeOrAbsent() throws Exception {
    writeText("/undecided", "");
    byte[] content = createContent(42 << 20);
    boolean answered;
    try (Socket socket = startAppend("/undecided", content.length)) {
      socket.getOutputStream().write(content);
      gateway.kill();
      answered = receivesResponse(socket);
    } finally {
      gateway.start();
    }
    client.recoverLease("/undecided");

    boolean stored = answered || client.getStatus("/undecided").length() > 0;
    assertContent("/undecided", stored ? content : new byte[0]);
  }

  @Test
  void oneOfManyCopiesIsStored() throws Exception {
    writeText("/copies", "base;");
    String target = "/copies?op=APPEND&offset=5";
    HttpRequest request = createRequest(target).POST(BodyPublishers.ofString("record;")).build();
    List<CompletableFuture<HttpResponse<String>>> responses =
        IntStream.range(0, 16)
            .mapToObj(index -> HTTP.sendAsync(request, BodyHandlers.ofString()))
            .toList();

    assertThat(responses.stream().map(response -> response.join().statusCode()))
        .containsOnly(200, 403)
        .containsOnlyOnce(200);
    assertThat(sendRequest("POST", target, "record;").body())
        .contains("PRECONDITION_FAILED", "length=12");
    assertThat(readText("/copies")).isEqualTo("base;record;");
  }

  @Test
  void fileIdKeepsADelayedCopyOutOfTheNextFile() throws Exception {
    writeText("/rotated", "");
    String target = "/rotated?op=APPEND&offset=0&fileid=" + client.getStatus("/rotated").fileId();
    assertThat(sendRequest("POST", target, "record").statusCode()).isEqualTo(200);
    client.rename("/rotated", "/rotated.1");
    writeText("/rotated", "");

    assertThat(sendRequest("POST", target, "record").body()).contains("PRECONDITION_FAILED");
    assertThat(readText("/rotated")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"offset=null", "fileid=null"})
  void nullConditionIsRefused(String condition) throws Exception {
    String path = "/" + condition;
    writeText(path, "");

    assertThat(sendRequest("POST", path + "?op=APPEND&data=true&" + condition, "record").body())
        .contains("INVALID_ARGUMENT", condition);
    assertThat(readText(path)).isEmpty();
  }

  @Test
  void firstStepChecksTheConditionsAndTheLease() throws Exception {
    writeText("/first-step", "old");
    long fileId = client.getStatus("/first-step").fileId();

    assertThat(sendFirstStep("offset=3&fileid=" + fileId)).startsWith("HTTP/1.1 307");
    assertThat(sendFirstStep("offset=0")).contains("PRECONDITION_FAILED", "length=3");
    assertThat(sendFirstStep("fileid=" + (fileId + 1)))
        .contains("PRECONDITION_FAILED", "fileId=" + fileId);
    OutputStream output = client.append("/first-step");
    try (output) {
      assertThat(sendFirstStep("offset=0")).contains("LEASE_HELD");
    }
  }

  private static String sendFirstStep(String conditions) throws IOException {
    return readResponse(
        sendRawRequest("POST /webhdfs/v1/first-step?op=APPEND&" + conditions, "Host: localhost"));
  }

  @Test
  void bodyBeyondTheQuotaStoresNothing() throws Exception {
    writeText("/limited/file", "old");
    client.setQuota("/limited", new Quota(1000L, 10L));

    assertThat(sendRequest("POST", "/limited/file?op=APPEND", "x".repeat(998)).body())
        .contains("QUOTA_EXCEEDED");
    assertThat(readText("/limited/file")).isEqualTo("old");
    assertThat(sendRequest("POST", "/limited/file?op=APPEND", "x".repeat(997)).statusCode())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recover", "delete", "trash"})
  void fencedAppendFails(String cause) throws Exception {
    String path = "/fenced-" + cause;
    writeText(path, "old");
    try (Socket socket = startAppend(path, 1)) {
      assertThat(sendRequest("POST", path + "?op=TRUNCATE&newlength=3", "").body())
          .contains("LEASE_HELD");
      switch (cause) {
        case "recover" -> client.recoverLease(path);
        case "delete" -> client.delete(path);
        default -> client.getTrash().delete(path, false);
      }
      socket.getOutputStream().write('x');

      assertThat(readResponse(socket)).contains("LEASE_LOST");
    }
    switch (cause) {
      case "delete" -> writeText(path, "old");
      case "trash" -> client.getTrash().restore(path);
      default -> {}
    }
    assertThat(readText(path)).isEqualTo("old");
  }

  @Test
  void appendOutlastsAMetadataRestart() throws Exception {
    writeText("/restarted", "old,");
    try (Socket socket = startAppend("/restarted", 3)) {
      CLUSTER.getCluster().getNode("metadata-0").kill();
      socket.getOutputStream().write("new".getBytes(UTF_8));
      CLUSTER.getCluster().start();

      assertThat(readResponse(socket)).contains(" 200 ");
    }
    assertThat(readText("/restarted")).isEqualTo("old,new");
  }

  @Test
  void followerOfARenamedFileWaitsForTheRunningAppend() throws Exception {
    writeText("/followed", "old,");
    try (StreamClient follower = connectStream("/followed?op=FOLLOW");
        Socket socket = startAppend("/followed", 3)) {
      await().atMost(TIMEOUT).until(() -> follower.getReceivedText().equals("old,"));
      client.rename("/followed", "/followed.1");
      await().atMost(TIMEOUT).during(Duration.ofSeconds(3)).until(() -> !follower.isClosed());
      socket.getOutputStream().write("new".getBytes(UTF_8));

      follower.expectError("FILE_NOT_FOUND");
      assertThat(follower.getReceivedText()).isEqualTo("old,new");
    }
  }

  /** Sends the headers, and waits until the request has the lease. */
  private static Socket startAppend(String path, int bodyBytes) throws IOException {
    Socket socket =
        sendRawRequest(
            "POST /webhdfs/v1" + path + "?op=APPEND&data=true",
            "Host: localhost\r\nContent-Length: " + bodyBytes);
    await().atMost(TIMEOUT).until(() -> client.getStatus(path).open());
    return socket;
  }

  private static boolean receivesResponse(Socket socket) {
    return catchIOException(() -> new DataInputStream(socket.getInputStream()).readByte()) == null;
  }

  private static byte[] createContent(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    return content;
  }

  private static void assertContent(String path, byte[] expected) throws IOException {
    try (InputStream input = client.open(path)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
    }
  }
}
