package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReclaimTask;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.lease.OpenFileTree;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Frees unlinked inodes in bounded steps. Leases are revoked before anything else is freed. */
public final class Reclaimer {
  /** The most leases that one command revokes, or inodes and blocks that it frees. */
  public static final int STEP_SIZE = 256;

  /** A file with at most this many blocks is freed without a task. */
  private static final int MAX_INLINE_BLOCKS = 8;

  private final Tables tables;
  private final DurableQueue<ReclaimTask> tasks;

  /** The deleted inodes that wait for the lease recovery of their open files. */
  private final NavigableSet<Long> deferredFileIds = new TreeSet<>();

  public Reclaimer(Tables tables) {
    this.tables = tables;
    this.tasks = new DurableQueue<>(tables.records, Table.RECLAIM_TASKS, 0);
    tables
        .records
        .loadTable(Table.DEFERRED_DELETIONS)
        .forEach(id -> deferredFileIds.add(id.getValue()));
  }

  public boolean hasWork() {
    return tasks.getSize() > 0
        || tables.snapshots.hasDeletedSnapshots()
        || deferredFileIds.stream().anyMatch(this::canRelease);
  }

  /**
   * Keeps an unlinked inode without a parent if a snapshot may need its open blocks, and returns
   * whether it did. As in the trash, the leader then recovers its leases. A later step frees it.
   */
  boolean deferRelease(Inode inode, SnapshotScope scope) {
    long fileId = inode.getFileId();
    if (isClosed(fileId) || tables.snapshots.findNewest(scope) == null) {
      return false;
    }
    tables.namespace.addEntry(
        new DirectoryEntry(
            Namespace.NO_PARENT_ID, DirectoryEntry.DELETED_NAME_PREFIX + fileId, inode));
    tables.snapshots.storeScope(fileId, scope);
    tables.leases.getTree().updateParent(fileId);
    deferredFileIds.add(fileId);
    tables.records.put(
        Table.DEFERRED_DELETIONS,
        Table.DEFERRED_DELETIONS.createKey(fileId),
        RecordStore.wrapLong(fileId));
    return true;
  }

  /** Frees or queues an unlinked inode, and returns the number of objects processed. */
  public int releaseInode(Inode inode, SnapshotScope scope) {
    tables.counters.addInodeCount(inode, -1);
    if (inode.getDirectory()) {
      tables.usage.removeDirectory(inode.getFileId(), scope);
      tables.retention.removeRule(inode.getFileId());
    }
    if (inode.getChildCount() > 0 || inode.getSealedBlockCount() > MAX_INLINE_BLOCKS) {
      ReclaimTask.Builder task = ReclaimTask.newBuilder().setInode(inode);
      tasks.add((scope.getRootId() == 0 ? task : task.setSnapshotScope(scope)).build());
      return 1;
    }
    tables
        .fileBlocks
        .listExtents(inode, 0, MAX_INLINE_BLOCKS)
        .forEach(extent -> tables.fileBlocks.removeExtent(extent, scope));
    return 1 + inode.getSealedBlockCount();
  }

  /** Frees a staged file. Its writer needs no fencing, because it cannot publish the file. */
  public void releaseStagedFile(OpenFile file) {
    DirectoryEntry entry = tables.getEntry(file);
    file.getBlockIdsList().forEach(tables.blocks::removeBlock);
    tables.leases.removeFile(file.getFileId());
    tables.namespace.removeEntry(entry);
    releaseInode(entry.inode(), SnapshotScope.getDefaultInstance());
    if (file.getStaging().getAppend()) {
      tables.events.recordAppendDiscard(file.getStaging().getDirectoryId());
    }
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

  /** A {@code requestedSize} of 0 selects {@link #STEP_SIZE}. */
  public void runStep(int requestedSize) {
    int stepSize = requestedSize == 0 ? STEP_SIZE : requestedSize;
    OpenFileTree tree = tables.leases.getTree();
    if (tree.hasDeletedFiles()) {
      revokeLeases(tree.getFirstUnlinkedInodeId());
      return;
    }
    deferredFileIds.stream()
        .filter(this::canRelease)
        .limit(stepSize / MAX_INLINE_BLOCKS)
        .toList()
        .forEach(this::releaseDeferredInode);
    if (tree.hasDeletedFiles()) {
      return;
    }
    if (tables.snapshots.hasDeletedSnapshots()) {
      tables.snapshotItems.releaseItems(stepSize, tables.blocks::removeBlock);
    }
    for (int budget = stepSize; budget > 0 && tasks.getSize() > 0; ) {
      ReclaimTask task = requireNonNull(tasks.getFirst());
      budget -=
          task.getInode().getDirectory()
              ? reclaimChildren(task, budget)
              : reclaimBlocks(task, budget);
    }
  }

  private boolean isClosed(long fileId) {
    return !tables.leases.getTree().containsInode(fileId);
  }

  /** A recovery that cannot finish must not outlast the snapshots that need it, or its replicas. */
  private boolean canRelease(long deferredFileId) {
    return isClosed(deferredFileId)
        || tables.snapshots.findNewest(tables.snapshots.findScope(deferredFileId)) == null
        || (isDeclaredLost(tables.leases.getTree().getFirstOpenFileId(deferredFileId))
            && tables.leases.getTree().listOpenFileIds(deferredFileId).stream()
                .allMatch(this::isDeclaredLost));
  }

  private boolean isDeclaredLost(long openFileId) {
    OpenFile file = requireNonNull(tables.leases.getFiles().get(openFileId));
    return file.getBlockIdsCount() > 0
        && RecoveryCommands.areMembersDeclaredLost(tables.blocks.getBlock(file.getBlockIds(0)));
  }

  private void releaseDeferredInode(long fileId) {
    DirectoryEntry entry = requireNonNull(tables.namespace.findEntry(fileId));
    SnapshotScope scope = tables.snapshots.findScope(fileId);
    deferredFileIds.remove(fileId);
    tables.records.delete(Table.DEFERRED_DELETIONS.createKey(fileId));
    tables.namespace.removeEntry(entry);
    releaseInode(entry.inode(), scope);
    tables.leases.getTree().updateParent(fileId);
  }

  private int reclaimChildren(ReclaimTask task, int budget) {
    List<DirectoryEntry> children =
        tables.namespace.listChildren(task.getInode(), task.getLastName(), budget);
    int cost = 0;
    int removedCount = 0;
    while (removedCount < children.size() && cost < budget) {
      DirectoryEntry child = children.get(removedCount++);
      SnapshotScope scope =
          tables.snapshots.findChildScope(task.getSnapshotScope(), child.getFileId());
      tables.namespace.removeEntry(child, task::getSnapshotScope);
      cost += releaseInode(child.inode(), scope);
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
    extents.forEach(extent -> tables.fileBlocks.removeExtent(extent, task.getSnapshotScope()));
    long endOffset = extents.get(extents.size() - 1).getEndOffset();
    if (endOffset == task.getInode().getSealedLength()) {
      tasks.removeFirst();
    } else {
      tasks.replaceFirst(task.toBuilder().setLastEndOffset(endOffset).build());
    }
    return extents.size();
  }
}
