package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.Quota;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that reads only after it has sent its body gets a response that needed no body. */
class UnreadBodyIT extends GatewayTestBase {
  private static final byte[] BODY = new byte[HUGE_BODY_BYTES];
  private static final String HEADERS = "Host: localhost\r\nContent-Length: " + BODY.length;

  @ParameterizedTest
  @CsvSource({
    "POST, op=APPEND&data=true&offset=0, PRECONDITION_FAILED",
    "POST, op=APPEND&offset=0, PRECONDITION_FAILED",
    "POST, op=APPEND&offset=3, HTTP/1.1 307",
    "POST, op=APPEND&noredirect=true, Location",
    "POST, op=APPEND&data=true&ofset=3, INVALID_ARGUMENT",
    "PUT, op=CREATE&data=true, FILE_ALREADY_EXISTS"
  })
  void responseBeforeTheBodyArrives(String method, String query, String expectedText)
      throws Exception {
    String path = "/file-" + (method + query).hashCode();
    writeText(path, "old");
    Socket socket = sendRawRequest(method + " /webhdfs/v1" + path + "?" + query, HEADERS);
    socket.getOutputStream().write(BODY);

    assertThat(readResponse(socket)).contains(expectedText);
    assertThat(readText(path)).isEqualTo("old");
  }

  @Test
  void errorWithinAChunkedBodyArrivesAndKeepsTheConnection() throws Exception {
    writeText("/limited/file", "old");
    client.setQuota("/limited", new Quota(1000L, 10L));
    Socket socket =
        sendRawRequest(
            "POST /webhdfs/v1/limited/file?op=APPEND&data=true",
            "Host: localhost\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked");
    OutputStream output = socket.getOutputStream();
    output.write("%x\r\n".formatted(BODY.length).getBytes(UTF_8));
    output.write(BODY);
    output.write("\r\n0\r\n\r\n".getBytes(UTF_8));
    output.write(
        "GET /webhdfs/v1/limited/file?op=OPEN HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
            .getBytes(UTF_8));

    assertThat(readResponse(socket)).contains("QUOTA_EXCEEDED").endsWith("old");
  }

  @Test
  void errorAfterContinueArrives() throws Exception {
    writeText("/continued/file", "old");
    client.setQuota("/continued", new Quota(1000L, 10L));
    Socket socket = startRequestWithExpect("/continued/file");
    assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(" 100");
    socket.getOutputStream().write(BODY);

    assertThat(readResponse(socket)).contains("QUOTA_EXCEEDED");
  }

  @Test
  void refusalRequestsNoBody() throws Exception {
    assertThat(readResponse(startRequestWithExpect("/absent")))
        .startsWith("HTTP/1.1 404")
        .doesNotContain("100 Continue");
  }

  private static Socket startRequestWithExpect(String path) throws IOException {
    return sendRawRequest(
        "POST /webhdfs/v1" + path + "?op=APPEND&data=true", HEADERS + "\r\nExpect: 100-continue");
  }
}
