package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ExpireTrashCommand;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.message.TrashRecord;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.PurgeTrashResponse;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;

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
