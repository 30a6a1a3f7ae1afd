package io.chainfs.metadata.state.replay;

import static io.chainfs.metadata.state.replay.RandomWriters.formatHandle;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the calls of correct clients to a few paths, so that uploads, staged files, quotas, the
 * trash and snapshots meet. {@link CommandGenerator} covers invalid arguments instead.
 */
@SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
final class RandomWorkload {
  private record Upload(long uploadId, String path, Map<Integer, Long> partFileIds) {}

  private final Random random;
  private final CommandLog log;
  private final RandomWriters writers;
  private final List<Runnable> weightedSteps = new ArrayList<>();
  private final Map<Long, String> stagedPaths = new HashMap<>();
  private final List<Upload> uploads = new ArrayList<>();
  private final List<String> snapshotRoots = new ArrayList<>();
  private final boolean restricted;
  private long sequence;

  /** Each instance has its own weights, and omits about a quarter of the kinds of steps. */
  RandomWorkload(Random random, CommandLog log) {
    this.random = random;
    this.log = log;
    writers = new RandomWriters(random, log);
    restricted = random.nextInt(3) == 0;
    addSteps(4, () -> createFile("create", choosePath()));
    addSteps(4, () -> createFile("create_staged", choosePath()));
    addSteps(6, () -> runOnOpenFile(file -> writers.advanceWriter(file.getFileId(), false)));
    addSteps(2, () -> runOnOpenFile(file -> writers.advanceWriter(file.getFileId(), true)));
    addSteps(1, () -> applyCommand("reclaim {}"));
    for (Runnable step :
        List.<Runnable>of(
            () -> appendFile("append"),
            () -> appendFile("append_staged"),
            () -> runOnOpenFile(this::publishFile),
            this::changeUpload,
            this::changeUpload,
            () -> changeObject("DELETE_OBJECT", choosePath() + choose(List.of("", "", "/")), ""),
            () -> changeObject("PUT_DIRECTORY", choosePath() + "/", chooseCondition()),
            this::renameEntry,
            this::deleteEntry,
            this::editFile,
            this::setPolicy,
            this::changeSnapshots,
            this::expireEntries,
            () -> runOnOpenFile(this::disturbWriter))) {
      addSteps(random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(6), step);
    }
    for (int storageId = 1; storageId <= RandomWriters.NODE_COUNT; storageId++) {
      registerNode(storageId, /* journalLost= */ false);
    }
    applyCommand("set_attributes {path: '/' mode: 0777}");
  }

  void runStep() {
    choose(weightedSteps).run();
  }

  private void addSteps(int weight, Runnable step) {
    Stream.generate(() -> step).limit(weight).forEach(weightedSteps::add);
  }

  private CommandResult createFile(String operation, String path) {
    CommandResult opened =
        applyCall(
            "%s {request {path: '%s' create_parents: true block_size: %d mode: 0666 overwrite: %b"
                + " trash_replaced: %b writer_id: '%s'} storage_ids: %s inherit_parent_mode: true}",
            operation,
            path,
            choose(List.of(4096, 10_000)),
            random.nextInt(6) > 0,
            random.nextInt(5) == 0,
            choose(List.of("", "w")),
            writers.chooseChain());
    stagedPaths.put(opened.getWriter().getHandle().getFileId(), path);
    writers.writeContent(opened);
    return opened;
  }

  private void appendFile(String operation) {
    String path = choosePath();
    CommandResult opened =
        applyCall("%s {path: '%s' storage_ids: %s}", operation, path, writers.chooseChain());
    stagedPaths.put(opened.getWriter().getHandle().getFileId(), path);
    writers.writeContent(opened);
  }

  private void publishFile(OpenFile file) {
    writers.advanceWriter(file.getFileId(), /* close= */ true);
    String path = stagedPaths.getOrDefault(file.getFileId(), "/b/x");
    switch (random.nextInt(5)) {
      case 0 -> applyCall("discard {%s}", formatHandle(file));
      case 1, 2 -> applyCall("publish {%s path: '%s'}", formatHandle(file), path);
      default -> changeObject("PUT_OBJECT", path, formatHandle(file) + chooseCondition());
    }
  }

  private void changeUpload() {
    if (uploads.isEmpty() || random.nextInt(5) == 0) {
      String path = choosePath();
      CommandResult started = changeObject("START_UPLOAD", path, "");
      if (!started.hasError()) {
        uploads.add(new Upload(started.getObject().getFileId(), path, new TreeMap<>()));
      }
      return;
    }
    Upload upload = choose(uploads);
    String fields = "upload_id: " + upload.uploadId();
    if (random.nextInt(3) > 0) {
      int number = 1 + random.nextInt(3);
      CommandResult opened = createFile("create_staged", upload.path());
      fields += " part_number: %d handle {%s}".formatted(number, opened.getWriter().getHandle());
      CommandResult part = changeObject("PUT_PART", upload.path(), fields);
      if (!part.hasError()) {
        upload.partFileIds().put(number, part.getObject().getFileId());
      }
      return;
    }
    for (var part : upload.partFileIds().entrySet()) {
      if (random.nextInt(4) > 0) {
        fields += " parts {part_number: %d file_id: %d}".formatted(part.getKey(), part.getValue());
      }
    }
    String change = random.nextInt(5) == 0 ? "ABORT_UPLOAD" : "COMPLETE_UPLOAD";
    if (!changeObject(change, upload.path(), fields).hasError() || random.nextInt(4) == 0) {
      uploads.remove(upload);
    }
  }

  private CommandResult changeObject(String change, String path, String fields) {
    return applyCall(
        "change_object {change: %s name {bucket: '%s' key: '%s'} block_size: 4096"
            + " attributes {etag: 'e'} %s}",
        change, path.substring(0, 2), path.substring(3), fields);
  }

  private String chooseCondition() {
    return choose(
        List.of("", "", "", " expect_absent: true", " expected_etag: 'e'", " expected_etag: '*'"));
  }

  private void renameEntry() {
    applyCall(
        "rename {source: '%s' destination: '%s' overwrite: %b trash_replaced: %b}",
        chooseEntry(), chooseEntry(), random.nextBoolean(), random.nextInt(3) == 0);
  }

  private void deleteEntry() {
    String path = random.nextInt(4) == 0 ? chooseDirectory() : choosePath();
    switch (random.nextInt(6)) {
      case 0 -> applyCall("purge_trash {path: '%s'}", path);
      case 1, 2 ->
          applyCall(
              "restore_trash {path: '%s' destination: '%s'}",
              path, random.nextBoolean() ? path : choosePath());
      default ->
          applyCall(
              "delete {path: '%s' recursive: true use_trash: %b}", path, random.nextBoolean());
    }
  }

  private void editFile() {
    if (random.nextBoolean()) {
      applyCall("concat {target: '%s' sources: '%s'}", choosePath(), choosePath());
    } else {
      applyCall(
          "truncate {path: '%s' length: %d}",
          choosePath(), choose(List.of(0, 4096, random.nextInt(9000))));
    }
  }

  private void setPolicy() {
    String path = chooseDirectory();
    switch (random.nextInt(6)) {
      case 0 -> applyCall("create_directories {path: '%s'}", path);
      case 1 ->
          applyCommand(
              "set_attributes {path: '%s' mode: %d owner: '%s'}",
              chooseEntry(), choose(List.of(0777, 0777, 01777, 0755, 0700)), chooseUser());
      case 2 ->
          applyCommand(
              "set_retention {path: '%s' retention {max_age_millis: 10000 skip_trash: %b}}",
              path, random.nextBoolean());
      default ->
          applyCommand(
              "set_quota {path: '%s' quota {max_bytes: %d max_entries: %d}}",
              path, random.nextInt(20_000, 320_000), random.nextInt(5, 55));
    }
  }

  private void changeSnapshots() {
    String path = chooseDirectory();
    switch (random.nextInt(6)) {
      case 0 ->
          applyCommand(
              "set_snapshot_schedule {path: '%s' %s}",
              path, choose(List.of("", "schedule {interval_millis: 1000 keep_count: 1}")));
      case 1, 2 -> {
        if (!snapshotRoots.isEmpty()) {
          int index = random.nextInt(snapshotRoots.size());
          applyCommand("delete_snapshot {path: '%s' name: 's%d'}", snapshotRoots.get(index), index);
        }
      }
      default -> {
        String lengths =
            log.getState().getOpenFiles().values().stream()
                .flatMap(file -> file.getBlockIdsList().stream())
                .map(log.getState()::getBlock)
                .map(
                    block ->
                        " open_block_lengths {key: %d value: %d}"
                            .formatted(block.getBlockId(), block.getStamp() == 0 ? 0 : 1))
                .collect(Collectors.joining());
        String fields = choose(List.of("", "", "scheduled_time_millis: 5"));
        if (!applyCommand(
                "create_snapshot {path: '%s' name: 's%d' start_block_id: %d%s %s}",
                path,
                snapshotRoots.size(),
                log.getState().getSummary().getLastBlockId(),
                lengths,
                fields)
            .hasError()) {
          snapshotRoots.add(path);
        }
      }
    }
  }

  private void expireEntries() {
    long lastFileId = log.getState().getSummary().getLastFileId();
    applyCommand(
        choose(
            List.of(
                "expire_trash {retention_millis: 20000}",
                "expire_uploads: 30000",
                "expire_events {retention_millis: 5000 retention_bytes: 2000}",
                "expire_files {use_trash: true file_ids: [%d, %d]}")),
        lastFileId - random.nextInt(20),
        lastFileId - random.nextInt(20));
  }

  private void disturbWriter(OpenFile file) {
    long storageId = 1L + random.nextInt(RandomWriters.NODE_COUNT);
    BlockRecord block =
        file.getBlockIdsCount() == 0
            ? BlockRecord.getDefaultInstance()
            : log.getState().getBlock(file.getBlockIds(0));
    switch (random.nextInt(12)) {
      case 0 -> registerNode(storageId, random.nextInt(3) == 0);
      case 1 -> applyCommand("declare_lost {storage_id: %d}", storageId);
      case 2 ->
          applyCommand(
              "drop_pending_pipeline {block_id: %d pending_stamp: %d}",
              block.getBlockId(), block.getPendingStamp());
      case 3, 4 -> applyCall("start_recovery {path: '%s'}", choosePath());
      case 5, 6 ->
          applyCommand(
              "start_recovery {%s superseded_stamp: %d}",
              formatHandle(file), file.getRecoveryStamp());
      default ->
          applyCommand(
              "set_standby {block_id: %d stamp: %d previous_replica_id: %d storage_id: %d"
                  + " keep_standby: %b}",
              block.getBlockId(),
              block.getStamp(),
              block.getStandby().getReplicaId(),
              storageId,
              random.nextInt(4) == 0);
    }
  }

  private void registerNode(long storageId, boolean journalLost) {
    applyCommand(
        "register_node {storage_id: %d address: 'n%<d:1' host: 'h%<d' boot_id: %d shard_count: 1"
            + " journal_lost: %b}",
        storageId, ++sequence, journalLost);
  }

  private void runOnOpenFile(Consumer<OpenFile> step) {
    Collection<OpenFile> files = log.getState().getOpenFiles().values();
    if (!files.isEmpty()) {
      step.accept(choose(List.copyOf(files)));
    }
  }

  private String choosePath() {
    return (random.nextInt(8) == 0 ? "/c" : "/b")
        + Stream.generate(() -> choose(List.of("/x", "/y")))
            .limit(1 + random.nextInt(3))
            .collect(Collectors.joining());
  }

  private String chooseDirectory() {
    String path = choosePath();
    return random.nextInt(12) == 0 ? "/" : path.substring(0, path.lastIndexOf('/'));
  }

  private String chooseEntry() {
    return random.nextBoolean() ? choosePath() : chooseDirectory();
  }

  private String chooseUser() {
    return choose(List.of("alice", "alice", "alice", "bob"));
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** The call ID puts the result into the retry cache, and so into the digest. */
  private CommandResult applyCall(String format, Object... values) {
    Command.Builder command = CommandLog.parseCommand(format, values).toBuilder();
    command.getCallBuilder().setClientId("client").setSequence(++sequence);
    command.getCallBuilder().setLowestPendingSequence(sequence);
    command.getCallBuilder().setStartElapsedMillis(log.getState().getSummary().getElapsedMillis());
    command.getCallerBuilder().setUser(chooseUser()).addGroups("chainfs").setRestricted(restricted);
    return log.applyCommand(command.setLeaseTimeoutMillis(2000).build());
  }

  private CommandResult applyCommand(String format, Object... values) {
    return log.applyCommand(CommandLog.parseCommand(format, values));
  }
}
