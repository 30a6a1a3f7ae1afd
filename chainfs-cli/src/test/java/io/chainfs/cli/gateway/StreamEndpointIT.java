package io.chainfs.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.StreamClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.StagedFile;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamEndpointIT extends GatewayTestBase {
  private static final String WRITER_ID = "5a0c7c2e-41d3-4b0e-9a53-0f6f3c1d8e27";

  @Test
  void resumesAfterGatewayCrashWithoutDuplicates() throws Exception {
    String target = "/resumed?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient writer = connectStream(target)) {
      writer.awaitAck(0);
      writer.sendRecord("one,");
      writer.sendRecord("two,");
      writer.awaitAck(8);
      gateway.kill();
    }
    gateway.start();
    assertThat(readText("/resumed")).isEqualTo("one,two,");
    try (StreamClient writer = connectStream("/resumed?op=APPEND")) {
      writer.expectError("LEASE_HELD");
    }
    try (StreamClient writer = connectStream(target + "&offset=4")) {
      writer.awaitAck(4);
      writer.sendRecord("tw");
      writer.awaitAck(6);
      writer.sendRecord("o,three");
      writer.awaitAck(13);
      writer.sendText("close");
      assertThat(writer.receiveMessage().toString())
          .isEqualTo("{\"durable_length\":13,\"closed\":true}");
    }
    assertThat(client.getStatus("/resumed").open()).isFalse();
    assertThat(readText("/resumed")).isEqualTo("one,two,three");
  }

  /** The offset of a writer of 0.2.0 is also valid in the file that has replaced its own. */
  @ParameterizedTest
  @ValueSource(strings = {"offset=4&recover=true", "offset=4"})
  void refusesResumeWithoutWriterId(String parameters) throws Exception {
    String path = "/anonymous-" + parameters.length();
    try (StreamClient writer = connectStream(path + "?op=APPEND")) {
      writer.sendRecord("one,");
      writer.awaitAck(4);
    }
    client.delete(path);
    try (StreamClient successor = connectStream(path + "?op=APPEND")) {
      successor.sendRecord("two,");
      successor.awaitAck(4);
      expectRefusal(path + "?op=APPEND&" + parameters, "INVALID_ARGUMENT");
      successor.sendRecord("three");
      successor.awaitAck(9);
    }
    await().atMost(TIMEOUT).until(() -> !client.getStatus(path).open());
    expectRefusal(path + "?op=APPEND&" + parameters, "INVALID_ARGUMENT");
    assertThat(readText(path)).isEqualTo("two,three");
  }

  @Test
  void refusedResumeFencesNobody() throws Exception {
    String path = "/fenced";
    String target = path + "?op=APPEND&writer=" + WRITER_ID;
    String resume = target + "&recover=true&offset=";
    try (StreamClient writer = connectStream(target)) {
      writer.sendRecord("one,");
      writer.awaitAck(4);
      expectRefusal(resume + 99, "INVALID_ARGUMENT");
      writer.sendRecord("two,");
      writer.awaitAck(8);
      gateway.kill();
    }
    client.recoverLease(path);
    gateway.start();
    expectRefusal(resume + 8, "LEASE_LOST");

    try (StreamClient successor = connectStream(path + "?op=APPEND")) {
      successor.sendRecord("three,");
      successor.awaitAck(14);
      expectRefusal(resume + 8, "LEASE_LOST");
      successor.sendRecord("four");
      successor.awaitAck(18);
    }
    assertThat(readText(path)).isEqualTo("one,two,three,four");
  }

  @Test
  void refusedResumeKeepsModificationTime() throws Exception {
    String target = "/unmodified?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient writer = connectStream(target)) {
      writer.sendRecord("one,");
      writer.awaitAck(4);
    }
    await().atMost(TIMEOUT).until(() -> client.getStatus("/unmodified").suspended());
    Instant expectedTime = Instant.ofEpochSecond(1);
    client.setTimes("/unmodified", expectedTime, null);

    expectRefusal(target + "&offset=5", "INVALID_ARGUMENT");

    assertThat(client.getStatus("/unmodified").modificationTime()).isEqualTo(expectedTime);
  }

  @Test
  void writerIdResumesBeforeFirstAckButNotInAnotherFile() throws Exception {
    writeText("/rotated", "head,");
    String target = "/rotated?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient first = connectStream(target)) {
      first.awaitAck(5);
      try (StreamClient second = connectStream(target + "&offset=5")) {
        second.awaitAck(5);
        first.sendRecord("stale");
        first.expectError("LEASE_LOST");
      }
    }
    client.rename("/rotated", "/rotated.1");
    expectRefusal(target + "&offset=5", "FILE_NOT_FOUND");
    writeText("/rotated", "head,");
    expectRefusal(target + "&offset=5", "LEASE_LOST");
    try (StagedFile replacement =
        client.createStaged("/rotated", CreateOptions.DEFAULT.withOverwrite(true))) {
      replacement.getOutput().write(new byte[5]);
      replacement.publish();
    }
    expectRefusal(target + "&offset=5", "LEASE_LOST");
    assertThat(readText("/rotated.1")).isEqualTo("head,");
  }

  @Test
  void refusesGapsAndDifferentBytes() throws Exception {
    String target = "/conflict?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient writer = connectStream(target)) {
      writer.sendRecord("other");
      writer.awaitAck(5);
    }
    try (StreamClient writer = connectStream(target + "&offset=6")) {
      writer.expectError("INVALID_ARGUMENT");
    }
    try (StreamClient writer = connectStream(target + "&offset=0")) {
      writer.awaitAck(0);
      writer.sendRecord("otter, and more");
      writer.expectError("INVALID_ARGUMENT");
    }
    try (StreamClient writer = connectStream("/absent?op=APPEND&offset=1&writer=" + WRITER_ID)) {
      writer.expectError("FILE_NOT_FOUND");
    }
    await().atMost(TIMEOUT).until(() -> client.getStatus("/conflict").suspended());
    assertThat(readText("/conflict")).isEqualTo("other");
  }

  @Test
  void followsAcrossNodeFailureAndTakeover() throws Exception {
    writeText("/followed", "a,");
    long fileId = client.getStatus("/followed").fileId();
    try (StreamClient follower = connectStream("/followed?op=FOLLOW&offset=1&fileid=" + fileId);
        StreamClient first = connectStream("/followed?op=APPEND")) {
      first.sendRecord("b,");
      first.awaitAck(4);
      CLUSTER
          .getNodeByAddress(client.getBlockLocations("/followed").get(1).addresses().get(0))
          .kill();
      first.sendRecord("c,");
      first.awaitAck(6);
      try (StreamClient second = connectStream("/followed?op=APPEND&recover=true")) {
        second.awaitAck(6);
        first.sendRecord("fenced");
        first.expectError("LEASE_LOST");
        second.sendRecord("d");
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> assertThat(follower.getReceivedText()).isEqualTo(",b,c,d"));
      }
    }
  }

  @Test
  void tellsFollowersOfCloseAndRotation() throws Exception {
    try (StreamClient writer = connectStream("/rotating?op=APPEND")) {
      writer.awaitAck(0);
      long fileId = client.getStatus("/rotating").fileId();
      try (StreamClient plain = connectStream("/rotating?op=FOLLOW");
          StreamClient informed = connectStream("/rotating?op=FOLLOW&events=true")) {
        assertThat(informed.receiveMessage().get("file_id").asLong()).isEqualTo(fileId);
        writer.sendRecord("old");
        writer.sendText("close");
        assertThat(informed.receiveMessage().toString())
            .isEqualTo("{\"length\":3,\"closed\":true}");
        await().atMost(TIMEOUT).until(() -> plain.getReceivedText().equals("old"));
        client.rename("/rotating", "/rotating.1");
        writeText("/rotating", "new content");
        for (StreamClient follower : List.of(plain, informed)) {
          follower.expectError("FILE_NOT_FOUND");
          assertThat(follower.getReceivedText()).isEqualTo("old");
        }
      }
      expectRefusal("/rotating?op=FOLLOW&offset=3&fileid=" + fileId, "FILE_NOT_FOUND");
    }
  }

  @Test
  void acknowledgesLastOfManyPipelinedMessages() throws Exception {
    try (StreamClient writer = connectStream("/pipelined?op=APPEND")) {
      for (int count = 0; count < 20_000; count++) {
        writer.sendRecord("x");
      }
      writer.awaitAck(20_000);
    }
  }

  @Test
  void appendsMessageLargerThanGatewayHeap() throws Exception {
    byte[] content = new byte[110 << 20];
    new Random(2).nextBytes(content);
    try (StreamClient writer = connectStream("/large?op=APPEND")) {
      writer.sendBytes(content);
      writer.awaitAck(content.length);
    }
    try (InputStream input = client.open("/large")) {
      assertThat(Arrays.mismatch(input.readNBytes(content.length), content)).isEqualTo(-1);
    }
  }

  @Test
  void terminationClosesOpenFiles() throws Exception {
    try (StreamClient writer = connectStream("/terminated?op=APPEND")) {
      writer.sendRecord("record");
      writer.awaitAck(6);
      gateway.terminateAsync().join();
    }
    gateway.start();
    assertThat(client.getStatus("/terminated").open()).isFalse();
  }

  @Test
  void resumeAfterTruncateHasLostItsLease() throws Exception {
    String target = "/edited?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient writer = connectStream(target)) {
      writer.sendRecord("record");
      writer.awaitAck(6);
    }
    await().atMost(TIMEOUT).until(() -> client.getStatus("/edited").suspended());
    client.truncate("/edited", 2);

    expectRefusal(target + "&offset=6", "LEASE_LOST");
  }

  @Test
  void followerOfRemovedFileGetsNoRotationSignal() throws Exception {
    writeText("/archive", "");
    writeText("/archived", "first");
    try (StreamClient follower = connectStream("/archived?op=FOLLOW")) {
      await().atMost(TIMEOUT).until(() -> follower.getReceivedText().equals("first"));
      gateway.sendSignal("STOP");
      try (OutputStream output = client.append("/archived")) {
        output.write(1);
      }
      client.concat("/archive", List.of("/archived"));
      gateway.sendSignal("CONT");

      follower.expectError("FILE_TRUNCATED");
    }
  }

  @Test
  void reconnectingFollowerGetsRestOfRotatedFile() throws Exception {
    writeText("/missed", "first,last");
    long fileId = client.getStatus("/missed").fileId();
    client.rename("/missed", "/missed.1");

    try (StreamClient follower = connectStream("/missed?op=FOLLOW&offset=6&fileid=" + fileId)) {
      follower.expectError("FILE_NOT_FOUND");
      assertThat(follower.getReceivedText()).isEqualTo("last");
    }
    client.delete("/missed.1");
    expectRefusal("/missed?op=FOLLOW&offset=6&fileid=" + fileId, "FILE_TRUNCATED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOLLOW&offset=1&file_id=2", "APPEND&writer_id=1"})
  void misspelledParameterIsRefused(String query) throws Exception {
    assertThat(readResponse(sendRawRequest("GET /stream/v1/file?op=" + query, "Host: localhost")))
        .contains(" 400 ", "is unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "APPEND&writer=null",
        "APPEND&offset=null",
        "FOLLOW&offset=null",
        "FOLLOW&fileid=null",
        "FOLLOW&truncationcount=null"
      })
  void nullParameterIsRefused(String query) throws Exception {
    assertThat(readResponse(sendRawRequest("GET /stream/v1/file?op=" + query, "Host: localhost")))
        .contains(" 400 ", "=null: expected");
  }

  /** A client may use one template for its first connection and for the later ones. */
  @Test
  void emptyParameterCountsAsAbsent() throws Exception {
    try (StreamClient writer = connectStream("/template?op=APPEND&offset=")) {
      writer.awaitAck(0);
      try (StreamClient follower = connectStream("/template?op=FOLLOW&events=true&fileid=")) {
        assertThat(follower.receiveMessage().has("file_id")).isTrue();
      }
    }
  }

  @Test
  void reconnectingFollowerNoticesTruncate() throws Exception {
    writeText("/rewritten", "first,last");
    String target = "/rewritten?op=FOLLOW&events=true";
    try (StreamClient follower = connectStream(target)) {
      target += "&truncationcount=" + follower.receiveMessage().path("truncation_count").asLong();
    }
    client.truncate("/rewritten", 2);

    expectRefusal(target, "FILE_TRUNCATED");
  }

  @Test
  void offsetNeedsTheVersionOfItsFile() throws Exception {
    writeText("/ambiguous", "first,last");
    assertThat(
            readResponse(
                sendRawRequest("GET /stream/v1/ambiguous?op=FOLLOW&offset=1", "Host: localhost")))
        .contains(" 400 ", "'fileid'");
    client.truncate("/ambiguous", 2);

    long fileId = client.getStatus("/ambiguous").fileId();
    expectRefusal("/ambiguous?op=FOLLOW&offset=1&fileid=" + fileId, "FILE_TRUNCATED");
  }

  @Test
  void disconnectedWriterLeavesItsFileIncomplete() throws Exception {
    String target = "/suspended?op=APPEND&writer=" + WRITER_ID;
    try (StreamClient writer = connectStream(target)) {
      writer.sendRecord("one,");
      writer.awaitAck(4);
    }
    await().atMost(TIMEOUT).until(() -> client.getStatus("/suspended").suspended());
    assertThat(sendRequest("GET", "/suspended?op=GETFILESTATUS", "").body())
        .contains("\"open\":true");
    assertThat(sendRequest("PUT", "/suspended?op=CREATE&overwrite=true&data=true", "").body())
        .contains("LEASE_HELD");

    try (StreamClient follower = connectStream("/suspended?op=FOLLOW&events=true")) {
      assertThat(follower.receiveMessage().has("file_id")).isTrue();
      await().atMost(TIMEOUT).until(() -> follower.getReceivedText().equals("one,"));
      try (StreamClient writer = connectStream(target + "&offset=4")) {
        writer.sendRecord("two");
        writer.sendText("close");
        assertThat(follower.receiveMessage().toString())
            .isEqualTo("{\"length\":7,\"closed\":true}");
      }
    }
  }

  private static void expectRefusal(String target, String expectedCode) throws Exception {
    try (StreamClient writer = connectStream(target)) {
      writer.expectError(expectedCode);
    }
  }
}
