package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.Staging;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenWriterResponse;
import java.util.List;

/**
 * Appends atomically: the bytes go to a staged file, whose extents one command moves to the end of
 * the target. The staged file's lease excludes other writers and edits of the target, so a
 * condition that holds at the start still holds at the end. It is the target's child in the tree of
 * open files, so the target's quotas, rename and deletion apply to it. See
 * journal/atomic-append.md.
 */
public final class StagedAppendCommands {
  private final Tables tables;
  private final WriterCommands writers;
  private final ExtentCommands extents;

  public StagedAppendCommands(Tables tables, WriterCommands writers, ExtentCommands extents) {
    this.tables = tables;
    this.writers = writers;
    this.extents = extents;
  }

  /** Leaves the target's inode unchanged, so that a discarded append has no effect. */
  public OpenWriterResponse startAppend(Command command, long timeMillis) throws ChainFsException {
    AppendCommand append = command.getAppendStaged();
    ResolvedPath resolved = tables.namespace.resolvePath(command.getCaller(), append.getPath());
    Inode target =
        tables.leases.requireClosedFile(command.getCaller(), resolved, Permissions.WRITE);
    tables.leases.checkCapacity();

    Inode staged =
        Inode.newBuilder()
            .setFileId(tables.counters.issueFileId())
            .setMode(target.getMode())
            .setOwner(target.getOwner())
            .setGroup(target.getGroup())
            .setBlockSize(target.getBlockSize())
            .build();
    tables.counters.addInodeCount(staged, 1);
    tables.namespace.addEntry(DirectoryEntry.createStaged(staged));
    tables.events.recordAppendStart(target.getFileId(), timeMillis);
    return writers.grantLease(
        command,
        resolved.path(),
        staged,
        Staging.newBuilder().setDirectoryId(target.getFileId()).setAppend(true).build(),
        append.getStorageIdsList(),
        append.getFirstBlockCapacity());
  }

  /** Like an open writer, the append follows a rename, and outlasts a change of the mode. */
  public void publishAppend(OpenFile file, long timeMillis) throws ChainFsException {
    ResolvedPath target =
        requireNonNull(tables.namespace.findPath(file.getStaging().getDirectoryId()));
    if (target.isInTrash()) {
      throw new ChainFsException(LEASE_LOST, "lease lost: the file was moved to the trash");
    }
    DirectoryEntry staged = tables.getEntry(file);
    tables.quotas.checkGrowth(
        target,
        List.of(),
        staged.inode().getSealedLength(),
        0,
        tables.leases.getTree().getUsage(file.getFileId()).reservedBytes());

    tables.leases.removeFile(file.getFileId());
    tables.namespace.removeEntry(staged);
    tables.counters.addInodeCount(staged.inode(), -1);
    extents.appendExtents(staged.inode(), target, timeMillis);
  }
}
