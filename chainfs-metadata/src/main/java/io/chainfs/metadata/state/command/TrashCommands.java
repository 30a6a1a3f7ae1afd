package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ExpireTrashCommand;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.util.Locale;

/**
 * Moves entries to the trash and purges them. An inode in the trash has no parent, so no path
 * reaches it. Its blocks are repaired, and the leader recovers the leases of its open files.
 */
public final class TrashCommands {
  private final Tables tables;
  private final Namespace namespace;
  private final Reclaimer reclaimer;

  public TrashCommands(Tables tables, Reclaimer reclaimer) {
    this.tables = tables;
    this.namespace = tables.namespace;
    this.reclaimer = reclaimer;
  }

  /** Requires an existing path other than the root. */
  public void moveToTrash(ResolvedPath resolved, String user, boolean expired, long timeMillis)
      throws ChainFsException {
    DirectoryEntry entry = resolved.getLastEntry();
    SnapshotScope scope = tables.unlinkDeletedEntry(resolved, timeMillis);
    long trashId = tables.counters.issueStamp();
    DirectoryEntry trashed =
        new DirectoryEntry(Namespace.NO_PARENT_ID, ".trash-" + trashId, entry.inode());
    namespace.addEntry(trashed);
    if (tables.counters.getFeatureLevel().requiresFileHandles()) {
      namespace.storeAncestorPermissions(resolved);
    }
    tables.snapshots.storeScope(entry.getFileId(), scope);
    tables.quotas.chargeTrashEntry(resolved, trashed);
    tables.leases.getTree().updateParent(entry.getFileId());
    tables.trash.addEntry(
        TrashRecord.newBuilder()
            .setFileId(entry.getFileId())
            .setElapsedMillis(tables.counters.getElapsedMillis())
            .setInfo(
                TrashInfo.newBuilder()
                    .setTrashId(trashId)
                    .setPath(resolved.path().toString())
                    .setUser(user)
                    .setDeletionTimeMillis(timeMillis)
                    .setDirectory(entry.isDirectory())
                    .setSealedLength(tables.usage.getUsage(entry.inode()).getSealedLength())
                    .setExpired(expired))
            .build());
  }

  /**
   * Refuses {@code entry} as the latest deletion of {@code path} if a later version of that path
   * was deleted with an ancestor, or if too many later deletions of ancestors exist to exclude
   * that.
   */
  void checkNotSuperseded(Caller caller, FilePath path, TrashRecord entry) throws ChainFsException {
    long trashId = entry.getInfo().getTrashId();
    int remainingCount = TrashTable.PAGE_SIZE;
    for (int depth = path.getDepth() - 1; depth > 0; depth--) {
      FilePath ancestor = new FilePath(path.names().subList(0, depth));
      for (TrashRecord later :
          tables.trash.listLaterEntries(caller, ancestor, trashId, remainingCount)) {
        if (--remainingCount == 0
            || namespace.containsPath(
                later.getFileId(), path.names().subList(depth, path.getDepth()))) {
          throw new ChainFsException(
              ErrorCode.FILE_NOT_FOUND,
              String.format(
                  Locale.ROOT,
                  "the latest version of %s is no entry of the trash; its ancestor %s can be restored as a whole with trashId=%d, and an earlier version with trashId=%d",
                  path,
                  ancestor,
                  later.getInfo().getTrashId(),
                  trashId));
        }
      }
    }
  }

  public PurgeTrashResponse purgeEntries(Caller caller, TrashSelection selection)
      throws ChainFsException {
    TrashTable.Page page = tables.trash.listEntries(caller, selection);
    page.entries().forEach(entry -> purgeEntry(caller, "PurgeTrash", entry));
    return PurgeTrashResponse.newBuilder()
        .setEntryCount(page.entries().size())
        .setNextPageToken(page.nextPageToken())
        .build();
  }

  /** Uses the state's monotonic clock, so a wrong wall clock purges nothing. */
  public void expireEntries(ExpireTrashCommand command) {
    tables
        .trash
        .dequeueEntries(tables.counters.getElapsedMillis() - command.getRetentionMillis())
        .forEach(entry -> purgeEntry(Caller.getDefaultInstance(), "ExpireTrash", entry));
  }

  private void purgeEntry(Caller caller, String operation, TrashRecord record) {
    tables.audit.recordMutation(caller, operation, record.getInfo().getPath());
    DirectoryEntry entry = requireNonNull(namespace.findEntry(record.getFileId()));
    tables.trash.removeEntry(record);
    SnapshotScope scope = tables.snapshots.findScope(entry.getFileId());
    namespace.removeEntry(entry);
    if (!reclaimer.deferRelease(entry.inode(), scope)) {
      reclaimer.releaseInode(entry.inode(), scope);
      tables.leases.getTree().updateParent(entry.getFileId());
    }
  }
}
