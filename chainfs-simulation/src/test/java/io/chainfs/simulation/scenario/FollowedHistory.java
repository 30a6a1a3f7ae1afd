package io.chainfs.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.AsyncClient;
import io.chainfs.client.DirectoryFollower;
import io.chainfs.client.DirectoryPosition;
import io.chainfs.client.LogUpdate;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.WatchRequest;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Random changes of a few files inside and outside {@code /tree}, beside a consumer that falls
 * behind and restarts after any update. Each entry gets a new name whenever it moves.
 */
final class FollowedHistory extends Scenario {
  private static final int STEP_COUNT = 60;
  private static final int MAX_FILE_COUNT = 4;
  private static final String TRASH_PREFIX = "/trash";

  private final Random random;
  private final AsyncClient client = cluster.getDefaultClient().getClient();
  private final AsyncClient consumer = cluster.startClient("consumer").getClient();
  private final FollowerModel model = new FollowerModel();

  /** A file in the trash has {@link #TRASH_PREFIX} before its former path. */
  private final Map<Long, String> paths = new TreeMap<>();

  private final Map<Long, FileWriter> writers = new TreeMap<>();
  private final List<String> trashedPaths = new ArrayList<>();
  private final DirectoryPosition position;
  private DirectoryFollower follower;
  private int nameCount = 100;

  FollowedHistory(long seed) {
    super(new ClusterOptions(), seed);
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    simulation.await(client.createDirectories("/tree", 0755));
    simulation.await(client.createDirectories("/outside", 0755));
    createFile();
    position =
        DirectoryPosition.startAtCursor(
            simulation.await(client.pollEvents(WatchRequest.getDefaultInstance())).getCursor());
  }

  void runHistory() {
    int meanPauseSteps = random.nextInt(2, 10);
    for (int step = 0; step < STEP_COUNT; step++) {
      changeTree();
      if (random.nextInt(meanPauseSteps) == 0) {
        if (random.nextBoolean()) {
          followUntilStopped();
        } else {
          followToEnd();
          if (random.nextBoolean()) {
            stopFollower();
          }
        }
      }
    }
    List.copyOf(writers.keySet()).forEach(this::closeFile);
    followToEnd();
    model.checkCompleteness();
  }

  private void changeTree() {
    List<Long> fileIds =
        paths.keySet().stream().filter(id -> !paths.get(id).startsWith(TRASH_PREFIX)).toList();
    if (fileIds.isEmpty() || (fileIds.size() < MAX_FILE_COUNT && random.nextInt(8) == 0)) {
      createFile();
      return;
    }
    long fileId = fileIds.get(random.nextInt(fileIds.size()));
    String path = paths.get(fileId);
    String parent = path.substring(0, path.lastIndexOf('/'));
    boolean directory = parent.lastIndexOf('/') > 0 && random.nextBoolean();
    String entryPath = directory ? parent : path;
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> closeFile(fileId);
      case 3, 4, 5, 6, 7 -> renameEntry(entryPath, directory);
      case 8 -> truncateFile(fileId);
      case 9 -> deleteEntry(entryPath, directory);
      case 10 -> restoreOrPurgeEntry();
      case 11 -> concatFiles(fileId, fileIds.get(random.nextInt(fileIds.size())));
      default -> {
        appendRecord(fileId);
        if (random.nextBoolean()) {
          closeFile(fileId);
        }
      }
    }
  }

  private String createPath(boolean directory) {
    String root = random.nextInt(5) < 3 ? "/tree/" : "/outside/";
    return root + (directory || random.nextInt(4) == 0 ? "" : nameCount++ + "/") + nameCount++;
  }

  private void createFile() {
    String path = createPath(false);
    ClientHost.OpenedWriter opened = simulation.await(cluster.getDefaultClient().create(path, 0));
    long fileId = opened.lease().getHandle().getFileId();
    model.recordStep("create %s fileId=%d".formatted(path, fileId));
    paths.put(fileId, path);
    writers.put(fileId, opened.writer());
    model.setLocation(fileId, path.startsWith("/tree/"), false);
    appendRecord(fileId);
  }

  private void appendRecord(long fileId) {
    String text = nameCount++ + ";";
    model.recordStep("append %s fileId=%d".formatted(text, fileId));
    FileWriter writer =
        writers.computeIfAbsent(
            fileId,
            id -> simulation.await(cluster.getDefaultClient().append(paths.get(id))).writer());
    simulation.await(ClientHost.writeAll(writer, ByteBuffer.wrap(text.getBytes(UTF_8))));
    simulation.await(writer.flush());
    model.appendText(fileId, text);
  }

  private void closeFile(long fileId) {
    FileWriter writer = writers.remove(fileId);
    if (writer != null) {
      model.recordStep("close fileId=" + fileId);
      simulation.await(writer.close());
    }
  }

  private void truncateFile(long fileId) {
    closeFile(fileId);
    int oldLength = model.getContent(fileId).length();
    if (oldLength > 0) {
      int length = random.nextBoolean() ? 0 : random.nextInt(oldLength);
      model.recordStep("truncate length=%d fileId=%d".formatted(length, fileId));
      simulation.await(client.truncate(paths.get(fileId), length));
      model.truncateFile(fileId, length);
    }
  }

  private void concatFiles(long targetId, long sourceId) {
    if (targetId != sourceId) {
      closeFile(targetId);
      closeFile(sourceId);
      model.recordStep("concat fileId=%d fileId=%d".formatted(targetId, sourceId));
      simulation.await(client.concat(paths.get(targetId), List.of(paths.remove(sourceId))));
      model.appendText(targetId, model.getContent(sourceId));
      model.setLocation(sourceId, false, false);
    }
  }

  private void renameEntry(String path, boolean directory) {
    String newPath = createPath(directory);
    model.recordStep("rename %s %s".formatted(path, newPath));
    simulation.await(
        client.createDirectories(newPath.substring(0, newPath.lastIndexOf('/')), 0755));
    simulation.await(client.rename(path, newPath, /* overwrite= */ false));
    recordMove(path, newPath, directory);
  }

  /** A deletion fences the writers, so the history drops them without a close. */
  private void deleteEntry(String path, boolean directory) {
    boolean permanent = random.nextInt(3) == 0;
    List<Long> fileIds = listFilesBelow(path);
    if (!permanent) {
      fileIds.forEach(this::closeFile);
    }
    model.recordStep((permanent ? "delete " : "trash ") + path);
    simulation.await(permanent ? client.delete(path, true) : client.moveToTrash(path, true));
    recordMove(path, TRASH_PREFIX + path, directory);
    if (permanent) {
      fileIds.forEach(paths::remove);
      fileIds.forEach(writers::remove);
    } else {
      trashedPaths.add(path);
    }
  }

  private void restoreOrPurgeEntry() {
    if (trashedPaths.isEmpty()) {
      return;
    }
    if (random.nextInt(4) == 0) {
      model.recordStep("purge");
      simulation.await(client.purgeTrash(TrashSelection.newBuilder().setPath("/").build()));
      listFilesBelow(TRASH_PREFIX).forEach(paths::remove);
      trashedPaths.clear();
      return;
    }
    String path = trashedPaths.remove(trashedPaths.size() - 1);
    boolean directory = !paths.containsValue(TRASH_PREFIX + path);
    String newPath = createPath(directory);
    model.recordStep("restore %s %s".formatted(path, newPath));
    simulation.await(client.restoreFromTrash(path, 0, newPath));
    recordMove(TRASH_PREFIX + path, newPath, directory);
  }

  private List<Long> listFilesBelow(String path) {
    return paths.keySet().stream()
        .filter(fileId -> (paths.get(fileId) + "/").startsWith(path + "/"))
        .toList();
  }

  private void recordMove(String path, String newPath, boolean directory) {
    for (long fileId : listFilesBelow(path)) {
      paths.put(fileId, newPath + paths.get(fileId).substring(path.length()));
      model.setLocation(fileId, newPath.startsWith("/tree/"), directory);
    }
  }

  /** The follower keeps running between the steps, unless this stops it within a batch. */
  private void followUntilStopped() {
    for (int pollCount = random.nextInt(8); pollCount > 0; pollCount--) {
      for (LogUpdate update : pollUpdates(Duration.ofMillis(random.nextInt(3)))) {
        applyUpdate(update);
        if (random.nextInt(8) == 0) {
          stopFollower();
          return;
        }
      }
    }
  }

  private void followToEnd() {
    List<LogUpdate> updates;
    do {
      updates = pollUpdates(Duration.ofSeconds(writers.isEmpty() ? 5 : 1));
      updates.forEach(this::applyUpdate);
    } while (!updates.isEmpty());
  }

  private void stopFollower() {
    model.recordStep("stop the follower");
    follower.close();
    follower = null;
  }

  private List<LogUpdate> pollUpdates(Duration timeout) {
    if (follower == null) {
      model.recordStep("start a follower");
      follower = consumer.followDirectory("/tree", position);
    }
    return simulation.await(follower.pollAsync(timeout));
  }

  private void applyUpdate(LogUpdate update) {
    position.applyUpdate(update);
    model.applyUpdate(update);
  }
}
