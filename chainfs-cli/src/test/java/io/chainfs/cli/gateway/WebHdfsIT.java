package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Quota;
import io.chainfs.transport.netty.PortReservations;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebHdfsIT extends GatewayTestBase {
  @Test
  void transfersFileLargerThanGatewayMemory() throws Exception {
    byte[] piece = new byte[1_000_003];
    new Random(1).nextBytes(piece);
    List<byte[]> pieces = Collections.nCopies(220, piece);
    CRC32C expected = new CRC32C();
    pieces.forEach(expected::update);

    HttpRequest upload =
        createRequest("/large?op=CREATE&data=true")
            .PUT(BodyPublishers.ofByteArrays(pieces))
            .build();
    assertThat(HTTP.send(upload, BodyHandlers.ofString()).statusCode()).isEqualTo(201);

    InputStream body =
        HTTP.send(createRequest("/large?op=OPEN").build(), BodyHandlers.ofInputStream()).body();
    try (CheckedInputStream input = new CheckedInputStream(body, new CRC32C())) {
      assertThat(input.transferTo(OutputStream.nullOutputStream())).isEqualTo(220L * piece.length);
      assertThat(input.getChecksum().getValue()).isEqualTo(expected.getValue());
    }
    assertThat(getJson("/large?op=GETFILECHECKSUM").at("/FileChecksum/bytes").asText())
        .isEqualTo("%08x", expected.getValue());
    client.delete("/large");
  }

  @Test
  void keepsSpecialCharactersAcrossRedirect() throws Exception {
    String encodedPath = "/names/a%20b+c;d=%25%3F%23:%C3%A9";
    assertThat(
            sendRequest("PUT", encodedPath + "?op=CREATE&permission=600&user.name=bob", "first")
                .statusCode())
        .isEqualTo(201);
    assertThat(sendRequest("POST", encodedPath + "?op=append", " second").statusCode())
        .isEqualTo(200);

    assertThat(readText("/names/a b+c;d=%?#:é")).isEqualTo("first second");
    assertThat(client.listDirectory("/names"))
        .singleElement()
        .extracting(FileStatus::owner, FileStatus::mode)
        .containsExactly("bob", 0600);
  }

  @ParameterizedTest
  @CsvSource({
    "offset=2&length=3, , 200, 234",
    "offset=10, , 200, ''",
    "length=99, , 200, 0123456789",
    "length=9223372036854775807, , 200, 0123456789",
    "offset=0, bytes=4-5, 206, 45",
    "offset=0, bytes=-3, 206, 789",
    "offset=2&length=5, bytes=3-, 206, 56",
    "offset=0, bytes=10-, 416, ''"
  })
  void readsRanges(String query, String range, int expectedStatus, String expectedBody)
      throws Exception {
    sendRequest("PUT", "/digits?op=CREATE&overwrite=true", "0123456789");
    HttpRequest.Builder request = createRequest("/digits?op=OPEN&" + query);
    if (range != null) {
      request.header("Range", range);
    }
    assertThat(HTTP.send(request.build(), BodyHandlers.ofString()))
        .extracting(HttpResponse::statusCode, HttpResponse::body)
        .containsExactly(expectedStatus, expectedBody);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /absent?op=OPEN, 404, FileNotFoundException",
    "GET, /absent?op=LISTSTATUS, 404, File does not exist: /absent",
    "GET, /kept/file?op=OPEN&length=9223372036854775808, 400, length=9223372036854775808",
    "GET, /kept/file?op=OPEN&offset=5, 403, offset=5",
    "GET, /kept/file?op=OPEN&length=-1, 400, length=-1",
    "GET, /kept/file, 400, required",
    "GET, /kept/file?op=DELETE, 400, UnsupportedOperationException",
    "PUT, /kept/%E9?op=CREATE, 400, IllegalArgumentException",
    "PUT, /kept/file?op=SETOWNER&owner=caf%E9, 400, is not UTF-8",
    "POST, /kept/file?op=CONCAT&sources=/a&sources=/b, 400, 'sources'",
    "PUT, /kept/file?op=CREATE, 403, FileAlreadyExistsException",
    "PUT, /kept?op=CREATE&overwrite=true, 403, FileAlreadyExistsException",
    "PUT, /kept/file?op=CREATE&overwrite=yes, 400, overwrite=yes",
    "POST, /kept/file?op=TRUNCATE, 400, newlength",
    "PUT, /kept/file?op=SETPERMISSION&permissions=400, 400, did you mean 'permission'",
    "PUT, /kept/file?op=SETPERMISSION&permission=, 400, invalid permission=",
    "PUT, /kept/file?op=SETPERMISSION, 400, 'permission'",
    "PUT, /kept/file?op=SETPERMISSION&permission=null, 400, 'permission'",
    "PUT, /kept/new?op=CREATE&mode=600, 400, did you mean 'permission'",
    "PUT, /kept/new?op=MKDIRS&perm=700, 400, did you mean 'permission'",
    "PUT, /kept/file?op=SETOWNER&owner=bob&grup=logs, 400, did you mean 'group'",
    "POST, /kept/file?op=APPEND&ofset=0, 400, did you mean 'offset'",
    "POST, /kept/file?op=APPEND&offset=, 400, invalid offset=",
    "DELETE, /kept?op=DELETE, 403, PathIsNotEmptyDirectoryException",
    "DELETE, /kept/file/..?op=DELETE&recursive=true, 400, IllegalArgumentException",
    "DELETE, /kept/file?op=DELETE&user.name=a&doas=b, 403, AccessControlException"
  })
  void refusesInvalidRequestsAndChangesNothing(
      String method, String target, int expectedStatus, String expectedText) throws Exception {
    sendRequest("PUT", "/kept/file?op=CREATE", "kept");
    HttpResponse<String> response = sendRequest(method, target, "");
    assertThat(response.body()).contains("RemoteException", expectedText);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(readText("/kept/file")).isEqualTo("kept");
    assertThat(client.listDirectory("/kept")).extracting(FileStatus::mode).containsExactly(0644);
  }

  /** fsspec ignores the result false. */
  @Test
  void refusedRenameIsAnErrorForPythonClients() throws Exception {
    writeText("/temporary", "new");
    writeText("/final", "old");
    String target = "/temporary?op=RENAME&destination=/final";
    HttpResponse<String> response =
        HTTP.send(
            createRequest(target)
                .header("User-Agent", "python-requests/2.34.2")
                .PUT(BodyPublishers.noBody())
                .build(),
            BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(403);
    assertThat(response.body()).contains("FileAlreadyExistsException");
    assertThat(sendRequest("PUT", target, "").body()).isEqualTo("{\"boolean\":false}");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, CREATE&overwrite=true&tempdir=/tmp&&User.Name=bob&, 201",
    "PUT, SETPERMISSION&permission=600&trace=1, 200",
    "GET, OPEN&_=1700000000, 200"
  })
  void ignoresHarmlessParameters(String method, String query, int expectedStatus) throws Exception {
    sendRequest("PUT", "/tolerant?op=CREATE", "");
    assertThat(sendRequest(method, "/tolerant?op=" + query, "").statusCode())
        .isEqualTo(expectedStatus);
  }

  @Test
  void interruptedUploadKeepsOldContent() throws Exception {
    writeText("/interrupted/file", "old");
    try (Socket unused =
        sendRawRequest(
            "PUT /webhdfs/v1/interrupted/file?op=CREATE&overwrite=true&data=true",
            "Host: localhost\r\nContent-Length: 9")) {
      await().atMost(TIMEOUT).until(() -> client.getUsage("/interrupted").reservedBytes() > 0);
    }
    await().atMost(TIMEOUT).until(() -> client.getUsage("/interrupted").reservedBytes() == 0);
    assertThat(client.listDirectory("/interrupted")).hasSize(1);
    assertThat(readText("/interrupted/file")).isEqualTo("old");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, CREATE&overwrite=true, Content-Range, bytes 1-2/4",
    "POST, APPEND, Content-Range, bytes 2-3/4",
    "PUT, CREATE&overwrite=true, If-None-Match, *",
    "DELETE, DELETE, If-Match, \"version\""
  })
  void refusesPartialAndConditionalChanges(String method, String query, String header, String value)
      throws Exception {
    sendRequest("PUT", "/whole?op=CREATE&overwrite=true", "kept");
    HttpRequest request =
        createRequest("/whole?op=" + query)
            .header(header, value)
            .method(method, BodyPublishers.ofString("xx"))
            .build();
    assertThat(HTTP.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(400);
    assertThat(readText("/whole")).isEqualTo("kept");
  }

  @Test
  void reportsUnavailabilityAndOversizedRequestsWithStatusesOfWebHdfs() throws Exception {
    try (PortReservations ports = new PortReservations();
        GatewayProcess isolated =
            new GatewayProcess(
                URI.create("chainfs://127.0.0.1:" + ports.reserveNonEphemeralPorts(1)))) {
      URI uri = URI.create("http://" + isolated.getAddress() + "/webhdfs/v1/file?op=GETFILESTATUS");
      HttpResponse<String> response =
          HTTP.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(403);
      assertThat(response.body()).contains("java.io.IOException", "UNAVAILABLE");
    }
    try (Socket socket =
        sendRawRequest("PUT /webhdfs/v1/" + "x".repeat(66_000), "Host: localhost")) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("RemoteException", "LIMIT_EXCEEDED");
    }
  }

  @Test
  void terminationCompletesRunningAppend() throws Exception {
    writeText("/drained", "old,");
    try (Socket socket =
        sendRawRequest(
            "POST /webhdfs/v1/drained?op=APPEND&data=true",
            "Host: localhost\r\nContent-Length: 12")) {
      socket.getOutputStream().write("first,".getBytes(UTF_8));
      await().atMost(TIMEOUT).until(() -> client.getStatus("/drained").open());
      gateway.terminateAsync();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatIOException()
                      .isThrownBy(
                          () ->
                              new Socket(InetAddress.getLoopbackAddress(), gateway.getPort())
                                  .close()));
      socket.getOutputStream().write("second".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200");
    } finally {
      gateway.terminateAsync().join();
      gateway.start();
    }
    assertThat(readText("/drained")).isEqualTo("old,first,second");
  }

  @ParameterizedTest
  @CsvSource({"User-Agent: Ruby, 307", "User-Agent: curl/8, 200"})
  void redirectsReadOnlyForClientThatNeedsIt(String header, int expectedStatus) throws Exception {
    sendRequest("PUT", "/redirected?op=CREATE", "content");
    try (Socket socket =
        sendRawRequest("GET /webhdfs/v1/redirected?op=OPEN", "Host: localhost\r\n" + header)) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void refusesRequestsOfWebPages() throws Exception {
    for (String headers :
        List.of("Host: page.invalid", "Host: localhost\r\nOrigin: http://page.invalid")) {
      try (Socket socket = sendRawRequest("GET /webhdfs/v1/?op=LISTSTATUS", headers)) {
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 403");
      }
    }
  }

  @Test
  void listsDirectoryOfSeveralPages() throws Exception {
    List<String> names = IntStream.range(0, 2100).mapToObj("%04d"::formatted).toList();
    ExecutorService executor = Executors.newFixedThreadPool(64);
    executor.invokeAll(
        names.stream()
            .<Callable<Object>>map(
                name -> () -> sendRequest("PUT", "/many/" + name + "?op=MKDIRS", ""))
            .toList());
    executor.shutdown();

    assertThat(getJson("/many/?op=LISTSTATUS").findValuesAsText("pathSuffix")).isEqualTo(names);
    assertThat(getJson("/many?op=LISTSTATUS_BATCH").findValue("remainingEntries").asInt())
        .isPositive();
    JsonNode lastPage = getJson("/many?op=LISTSTATUS_BATCH&startAfter=2097");
    assertThat(lastPage.findValuesAsText("pathSuffix")).containsExactly("2098", "2099");
    assertThat(lastPage.findValue("remainingEntries").asInt()).isZero();
  }

  @Test
  void escapesLiteralNamesInRedirect() throws Exception {
    assertThat(
            readResponse(
                sendRawRequest("PUT /webhdfs/v1/中?op=CREATE&user.name=И", "Host: localhost")))
        .contains("/webhdfs/v1/%E4%B8%AD?data=true&op=CREATE&user.name=%D0%98\r\n");
  }

  @ParameterizedTest
  @CsvSource({
    "/caf\ufffd?op=MKDIRS, Content-Length: 0",
    "/fragment?op=MKDIRS&user.name=a#b, Content-Length: 0",
    "/encoded?op=CREATE, 'Transfer-Encoding: gzip, chunked'"
  })
  void refusesRequestThatWouldBeAltered(String target, String header) throws Exception {
    assertThat(
            readResponse(
                sendRawRequest("PUT /webhdfs/v1" + target, "Host: localhost\r\n" + header)))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void trashRootIsNoPrefixOfASimilarName() throws Exception {
    assertThat(sendRequest("GET", "/.chainfs-trash-old?op=GETTRASHROOT", "").body())
        .contains("/.chainfs-trash/root");
  }

  @Test
  void nullPermissionKeepsModeOfReplacedFile() throws Exception {
    sendRequest("PUT", "/private?op=CREATE&permission=600", "old");
    sendRequest("PUT", "/private?op=CREATE&overwrite=true&permission=null", "new");

    assertThat(readText("/private")).isEqualTo("new");
    assertThat(client.getStatus("/private").mode()).isEqualTo(0600);
  }

  @ParameterizedTest
  @CsvSource({
    "If-Unmodified-Since, 'Fri, 01 Jan 2010 00:00:00 GMT', 412",
    "If-Unmodified-Since, 'Fri, 01 Jan 2100 00:00:00 GMT', 206",
    "If-Match, \"version\", 412",
    "If-Match, *, 206"
  })
  void checksPreconditionsOfReads(String header, String value, int expectedStatus)
      throws Exception {
    sendRequest("PUT", "/conditional?op=CREATE", "content");
    HttpRequest request =
        createRequest("/conditional?op=OPEN")
            .header("Range", "bytes=2-")
            .header(header, value)
            .build();

    assertThat(HTTP.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void contentSummaryCountsNoReservation() throws Exception {
    try (OutputStream log = client.create("/summarized/log")) {
      log.write(new byte[6]);
      log.flush();

      assertThat(getJson("/summarized?op=GETCONTENTSUMMARY").findValue("spaceConsumed").asLong())
          .isEqualTo(18);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GETQUOTAUSAGE", "GETCONTENTSUMMARY"})
  void largestQuotaDoesNotOverflow(String operation) throws Exception {
    client.createDirectories("/largest-quota");
    client.setQuota("/largest-quota", new Quota(Long.MAX_VALUE, Long.MAX_VALUE));

    JsonNode usage = getJson("/largest-quota?op=" + operation);

    assertThat(usage.findValue("quota").asLong()).isEqualTo(Long.MAX_VALUE);
    assertThat(usage.findValue("spaceQuota").asLong()).isEqualTo(Long.MAX_VALUE / 3 * 3);
  }

  private static JsonNode getJson(String target) throws Exception {
    return CommandRunner.parseJson(sendRequest("GET", target, "").body());
  }
}
