package io.chainfs.metadata.state.replay;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.command.Tables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Issues the commands of correct writers and of their lease recoveries. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
final class RandomWriters {
  static final int NODE_COUNT = 5;

  private final Random random;
  private final CommandLog log;

  RandomWriters(Random random, CommandLog log) {
    this.random = random;
    this.log = log;
  }

  static String formatHandle(OpenFile file) {
    return "handle {file_id: %d lease_epoch: %d}".formatted(file.getFileId(), file.getLeaseEpoch());
  }

  List<Long> chooseChain() {
    List<Long> storageIds = new ArrayList<>();
    for (long storageId = 1; storageId <= NODE_COUNT; storageId++) {
      storageIds.add(storageId);
    }
    Collections.shuffle(storageIds, random);
    return storageIds.subList(0, 3);
  }

  /** Writes some blocks to a file that was just opened, and usually closes it. */
  void writeContent(CommandResult opened) {
    if (opened.hasError() || random.nextInt(3) == 0) {
      return;
    }
    long fileId = opened.getWriter().getHandle().getFileId();
    for (int count = 1 + random.nextInt(random.nextInt(20) == 0 ? 30 : 5); count > 0; count--) {
      advanceWriter(fileId, /* close= */ false);
    }
    if (random.nextInt(3) > 0) {
      advanceWriter(fileId, /* close= */ true);
    }
  }

  /** Applies the next command of the file's writer, or finishes its recovery. */
  void advanceWriter(long fileId, boolean close) {
    OpenFile file = log.getState().getOpenFiles().get(fileId);
    if (file == null || log.getState().getPath(fileId) == null) {
      return;
    }
    List<BlockRecord> blocks =
        file.getBlockIdsList().stream().map(log.getState()::getBlock).toList();
    if (file.getRecoveryStamp() != 0) {
      finishRecovery(file, blocks);
      return;
    }
    Inode inode = new Tables(log.getStore(), 0).getEntry(file).inode();
    int index = inode.getSealedBlockCount();
    BlockRecord block = blocks.isEmpty() ? BlockRecord.getDefaultInstance() : blocks.get(0);
    if (close && block.getStamp() == 0) {
      commitWrite(file, "close_file: true file_length: %d", inode.getSealedLength());
    } else if (blocks.isEmpty() || (!close && blocks.size() == 1 && random.nextInt(5) == 0)) {
      allocatePipeline(file, index + blocks.size(), chooseChain());
    } else if (!close && block.getPendingStamp() != 0) {
      commitWrite(
          file,
          "block {block_index: %d stamp: %d length: %d}",
          index,
          block.getPendingStamp(),
          block.getLength());
    } else if (!close && block.getStamp() != 0 && !block.hasStandby() && random.nextInt(4) == 0) {
      applyCommand(
          "set_standby {block_id: %d stamp: %d storage_id: %d}",
          block.getBlockId(), block.getStamp(), chooseChain().get(0));
    } else if (!close
        && (block.getStamp() == 0 || random.nextInt(block.hasStandby() ? 2 : 6) == 0)) {
      allocatePipeline(file, index, block.hasStandby() ? promoteStandby(block) : chooseChain());
    } else {
      long length = close ? random.nextLong(block.getCapacity()) + 1 : block.getCapacity();
      commitWrite(
          file,
          "close_file: %b suspend: %b file_length: %d"
              + " block {block_index: %d stamp: %d length: %d seal: true}",
          close,
          random.nextBoolean(),
          inode.getSealedLength() + length,
          index,
          block.getStamp(),
          length);
    }
  }

  private static List<Long> promoteStandby(BlockRecord block) {
    return List.of(
        block.getReplicas(0).getStorageId(),
        block.getReplicas(1).getStorageId(),
        block.getStandby().getStorageId());
  }

  private void allocatePipeline(OpenFile file, int blockIndex, List<Long> storageIds) {
    applyCommand(
        "allocate_pipeline {request {%s block_index: %d} storage_ids: %s discard_standby: %b}",
        formatHandle(file), blockIndex, storageIds, random.nextInt(8) == 0);
  }

  private void commitWrite(OpenFile file, String format, Object... values) {
    applyCommand("commit {%s %s}", formatHandle(file), format.formatted(values));
  }

  private void finishRecovery(OpenFile file, List<BlockRecord> blocks) {
    String attempt =
        "file_id: %d recovery_stamp: %d".formatted(file.getFileId(), file.getRecoveryStamp());
    StringBuilder recovered = new StringBuilder();
    for (BlockRecord block : blocks) {
      CommandResult result =
          applyCommand(
              "add_recovery_targets {%s block_id: %d storage_ids: %s}",
              attempt, block.getBlockId(), chooseChain());
      recovered.append(
          " blocks {block_id: %d length: %d replica_ids: %s}"
              .formatted(
                  block.getBlockId(),
                  random.nextLong(block.getLength(), block.getCapacity() + 1),
                  result.getBlock().getReplicasList().stream()
                      .filter(replica -> replica.getState() != ReplicaState.REPLICA_INVALID)
                      .limit(3)
                      .map(ReplicaRecord::getReplicaId)
                      .toList()));
    }
    applyCommand("finish_recovery {%s%s}", attempt, recovered);
  }

  private CommandResult applyCommand(String format, Object... values) {
    return log.applyCommand(CommandLog.parseCommand(format, values));
  }
}
