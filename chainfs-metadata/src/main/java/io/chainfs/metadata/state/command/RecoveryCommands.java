package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.STALE_STAMP;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.AddRecoveryTargetsCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.DeclareLostCommand;
import io.chainfs.metadata.message.FinishRecoveryCommand;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecordLivenessCommand;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.lease.WriterRecords;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Permissions;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.DeclareLostResponse;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The durable steps of lease recovery. Each validates completely before its first write. */
public final class RecoveryCommands {
  private final Tables tables;
  private final WriterCommands writers;
  private final Reclaimer reclaimer;

  public RecoveryCommands(Tables tables, WriterCommands writers, Reclaimer reclaimer) {
    this.reclaimer = reclaimer;
    this.tables = tables;
    this.writers = writers;
  }

  public CommandResult startRecovery(Caller caller, StartRecoveryCommand command, long timeMillis)
      throws ChainFsException {
    if (command.hasPath()) {
      // A staged file's destination need not exist.
      ResolvedPath resolved = tables.namespace.resolvePath(caller, command.getPath());
      if (command.hasMaxStamp()) {
        tables.leases.checkNoLaterWriter(resolved, command.getMaxStamp());
      }
      if (!resolved.exists() && releaseStagedFiles(caller, command, resolved)) {
        return CommandResult.getDefaultInstance();
      }
    }
    OpenFile file = fenceResumes(caller, command);
    if (file != null
        && (file.getRecoveryStamp() == 0
            || file.getRecoveryStamp() == command.getSupersededStamp())) {
      file = startAttempt(file, timeMillis);
    }
    return file == null
        ? CommandResult.getDefaultInstance()
        : CommandResult.newBuilder().setOpenFile(file).build();
  }

  public BlockRecord addTargets(AddRecoveryTargetsCommand command) throws ChainFsException {
    OpenFile file = requireAttempt(command.getFileId(), command.getRecoveryStamp());
    if (!file.getBlockIdsList().contains(command.getBlockId())) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "blockId=%d is not an open block of fileId=%d",
              command.getBlockId(),
              file.getFileId()));
    }
    for (long storageId : command.getStorageIdsList()) {
      tables.nodes.requireNode(storageId);
    }
    BlockRecord.Builder builder = tables.blocks.getBlock(command.getBlockId()).toBuilder();
    tables.blocks.addCopyTargets(builder, command.getStorageIdsList());
    BlockRecord block = builder.build();
    tables.blocks.updateBlock(block);
    return block;
  }

  public void finishRecovery(FinishRecoveryCommand command, long timeMillis)
      throws ChainFsException {
    OpenFile file = requireAttempt(command.getFileId(), command.getRecoveryStamp());
    List<BlockRecord> sealedBlocks = new ArrayList<>();
    boolean overfull = false;
    for (BlockRecord block : tables.blocks.getOpenBlocks(file)) {
      int index = sealedBlocks.size();
      if (overfull && index == command.getBlocksCount()) {
        break;
      }
      if (index == command.getBlocksCount()
          || command.getBlocks(index).getBlockId() != block.getBlockId()) {
        throw new ChainFsException(
            INVALID_ARGUMENT,
            String.format(
                Locale.ROOT,
                "recovery of fileId=%d has no length for blockId=%d",
                file.getFileId(),
                block.getBlockId()));
      }
      RecoveredBlock recovered = command.getBlocks(index);
      if (recovered.getLength() == 0
          && (areMembersDeclaredLost(block) || block.getSourceBlockIdsCount() > 0)) {
        break;
      }
      // A diverged leader of release 0.5.0 may have given the writer a higher capacity.
      overfull =
          recovered.getLength() > block.getCapacity()
              && recovered.getLength() <= Limits.MAX_BLOCK_BYTES
              && tables.counters.getFeatureLevel().recoversOverfullBlocks();
      BlockRecord extended =
          overfull
              ? block.toBuilder().setLength(recovered.getLength()).build()
              : Blocks.commitLength(block, recovered.getLength());
      if (recovered.getLength() > 0) {
        sealedBlocks.add(
            Blocks.commitReplicas(
                extended.toBuilder().clearSourceBlockIds().clearSourceStamp().build(),
                recovered.getReplicaIdsList(),
                file.getRecoveryStamp()));
      }
      if (recovered.getLength() < block.getCapacity()) {
        break;
      }
    }
    List<BlockRecord> openBlocks = tables.blocks.getOpenBlocks(file);
    if (overfull
        || openBlocks.stream()
            .flatMap(block -> block.getReplicasList().stream())
            .anyMatch(ReplicaRecord::getDeclaredLost)) {
      // If the declared replica or the overfull block was full, the blocks after it may hold
      // flushed bytes.
      openBlocks.stream().skip(command.getBlocksCount()).forEach(this::quarantineMembers);
    }
    sealedBlocks.forEach(block -> writers.sealBlock(file, block));
    DirectoryEntry entry = tables.getEntry(file);
    if (entry.inode().hasOldestPrefix()) {
      // A reader may have seen bytes that this recovery discards.
      tables.namespace.updateInode(entry, entry.inode().toBuilder().clearOldestPrefix().build());
    }
    writers.closeFile(
        file,
        file.getBlockIdsList().subList(sealedBlocks.size(), file.getBlockIdsCount()),
        /* suspend= */ true,
        timeMillis);
  }

  /**
   * Returns whether an operator has given up an open block, which needs feature level 4. A member
   * on a known old disk takes no declaration.
   */
  public static boolean areMembersDeclaredLost(BlockRecord block) {
    return block.getReplicasList().stream().anyMatch(Blocks::isDeclaredLost)
        && block.getReplicasList().stream()
            .filter(Blocks::mayHoldFlushedBytes)
            .allMatch(Blocks::isDeclaredLost);
  }

  public DeclareLostResponse declareLost(DeclareLostCommand command) {
    long storageId = command.getStorageId();
    NodeRecord node = tables.nodes.findNode(storageId);
    if (node != null && !node.hasUnreachableSinceMillis() && !command.getUnavailableOnly()) {
      // Any leader then records the node's return, which withdraws the declaration.
      tables.nodes.recordLiveness(
          RecordLivenessCommand.newBuilder().addUnreachableStorageIds(storageId).build(),
          tables.counters.getElapsedMillis());
    }
    int replicaCount = 0;
    for (long replicaId : tables.blocks.listOpenReplicaIds(storageId)) {
      BlockRecord block = requireNonNull(tables.blocks.findBlockOfReplica(storageId, replicaId));
      ReplicaRecord replica = Blocks.getReplica(block, replicaId);
      if (Blocks.mayHoldFlushedBytes(replica)
          && !(command.getUnavailableOnly() && replica.getState() == ReplicaState.REPLICA_VALID)) {
        tables.blocks.updateBlock(
            Blocks.replaceReplica(
                    block, replica.toBuilder().setDeclaredLost(true).clearDeclarationWithdrawn())
                .build());
        replicaCount++;
      }
    }
    return DeclareLostResponse.newBuilder().setReplicaCount(replicaCount).build();
  }

  /**
   * Ends the declarations of a returned node's valid replicas. They keep {@code declared_lost},
   * which protects them from deletion if a running recovery has already decided without them.
   * Declarations exist only from feature level 4.
   */
  public void withdrawDeclarations(long storageId) {
    for (long replicaId : tables.blocks.listOpenReplicaIds(storageId)) {
      BlockRecord block = requireNonNull(tables.blocks.findBlockOfReplica(storageId, replicaId));
      ReplicaRecord replica = Blocks.getReplica(block, replicaId);
      if (Blocks.isDeclaredLost(replica) && replica.getState() == ReplicaState.REPLICA_VALID) {
        tables.blocks.updateBlock(
            Blocks.replaceReplica(block, replica.toBuilder().setDeclarationWithdrawn(true))
                .build());
      }
    }
  }

  /** Keeps the valid replicas of an open block that is about to be removed. */
  private void quarantineMembers(BlockRecord block) {
    BlockRecord.Builder retained = block.toBuilder().clearReplicas();
    for (ReplicaRecord replica : block.getReplicasList()) {
      boolean quarantined =
          replica.getState() == ReplicaState.REPLICA_VALID && !replica.getDeclaredLost();
      retained.addReplicas(
          quarantined ? replica.toBuilder().setDeclaredLost(true).build() : replica);
      if (quarantined) {
        tables.quarantine.addReplica(
            replica.getStorageId(),
            ReplicaReport.newBuilder()
                .setReplicaId(replica.getReplicaId())
                .setBlockId(block.getBlockId())
                .setLength(block.getLength())
                .build());
      }
    }
    tables.blocks.updateBlock(retained.build());
  }

  /** Frees the caller's staged files for a path, and returns whether any existed. */
  private boolean releaseStagedFiles(
      Caller caller, StartRecoveryCommand command, ResolvedPath resolved) {
    List<OpenFile> files =
        tables.leases.listStagedFiles(resolved).stream()
            .filter(
                file ->
                    command.getResumingWriterId().isEmpty()
                        && Permissions.mayUseLease(caller, file))
            .toList();
    files.forEach(reclaimer::releaseStagedFile);
    return !files.isEmpty();
  }

  /**
   * Validates the command and returns its file, unless that is closed. Only a resume's own recovery
   * leaves the file resumable.
   */
  private @Nullable OpenFile fenceResumes(Caller caller, StartRecoveryCommand command)
      throws ChainFsException {
    if (command.hasHandle()) {
      OpenFile file = tables.leases.requireEpoch(command.getHandle());
      if (file.getRecoveryStamp() == 0) {
        tables.writerRecords.revokeResumption(tables.getEntry(file));
      }
      return file;
    }
    ResolvedPath resolved = tables.namespace.resolvePath(caller, command.getPath());
    Inode inode = resolved.requireFile().inode();
    // A staged append is another writer, which a resume does not fence.
    OpenFile file =
        command.getResumingWriterId().isEmpty()
            ? tables.leases.findWriter(inode.getFileId())
            : tables.leases.getFiles().get(inode.getFileId());
    if (file == null || !Permissions.mayUseLease(caller, file)) {
      Permissions.checkAccess(caller, inode, Permissions.WRITE, resolved.path());
    }
    if (command.getResumingWriterId().isEmpty()) {
      tables.writerRecords.revokeResumption(resolved.getLastEntry());
      tables.events.recordRevocation(inode.getFileId());
    } else {
      WriterRecords.checkResume(resolved, command.getResumingWriterId());
    }
    releaseStagedFiles(caller, command, resolved);
    return file;
  }

  /**
   * Returns null if the file is staged or has no committed open block, so its lease ends at once.
   */
  private @Nullable OpenFile startAttempt(OpenFile file, long timeMillis) {
    if (file.hasStaging()) {
      reclaimer.releaseStagedFile(file);
      return null;
    }
    List<BlockRecord> committedBlocks =
        tables.blocks.getOpenBlocks(file).stream()
            .takeWhile(block -> block.getStamp() != 0)
            .toList();
    List<Long> droppedBlockIds =
        file.getBlockIdsList().subList(committedBlocks.size(), file.getBlockIdsCount());
    if (committedBlocks.isEmpty()) {
      writers.closeFile(file, droppedBlockIds, /* suspend= */ true, timeMillis);
      return null;
    }
    droppedBlockIds.forEach(tables.blocks::removeBlock);
    long stamp = tables.counters.issueStamp();
    OpenFile.Builder builder = file.toBuilder().setRecoveryStamp(stamp).clearBlockIds();
    if (file.getRecoveryStamp() == 0) {
      builder.setLeaseEpoch(stamp);
      if (tables.counters.getFeatureLevel().recordsFencedEpochs()) {
        builder.setFencedLeaseEpoch(file.getLeaseEpoch());
      }
    }
    StateSummary summary = tables.counters.getSummary();
    boolean restored =
        FeatureLevel.of(summary).replacesRestoredBlocks()
            && Blocks.areRestored(committedBlocks, summary);
    for (BlockRecord block : committedBlocks) {
      // A standby may have bytes that no surviving member has, so it must not get the new stamp.
      tables.blocks.updateBlock(Standbys.dropStandby(Blocks.dropUncommittedReplicas(block)));
      builder.addBlockIds(
          restored && Blocks.isRestored(block, summary)
              ? replaceRestoredBlock(block, stamp)
              : block.getBlockId());
    }
    OpenFile recovering = builder.build();
    tables.leases.updateFile(recovering);
    tables.notifications.add(listener -> listener.onRecoveryStarted(recovering));
    return recovering;
  }

  /**
   * Returns the ID of a new block without members. The replicas of {@code block} enter the
   * quarantine, so this history never fences or seals them. The sources include the copies that
   * earlier restores made, because a purge may have deleted the originals since.
   */
  private long replaceRestoredBlock(BlockRecord block, long stamp) {
    BlockRecord replacement =
        BlockRecord.newBuilder()
            .setBlockId(BlockIds.getReplacementId(block.getBlockId()))
            .setFileId(block.getFileId())
            .setBlockIndex(block.getBlockIndex())
            .setCapacity(block.getCapacity())
            .setLength(block.getLength())
            .setStamp(stamp)
            .addSourceBlockIds(BlockIds.getOriginalId(block.getBlockId()))
            .addSourceBlockIds(BlockIds.getReplacementId(block.getBlockId()))
            .setSourceStamp(block.getSourceStamp() == 0 ? block.getStamp() : block.getSourceStamp())
            .build();
    tables.counters.retainQuarantine();
    tables.blocks.removeBlock(block.getBlockId());
    tables.blocks.addBlock(replacement);
    return replacement.getBlockId();
  }

  private OpenFile requireAttempt(long fileId, long recoveryStamp) throws ChainFsException {
    OpenFile file = tables.leases.requireOpenFile(fileId);
    if (recoveryStamp == 0 || recoveryStamp != file.getRecoveryStamp()) {
      throw new ChainFsException(
          STALE_STAMP,
          String.format(
              Locale.ROOT,
              "recoveryStamp=%d is not the current attempt of fileId=%d",
              recoveryStamp,
              fileId));
    }
    return file;
  }
}
