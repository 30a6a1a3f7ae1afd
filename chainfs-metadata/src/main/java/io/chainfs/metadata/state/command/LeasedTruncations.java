package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.LEASE_LOST;
import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_TRUNCATE;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.TruncateRequest;

/**
 * Shortens a file and grants its lease in one mutation, so that a refusal changes nothing and no
 * other writer comes in between. See {@code AppendRequest.truncated_length}.
 */
record LeasedTruncations(Tables tables, WriterCommands writers) {
  OpenWriterResponse truncateFile(Command command, long timeMillis) throws ChainFsException {
    AppendCommand append = command.getAppend();
    Caller caller = command.getCaller();
    String writerId = tables.writerRecords.acceptWriterId(append.getWriterId());
    OpenFile lease =
        append.hasOwnLease() ? tables.leases.requireLease(caller, append.getOwnLease()) : null;
    ResolvedPath resolved =
        lease == null ? resolveClosedFile(caller, append.getPath()) : resolveLeasedFile(lease);
    Inode file = resolved.getLastEntry().inode();
    Arguments.checkRange("length", append.getTruncatedLength(), 0, file.getSealedLength());

    if (lease != null) {
      lease.getBlockIdsList().forEach(tables.blocks::removeBlock);
      tables.leases.removeFile(file.getFileId());
    }
    int minBlockCount = Math.max(0, file.getSealedBlockCount() - Limits.MAX_EDITED_BLOCKS);
    long length =
        Math.max(append.getTruncatedLength(), tables.fileBlocks.getFileOffset(file, minBlockCount));
    boolean shortened = length < file.getSealedLength();
    if (shortened) {
      Inode edited = tables.fileBlocks.truncateExtents(file, length);
      file =
          tables
              .counters
              .recordModification(tables.writerRecords.recordEdit(edited), timeMillis)
              .build();
    }
    file = Namespace.countEdit(tables.writerRecords.assignWriter(file, writerId), tables.counters);
    tables.namespace.updateInode(resolved.getLastEntry(), file);
    OpenWriterResponse writer =
        writers.grantLease(
            command,
            resolved.path(),
            file,
            null,
            append.getStorageIdsList(),
            append.getFirstBlockCapacity());
    if (shortened) {
      tables.events.recordChange(EVENT_TRUNCATE, file.getFileId(), timeMillis);
    }
    tables.events.recordChange(EVENT_APPEND, file.getFileId(), timeMillis);
    tables.audit.recordMutation(
        caller,
        "Truncate",
        TruncateRequest.newBuilder().setPath(resolved.path().toString()).setLength(length).build());
    return writer;
  }

  private ResolvedPath resolveClosedFile(Caller caller, String path) throws ChainFsException {
    ResolvedPath resolved = tables.namespace.resolvePath(caller, path);
    tables.leases.requireClosedFile(caller, resolved, Permissions.WRITE);
    tables.writerRecords.checkNotSuspended(resolved);
    tables.leases.checkCapacity();
    return resolved;
  }

  /** Needs no access to the file, as a descriptor outlasts a change of its mode. */
  private ResolvedPath resolveLeasedFile(OpenFile lease) throws ChainFsException {
    if (lease.hasStaging()
        || tables.blocks.getOpenBlocks(lease).stream().anyMatch(block -> block.getStamp() != 0)) {
      throw new ChainFsException(
          INVALID_ARGUMENT, "fileId=" + lease.getFileId() + " is staged or has an open block");
    }
    ResolvedPath resolved = requireNonNull(tables.namespace.findPath(lease.getFileId()));
    if (resolved.isInTrash()) {
      throw new ChainFsException(
          LEASE_LOST, "lease lost: fileId=" + lease.getFileId() + " was deleted");
    }
    return resolved;
  }
}
