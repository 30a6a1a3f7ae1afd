package io.chainfs.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.metadata.kv.InMemoryKeyValueStore;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.AppendRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.StorageHost;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class DirectoryFollowerScenarioTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("follower.seed.count", 30));
  }

  /** Without deletions, no byte may be missing. With them, each missing byte needs a report. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyByteArrivesOnceAcrossRestartsAndFaults(long seed) {
    Tree tree = new Tree(seed);
    Random random = new Random(seed);
    boolean deletes = seed % 2 == 0;
    tree.followToEnd();
    for (int step = 0; step < 80; step++) {
      tree.changeTree(random, deletes);
      if (random.nextInt(12) == 0) {
        tree.injectFault(random);
      }
      if (random.nextInt(3) == 0) {
        tree.followForShortInterval(random);
      }
    }
    List.copyOf(tree.writers.keySet()).forEach(tree::closeFile);
    tree.followToEnd();

    assertThat(tree.gaps).isEmpty();
    assertThat(tree.deletedIds).containsAll(tree.incompleteIds);
    tree.written.forEach(
        (fileId, content) -> {
          String received = tree.received.getOrDefault(fileId, "");
          assertThat(tree.incompleteIds.contains(fileId) || content.equals(received))
              .as("fileId=%d has '%s', and '%s' arrived", fileId, content, received)
              .isTrue();
        });
    assertThat(tree.position.getFiles().keySet())
        .containsExactlyInAnyOrderElementsOf(tree.paths.keySet());
  }

  @Test
  void deletionOfADeliveredFileIsNoGap() {
    Tree tree = new Tree(1);
    long openId = tree.createFile("/tree/open");
    long rewrittenId = tree.createFile("/tree/rewritten");
    tree.closeFile(rewrittenId);
    tree.closeFile(tree.createFile("/tree/directory/closed"));
    tree.followToEnd();
    tree.stopFollower();
    tree.closeFile(openId);
    tree.truncateFile(rewrittenId);
    tree.appendRecord(rewrittenId);
    tree.closeFile(rewrittenId);
    tree.simulation.await(tree.client.delete("/tree", /* recursive= */ true));
    tree.followToEnd();
    assertThat(tree.incompleteIds).containsExactly(rewrittenId);
    assertThat(tree.position.getFiles()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"/tree/d/log,false", "/tree/d/log,true", "/tree/d,false", "/tree/d,true"})
  void restoreFromTheTrashContinuesAFileAndAPurgeRemovesIt(String path, boolean restarts) {
    Tree tree = new Tree(new ClusterOptions().set("trash.retention", "10m"), 1);
    long fileId = tree.createFile("/tree/d/log");
    tree.followToEnd();
    if (restarts) {
      tree.stopFollower();
      tree.appendRecord(fileId);
    }
    tree.closeFile(fileId);
    tree.simulation.await(tree.client.moveToTrash(path, /* recursive= */ true));
    tree.followToEnd();
    if (restarts) {
      tree.stopFollower();
      tree.followToEnd();
    }
    tree.simulation.await(tree.client.restoreFromTrash(path, 0, path));
    tree.appendRecord(fileId);
    tree.closeFile(fileId);
    tree.followToEnd();
    assertThat(tree.received).isEqualTo(tree.written);

    tree.simulation.await(tree.client.moveToTrash(path, /* recursive= */ true));
    tree.simulation.runFor(Duration.ofMinutes(22));
    tree.followToEnd();
    assertThat(tree.position.getFiles()).isEmpty();
    assertThat(tree.incompleteIds).isEmpty();
    assertThat(tree.gaps).isEmpty();
  }

  @Test
  void restartedFollowerDropsTheOldestOfTooManyTrashedFiles() {
    Tree tree = new Tree(1);
    long newestId = tree.createFile("/tree/newest/log");
    tree.closeFile(newestId);
    for (int batch = 0; batch < 100; batch++) {
      String prefix = "/tree/expired/" + batch + "-";
      IntStream.range(0, 100)
          .mapToObj(
              index ->
                  tree.client
                      .create(prefix + index, CreateOptions.DEFAULT)
                      .thenCompose(FileWriter::close))
          .toList()
          .forEach(tree.simulation::await);
    }
    tree.followToEnd();
    tree.simulation.await(tree.client.moveToTrash("/tree/expired", /* recursive= */ true));
    tree.followToEnd();
    tree.stopFollower();
    tree.simulation.await(tree.client.moveToTrash("/tree/newest/log", /* recursive= */ false));
    tree.followToEnd();

    assertThat(tree.position.getFiles().size()).isEqualTo(10_000);
    assertThat(tree.position.getFiles().containsKey(newestId)).isTrue();
  }

  @Test
  void unreadableFilesDoNotStopAHealthyLog() {
    Tree tree = new Tree(1);
    List<StorageHost> hosts = tree.cluster.getStorageHosts();
    hosts.subList(3, 6).forEach(StorageHost::crash);
    tree.simulation.runFor(Duration.ofSeconds(20));
    for (int index = 0; index < 12; index++) {
      FileWriter writer =
          tree.simulation.await(tree.client.create("/tree/" + index, CreateOptions.DEFAULT));
      tree.simulation.await(ClientHost.writeAll(writer, ByteBuffer.allocate(1 << 20)));
      tree.simulation.await(writer.close());
    }
    hosts.subList(0, 3).forEach(StorageHost::crash);
    hosts.subList(3, 6).forEach(StorageHost::start);
    tree.simulation.runFor(Duration.ofSeconds(20));
    long fileId = tree.createFile("/tree/log");

    for (int record = 0; record < 3; record++) {
      tree.appendRecord(fileId);
      long deadlineNanos = tree.simulation.nanoTime() + Duration.ofSeconds(5).toNanos();
      while (tree.simulation.nanoTime() < deadlineNanos) {
        tree.pollUpdates(Duration.ofSeconds(1)).forEach(tree::applyUpdate);
      }
      assertThat(tree.received).isEqualTo(tree.written);
    }
  }

  @Test
  void suspendedFileIsFollowedWhileItsWriterMayResume() {
    Tree tree = new Tree(new ClusterOptions().set("lease.timeout", "120s"), 1);
    FileWriter writer =
        tree.simulation.await(
            tree.client
                .mutate(
                    NamespaceMethods.CREATE,
                    call ->
                        CreateRequest.newBuilder()
                            .setCall(call)
                            .setPath("/tree/log")
                            .setWriterId("writer")
                            .build())
                .thenCompose(tree.client.getWriteSession()::openWriter));
    writer.markSuspending();
    tree.simulation.await(writer.close());
    tree.renamePath("/tree/log", "/rotated");
    tree.followToEnd();
    assertThat(tree.position.getFiles()).hasSize(1);

    tree.simulation.runFor(Duration.ofSeconds(200));
    tree.followToEnd();
    assertThat(tree.position.getFiles()).isEmpty();
    assertThat(tree.incompleteIds).isEmpty();
    AppendRequest.Builder resume =
        AppendRequest.newBuilder().setPath("/rotated").setWriterId("writer");
    assertThatThrownBy(
            () ->
                tree.simulation.await(
                    tree.client.mutate(
                        NamespaceMethods.RESUME, call -> resume.setCall(call).build())))
        .hasStackTraceContaining("absent for over lease.timeout");
  }

  @Test
  void directoryThatPassesThroughTheTreeIsAGap() {
    Tree tree = new Tree(1);
    tree.followToEnd();
    tree.stopFollower();
    tree.closeFile(tree.createFile("/batch/file"));
    tree.renamePath("/batch", "/tree/batch");
    tree.renamePath("/tree/batch", "/tree/renamed");
    tree.renamePath("/tree/renamed", "/archive");
    tree.followToEnd();
    assertThat(tree.gaps).singleElement().asString().contains("before its listing");
  }

  @Test
  void expiredCursorIsAGapAndKnownFilesContinue() {
    Tree tree = new Tree(new ClusterOptions().set("watch.retention", "20s"), 1);
    long fileId = tree.createFile("/tree/log");
    tree.closeFile(fileId);
    tree.followToEnd();
    tree.stopFollower();
    tree.appendRecord(fileId);
    tree.closeFile(fileId);
    tree.renamePath("/tree/log", "/rotated");
    tree.createFile("/tree/log");
    tree.simulation.runFor(Duration.ofMinutes(2));
    tree.followToEnd();
    assertThat(tree.gaps).singleElement().asString().contains("expired");
    assertThat(tree.received).isEqualTo(tree.written);
  }

  @Test
  void restoreIsAGapAndRestartsTheFiles() {
    Tree tree = new Tree(1);
    long fileId = tree.createFile("/tree/log");
    tree.closeFile(fileId);
    String restoredContent = tree.written.get(fileId);
    InMemoryKeyValueStore backup = tree.cluster.backUpMetadata();
    tree.appendRecord(fileId);
    tree.closeFile(fileId);
    long lostId = tree.createFile("/tree/lost");
    tree.closeFile(lostId);
    tree.followToEnd();
    tree.cluster.restoreMetadata(backup);
    long newId = tree.createFile("/tree/new");
    tree.followToEnd();
    assertThat(tree.gaps).singleElement().asString().contains("restore");
    assertThat(tree.received)
        .containsEntry(fileId, restoredContent)
        .containsEntry(newId, tree.written.get(newId));
    assertThat(tree.position.getFiles()).containsOnlyKeys(fileId, newId);
  }

  /** Writes below {@code /tree}, and follows it from another client. */
  private static final class Tree extends Scenario {
    final AsyncClient client = cluster.getDefaultClient().getClient();
    final Map<Long, String> paths = new HashMap<>();
    final Map<Long, ClientHost.OpenedWriter> writers = new HashMap<>();
    final Map<Long, String> written = new HashMap<>();
    final Map<Long, String> received = new HashMap<>();
    final Set<Long> deletedIds = new HashSet<>();
    final Set<Long> incompleteIds = new HashSet<>();
    final List<String> gaps = new ArrayList<>();
    final DirectoryPosition position;

    private final AsyncClient consumer = cluster.startClient("consumer").getClient();
    private DirectoryFollower follower;
    private int nameCount = 100;

    Tree(long seed) {
      this(new ClusterOptions(), seed);
    }

    Tree(ClusterOptions options, long seed) {
      super(options, seed);
      simulation.await(client.createDirectories("/tree", 0755));
      position =
          DirectoryPosition.startAtCursor(
              simulation.await(client.pollEvents(WatchRequest.getDefaultInstance())).getCursor());
    }

    void changeTree(Random random, boolean deletes) {
      int choice = random.nextInt(12);
      if (paths.isEmpty() || choice < 2) {
        createFile("/tree/d" + random.nextInt(3) + "/" + nameCount++);
        return;
      }
      long fileId = paths.keySet().stream().sorted().toList().get(random.nextInt(paths.size()));
      String path = paths.get(fileId);
      String parent = path.substring(0, path.lastIndexOf('/'));
      switch (choice) {
        case 2, 3 -> closeFile(fileId);
        case 4 -> renamePath(path, parent + "/" + nameCount++);
        case 5 -> renamePath(parent, "/tree/" + nameCount++);
        case 6 -> {
          renamePath(random.nextBoolean() ? path : parent, "/" + nameCount++);
          if (writers.containsKey(fileId)) {
            appendRecord(fileId);
          }
        }
        case 7 -> {
          closeFile(fileId);
          if (deletes) {
            simulation.await(client.delete(path, /* recursive= */ false));
            paths.remove(fileId);
            deletedIds.add(fileId);
          }
        }
        case 8 -> truncateFile(fileId);
        default -> appendRecord(fileId);
      }
    }

    void injectFault(Random random) {
      StorageHost host = cluster.getStorageHosts().get(random.nextInt(6));
      if (random.nextInt(4) == 0) {
        cluster.changeLeader();
      } else if (cluster.getStorageHosts().stream().allMatch(StorageHost::isReady)) {
        host.crash();
        simulation.schedule(Duration.ofMillis(random.nextInt(1, 3000)), host::start);
      }
    }

    long createFile(String path) {
      ClientHost.OpenedWriter opened = simulation.await(cluster.getDefaultClient().create(path, 0));
      long fileId = opened.lease().getHandle().getFileId();
      paths.put(fileId, path);
      writers.put(fileId, opened);
      appendRecord(fileId);
      return fileId;
    }

    void appendRecord(long fileId) {
      if (!writers.containsKey(fileId)) {
        writers.put(fileId, simulation.await(cluster.getDefaultClient().append(paths.get(fileId))));
      }
      String text = nameCount++ + " ";
      ClientHost.OpenedWriter opened = writers.get(fileId);
      ByteBuffer data = ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
      simulation.await(ClientHost.writeAll(opened.writer(), data));
      simulation.await(opened.writer().flush());
      written.merge(fileId, text, String::concat);
    }

    void closeFile(long fileId) {
      ClientHost.OpenedWriter opened = writers.remove(fileId);
      if (opened != null) {
        simulation.await(opened.writer().close());
      }
    }

    void truncateFile(long fileId) {
      closeFile(fileId);
      simulation.await(client.truncate(paths.get(fileId), 0));
      written.put(fileId, "");
    }

    void renamePath(String source, String destination) {
      simulation.await(client.rename(source, destination, /* overwrite= */ false));
      paths.replaceAll(
          (fileId, path) ->
              (path + "/").startsWith(source + "/")
                  ? destination + path.substring(source.length())
                  : path);
      paths.values().removeIf(path -> !path.startsWith("/tree/"));
    }

    /** May stop the follower after any update. */
    void followForShortInterval(Random random) {
      for (int pollCount = random.nextInt(12); pollCount > 0; pollCount--) {
        for (LogUpdate update : pollUpdates(Duration.ofMillis(20))) {
          applyUpdate(update);
          if (random.nextInt(15) == 0) {
            stopFollower();
            return;
          }
        }
      }
    }

    void followToEnd() {
      List<LogUpdate> updates;
      do {
        updates = pollUpdates(Duration.ofSeconds(30));
        updates.forEach(this::applyUpdate);
      } while (!updates.isEmpty());
    }

    void stopFollower() {
      follower.close();
      follower = null;
    }

    private List<LogUpdate> pollUpdates(Duration timeout) {
      if (follower == null) {
        follower = consumer.followDirectory("/tree", position);
      }
      return simulation.await(follower.pollAsync(timeout));
    }

    private void applyUpdate(LogUpdate update) {
      long fileId = update.fileId();
      position.applyUpdate(update);
      switch (update.type()) {
        case DATA -> {
          assertThat(update.offset()).isEqualTo(received.getOrDefault(fileId, "").length());
          received.merge(
              fileId, StandardCharsets.UTF_8.decode(update.data()).toString(), String::concat);
        }
        case TRUNCATE -> received.put(fileId, "");
        case REMOVE -> {
          if (!update.error().isEmpty()) {
            incompleteIds.add(fileId);
          }
        }
        case GAP -> gaps.add(update.error());
        case OPEN, CLOSE, TRASH, ERROR, CURSOR -> {}
      }
    }
  }
}
