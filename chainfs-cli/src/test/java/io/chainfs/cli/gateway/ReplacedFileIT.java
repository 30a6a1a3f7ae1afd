package io.chainfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.protocol.Limits;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads whose file leaves its path while they wait for the storage nodes. */
class ReplacedFileIT extends GatewayTestBase {
  @Test
  void downloadOpensTheReplacement() throws Exception {
    writeText("/replaced", "old");
    writeText("/empty", "");
    Socket download = startBlockedRead("/replaced?op=OPEN");

    client.rename("/empty", "/replaced", /* overwrite= */ true);

    assertThat(readResponse(download)).startsWith("HTTP/1.1 200").contains("Content-Length: 0");
  }

  @Test
  void listingOmitsNoFileThatStaysInItsDirectory() throws Exception {
    for (String path : List.of("/logs/blocking", "/logs/current")) {
      ChainFsOutputStream log = client.create(path);
      log.write(1);
      log.flush();
      log.abort();
    }
    long fileId = client.getStatus("/logs/current").fileId();
    Socket listing = startBlockedRead("/logs?op=LISTSTATUS");

    client.rename("/logs/current", "/logs/rotated");
    CLUSTER.getCluster().start();

    assertThat(readResponse(listing))
        .startsWith("HTTP/1.1 200")
        .contains("\"fileId\":" + fileId + ",");
  }

  @Test
  void listingBatchFailsForAnotherDirectory() throws Exception {
    client.createDirectories("/batched");
    long fileId = client.getStatus("/batched").fileId();
    String target = "/batched?op=LISTSTATUS_BATCH&startAfter=a&fileid=" + fileId;
    assertThat(sendRequest("GET", target, "").body()).contains("\"directoryId\":" + fileId);

    client.rename("/batched", "/batched.1");
    client.createDirectories("/batched");

    assertThat(sendRequest("GET", target, "").statusCode()).isEqualTo(404);
  }

  @Test
  void listingOfARotatedDirectoryIsWholeOrFails() throws Exception {
    for (int index = 0; index < Limits.MAX_PAGE_ENTRIES; index++) {
      client.createDirectories("/paged/entry-" + index);
    }
    client.createDirectories("/paged/last");
    ChainFsOutputStream log = client.create("/paged/blocking");
    log.write(1);
    log.flush();
    log.abort();
    Socket listing = startBlockedRead("/paged?op=LISTSTATUS");

    client.rename("/paged", "/archive");
    client.createDirectories("/paged");
    CLUSTER.getCluster().start();

    String response = readResponse(listing);
    assertThat(response.contains("]}}"))
        .as("a complete listing of the old directory has its last entry")
        .isEqualTo(response.contains("\"last\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"LISTSTATUS", "LISTSTATUS_BATCH"})
  void listingShowsNoHalfOfAConcat(String operation) throws Exception {
    String directory = "/concat-" + operation;
    writeText(directory + "/source", "abc");
    ChainFsOutputStream log = client.create(directory + "/target");
    log.write(1);
    log.flush();
    log.abort();
    Socket listing = startBlockedRead(directory + "?op=" + operation);

    gateway.sendSignal("STOP");
    try {
      CLUSTER.getCluster().start();
      client.recoverLease(directory + "/target");
      client.concat(directory + "/target", List.of(directory + "/source"));
    } finally {
      gateway.sendSignal("CONT");
    }

    String response = readResponse(listing);
    assertThat(response)
        .startsWith("HTTP/1.1 200")
        .contains(response.contains("\"source\"") ? "\"length\":1," : "\"length\":4,");
  }

  private static Socket startBlockedRead(String target) throws Exception {
    for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.STORAGE)) {
      node.kill();
    }
    Socket socket = sendRawRequest("GET /webhdfs/v1" + target, "Host: localhost");
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(3))
        .until(() -> gateway.countTransfers("request") == 1);
    return socket;
  }
}
