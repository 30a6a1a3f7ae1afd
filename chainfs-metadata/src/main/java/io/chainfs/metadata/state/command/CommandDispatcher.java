package io.chainfs.metadata.state.command;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.RetryCache;
import io.chainfs.protocol.ChainFsException;
import java.util.ArrayList;
import java.util.List;

/** Routes each command through the retry cache to its implementation. */
public final class CommandDispatcher {
  private final Tables tables;
  private final Reclaimer reclaimer;
  private final RetryCache retryCache;
  private final ReplicaCommands replicas;
  private final WriterCommands writers;
  private final NamespaceCommands namespace;
  private final ExtentCommands extents;
  private final StagedAppendCommands stagedAppends;
  private final TrashCommands trash;
  private final RetentionCommands retention;
  private final SnapshotCommands snapshots;
  private final RecoveryCommands recovery;
  private final NodeCommands nodes;
  private final UploadCommands uploads;
  private final ObjectCommands objects;

  public CommandDispatcher(Tables tables, Reclaimer reclaimer) {
    this.tables = tables;
    this.reclaimer = reclaimer;
    retryCache = new RetryCache(tables.records, tables.counters);
    replicas = new ReplicaCommands(tables);
    writers = new WriterCommands(tables, replicas);
    trash = new TrashCommands(tables, reclaimer);
    namespace = new NamespaceCommands(tables, writers, trash, reclaimer);
    extents = new ExtentCommands(tables);
    stagedAppends = new StagedAppendCommands(tables, writers, extents);
    retention = new RetentionCommands(tables, trash, reclaimer);
    recovery = new RecoveryCommands(tables, writers, reclaimer);
    nodes = new NodeCommands(tables, replicas);
    uploads = new UploadCommands(tables, namespace, reclaimer);
    objects = new ObjectCommands(tables, namespace, stagedAppends, uploads);
    snapshots = new SnapshotCommands(tables);
  }

  public List<CommandResult> applyCommands(LogEntry entry) {
    List<CommandResult> results = new ArrayList<>(entry.getCommandsCount());
    for (Command command : entry.getCommandsList()) {
      results.add(
          applyCommand(
              tables.counters.getFeatureLevel().omitLaterFields(command), entry.getTimeMillis()));
    }
    // Each command adds at most one client, so expiry keeps up with any load.
    retryCache.expireClients(entry.getCommandsCount() + 16);
    tables.revokedBlocks.expireBlocks(entry.getCommandsCount() + Reclaimer.STEP_SIZE);
    tables.events.recordDueCloses(
        entry.getCommandsCount() + Reclaimer.STEP_SIZE, entry.getTimeMillis());
    return results;
  }

  private CommandResult applyCommand(Command command, long timeMillis) {
    try {
      if (command.hasCreateSnapshot() && !command.hasRejection()) {
        snapshots.checkLengths(command);
      }
      if (!command.hasCall()) {
        return runOperation(command, timeMillis);
      }
      return retryCache.applyOnce(
          command.getCaller(), command.getCall(), () -> runOperation(command, timeMillis));
    } catch (ChainFsException e) {
      return createErrorResult(e);
    }
  }

  private CommandResult runOperation(Command command, long timeMillis) {
    long writeCount = tables.records.getWriteCount();
    try {
      CommandResult result = dispatchOperation(command, timeMillis);
      CommandPolicy policy = CommandPolicy.of(command);
      if (!policy.auditName().isEmpty()) {
        tables.audit.recordMutation(
            command.getCaller(), policy.auditName(), policy.auditArguments());
      }
      return result;
    } catch (ChainFsException e) {
      if (tables.records.getWriteCount() != writeCount) {
        throw new IllegalStateException(
            "operation=" + command.getOperationCase() + " failed after its first write", e);
      }
      return createErrorResult(e);
    }
  }

  private CommandResult dispatchOperation(Command command, long timeMillis)
      throws ChainFsException {
    if (command.hasRejection()) {
      throw new ChainFsException(command.getRejection());
    }
    Caller caller = command.getCaller();
    Arguments.checkTextLength("user", caller.getUser(), Arguments.MAX_LABEL_BYTES);
    if (tables.counters.getFeatureLevel().checksPreconditions()) {
      Preconditions.checkAll(tables, caller, command.getCall().getPreconditionsList());
    }
    CommandResult.Builder result = CommandResult.newBuilder();
    switch (command.getOperationCase()) {
      case CREATE -> result.setWriter(namespace.createFile(command, timeMillis));
      case CREATE_STAGED -> result.setWriter(namespace.createStagedFile(command, timeMillis));
      case APPEND_STAGED -> result.setWriter(stagedAppends.startAppend(command, timeMillis));
      case PUBLISH -> {
        OpenFile file = tables.leases.requireStagedFile(caller, command.getPublish().getHandle());
        Arguments.checkRange("openBlockCount", file.getBlockIdsCount(), 0, 0);
        if (file.getStaging().getAppend()) {
          stagedAppends.publishAppend(file, timeMillis);
        } else {
          namespace.publishFile(caller, file, command.getPublish(), timeMillis);
        }
      }
      case DISCARD -> namespace.discardFile(caller, command.getDiscard());
      case APPEND, RESUME -> result.setWriter(namespace.appendFile(command, timeMillis));
      case ALLOCATE_PIPELINE ->
          result.setPipeline(writers.allocatePipeline(caller, command.getAllocatePipeline()));
      case COMMIT -> writers.commitWrite(caller, command.getCommit(), timeMillis);
      case CREATE_DIRECTORIES ->
          namespace.createDirectories(caller, command.getCreateDirectories(), timeMillis);
      case RENAME -> namespace.renamePath(command, timeMillis);
      case DELETE ->
          result.mergeFrom(namespace.deletePath(caller, command.getDelete(), timeMillis));
      case SET_ATTRIBUTES ->
          namespace.setAttributes(caller, command.getSetAttributes(), timeMillis);
      case FORBID_CONTINUATION -> writers.forbidContinuation(command.getForbidContinuation());
      case SET_STANDBY -> new StandbyCommands(tables).setStandby(command.getSetStandby());
      case RECORD_VISIBLE_LENGTH ->
          VisibleLengths.recordLength(tables.blocks, command.getRecordVisibleLength());
      case TRUNCATE -> extents.truncateFile(caller, command.getTruncate(), timeMillis);
      case CONCAT -> extents.concatFiles(caller, command.getConcat(), timeMillis);
      case CHANGE_OBJECT ->
          result.setObject(objects.changeObject(caller, command.getChangeObject(), timeMillis));
      case EXPIRE_UPLOADS -> uploads.expireUploads(command.getExpireUploads());
      case CREATE_ACCESS_KEY -> tables.accessKeys.addKey(command.getCreateAccessKey(), timeMillis);
      case DELETE_ACCESS_KEY ->
          tables.accessKeys.removeKey(command.getDeleteAccessKey().getAccessKeyId());
      case RECORD_REVOCATIONS ->
          tables.revokedCertificates.addIds(command.getRecordRevocations().getCertificateIdsList());
      case SET_QUOTA -> tables.quotas.setQuota(caller, command.getSetQuota());
      case SET_RETENTION -> retention.setRetention(caller, command.getSetRetention(), timeMillis);
      case EXPIRE_FILES -> retention.expireFiles(command.getExpireFiles(), timeMillis);
      case RESTORE_TRASH -> namespace.restoreEntry(caller, command.getRestoreTrash(), timeMillis);
      case PURGE_TRASH -> result.setPurge(trash.purgeEntries(caller, command.getPurgeTrash()));
      case EXPIRE_TRASH -> trash.expireEntries(command.getExpireTrash());
      case EXPIRE_EVENTS -> tables.events.log().expireRecords(command.getExpireEvents());
      case CREATE_SNAPSHOT ->
          snapshots.createSnapshot(caller, command.getCreateSnapshot(), timeMillis);
      case DELETE_SNAPSHOT -> snapshots.deleteSnapshot(caller, command.getDeleteSnapshot());
      case SET_SNAPSHOT_SCHEDULE -> snapshots.setSchedule(caller, command.getSetSnapshotSchedule());
      case FINISH_DELETION -> tables.unfencedDeletions.removeDeletion(command.getFinishDeletion());
      case COUNT_USAGE -> tables.usage.runScanStep();
      case RECLAIM -> reclaimer.runStep(command.getReclaimStepSize());
      case START_RECOVERY ->
          result.mergeFrom(recovery.startRecovery(caller, command.getStartRecovery(), timeMillis));
      case ADD_RECOVERY_TARGETS ->
          result.setBlock(recovery.addTargets(command.getAddRecoveryTargets()));
      case FINISH_RECOVERY -> recovery.finishRecovery(command.getFinishRecovery(), timeMillis);
      case DECLARE_LOST -> result.setDeclaration(recovery.declareLost(command.getDeclareLost()));
      case REGISTER_NODE -> {
        result.setRegistration(nodes.registerNode(command.getRegisterNode()));
        recovery.withdrawDeclarations(command.getRegisterNode().getStorageId());
      }
      case RECORD_SEQUENCES ->
          command.getRecordSequences().getSequencesList().forEach(tables.nodes::recordSequence);
      case SET_DECOMMISSIONING -> nodes.setDecommissioning(command.getSetDecommissioning());
      case FINISH_VERIFICATION -> nodes.finishVerification(command.getFinishVerification());
      case RECORD_DIRECTORIES ->
          NodeSuccession.recordDirectories(tables.nodes, command.getRecordDirectories());
      case ANNOUNCE_TOKEN_KEY -> tables.counters.announceTokenKey(command.getAnnounceTokenKey());
      case ACTIVATE_TOKEN_KEY -> tables.counters.activateTokenKey(command.getActivateTokenKey());
      case REMOVE_NODE -> nodes.removeNode(command.getRemoveNode().getStorageId());
      case INVALIDATE_REPLICAS -> replicas.invalidateReplicas(command.getInvalidateReplicas());
      case RECORD_LIVENESS -> {
        tables.nodes.recordLiveness(
            command.getRecordLiveness(), tables.counters.getElapsedMillis());
        command
            .getRecordLiveness()
            .getReachableStorageIdsList()
            .forEach(recovery::withdrawDeclarations);
      }
      case SET_MAINTENANCE -> tables.nodes.setMaintenance(command.getSetMaintenance());
      case DROP_PENDING_PIPELINE -> replicas.dropPendingPipeline(command.getDropPendingPipeline());
      case RECORD_INVENTORY -> {
        replicas.recordInventory(command.getRecordInventory());
        recovery.withdrawDeclarations(command.getRecordInventory().getStorageId());
      }
      case FINISH_RESTORE -> tables.counters.finishRestore();
      case RELEASE_QUARANTINE -> replicas.releaseQuarantine(command.getReleaseQuarantine());
      case UPDATE_BLOCKS -> replicas.updateBlocks(command.getUpdateBlocks());
      case UPDATE_REPLICATION -> replicas.updateReplication(command.getUpdateReplication());
      case ACKNOWLEDGE_DELETIONS ->
          tables.replicas.acknowledgeDeletions(command.getAcknowledgeDeletions());
      // Skipping an operation that other members apply would make the states diverge.
      case OPERATION_NOT_SET ->
          throw new IllegalStateException(
              "the log contains an operation that this version does not know");
    }
    return result.build();
  }

  private static CommandResult createErrorResult(ChainFsException error) {
    return CommandResult.newBuilder().setError(error.toResponse()).build();
  }
}
