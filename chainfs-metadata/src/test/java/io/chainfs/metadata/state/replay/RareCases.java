package io.chainfs.metadata.state.replay;

import static io.chainfs.metadata.state.replay.CommandLog.parseCommand;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scripts the refusals and branches that random commands do not reach. */
@SuppressWarnings("AnnotateFormatMethod") // The annotations are not on the class path.
final class RareCases {
  interface Log {
    CommandResult recordCommand(Command command);
  }

  private static final String ALICE = " caller {user: 'alice' restricted: true}";
  private static final String CHAIN = " storage_ids: [1, 2, 3]";

  private final Log log;
  private long sequence;

  RareCases(Log log) {
    this.log = log;
  }

  void recordCases() {
    for (int id = 1; id <= 4; id++) {
      applyCommand("register_node {storage_id: %d boot_id: 1 address: 'n%<d' host: 'n%<d'}", id);
    }
    recordPermissionRefusals();
    recordLimitRefusals();
    recordContinuations();
    recordDeclarations();
    recordAdoption();
    recordReclamationInSteps();
    recordSnapshotLimits();
    recordReplicaMove();
    recordDeferredDeletion();
  }

  private void recordSnapshotLimits() {
    applyCommand("create_directories {path: '/scheduled/.snapshot'}");
    applyCommand("create_snapshot {path: '/scheduled' name: 'refused'}");
    applyCommand("delete {path: '/scheduled/.snapshot'}");
    applyCommand(
        "set_snapshot_schedule {path: '/scheduled' schedule {interval_millis: 1000 keep_count: 1}}");
    for (int index : List.of(1, 2, 3, 3)) {
      applyCommand(
          "create_snapshot {path: '/scheduled' name: 's%d' scheduled_time_millis: %<d}", index);
    }
    applyCommand("create_snapshot {path: '/limited' name: 'other'}");
    applyCommand("rename {source: '/limited' destination: '/scheduled/nested'}");
    applyCommand("reclaim {}");
  }

  private void recordReplicaMove() {
    OpenWriterResponse writer = createFile("/moved");
    closeFile(writer, 1);
    long blockId = writer.getPipeline().getBlockId();
    List<Long> ids =
        writer.getPipeline().getMembersList().stream().map(ReplicaLocation::getReplicaId).toList();
    String update = "update_replication {updates {block_id: %d retained_replica_ids: %s %s}}";
    applyCommand(update, blockId, ids.subList(1, 3), "target_storage_ids: 4");
    long copyId = ids.get(2) + 1;
    applyCommand(
        update,
        blockId,
        List.of(ids.get(1), ids.get(2), copyId),
        "completed_replica_ids: %d removed_replica_ids: %d".formatted(copyId, ids.get(0)));
  }

  private void recordDeferredDeletion() {
    OpenWriterResponse writer = createFile("/scheduled/open");
    commitBlock(writer, 0, writer.getPipeline(), "length: 10");
    applyCommand(
        "create_snapshot {path: '/scheduled' name: 'open'"
            + " open_block_lengths {key: %d value: 4096}}",
        writer.getPipeline().getBlockId());
    applyCommand("delete {path: '/scheduled/open'}");
    for (int storageId = 1; storageId <= 3; storageId++) {
      applyCommand("declare_lost {storage_id: %d}", storageId);
      applyCommand("reclaim {}");
    }
  }

  private void recordPermissionRefusals() {
    applyCommand("create_directories {path: '/sticky/other' mode: 01777}");
    applyCommand("delete {path: '/sticky/other'}" + ALICE);
    applyCommand("create_directories {path: '/sticky/own/child'}" + ALICE);
    applyCommand("set_attributes {path: '/sticky/own' group: 'foreign'}" + ALICE);
    applyCommand("set_attributes {path: '/sticky/own' owner: 'bob'}" + ALICE);
    applyCommand("set_retention {path: '/sticky/other' retention {max_age_millis: 1000}}");
    applyCommand("rename {source: '/sticky/own' destination: '/sticky/other/own'}" + ALICE);
    applyCommand("set_retention {path: '/sticky' retention {max_age_millis: 1000}}");
    applyCommand("rename {source: '/sticky/own' destination: '/sticky/other/own'}" + ALICE);
    applyCommand("delete {path: '/sticky' recursive: true use_trash: true}");
    applyCommand("restore_trash {path: '/sticky/other' destination: '/restored'}");
    applyCommand("restore_trash {path: '/sticky' destination: '/restored/sticky'}");
  }

  private void recordLimitRefusals() {
    closeFile(createFile("/sized"), 1);
    applyCommand("append {path: '/sized' min_length: 5000}");
    applyCommand("append {path: '/sized'}");
    closeFile(createFile("/large"), 1);
    applyCommand("create_directories {path: '/limited'}");
    applyCommand("set_quota {path: '/limited' quota {max_bytes: 10}}");
    applyCommand("rename {source: '/large' destination: '/limited/large'}");
    applyCommand("concat {target: '/large' sources: %s}", Collections.nCopies(5000, "'/sized'"));
    applyCommand("create_directories {path: '/%s'}", "é".repeat(400));
    OpenWriterResponse writer = createFile("/many-open-blocks");
    for (int index = 1; index < 18; index++) {
      allocatePipeline(writer, index, "previous_capacity: 100");
    }
  }

  /** Returns one entry's commands, which fill a directory beyond what a rename may list. */
  static List<Command> createWideDirectory() {
    return Stream.of(
            Stream.of(parseCommand("create_directories {path: '/wide%s'}", "/x".repeat(255))),
            IntStream.range(0, 65_536)
                .mapToObj(index -> parseCommand("create_directories {path: '/wide/%d'}", index)),
            Stream.of(
                parseCommand(
                    "rename {source: '/wide' destination: '/limited/wide'}"
                        + " call {client_id: 'wide' sequence: 1}")))
        .flatMap(commands -> commands)
        .toList();
  }

  private void recordContinuations() {
    for (int variant = 0; variant < 3; variant++) {
      OpenWriterResponse writer = createFile("/continued-" + variant);
      commitBlock(writer, 0, writer.getPipeline(), "length: 10");
      if (variant == 1) {
        allocatePipeline(writer, 1, "");
      }
      Pipeline next =
          applyCommand(
                  "allocate_pipeline {request {handle {%s} acked_length: 20 may_continue: true}"
                      + " storage_ids: [1, 2, 4]}",
                  writer.getHandle())
              .getPipeline();
      if (variant == 2) {
        applyCommand("forbid_continuation: %d", writer.getPipeline().getBlockId());
      }
      commitBlock(writer, 0, next, "continued_length: 20 seal: true");
      commitBlock(writer, 0, next, "continued_length: 5");
      commitBlock(writer, 0, next, "continued_length: 20 length: 5 after_failure: true");
    }
  }

  private void recordDeclarations() {
    OpenWriterResponse writer = createFile("/declared");
    Pipeline first = writer.getPipeline();
    commitBlock(writer, 0, first, "length: 10");
    commitBlock(writer, 1, allocatePipeline(writer, 1, ""), "length: 10");
    OpenFile file = applyCommand("start_recovery {path: '/declared'}").getOpenFile();
    String attempt =
        "file_id: %d recovery_stamp: %d".formatted(file.getFileId(), file.getRecoveryStamp());
    applyCommand("add_recovery_targets {%s block_id: 99999}", attempt);
    applyCommand("finish_recovery {%s}", attempt);
    applyCommand(
        "finish_recovery {%s blocks {block_id: %d length: 10}}", attempt, first.getBlockId());
    applyCommand("start_recovery {path: '/declared' resuming_writer_id: 'other'}");
    applyCommand("declare_lost {storage_id: 1}");
    applyCommand(
        "finish_recovery {%s blocks {block_id: %d length: 10 replica_ids: %s}}",
        attempt,
        first.getBlockId(),
        first.getMembersList().stream().map(ReplicaLocation::getReplicaId).toList());

    OpenWriterResponse lost = createFile("/lost");
    commitBlock(lost, 0, lost.getPipeline(), "length: 10");
    for (ReplicaLocation member : lost.getPipeline().getMembersList()) {
      applyCommand("declare_lost {storage_id: %d}", member.getStorageId());
      applyCommand(
          "invalidate_replicas {storage_id: %d replica_ids: %d}",
          member.getStorageId(), member.getReplicaId());
    }
    allocatePipeline(lost, 0, "acked_length: 10");
    file = applyCommand("start_recovery {path: '/lost'}").getOpenFile();
    applyCommand(
        "finish_recovery {file_id: %d recovery_stamp: %d blocks {block_id: %d}}",
        file.getFileId(), file.getRecoveryStamp(), lost.getPipeline().getBlockId());
  }

  private void recordAdoption() {
    OpenWriterResponse adopting = createFile("/adopting");
    closeFile(adopting, 1);
    for (ReplicaLocation member : adopting.getPipeline().getMembersList()) {
      applyCommand(
          "invalidate_replicas {storage_id: %d replica_ids: %d}",
          member.getStorageId(), member.getReplicaId());
    }
    applyCommand(
        "record_inventory {storage_id: 4 boot_id: 1"
            + " unknown_replicas {replica_id: 9000 block_id: %d length: 4096 sealed: true}}",
        adopting.getPipeline().getBlockId());
    applyCommand("release_quarantine {storage_id: 4 adopted_replica_ids: 9000}");
  }

  private void recordReclamationInSteps() {
    closeFile(createFile("/reclaimed/long"), 270);
    for (int index = 0; index < 300; index++) {
      applyCommand("create_directories {path: '/reclaimed/%d'}", index);
    }
    applyCommand("delete {path: '/reclaimed' recursive: true}");
    for (int step = 0; step < 5; step++) {
      applyCommand("reclaim {}");
    }
    log.recordCommand(
        parseCommand(
            "reclaim {} call {client_id: 'rare' sequence: %d lowest_pending_sequence: %<d}",
            ++sequence));
  }

  private OpenWriterResponse createFile(String path) {
    return applyCommand(
            "create {request {path: '%s' create_parents: true block_size: 4096}%s}", path, CHAIN)
        .getWriter();
  }

  private void closeFile(OpenWriterResponse writer, int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      Pipeline pipeline = index == 0 ? writer.getPipeline() : allocatePipeline(writer, index, "");
      commitBlock(writer, index, pipeline, "length: 4096 seal: true");
    }
    applyCommand(
        "commit {handle {%s} close_file: true file_length: %d}",
        writer.getHandle(), 4096 * blockCount);
  }

  private Pipeline allocatePipeline(OpenWriterResponse writer, int blockIndex, String fields) {
    return applyCommand(
            "allocate_pipeline {request {handle {%s} block_index: %d %s}%s}",
            writer.getHandle(), blockIndex, fields, CHAIN)
        .getPipeline();
  }

  private void commitBlock(OpenWriterResponse writer, int index, Pipeline pipeline, String fields) {
    applyCommand(
        "commit {handle {%s} block {block_index: %d stamp: %d %s}}",
        writer.getHandle(), index, pipeline.getStamp(), fields);
  }

  /** The call ID puts the result, with the text of an error, into the state. */
  private CommandResult applyCommand(String format, Object... values) {
    Command.Builder command = parseCommand(format, values).toBuilder();
    command.getCallBuilder().setClientId("rare").setSequence(++sequence);
    return log.recordCommand(command.build());
  }
}
