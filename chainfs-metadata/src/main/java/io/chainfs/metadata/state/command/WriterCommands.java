package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.BLOCK_UNAVAILABLE;
import static io.chainfs.protocol.message.ErrorCode.INSUFFICIENT_NODES;
import static io.chainfs.protocol.message.ErrorCode.INVALID_ARGUMENT;
import static io.chainfs.protocol.message.ErrorCode.STALE_STAMP;
import static io.chainfs.protocol.message.EventType.EVENT_APPEND;
import static io.chainfs.protocol.message.EventType.EVENT_CLOSE;
import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.AllocatePipelineCommand;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.Staging;
import io.chainfs.metadata.state.block.BlockTable;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Standbys;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.SuspectLink;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands of a lease holder. Each validates completely before its first write. */
public final class WriterCommands {

  private final Tables tables;
  private final BlockTable blocks;
  private final ReplicaCommands replicaCommands;
  private final Continuations continuations;
  private final StandbyCommands standbys;

  public WriterCommands(Tables tables, ReplicaCommands replicaCommands) {
    this.tables = tables;
    this.blocks = tables.blocks;
    this.replicaCommands = replicaCommands;
    continuations = new Continuations(tables, this);
    standbys = new StandbyCommands(tables);
  }

  /**
   * Opens a closed file, with a first pipeline if {@code storageIds} is a valid chain and no quota
   * is exhausted.
   */
  public OpenWriterResponse grantLease(
      Command command,
      FilePath path,
      Inode inode,
      @Nullable Staging staging,
      List<Long> storageIds,
      long requestedCapacity) {
    OpenFile.Builder builder =
        OpenFile.newBuilder()
            .setFileId(inode.getFileId())
            .setLeaseEpoch(tables.counters.issueStamp())
            .setClientId(command.getCall().getClientId())
            .setUser(command.getCaller().getUser());
    if (tables.counters.getFeatureLevel().recordsLeaseTimeouts()) {
      builder.setLeaseTimeoutMillis(command.getLeaseTimeoutMillis());
    }
    if (command.hasResume()
        && !inode.getWriterOrigin().hasResumeDeadlineMillis()
        && tables.counters.getFeatureLevel().recordsCompletedLengths()) {
      builder.setCompletedLength(inode.getSealedLength());
    }
    OpenFile file = (staging == null ? builder : builder.setStaging(staging)).build();
    tables.leases.addFile(file);
    OpenWriterResponse.Builder response =
        OpenWriterResponse.newBuilder()
            .setHandle(
                WriterHandle.newBuilder()
                    .setFileId(file.getFileId())
                    .setLeaseEpoch(file.getLeaseEpoch()))
            .setFile(Namespace.createFileInfo(path.toString(), inode, true, tables.counters))
            .setNextBlockIndex(inode.getSealedBlockCount());
    if (tables.counters.getFeatureLevel().recordsWriterOrigins()) {
      response.setWriterStartOffset(
          inode.hasWriterOrigin() ? inode.getWriterOrigin().getOffset() : inode.getSealedLength());
    }
    if (tables.nodes.isValidChain(storageIds)) {
      try {
        response.setPipeline(
            addBlock(
                file,
                0,
                BlockRecord.newBuilder()
                    .setCapacity(chooseCapacity(file, inode, requestedCapacity, 0)),
                storageIds));
      } catch (ChainFsException e) {
        // An empty file needs no block. A writer gets the error from AllocatePipeline.
      }
    }
    return response.build();
  }

  public Pipeline allocatePipeline(Caller caller, AllocatePipelineCommand command)
      throws ChainFsException {
    AllocatePipelineRequest request = command.getRequest();
    OpenFile file = tables.leases.requireLease(caller, request.getHandle());
    if (file.getStaging().getClosed()) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(Locale.ROOT, "the staged file with fileId=%d is closed", file.getFileId()));
    }
    OpenBlocks open = OpenBlocks.load(tables, file);
    if (request.getBlockIndex() == open.getNextIndex()) {
      Arguments.checkRange("ackedLength", request.getAckedLength(), 0, 0);
      Arguments.checkLimit(
          "open block count", open.blocks().size() + 1L, Limits.MAX_OPEN_BLOCKS_PER_FILE);
      if (file.getStaging().getAppend()) {
        // One log entry moves all its blocks.
        Arguments.checkLimit(
            "the block count of an atomic append",
            open.getNextIndex() + 1L,
            Limits.MAX_EDITED_BLOCKS);
      }
      return addNextBlock(file, open, command);
    }
    BlockRecord block = open.requireBlock(request.getBlockIndex());
    Arguments.checkRange(
        "ackedLength",
        request.getAckedLength(),
        0,
        block.getStamp() == 0 ? 0 : block.getCapacity());
    long ackedLength = Math.max(request.getAckedLength(), block.getLength());
    if (ackedLength > 0
        && Blocks.listRebuildSources(block, request.getUseDamagedSources()).isEmpty()) {
      throw new ChainFsException(
          BLOCK_UNAVAILABLE,
          String.format(
              Locale.ROOT,
              "no valid replica holds ackedLength=%d of blockId=%d",
              ackedLength,
              block.getBlockId()));
    }
    List<Long> storageIds = requireChain(command);
    if (request.getBlockIndex() == open.firstIndex()) {
      file = continuations.dropPending(file, open);
    }
    BlockRecord committed = Blocks.dropUncommittedReplicas(block);
    if (open.canContinue(request)) {
      blocks.updateBlock(committed);
      return addBlock(
              file, open.blocks().size(), continuations.createPending(open, storageIds), storageIds)
          .toBuilder()
          .setContinuedBlockId(block.getBlockId())
          .setCapacity(block.getCapacity() - request.getAckedLength())
          .build();
    }
    BlockRecord updated =
        addPendingPipeline(
            committed,
            storageIds,
            command.getDiscardStandby() ? null : Standbys.findPromoted(block));
    blocks.updateBlock(updated);
    // The upstream end of a failed link may be the one that is cut off, so it is no first choice.
    return describePendingPipeline(
        updated,
        request.getUseDamagedSources(),
        Stream.concat(
                request.getSuspectLinksList().stream().map(SuspectLink::getUpstreamStorageId),
                request.getSuspectStorageIdsList().stream())
            .toList());
  }

  public void commitWrite(Caller caller, CommitRequest request, long timeMillis)
      throws ChainFsException {
    OpenFile file = tables.leases.requireLease(caller, request.getHandle());
    Inode inode = tables.getEntry(file).inode();
    BlockCommit commit = request.getBlock();
    OpenBlocks open = OpenBlocks.load(tables, file);
    BlockRecord pending = open.continuation();
    if (pending != null && pending.getPendingStamp() == commit.getStamp() && request.hasBlock()) {
      if (commit.getSeal() || request.getCloseFile()) {
        throw new ChainFsException(
            INVALID_ARGUMENT,
            String.format(
                Locale.ROOT,
                "the continuation with stamp=%d must be committed before it is sealed",
                commit.getStamp()));
      }
      continuations.commitPending(file, open, pending, commit);
      return;
    }
    BlockRecord block = request.hasBlock() ? prepareCommit(open, commit) : null;
    // Closing drops an empty block, so no sealed block is ever empty.
    boolean seal = commit.getSeal() && commit.getLength() > 0;
    List<Long> remainingBlockIds =
        file.getBlockIdsList().subList(seal ? 1 : 0, file.getBlockIdsCount());
    if (request.getCloseFile()) {
      checkClose(
          request, inode.getSealedLength() + (seal ? commit.getLength() : 0), remainingBlockIds);
    } else if (commit.getSeal() && !seal) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT, "cannot seal blockIndex=%d at length=0", commit.getBlockIndex()));
    }

    if (block != null
        && (seal || !request.getCloseFile())
        && inode.hasObject()
        && tables.counters.getFeatureLevel().dropsStaleHeaders()) {
      // No new byte is visible before this commit.
      tables.namespace.updateInode(tables.getEntry(file), Namespace.dropContentAttributes(inode));
    }
    if (block != null && !request.getCloseFile() && open.blocks().get(0).getStamp() == 0) {
      // Until now a follower had no replica to poll.
      tables.events.recordChange(EVENT_APPEND, file.getFileId(), timeMillis);
    }
    if (block != null && seal) {
      sealBlock(file, block);
    } else if (block != null) {
      BlockRecord committed = standbys.demoteMember(blocks.getBlock(block.getBlockId()), block);
      blocks.updateBlock(committed);
      tables.notifications.add(listener -> listener.onPipelineCommitted(committed));
    }
    FeatureLevel level = tables.counters.getFeatureLevel();
    if (request.getCloseFile() && request.getKeepLease() && level.truncatesUnderLease()) {
      remainingBlockIds.forEach(blocks::removeBlock);
      setOpenBlocks(file, List.of());
    } else if (request.getCloseFile()) {
      closeFile(file, remainingBlockIds, request.getSuspend(), timeMillis);
      if (request.hasModificationTimeMillis() && level.recordsChangeTimes()) {
        storeWriteTime(tables.getEntry(file), inode, request, timeMillis);
      }
    } else if (seal) {
      setOpenBlocks(
          file, continuations.dropPending(file, open).getBlockIdsList().stream().skip(1).toList());
    }
  }

  public void forbidContinuation(long blockId) {
    BlockRecord block = blocks.findBlock(blockId);
    if (block != null) {
      blocks.updateBlock(block.toBuilder().clearContinuable().build());
    }
  }

  OpenFile setOpenBlocks(OpenFile file, List<Long> blockIds) {
    OpenFile updated = file.toBuilder().clearBlockIds().addAllBlockIds(blockIds).build();
    tables.leases.updateFile(updated);
    return updated;
  }

  /** Seals the file's first open block with the replicas, stamp and length of {@code block}. */
  void sealBlock(OpenFile file, BlockRecord block) {
    BlockRecord sealed =
        replicaCommands.escalateRepair(
            Standbys.dropStandby(block).toBuilder()
                .setSealed(true)
                .clearCapacity()
                .clearContinuable()
                .clearReservedIdCount()
                .clearVisibleLength()
                .clearRestartSettledStamp());
    blocks.updateBlock(sealed);
    DirectoryEntry entry = tables.getEntry(file);
    tables.namespace.updateInode(
        entry, tables.fileBlocks.appendExtent(entry.inode(), sealed, sealed.getLength()));
    tables.notifications.add(listener -> listener.onBlockSealed(sealed));
  }

  void closeFile(OpenFile file, List<Long> droppedBlockIds, boolean suspend, long timeMillis) {
    droppedBlockIds.forEach(blocks::removeBlock);
    DirectoryEntry entry = tables.getEntry(file);
    Inode.Builder closed = tables.writerRecords.recordClose(entry.inode(), file, suspend);
    tables.namespace.updateInode(
        entry, tables.counters.recordModification(closed, timeMillis).build());
    if (file.hasStaging()) {
      // The lease continues until the file is published.
      Staging.Builder staging =
          file.getStaging().toBuilder()
              .setClosed(tables.counters.getFeatureLevel().marksClosedStaging());
      setOpenBlocks(file.toBuilder().setStaging(staging).build(), List.of());
    } else {
      tables.leases.removeFile(file.getFileId());
      tables.events.recordChange(EVENT_CLOSE, file.getFileId(), timeMillis);
    }
  }

  /**
   * Replaces the time of a close by that of the last write. The change time is that of the close,
   * because the bytes may have become visible only then.
   */
  private void storeWriteTime(
      DirectoryEntry closed, Inode previous, CommitRequest request, long timeMillis) {
    Inode.Builder file = closed.inode().toBuilder().setChangeTimeMillis(timeMillis);
    long previousMillis = previous.getModificationTimeMillis();
    long writeMillis = request.getModificationTimeMillis();
    if (writeMillis != 0) {
      // A writer's clock that is behind must not leave the time unchanged.
      file.setModificationTimeMillis(
          writeMillis >= previousMillis ? Math.min(timeMillis, writeMillis) : timeMillis);
    } else {
      file.setModificationTimeMillis(previousMillis)
          .setExplicitModificationTime(previous.getExplicitModificationTime());
      if (file.getSealedLength() == previous.getSealedLength()) {
        file.setChangeTimeMillis(previous.getChangeTimeMillis());
      }
    }
    tables.namespace.updateInode(closed, file.build());
  }

  /** Returns the block as the commit leaves it, without storing it. */
  private static BlockRecord prepareCommit(OpenBlocks open, BlockCommit commit)
      throws ChainFsException {
    BlockRecord block = open.requireBlock(commit.getBlockIndex());
    if (commit.getSeal() && commit.getBlockIndex() != open.firstIndex()) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "cannot seal blockIndex=%d before blockIndex=%d",
              commit.getBlockIndex(),
              open.firstIndex()));
    }
    Arguments.checkRange("stamp", commit.getStamp(), 1, Long.MAX_VALUE);
    if (commit.getStamp() == block.getPendingStamp()) {
      return Blocks.commitLength(
          Blocks.commitReplicas(block, block.getPendingReplicaIdsList(), commit.getStamp()),
          commit.getLength());
    }
    if (commit.getStamp() == block.getStamp()
        && (commit.getSeal() || block.getPendingStamp() == 0)) {
      return Blocks.commitLength(Blocks.dropUncommittedReplicas(block), commit.getLength());
    }
    throw new ChainFsException(
        STALE_STAMP,
        String.format(
            Locale.ROOT,
            "stamp=%d of blockId=%d is superseded: committedStamp=%d pendingStamp=%d",
            commit.getStamp(),
            block.getBlockId(),
            block.getStamp(),
            block.getPendingStamp()));
  }

  private void checkClose(CommitRequest request, long sealedLength, List<Long> droppedBlockIds)
      throws ChainFsException {
    long fileId = request.getHandle().getFileId();
    if (request.getFileLength() != sealedLength) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT,
              "fileLength=%d differs from sealedLength=%d of fileId=%d",
              request.getFileLength(),
              sealedLength,
              fileId));
    }
    if ((!request.getBlock().getSeal() && request.getBlock().getLength() > 0)
        || droppedBlockIds.stream().anyMatch(blockId -> blocks.getBlock(blockId).getLength() > 0)) {
      throw new ChainFsException(
          INVALID_ARGUMENT,
          String.format(
              Locale.ROOT, "cannot close fileId=%d: an open block holds committed bytes", fileId));
    }
  }

  private List<Long> requireChain(AllocatePipelineCommand command) throws ChainFsException {
    if (command.hasPlacementError()) {
      throw new ChainFsException(command.getPlacementError());
    }
    if (!tables.nodes.isValidChain(command.getStorageIdsList())) {
      throw new ChainFsException(
          INSUFFICIENT_NODES,
          String.format(
              Locale.ROOT,
              "storageIds=%s are not %d registered nodes on distinct hosts",
              command.getStorageIdsList(),
              Limits.REPLICA_COUNT));
    }
    return command.getStorageIdsList();
  }

  private long chooseCapacity(
      OpenFile file, Inode inode, long requestedCapacity, long releasedBytes)
      throws ChainFsException {
    long openBytes =
        blocks.getOpenBlocks(file).stream().mapToLong(BlockRecord::getCapacity).sum()
            - releasedBytes;
    return tables.quotas.limitCapacity(
        file.getFileId(),
        openBytes,
        Limits.resolveCapacity(requestedCapacity, inode.getBlockSize()));
  }

  /** Also shortens the previous block, which determines the new block's file offset. */
  private Pipeline addNextBlock(OpenFile file, OpenBlocks open, AllocatePipelineCommand command)
      throws ChainFsException {
    AllocatePipelineRequest request = command.getRequest();
    BlockRecord shortened = null;
    long releasedBytes = 0;
    if (request.getPreviousCapacity() != 0 && file.getBlockIdsCount() > 0) {
      BlockRecord previous = open.requireBlock(request.getBlockIndex() - 1);
      Arguments.checkRange(
          "previousCapacity",
          request.getPreviousCapacity(),
          Math.max(previous.getLength(), previous.getVisibleLength()),
          previous.getCapacity());
      releasedBytes = previous.getCapacity() - request.getPreviousCapacity();
      shortened =
          releasedBytes == 0
              ? null
              : previous.toBuilder().setCapacity(request.getPreviousCapacity()).build();
    }
    long capacity =
        chooseCapacity(file, tables.getEntry(file).inode(), request.getCapacity(), releasedBytes);
    List<Long> storageIds = requireChain(command);
    Pipeline pipeline =
        addBlock(
            file,
            open.blocks().size(),
            BlockRecord.newBuilder()
                .setCapacity(capacity)
                .setReservedIdCount(continuations.reserveIds(open)),
            storageIds);
    if (shortened != null) {
      blocks.updateBlock(shortened);
    }
    return pipeline;
  }

  /** Inserts a block at {@code position} among the open ones. */
  private Pipeline addBlock(
      OpenFile file, int position, BlockRecord.Builder empty, List<Long> storageIds) {
    empty
        .setBlockId(empty.getBlockId() == 0 ? tables.counters.issueBlockId() : empty.getBlockId())
        .setFileId(file.getFileId())
        .setContinuable(tables.counters.getFeatureLevel().allowsContinuations())
        .setBlockIndex(tables.getEntry(file).inode().getSealedBlockCount() + position);
    BlockRecord block = addPendingPipeline(empty.build(), storageIds, null);
    blocks.addBlock(block);
    List<Long> blockIds = new ArrayList<>(file.getBlockIdsList());
    blockIds.add(position, block.getBlockId());
    setOpenBlocks(file, blockIds);
    return describePendingPipeline(block, /* useDamagedSources= */ false, List.of());
  }

  private BlockRecord addPendingPipeline(
      BlockRecord committed, List<Long> storageIds, @Nullable ReplicaRecord promoted) {
    BlockRecord.Builder block = committed.toBuilder().setPendingStamp(tables.counters.issueStamp());
    for (long storageId : storageIds) {
      ReplicaRecord member = Blocks.findUsableReplica(committed.getReplicasList(), storageId);
      if (member == null) {
        member = standbys.takeMember(block, storageId, promoted);
        block.addReplicas(member);
      }
      block.addPendingReplicaIds(member.getReplicaId());
    }
    return block.build();
  }

  private Pipeline describePendingPipeline(
      BlockRecord block, boolean useDamagedSources, List<Long> suspectStorageIds) {
    Pipeline.Builder pipeline =
        Pipeline.newBuilder()
            .setBlockId(block.getBlockId())
            .setStamp(block.getPendingStamp())
            .setCapacity(block.getCapacity())
            .setCommittedStamp(block.getStamp());
    for (long replicaId : block.getPendingReplicaIdsList()) {
      pipeline.addMembers(
          tables.nodes.getLocation(
              requireNonNull(Blocks.findReplica(block.getReplicasList(), replicaId))));
    }
    Blocks.listRebuildSources(block, useDamagedSources).stream()
        .sorted(
            // A survivor is known to reach the new members.
            Comparator.comparing(
                    (ReplicaRecord replica) ->
                        !block.getPendingReplicaIdsList().contains(replica.getReplicaId()))
                .thenComparingInt(replica -> suspectStorageIds.lastIndexOf(replica.getStorageId())))
        .forEach(replica -> pipeline.addSources(tables.nodes.getLocation(replica)));
    return pipeline.build();
  }
}
