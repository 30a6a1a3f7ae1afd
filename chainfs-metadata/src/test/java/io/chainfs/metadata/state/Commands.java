package io.chainfs.metadata.state;

import io.chainfs.metadata.message.AcknowledgeDeletionsCommand;
import io.chainfs.metadata.message.AllocatePipelineCommand;
import io.chainfs.metadata.message.AppendCommand;
import io.chainfs.metadata.message.BlockUpdate;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CreateCommand;
import io.chainfs.metadata.message.FinishRecoveryCommand;
import io.chainfs.metadata.message.InvalidateReplicasCommand;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.RecoveredBlock;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.message.UpdateBlocksCommand;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.ConcatRequest;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.QuotaLimits;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.RestoreTrashRequest;
import io.chainfs.protocol.message.SetAttributesRequest;
import io.chainfs.protocol.message.SetQuotaRequest;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.protocol.message.TruncateRequest;
import io.chainfs.protocol.message.WriterHandle;
import java.util.List;

/** Builds commands for tests. */
final class Commands {
  static final long BLOCK_SIZE = 4096;
  static final List<Long> FIRST_CHAIN = List.of(1L, 2L, 3L);

  private Commands() {}

  static Command.Builder createFile(String path) {
    return createFile(path, false);
  }

  static Command.Builder createFile(String path, boolean overwrite) {
    return Command.newBuilder()
        .setCreate(
            CreateCommand.newBuilder()
                .setInheritParentMode(true)
                .addAllStorageIds(FIRST_CHAIN)
                .setRequest(
                    CreateRequest.newBuilder()
                        .setPath(path)
                        .setOverwrite(overwrite)
                        .setCreateParents(true)
                        .setBlockSize(BLOCK_SIZE)));
  }

  static Command.Builder appendFile(String path) {
    return Command.newBuilder()
        .setAppend(AppendCommand.newBuilder().setPath(path).addAllStorageIds(FIRST_CHAIN));
  }

  static Command.Builder createDirectories(String path) {
    return Command.newBuilder()
        .setCreateDirectories(CreateDirectoriesRequest.newBuilder().setPath(path));
  }

  static Command.Builder renamePath(String source, String destination, boolean overwrite) {
    return Command.newBuilder()
        .setRename(
            RenameRequest.newBuilder()
                .setSource(source)
                .setDestination(destination)
                .setOverwrite(overwrite));
  }

  static Command.Builder deletePath(String path, boolean recursive) {
    return Command.newBuilder()
        .setDelete(DeleteRequest.newBuilder().setPath(path).setRecursive(recursive));
  }

  static Command.Builder setAttributes(String path, String owner, String group, int mode) {
    return Command.newBuilder()
        .setSetAttributes(
            SetAttributesRequest.newBuilder()
                .setPath(path)
                .setOwner(owner)
                .setGroup(group)
                .setMode(mode));
  }

  static Command.Builder truncateFile(String path, long length) {
    return Command.newBuilder()
        .setTruncate(TruncateRequest.newBuilder().setPath(path).setLength(length));
  }

  static Command.Builder concatFiles(String target, String... sources) {
    return Command.newBuilder()
        .setConcat(ConcatRequest.newBuilder().setTarget(target).addAllSources(List.of(sources)));
  }

  static Command.Builder moveToTrash(String path) {
    return Command.newBuilder()
        .setDelete(DeleteRequest.newBuilder().setPath(path).setRecursive(true).setUseTrash(true));
  }

  static Command.Builder restoreFromTrash(String path, long trashId, String destination) {
    return Command.newBuilder()
        .setRestoreTrash(
            RestoreTrashRequest.newBuilder()
                .setPath(path)
                .setTrashId(trashId)
                .setDestination(destination));
  }

  static Command.Builder purgeTrash(String path) {
    return Command.newBuilder().setPurgeTrash(TrashSelection.newBuilder().setPath(path));
  }

  static Command.Builder setQuota(String path, long maxBytes, long maxEntries) {
    return Command.newBuilder()
        .setSetQuota(
            SetQuotaRequest.newBuilder()
                .setPath(path)
                .setQuota(
                    QuotaLimits.newBuilder().setMaxBytes(maxBytes).setMaxEntries(maxEntries)));
  }

  static Command.Builder reclaimInodes() {
    return Command.newBuilder().setReclaim(Empty.getDefaultInstance());
  }

  static Command.Builder allocatePipeline(
      WriterHandle handle, int blockIndex, long ackedLength, List<Long> storageIds) {
    return Command.newBuilder()
        .setAllocatePipeline(
            AllocatePipelineCommand.newBuilder()
                .addAllStorageIds(storageIds)
                .setRequest(
                    AllocatePipelineRequest.newBuilder()
                        .setHandle(handle)
                        .setBlockIndex(blockIndex)
                        .setAckedLength(ackedLength)
                        .addAllSuspectStorageIds(
                            FIRST_CHAIN.stream()
                                .filter(storageId -> !storageIds.contains(storageId))
                                .toList())));
  }

  static Command.Builder commitPipeline(
      WriterHandle handle, int blockIndex, Pipeline pipeline, long length) {
    return Command.newBuilder()
        .setCommit(
            CommitRequest.newBuilder()
                .setHandle(handle)
                .setBlock(
                    BlockCommit.newBuilder()
                        .setBlockIndex(blockIndex)
                        .setStamp(pipeline.getStamp())
                        .setLength(length)));
  }

  static Command.Builder sealBlock(
      WriterHandle handle, int blockIndex, Pipeline pipeline, long length) {
    Command.Builder command = commitPipeline(handle, blockIndex, pipeline, length);
    command.getCommitBuilder().getBlockBuilder().setSeal(true);
    return command;
  }

  /** Commits and seals the writer's first block, and closes the file. */
  static Command.Builder sealAndClose(OpenWriterResponse writer, long length) {
    Command.Builder command =
        sealBlock(writer.getHandle(), writer.getNextBlockIndex(), writer.getPipeline(), length);
    command
        .getCommitBuilder()
        .setCloseFile(true)
        .setFileLength(writer.getFile().getSealedLength() + length);
    return command;
  }

  static Command.Builder closeFile(WriterHandle handle, long fileLength) {
    return Command.newBuilder()
        .setCommit(
            CommitRequest.newBuilder()
                .setHandle(handle)
                .setCloseFile(true)
                .setFileLength(fileLength));
  }

  static Command.Builder startRecovery(String path, long supersededStamp) {
    return Command.newBuilder()
        .setStartRecovery(
            StartRecoveryCommand.newBuilder().setPath(path).setSupersededStamp(supersededStamp));
  }

  static Command.Builder finishRecovery(OpenFile file, RecoveredBlock... blocks) {
    return Command.newBuilder()
        .setFinishRecovery(
            FinishRecoveryCommand.newBuilder()
                .setFileId(file.getFileId())
                .setRecoveryStamp(file.getRecoveryStamp())
                .addAllBlocks(List.of(blocks)));
  }

  static RecoveredBlock createRecoveredBlock(Pipeline pipeline, long length) {
    return RecoveredBlock.newBuilder()
        .setBlockId(pipeline.getBlockId())
        .setLength(length)
        .addAllReplicaIds(
            pipeline.getMembersList().stream().map(ReplicaLocation::getReplicaId).toList())
        .build();
  }

  static Command.Builder registerNode(
      long storageId, long bootId, long durableSequence, ReplicaReport... openReplicas) {
    return Command.newBuilder()
        .setRegisterNode(
            RegisterNodeRequest.newBuilder()
                .setStorageId(storageId)
                .setBootId(bootId)
                .setAddress("storage-" + storageId + ":1")
                .setHost("storage-" + storageId)
                .setDurableSequence(durableSequence)
                .addAllOpenReplicas(List.of(openReplicas)));
  }

  static Command.Builder invalidateReplica(ReplicaLocation replica) {
    return Command.newBuilder()
        .setInvalidateReplicas(
            InvalidateReplicasCommand.newBuilder()
                .setStorageId(replica.getStorageId())
                .addReplicaIds(replica.getReplicaId()));
  }

  static Command.Builder updateBlock(BlockUpdate.Builder update, Long... unavailableStorageIds) {
    return Command.newBuilder()
        .setUpdateBlocks(
            UpdateBlocksCommand.newBuilder()
                .addUpdates(update)
                .addAllUnavailableStorageIds(List.of(unavailableStorageIds)));
  }

  static Command.Builder acknowledgeDeletions(long storageId, long endPosition) {
    return Command.newBuilder()
        .setAcknowledgeDeletions(
            AcknowledgeDeletionsCommand.newBuilder()
                .setStorageId(storageId)
                .setEndPosition(endPosition));
  }
}
