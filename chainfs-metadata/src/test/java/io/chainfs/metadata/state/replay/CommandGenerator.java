package io.chainfs.metadata.state.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.LocateBlocksRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates commands from their protobuf descriptors, so that no operation or field is omitted. A
 * field's name selects a value that fits one file, block and node of the state, or rarely one that
 * does not.
 */
final class CommandGenerator {
  private static final List<FieldDescriptor> OPERATIONS =
      Command.getDescriptor().getRealOneofs().get(0).getFields();

  /** Operations that deeper states depend on, with their weights. The default weight is 1. */
  private static final Map<String, Integer> WEIGHTS =
      Map.of(
          "commit", 14,
          "allocate_pipeline", 8,
          "create", 3,
          "rename", 4,
          "publish", 3,
          "concat", 3,
          "finish_recovery", 3,
          "delete", 3,
          "restore_trash", 4,
          "record_inventory", 2);

  private static final Set<String> RARE_FIELDS =
      Set.of(
          "rejection",
          "placement_error",
          "journal_lost",
          "expected_boot_id",
          "previous_capacity",
          "resuming_writer_id",
          "page_token",
          "min_length",
          "early",
          "load",
          "abandoned_sequences",
          "known_replica_ids",
          "unavailable_storage_ids",
          "trash_id");

  private static final int STORAGE_NODE_COUNT = 7;

  private final Random random;
  private final List<FieldDescriptor> weightedOperations = new ArrayList<>();
  private final List<String> recentPaths = new ArrayList<>(List.of("/a"));
  private final Map<Long, String> stagedPaths = new HashMap<>();
  private final List<Command> recentCalls = new ArrayList<>();
  private long sequence;
  private MetadataState state;
  private OpenFile file;
  private BlockRecord block;
  private NodeRecord node;
  private boolean invalid;

  CommandGenerator(Random random) {
    this.random = random;
    for (FieldDescriptor operation : OPERATIONS) {
      for (int count = WEIGHTS.getOrDefault(operation.getName(), 1); count > 0; count--) {
        weightedOperations.add(operation);
      }
    }
  }

  Command generateCommand(MetadataState state) {
    if (!recentCalls.isEmpty() && random.nextInt(100) == 0) {
      return choose(recentCalls);
    }
    this.state = state;
    FieldDescriptor operation = choose(weightedOperations);
    selectSubjects(operation.getName());
    Command.Builder command = Command.newBuilder();
    for (FieldDescriptor field : Command.getDescriptor().getFields()) {
      if (field.getRealContainingOneof() == null) {
        fillField(command, field);
      }
    }
    command.setField(operation, generateValue(command, operation));
    if (command.hasCreateStaged()) {
      CreateRequest request = command.getCreateStaged().getRequest();
      stagedPaths.put(state.getSummary().getLastFileId() + 1, request.getPath());
    }
    if (command.hasCall()) {
      addRecent(recentCalls, command.build());
    }
    return command.build();
  }

  private void selectSubjects(String operation) {
    invalid = random.nextInt(3) == 0;
    List<OpenFile> files = List.copyOf(state.getOpenFiles().values());
    // A series of commands on one file reaches its deeper states.
    file =
        file == null || random.nextInt(3) == 0 ? null : state.getOpenFiles().get(file.getFileId());
    if (file == null) {
      file = files.isEmpty() ? OpenFile.getDefaultInstance() : choose(files);
    }
    List<BlockRecord> blocks =
        operation.matches("commit|allocate_pipeline|.*recovery.*") || random.nextInt(3) == 0
            ? file.getBlockIdsList().stream().map(state::getBlock).toList()
            : state.listBlocks(0, 1000);
    block = blocks.isEmpty() ? BlockRecord.getDefaultInstance() : choose(blocks);
    long storageId =
        block.getReplicasCount() == 0 || random.nextInt(4) == 0
            ? generateStorageId()
            : choose(block.getReplicasList()).getStorageId();
    node =
        Objects.requireNonNullElse(
            state.getNode(storageId), NodeRecord.newBuilder().setStorageId(storageId).build());
  }

  private void fillField(Message.Builder message, FieldDescriptor field) {
    String name = field.getName();
    boolean nestedCall = name.equals("call") && !(message instanceof Command.Builder);
    boolean optional =
        field.getRealContainingOneof() != null
            || (field.hasPresence() && !name.matches("request|handle|caller|quota"));
    if (nestedCall
        || (RARE_FIELDS.contains(name) && random.nextInt(12) > 0)
        || (optional && random.nextInt(name.equals("block") ? 8 : 2) == 0)) {
      return;
    }
    if (field.isRepeated()) {
      generateList(message, field).forEach(value -> message.addRepeatedField(field, value));
    } else {
      message.setField(field, generateValue(message, field));
    }
  }

  private List<?> generateList(Message.Builder message, FieldDescriptor field) {
    String name = field.getName();
    if (name.equals("storage_ids") && !injectsError()) {
      return Stream.concat(
              block.getReplicasList().stream()
                  .map(ReplicaRecord::getStorageId)
                  .filter(id -> random.nextInt(4) > 0),
              Stream.generate(this::generateStorageId))
          .distinct()
          .limit(3)
          .toList();
    }
    if (name.equals("blocks") && !injectsError()) {
      return file.getBlockIdsList().stream().map(this::generateRecoveredBlock).toList();
    }
    if (name.equals("abandoned_sequences") && injectsError()) {
      return Collections.nCopies(20_000, 1L);
    }
    return Stream.generate(() -> generateValue(message, field))
        .limit(choose(List.of(0, 1, 1, 1, 2)))
        .toList();
  }

  private RecoveredBlock generateRecoveredBlock(long blockId) {
    block = state.getBlock(blockId);
    return RecoveredBlock.newBuilder()
        .setBlockId(blockId)
        .setLength(generateLength())
        .addAllReplicaIds(
            block.getReplicasList().stream()
                .filter(replica -> replica.getState() != ReplicaState.REPLICA_INVALID || invalid)
                .map(ReplicaRecord::getReplicaId)
                .limit(3)
                .toList())
        .build();
  }

  private Object generateValue(Message.Builder message, FieldDescriptor field) {
    String name = field.getName();
    return switch (field.getJavaType()) {
      case MESSAGE -> {
        Message.Builder child = message.newBuilderForField(field);
        child.getDescriptorForType().getFields().forEach(member -> fillField(child, member));
        yield child.build();
      }
      case BOOLEAN ->
          name.matches("restricted|damaged|exclusive")
              ? random.nextInt(4) == 0
              : name.equals("create_parents") ? random.nextInt(8) > 0 : random.nextBoolean();
      case LONG -> injectsError() ? generateInvalidNumber() : generateNumber(message, name);
      case INT -> (int) (injectsError() ? generateInvalidNumber() : generateNumber(message, name));
      case STRING -> injectsError() ? generateInvalidText() : generateText(message, name);
      case BYTE_STRING -> ByteString.copyFromUtf8(choose(List.of("one", "two")));
      case ENUM -> field.getEnumType().getValues().get(1);
      default -> throw new IllegalArgumentException("field=" + field + " has no generator");
    };
  }

  private long generateNumber(Message.Builder message, String name) {
    long elapsedMillis = state.getSummary().getElapsedMillis();
    return switch (name.replaceAll("^.*((storage|replica|file|block)_id)s?$", "$1")) {
      case "storage_id" -> name.endsWith("s") ? generateStorageId() : node.getStorageId();
      case "replica_id" -> generateReplicaId();
      case "file_id" ->
          name.endsWith("s")
              ? state.getSummary().getLastFileId() - random.nextInt(40)
              : file.getFileId();
      case "block_id", "forbid_continuation" -> block.getBlockId();
      case "lease_epoch" -> file.getLeaseEpoch();
      case "recovery_stamp", "superseded_stamp" -> file.getRecoveryStamp();
      case "stamp", "pending_stamp" ->
          block.getPendingStamp() == 0 || random.nextInt(5) == 0
              ? block.getStamp()
              : block.getPendingStamp();
      case "block_index" -> block.getBlockIndex() + (random.nextInt(4) == 0 ? 1 : 0);
      case "length", "acked_length", "continued_length", "previous_capacity" -> generateLength();
      case "file_length" -> findSealedLength(message);
      case "block_size" -> 4096;
      case "capacity", "first_block_capacity" -> choose(List.of(0L, 0L, 5000L));
      case "mode" -> choose(List.of(0777, 0777, 0777, 01777, 0755, 0700, 0));
      case "boot_id", "expected_boot_id" ->
          node.getBootId()
              + (message.getDescriptorForType().getName().startsWith("Register")
                  ? choose(List.of(1, 1, 1, 0, -1))
                  : 0);
      case "durable_sequence" ->
          choose(List.of(node.getDurableSequence(), node.getMinimumSequence() + 1, 1L));
      case "sequence" -> ++sequence;
      case "lowest_pending_sequence" -> Math.max(0, sequence - random.nextInt(400));
      case "abandoned_sequences" -> sequence - random.nextInt(10);
      case "start_elapsed_millis" -> random.nextInt(30) == 0 ? 0 : elapsedMillis;
      case "max_bytes" -> choose(List.of(100L, 10_000L, 100_000L));
      case "max_entries" -> choose(List.of(2L, 10L, 100L));
      case "max_age_millis", "retention_millis" -> choose(List.of(1L, 60_000L, 3_000_000L));
      case "end_position" -> state.listDeletions(node.getStorageId(), 20).endPosition();
      case "finish_deletion", "trash_id" -> random.nextInt(30);
      default -> random.nextInt(4);
    };
  }

  private long findSealedLength(Message.Builder commit) {
    var request = (CommitRequest.Builder) commit;
    long sealedLength = 0;
    try {
      sealedLength =
          state
              .getBlockReader()
              .findBlocks(
                  Caller.getDefaultInstance(),
                  LocateBlocksRequest.newBuilder().setFileId(file.getFileId()).build())
              .createResponse(id -> false, id -> ByteString.EMPTY)
              .getFile()
              .getSealedLength();
    } catch (ChainFsException e) {
      // A deleted file has no length.
    }
    return sealedLength + (request.getBlock().getSeal() ? request.getBlock().getLength() : 0);
  }

  private long generateLength() {
    return choose(
        List.of(
            block.getLength(),
            block.getLength(),
            block.getLength() + 10,
            block.getLength() + 10,
            block.getCapacity(),
            0L));
  }

  private long generateStorageId() {
    return 1L + random.nextInt(STORAGE_NODE_COUNT);
  }

  /** Returns a referenced, quarantined or unknown replica of the node. */
  private long generateReplicaId() {
    long storageId = node.getStorageId();
    List<Long> ids = new ArrayList<>();
    if (random.nextInt(3) > 0) {
      block.getReplicasList().stream()
          .filter(replica -> replica.getStorageId() == storageId)
          .forEach(replica -> ids.add(replica.getReplicaId()));
    }
    if (ids.isEmpty() && random.nextBoolean()) {
      state
          .listQuarantine(storageId, 0, 10)
          .forEach(row -> ids.add(row.getReplica().getReplicaId()));
    }
    return ids.isEmpty()
        ? Math.max(1, state.getSummary().getLastReplicaId() + 2 - random.nextInt(60))
        : choose(ids);
  }

  private String generateText(Message.Builder message, String name) {
    String type = message.getDescriptorForType().getName();
    return switch (name) {
      case "path" ->
          type.equals("PublishRequest")
              ? stagedPaths.getOrDefault(file.getFileId(), "/a")
              : generatePath();
      case "source", "sources", "destination", "target" -> generatePath();
      case "user", "owner" -> choose(List.of("alice", "alice", "bob"));
      case "group", "groups" -> choose(List.of("staff", "ingest"));
      case "client_id" -> "client" + random.nextInt(random.nextInt(50) == 0 ? 100 : 2);
      case "writer_id", "resuming_writer_id" -> choose(List.of("", "w", "w", "x"));
      case "address", "host" ->
          type.equals("Caller")
              ? ""
              : "n" + (random.nextInt(8) == 0 ? generateStorageId() : node.getStorageId());
      default -> name.endsWith("directories") ? choose(List.of("/d0", "/d1")) : "";
    };
  }

  private String generatePath() {
    String openPath = file.getFileId() == 0 ? null : state.getPath(file.getFileId());
    String path =
        switch (random.nextInt(40)) {
          case 0 -> "/";
          case 1 -> choose(recentPaths) + choose(List.of("/deep".repeat(10), "/x".repeat(253)));
          case 2, 3, 4, 5, 6, 7 -> openPath == null ? "/a" : openPath;
          case 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19 -> choose(recentPaths);
          default ->
              Stream.generate(() -> choose(List.of("/a", "/b", "/c")))
                  .limit(choose(List.of(1, 2, 2, 3, 3, 3)))
                  .collect(Collectors.joining());
        };
    if (path.length() < 20) {
      addRecent(recentPaths, path);
    }
    return path;
  }

  private long generateInvalidNumber() {
    return choose(List.of(-1L, 0L, 1L, 99_999L));
  }

  private String generateInvalidText() {
    return choose(
        List.of(
            "",
            "relative",
            "/a/../b",
            "/a\0",
            "/" + "n".repeat(1100),
            "/x".repeat(300),
            "/" + "n".repeat(9000)));
  }

  private boolean injectsError() {
    return invalid && random.nextInt(12) == 0;
  }

  private <T> void addRecent(List<T> recent, T element) {
    recent.add(element);
    if (recent.size() > 500) {
      recent.remove(0);
    }
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
