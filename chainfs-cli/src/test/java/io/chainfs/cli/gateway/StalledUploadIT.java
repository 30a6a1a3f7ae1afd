package io.chainfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.cli.testing.CommandRunner.Execution;
import io.chainfs.cli.testing.GatewayProcess;
import io.chainfs.client.AbandonableAppend;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.LeaseLostException;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads while only two storage nodes run. */
class StalledUploadIT extends GatewayTestBase {
  /** Exceeds the gateway's request threads. */
  private static final int UPLOAD_COUNT = 520;

  @BeforeAll
  static void raiseRequestLimit() throws IOException {
    gateway.close();
    gateway = new GatewayProcess(List.of("-Xmx256m"), CLUSTER.getUri());
  }

  @BeforeEach
  void stallWrites() throws IOException {
    CLUSTER.getCluster().getNode("storage-0").kill();
    CLUSTER.getCluster().getNode("storage-1").kill();
  }

  @ParameterizedTest
  @CsvSource({"POST, APPEND", "PUT, CREATE&overwrite=true"})
  void stalledUploadsBlockNoOtherRequest(String method, String operation) throws Exception {
    List<Socket> uploads = new ArrayList<>();
    try {
      for (int index = 0; index < UPLOAD_COUNT; index++) {
        uploads.add(startUpload(method, "/" + method + "/" + index, operation, 7));
      }
      awaitOpenFileCount(UPLOAD_COUNT);

      Socket query = sendRawRequest("GET /webhdfs/v1/?op=GETFILESTATUS", "Host: localhost");
      query.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(readResponse(query)).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket upload : uploads) {
        upload.close();
      }
    }
    awaitOpenFileCount(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 15 << 20})
  void stalledAppendEndsWithItsConnection(int bodyBytes) throws Exception {
    String path = "/abandoned-" + bodyBytes;
    try (Socket unused = startUpload("POST", path, "APPEND", bodyBytes)) {
      awaitOpenFileCount(1);
    }

    awaitOpenFileCount(0);
    assertThat(client.getStatus(path).length()).isZero();
  }

  /** At the end of its input, the command is already waiting for the close. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stalledAppendCommandEndsAfterSigterm(boolean inputEnds) throws Exception {
    String path = "/terminated-" + inputEnds;
    CommandRunner runner = new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
    try (Execution append = runner.startCommand("append", path)) {
      // Exceeds the pipe's buffer, so the command has written to its stream on return.
      append.writeInput("x".repeat(4 << 20));
      if (inputEnds) {
        append.process().getOutputStream().close();
      }

      append.process().toHandle().destroy();

      assertThat(append.process().onExit()).succeedsWithin(TIMEOUT);
      assertThat(append.awaitResult().errorOutput()).contains("was not closed");
    } finally {
      client.delete(path, false);
    }
    awaitOpenFileCount(0);
  }

  @Test
  void abandonedAppendFencesNoLaterWriter() throws IOException {
    writeText("/successor", "");
    AbandonableAppend append = client.startAppend("/successor");
    client.recoverLease("/successor");

    try (ChainFsOutputStream unused = client.append("/successor")) {
      assertThatThrownBy(append.abandonAsync()::join).hasCauseInstanceOf(LeaseLostException.class);
      assertThat(client.getStatus("/successor").open()).isTrue();
    }
  }

  private static Socket startUpload(String method, String path, String operation, int bodyBytes)
      throws IOException {
    writeText(path, "");
    Socket socket =
        sendRawRequest(
            "%s /webhdfs/v1%s?op=%s&data=true".formatted(method, path, operation),
            "Host: localhost\r\nContent-Length: " + bodyBytes);
    socket.getOutputStream().write(new byte[bodyBytes]);
    return socket;
  }

  private static void awaitOpenFileCount(int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> client.getAdmin().getClusterSummary().getOpenFileCount() == expectedCount);
  }
}
