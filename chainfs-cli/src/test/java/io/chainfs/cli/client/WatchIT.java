package io.chainfs.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import io.chainfs.client.WatchEvent;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WatchIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 3, Map.of());

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CommandRunner commands =
      new CommandRunner(Map.of("CHAINFS_URI", CLUSTER.getUri().toString()));
  private final DirectoryPosition position = new DirectoryPosition();
  private final Map<Long, String> contents = new HashMap<>();
  private final Map<Long, LogUpdate> lastUpdates = new HashMap<>();
  private ChainFsClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void cursorOfAListingSurvivesARestartOfAllMembers() throws IOException {
    writeFile("/listed/a", "a");
    String cursor = client.listDirectory("/listed", "", 0).watchCursor();
    client.rename("/listed/a", "/listed/b");
    try (ChainFsWatch watch = client.watch("/listed", cursor)) {
      for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.METADATA)) {
        node.kill();
      }
      CLUSTER.getCluster().start();
      client.delete("/listed/b");
      assertThat(watch.poll(TIMEOUT))
          .extracting(WatchEvent::type)
          .containsExactly(WatchEvent.Type.RENAME, WatchEvent.Type.DELETE);
      assertThat(watch.poll(Duration.ZERO)).isEmpty();
    }
  }

  @Test
  void canceledPollConsumesNothingAndCloseEndsAPoll() throws IOException {
    assertThatThrownBy(() -> client.watch("/canceled")).isInstanceOf(PathNotFoundException.class);
    client.createDirectories("/canceled");
    ChainFsWatch watch = client.watch("/canceled");
    watch.pollAsync(TIMEOUT).cancel(false);
    client.createDirectories("/canceled/a");
    assertThat(watch.poll(TIMEOUT)).extracting(WatchEvent::path).containsExactly("/canceled/a");
    CompletableFuture<List<WatchEvent>> poll = watch.pollAsync(TIMEOUT);
    watch.close();
    assertThatThrownBy(poll::join).hasMessageContaining("the watch is closed");
  }

  @Test
  void commandPrintsJsonLinesFromACursor() throws IOException {
    String cursor = client.getWatchCursor();
    long fileId = writeFile("/command/a", "abc");
    try (CommandRunner.Execution watch =
        commands.startCommand("watch", "--json", "--cursor", cursor, "/command")) {
      client.rename("/command/a", "/command/b\nc");
      await().atMost(TIMEOUT).until(() -> watch.readOutput().lines().count() == 4);
      JsonNode event = CommandRunner.parseJson(watch.readOutput().lines().toList().get(3));
      assertThat(event.get("type").asText()).isEqualTo("rename");
      assertThat(event.get("path").asText()).isEqualTo("/command/a");
      assertThat(event.get("destination").asText()).isEqualTo("/command/b\nc");
      assertThat(event.get("file_id").asLong()).isEqualTo(fileId);
      assertThat(event.get("cursor").asText()).isEqualTo(client.getWatchCursor());
    }
    assertThat(commands.expectError(1, "watch", "--cursor", "x", "/")).contains("malformed");
    assertThat(commands.expectError(1, "watch", "--cursor", "0".repeat(32), "/"))
        .contains("restore");
  }

  @Test
  void benchmarkVerifiesEventsAndRecords() throws IOException {
    JsonNode report =
        commands.expectJson(
            "bench",
            "watch",
            "--watchers=3",
            "--logs=5",
            "--mutation-rate=150",
            "--flush-rate=100",
            "--warmup=0s",
            "--duration=1s");
    assertThat(report.at("/events/0/delivery_latency_ms/max").asDouble()).isPositive();
    assertThat(report.at("/follower/delivery_lag_ms/max").isNumber()).isTrue();
  }

  @Test
  void tailFollowsRotationsInOrder() throws IOException {
    try (CommandRunner.Execution tail = commands.startCommand("tail", "-F", "/tail/log")) {
      await().atMost(TIMEOUT).until(() -> Files.readString(tail.errorFile()).contains("waiting"));
      try (ChainFsOutputStream log = client.create("/tail/log")) {
        flushText(log, "1");
        client.rename("/tail/log", "/tail/log.0");
        writeFile("/tail/log", "");
        await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("1"));
        flushText(log, "2");
      }
      for (int index = 3; index < 8; index++) {
        client.rename("/tail/log", "/tail/log." + index);
        writeFile("/tail/log", Integer.toString(index));
      }
      await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("1234567"));
      client.truncate("/tail/log", 0);
      try (ChainFsOutputStream log = client.append("/tail/log")) {
        flushText(log, "89");
        await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("123456789"));
      }
    }
  }

  @Test
  void tailStaysWithARotatedLogWhoseWriterMayResume() throws IOException {
    UUID writerId = UUID.randomUUID();
    ChainFsOutputStream log = client.openResumable("/suspended/log", writerId);
    flushText(log, "1");
    log.suspendAsync().join();
    try (CommandRunner.Execution tail = commands.startCommand("tail", "-F", "/suspended/log")) {
      await().atMost(TIMEOUT).until(() -> tail.readOutput().equals("1"));
      client.rename("/suspended/log", "/suspended/log.1");
      writeFile("/suspended/log", "");
      await()
          .during(Duration.ofSeconds(1))
          .until(() -> !Files.readString(tail.errorFile()).contains("following"));
      try (ChainFsOutputStream resumed = client.resume("/suspended/log.1", writerId, 1)) {
        flushText(resumed, "2");
      }
      await().atMost(TIMEOUT).until(() -> Files.readString(tail.errorFile()).contains("following"));
      assertThat(tail.readOutput()).isEqualTo("12");
    }
  }

  @Test
  void followerDeliversNewRotatedReopenedAndTruncatedLogs() throws IOException {
    long closedId = writeFile("/tree/old/closed", "a");
    try (DirectoryFollower follower = client.followDirectory("//tree/", position);
        ChainFsOutputStream log = client.create("/tree/log")) {
      long logId = client.getStatus("/tree/log").fileId();
      flushText(log, "1");
      pollUntil(follower, () -> contents.equals(Map.of(closedId, "a", logId, "1")));

      client.rename("/tree/log", "/rotated");
      flushText(log, "2");
      log.close();
      pollUntil(follower, () -> !position.getFiles().containsKey(logId));
      assertThat(contents.get(logId)).isEqualTo("12");
      assertThat(lastUpdates.get(logId).error()).isEmpty();

      client.rename("/tree/old", "/tree/new");
      try (ChainFsOutputStream reopened = client.append("/tree/new/closed")) {
        flushText(reopened, "b");
        pollUntil(follower, () -> contents.get(closedId).equals("ab"));
      }
      assertThat(lastUpdates.get(closedId).path()).isEqualTo("/tree/new/closed");

      String largeText = "x".repeat(20 << 20);
      long movedId = writeFile("/outside/deep/file", largeText);
      client.rename("/outside", "/tree/moved");
      client.truncate("/tree/new/closed", 1);
      pollUntil(
          follower,
          () -> contents.get(closedId).equals("a") && largeText.equals(contents.get(movedId)));
      client.delete("/tree", /* recursive= */ true);
      pollUntil(follower, () -> position.getFiles().isEmpty());
    }
  }

  @Test
  void followerResumesFromItsPositions() throws IOException {
    long rotatedId = writeFile("/resumed/rotated", "1");
    long truncatedId = writeFile("/resumed/truncated", "a");
    try (DirectoryFollower follower = client.followDirectory("/resumed", position)) {
      pollUntil(follower, () -> contents.size() == 2);
    }
    client.truncate("/resumed/truncated", 0);
    for (String path : List.of("/resumed/rotated", "/resumed/truncated")) {
      try (ChainFsOutputStream log = client.append(path)) {
        flushText(log, "23");
      }
    }
    client.rename("/resumed/rotated", "/archived");
    try (DirectoryFollower follower = client.followDirectory("/resumed", position)) {
      Map<Long, String> expected = Map.of(rotatedId, "123", truncatedId, "23");
      pollUntil(follower, () -> contents.equals(expected) && position.getFiles().size() == 1);
      client.close();
      assertThatThrownBy(() -> pollUntil(follower, () -> false))
          .hasMessageContaining("the client is closed");
    }
  }

  private void pollUntil(DirectoryFollower follower, BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      List<LogUpdate> updates = follower.poll(TIMEOUT);
      assertThat(updates).as("updates after %s", lastUpdates).isNotEmpty();
      updates.forEach(this::applyUpdate);
    }
  }

  private void applyUpdate(LogUpdate update) {
    long fileId = update.fileId();
    lastUpdates.put(fileId, update);
    position.applyUpdate(update);
    switch (update.type()) {
      case DATA -> {
        assertThat(update.offset()).isEqualTo(contents.getOrDefault(fileId, "").length());
        contents.merge(fileId, UTF_8.decode(update.data()).toString(), String::concat);
      }
      case TRUNCATE -> contents.put(fileId, "");
      case OPEN, CLOSE, REMOVE, TRASH, ERROR, GAP, CURSOR -> {}
    }
  }

  private long writeFile(String path, String text) throws IOException {
    try (ChainFsOutputStream output = client.create(path)) {
      output.write(text.getBytes(UTF_8));
    }
    return client.getStatus(path).fileId();
  }

  private static void flushText(ChainFsOutputStream output, String text) throws IOException {
    output.write(text.getBytes(UTF_8));
    output.flush();
  }
}
