package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static io.chainfs.protocol.message.EventType.EVENT_TRUNCATE;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ConcatRequest;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.TruncateRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Commands that edit the extents of closed files. They change no replica. */
public final class ExtentCommands {
  private final Tables tables;
  private final Namespace namespace;

  public ExtentCommands(Tables tables) {
    this.tables = tables;
    this.namespace = tables.namespace;
  }

  public void truncateFile(Caller caller, TruncateRequest request, long timeMillis)
      throws ChainFsException {
    ResolvedPath resolved = namespace.resolvePath(caller, request.getPath());
    Inode file = tables.leases.requireClosedFile(caller, resolved, Permissions.WRITE);
    Arguments.checkRange("length", request.getLength(), 0, file.getSealedLength());
    if (request.getLength() < file.getSealedLength()) {
      storeFile(
          resolved,
          tables.fileBlocks.truncateExtents(file, request.getLength()),
          EVENT_TRUNCATE,
          timeMillis);
    }
  }

  public void concatFiles(Caller caller, ConcatRequest request, long timeMillis)
      throws ChainFsException {
    Arguments.checkRange("sourceCount", request.getSourcesCount(), 1, Limits.MAX_CONCAT_SOURCES);
    ResolvedPath target = namespace.resolvePath(caller, request.getTarget());
    Inode file = tables.leases.requireClosedFile(caller, target, Permissions.WRITE);
    Set<Long> fileIds = new HashSet<>(Set.of(file.getFileId()));
    List<ResolvedPath> sources = new ArrayList<>();
    long blockCount = 0;
    for (String path : request.getSourcesList()) {
      ResolvedPath source = namespace.resolvePath(caller, path);
      Inode sourceFile = tables.leases.requireClosedFile(caller, source, Permissions.READ);
      tables.writerRecords.checkNotSuspended(source);
      source.checkUnlink(caller);
      SnapshotCommands.checkMove(tables, source, target);
      if (!fileIds.add(sourceFile.getFileId())) {
        throw new ChainFsException(INVALID_ARGUMENT, "concat names a file twice: " + source.path());
      }
      blockCount += sourceFile.getSealedBlockCount();
      sources.add(source);
    }
    Arguments.checkLimit("the sources' block count", blockCount, Limits.MAX_EDITED_BLOCKS);
    tables.quotas.checkGrowth(target, sources, 0, -sources.size());

    for (ResolvedPath source : sources) {
      DirectoryEntry entry = source.getLastEntry();
      SnapshotScope scope = tables.unlinkDeletedEntry(source, timeMillis);
      tables.usage.countConcat(source, target);
      tables.counters.addInodeCount(entry.inode(), -1);
      tables.blocks.recordConcat(entry.inode(), file);
      file = tables.fileBlocks.moveExtents(entry.inode(), scope, file);
    }
    storeFile(target, file, EVENT_CLOSE, timeMillis);
  }

  /** Moves the extents of {@code source}, which has no entry anymore, to the end of a file. */
  public void appendExtents(Inode source, ResolvedPath target, long timeMillis) {
    storeFile(
        target,
        tables.fileBlocks.moveExtents(
            source, SnapshotScope.getDefaultInstance(), target.getLastEntry().inode()),
        EVENT_CLOSE,
        timeMillis);
  }

  private void storeFile(ResolvedPath resolved, Inode file, EventType eventType, long timeMillis) {
    Inode edited =
        Namespace.countEdit(
            Namespace.recordPrefix(file, resolved.getLastEntry().inode(), tables.counters),
            tables.counters);
    namespace.updateInode(
        resolved.getLastEntry(),
        tables
            .counters
            .recordModification(tables.writerRecords.recordEdit(edited), timeMillis)
            .build());
    tables.events.recordChange(eventType, file.getFileId(), timeMillis);
  }
}
