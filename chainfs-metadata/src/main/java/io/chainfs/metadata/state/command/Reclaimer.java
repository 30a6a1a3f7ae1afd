package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReclaimTask;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.lease.OpenFileTree;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.Table;
import java.util.ArrayList;
import java.util.List;

/** Frees unlinked inodes in bounded steps. Leases are revoked before anything else is freed. */
public final class Reclaimer {
  /** The most leases that one command revokes, or inodes and blocks that it frees. */
  public static final int STEP_SIZE = 256;

  /** A file with at most this many blocks is freed without a task. */
  private static final int MAX_INLINE_BLOCKS = 8;

  private final Tables tables;
  private final DurableQueue<ReclaimTask> tasks;

  public Reclaimer(Tables tables) {
    this.tables = tables;
    this.tasks = new DurableQueue<>(tables.records, Table.RECLAIM_TASKS, 0);
  }

  public boolean hasWork() {
    return tasks.getSize() > 0;
  }

  /** Frees or queues an unlinked inode, and returns the number of objects processed. */
  public int releaseInode(Inode inode) {
    tables.counters.addInodeCount(inode, -1);
    if (inode.getDirectory()) {
      tables.usage.removeDirectory(inode.getFileId());
      tables.retention.removeRule(inode.getFileId());
    }
    if (inode.getChildCount() > 0 || inode.getSealedBlockCount() > MAX_INLINE_BLOCKS) {
      tasks.add(ReclaimTask.newBuilder().setInode(inode).build());
      return 1;
    }
    tables
        .fileBlocks
        .listExtents(inode, 0, MAX_INLINE_BLOCKS)
        .forEach(tables.fileBlocks::removeExtent);
    return 1 + inode.getSealedBlockCount();
  }

  /** Frees a staged file. Its writer needs no fencing, because it cannot publish the file. */
  public void releaseStagedFile(OpenFile file) {
    DirectoryEntry entry = tables.getEntry(file);
    file.getBlockIdsList().forEach(tables.blocks::removeBlock);
    tables.leases.removeFile(file.getFileId());
    tables.namespace.removeEntry(entry);
    releaseInode(entry.inode());
  }

  /** Closes one step's open files at or below an unlinked inode, and records their blocks. */
  public void revokeLeases(long deletedFileId) {
    List<BlockRecord> committedBlocks = new ArrayList<>();
    OpenFileTree tree = tables.leases.getTree();
    for (int count = 0; count < STEP_SIZE && tree.containsInode(deletedFileId); count++) {
      OpenFile file =
          requireNonNull(tables.leases.getFiles().get(tree.getFirstOpenFileId(deletedFileId)));
      if (file.hasStaging()) {
        releaseStagedFile(file);
        continue;
      }
      for (BlockRecord block : tables.blocks.getOpenBlocks(file)) {
        tables.blocks.removeBlock(block.getBlockId());
        if (block.getStamp() != 0) {
          committedBlocks.add(block);
        }
      }
      tables.leases.removeFile(file.getFileId());
    }
    tables.revokedBlocks.addBlocks(deletedFileId, committedBlocks);
  }

  public void runStep() {
    OpenFileTree tree = tables.leases.getTree();
    if (tree.hasDeletedFiles()) {
      revokeLeases(tree.getFirstUnlinkedInodeId());
      return;
    }
    for (int budget = STEP_SIZE; budget > 0 && hasWork(); ) {
      ReclaimTask task = requireNonNull(tasks.getFirst());
      budget -=
          task.getInode().getDirectory()
              ? reclaimChildren(task, budget)
              : reclaimBlocks(task, budget);
    }
  }

  private int reclaimChildren(ReclaimTask task, int budget) {
    List<DirectoryEntry> children =
        tables.namespace.listChildren(task.getInode(), task.getLastName(), budget);
    int cost = 0;
    int removedCount = 0;
    while (removedCount < children.size() && cost < budget) {
      DirectoryEntry child = children.get(removedCount++);
      tables.namespace.removeEntry(child);
      cost += releaseInode(child.inode());
    }
    long remainingCount = task.getInode().getChildCount() - removedCount;
    if (remainingCount == 0) {
      tasks.removeFirst();
    } else {
      tasks.replaceFirst(
          task.toBuilder()
              .setInode(task.getInode().toBuilder().setChildCount(remainingCount))
              .setLastName(children.get(removedCount - 1).name())
              .build());
    }
    return cost;
  }

  private int reclaimBlocks(ReclaimTask task, int budget) {
    List<FileBlockIndex.Extent> extents =
        tables.fileBlocks.listExtents(task.getInode(), task.getLastEndOffset(), budget);
    extents.forEach(tables.fileBlocks::removeExtent);
    long endOffset = extents.get(extents.size() - 1).getEndOffset();
    if (endOffset == task.getInode().getSealedLength()) {
      tasks.removeFirst();
    } else {
      tasks.replaceFirst(task.toBuilder().setLastEndOffset(endOffset).build());
    }
    return extents.size();
  }
}
