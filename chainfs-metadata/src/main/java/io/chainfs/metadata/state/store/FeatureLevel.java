package io.chainfs.metadata.state.store;

import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.StateSummaryOrBuilder;

/**
 * The behavior that a cluster has committed to. Each log entry carries its level as {@code
 * format_version}, and must have the effect that it had on the release that wrote it. A released
 * level therefore never changes, and each change of behavior has a predicate here.
 */
public enum FeatureLevel {
  /** Release 0.1.0. */
  LEVEL_1(1),
  /** Release 0.2.0. */
  LEVEL_2(2),
  /** Release 0.3.0. */
  LEVEL_3(3),
  /** Release 0.4.0. */
  LEVEL_4(4),
  /** Release 0.5.0. */
  LEVEL_5(5),
  /** Release 0.6.0. */
  LEVEL_6(6);

  private static final FeatureLevel[] LEVELS = values();

  private final int number;

  FeatureLevel(int number) {
    this.number = number;
  }

  /** A state that has applied no entry has the number 0, and behaves as the first level. */
  public static FeatureLevel forNumber(int number) {
    return LEVELS[Math.max(number, 1) - 1];
  }

  public static FeatureLevel of(StateSummaryOrBuilder summary) {
    return forNumber(summary.getFormatVersion());
  }

  /** Omits what levels 2 to 4 have added, because no leader serves below level 4. */
  public static FeatureLevel getRequiredLevel(Command command) {
    if (command.getChangeObject().hasAccessLimit() || command.getSetStandby().getSuccessor()) {
      return LEVEL_6;
    }
    FeatureLevel level = getOperationLevel(command);
    return command.getCall().getPreconditionsCount() > 0 && !level.isAtLeast(LEVEL_5)
        ? LEVEL_5
        : level;
  }

  /**
   * Returns {@code command} without the fields of requests that need a higher level. A leader of
   * release 0.5.0 copies them into the log as unknown fields, and applies the entry without them.
   */
  public Command omitLaterFields(Command command) {
    if (isAtLeast(LEVEL_6)) {
      return command;
    }
    Command.Builder known = command.toBuilder();
    switch (command.getOperationCase()) {
      case DELETE -> known.getDeleteBuilder().clearTrashIfWritten().clearRefuseIfWritten();
      case SET_ATTRIBUTES -> known.getSetAttributesBuilder().clearOriginId();
      case COMMIT -> known.getCommitBuilder().clearKeepLease().clearModificationTimeMillis();
      case CHANGE_OBJECT -> known.getChangeObjectBuilder().clearUseTrash().clearAccessLimit();
      default -> {}
    }
    return known.build();
  }

  private static FeatureLevel getOperationLevel(Command command) {
    return switch (command.getOperationCase()) {
      case APPEND_STAGED, EXPIRE_EVENTS, SET_STANDBY, UPDATE_REPLICATION -> LEVEL_5;
      case CHANGE_OBJECT, EXPIRE_UPLOADS, CREATE_ACCESS_KEY, DELETE_ACCESS_KEY -> LEVEL_5;
      case CREATE_SNAPSHOT, DELETE_SNAPSHOT, SET_SNAPSHOT_SCHEDULE -> LEVEL_5;
      case SET_ATTRIBUTES -> command.getSetAttributes().hasOriginId() ? LEVEL_6 : LEVEL_1;
      case DELETE ->
          command.getDelete().getTrashIfWritten() || command.getDelete().getRefuseIfWritten()
              ? LEVEL_6
              : LEVEL_1;
      case RECORD_REVOCATIONS -> LEVEL_6;
      case APPEND -> {
        if (command.getAppend().hasTruncatedLength()) {
          yield LEVEL_6;
        }
        yield command.getAppend().hasMaxStamp() ? LEVEL_5 : LEVEL_1;
      }
      case COMMIT ->
          command.getCommit().getKeepLease() || command.getCommit().hasModificationTimeMillis()
              ? LEVEL_6
              : LEVEL_1;
      case START_RECOVERY -> command.getStartRecovery().hasMaxStamp() ? LEVEL_5 : LEVEL_1;
      default -> LEVEL_1;
    };
  }

  public int getNumber() {
    return number;
  }

  public boolean isAtLeast(FeatureLevel other) {
    return number >= other.number;
  }

  public boolean countsUsage() {
    return isAtLeast(LEVEL_2);
  }

  /** An invalid replica becomes valid again when its node reports it intact. */
  public boolean revalidatesReplicas() {
    return isAtLeast(LEVEL_2);
  }

  /** A call that started before the oldest cached result is refused. */
  public boolean expiresCalls() {
    return isAtLeast(LEVEL_3);
  }

  public boolean storesUnfencedDeletions() {
    return isAtLeast(LEVEL_3);
  }

  public boolean allowsContinuations() {
    return isAtLeast(LEVEL_3);
  }

  public boolean recordsWriterIds() {
    return isAtLeast(LEVEL_3);
  }

  public boolean reservesQuota() {
    return isAtLeast(LEVEL_3);
  }

  /** A rename or an earlier modification time cannot make retention delete a foreign file. */
  public boolean protectsFilesFromRetention() {
    return isAtLeast(LEVEL_3);
  }

  public boolean slewsClockSlowly() {
    return isAtLeast(LEVEL_3);
  }

  /** Nodes also report replicas that are only unavailable for a while. */
  public boolean reportsUnavailableReplicas() {
    return isAtLeast(LEVEL_3);
  }

  public boolean refusesAbandonedCalls() {
    return isAtLeast(LEVEL_4);
  }

  /** Deleting a restored block also quarantines its later copies. */
  public boolean quarantinesRestoredCopies() {
    return isAtLeast(LEVEL_4);
  }

  public boolean recordsMovedInodes() {
    return isAtLeast(LEVEL_4);
  }

  /** A writer's block IDs ascend. Nothing else orders a quarantine's export. */
  public boolean issuesAscendingBlockIds() {
    return isAtLeast(LEVEL_4);
  }

  public boolean marksClosedStaging() {
    return isAtLeast(LEVEL_4);
  }

  public boolean recordsLeaseTimeouts() {
    return isAtLeast(LEVEL_4);
  }

  public boolean createsDirectoriesExclusively() {
    return isAtLeast(LEVEL_4);
  }

  public boolean checksMinLength() {
    return isAtLeast(LEVEL_4);
  }

  /** The missing ancestors of a staged file appear when it is published. */
  public boolean defersStagedParents() {
    return isAtLeast(LEVEL_4);
  }

  public boolean countsMoves() {
    return isAtLeast(LEVEL_4);
  }

  public boolean recordsNodeLocations() {
    return isAtLeast(LEVEL_4);
  }

  public boolean recordsPendingComparisons() {
    return isAtLeast(LEVEL_4);
  }

  /** A decommission outlasts the removal of its node. */
  public boolean keepsNodeTombstones() {
    return isAtLeast(LEVEL_4);
  }

  /** A block that has gained a replica since the proposal is not evaluated. */
  public boolean checksKnownReplicas() {
    return isAtLeast(LEVEL_4);
  }

  /**
   * The leader names the replicas that a block adopts or loses. The state machine only verifies.
   */
  public boolean appliesReplicationDecisions() {
    return isAtLeast(LEVEL_5);
  }

  /** A change of a file's content sets {@code Inode.modification_elapsed_millis}. */
  public boolean recordsFileAges() {
    return isAtLeast(LEVEL_4);
  }

  /** An inode records when and where its resumable writer started. */
  public boolean recordsWriterOrigins() {
    return isAtLeast(LEVEL_5);
  }

  /** An append or an edit increments {@code Inode.edit_count}. */
  public boolean countsEdits() {
    return isAtLeast(LEVEL_5);
  }

  /** A command honors {@code CallId.preconditions}. */
  public boolean checksPreconditions() {
    return isAtLeast(LEVEL_5);
  }

  /** A rename or a staged file can move the entry that it replaces to the trash. */
  public boolean trashesReplacedEntries() {
    return isAtLeast(LEVEL_5);
  }

  /** The lease recovery of a restored file gives its open blocks new IDs. */
  public boolean replacesRestoredBlocks() {
    return isAtLeast(LEVEL_5);
  }

  /** A registration sets {@code ReplicaRecord.restart_sequence}. */
  public boolean recordsRestartSequences() {
    return isAtLeast(LEVEL_5);
  }

  /** The tombstone of a removed node has its address and directories. */
  public boolean recordsVacatedLocations() {
    return isAtLeast(LEVEL_5);
  }

  /**
   * A lookup by file ID needs a signed handle or the path. A key rotation keeps handles, and an
   * entry of the trash keeps its ancestors' permissions.
   */
  public boolean requiresFileHandles() {
    return isAtLeast(LEVEL_6);
  }

  /** Write access without ownership only permits setting the times to the current time. */
  public boolean restrictsExplicitTimes() {
    return isAtLeast(LEVEL_6);
  }

  /** A restore from the trash creates private parents, and refuses a superseded version. */
  public boolean guardsTrashRestores() {
    return isAtLeast(LEVEL_6);
  }

  /** A lease recovery sets {@code OpenFile.fenced_lease_epoch}. */
  public boolean recordsFencedEpochs() {
    return isAtLeast(LEVEL_6);
  }

  /** A public directory that becomes private has an {@code EVENT_PERMISSIONS}. */
  public boolean recordsDenials() {
    return isAtLeast(LEVEL_6);
  }

  /** An inode stores {@code Inode.oldest_prefix}. */
  public boolean recordsPrefixes() {
    return isAtLeast(LEVEL_6);
  }

  /** A resume sets {@code OpenFile.completed_length}. */
  public boolean recordsCompletedLengths() {
    return isAtLeast(LEVEL_6);
  }

  /** A rename gives {@code LEASE_HELD} only if nothing else refuses it. */
  public boolean checksReplacedLeaseLast() {
    return isAtLeast(LEVEL_6);
  }

  /**
   * A multipart upload stores {@code UploadRecord.private_depths}, and S3 does not remove a private
   * directory with a running upload.
   */
  public boolean recordsPrivateAncestors() {
    return isAtLeast(LEVEL_6);
  }

  /** A deletion honors {@code DeleteRequest.trash_if_written}. */
  public boolean trashesWrittenFiles() {
    return isAtLeast(LEVEL_6);
  }

  /** An inode stores {@code SetAttributesRequest.origin_tag}. */
  public boolean recordsOriginTags() {
    return isAtLeast(LEVEL_5);
  }

  /** An inode stores {@code SetAttributesRequest.origin_id}. */
  public boolean recordsOriginIds() {
    return isAtLeast(LEVEL_6);
  }

  /** A concat stores a {@code ConcatRecord} for each source that has a block. */
  public boolean recordsConcats() {
    return isAtLeast(LEVEL_6);
  }

  /** The index row of a sealed block's valid replica has the block's length. */
  public boolean indexesSealedLengths() {
    return isAtLeast(LEVEL_5);
  }

  /** An open block can have a standby replica. */
  public boolean allowsStandbys() {
    return isAtLeast(LEVEL_5);
  }

  public boolean allowsSmallReclaimSteps() {
    return isAtLeast(LEVEL_6);
  }

  /** A standby can stay while its successor copies the block. */
  public boolean allowsStandbySuccessors() {
    return isAtLeast(LEVEL_6);
  }

  /** A node that returns to a restored group without its journal counts as a lost host. */
  public boolean recordsJournalLossAtRestore() {
    return isAtLeast(LEVEL_6);
  }

  /** Each change of the live tree is stored as an event for watches. */
  public boolean recordsEvents() {
    return isAtLeast(LEVEL_5);
  }

  /** Every node answers a running copy's request with its progress. */
  public boolean reportsCopyProgress() {
    return isAtLeast(LEVEL_5);
  }

  /** Every node keeps the packets that arrive while it copies a block's prefix. */
  public boolean acceptsEarlyPackets() {
    return isAtLeast(LEVEL_5);
  }

  /** The deletion of a block after a restore quarantines no replica that its node lacks. */
  public boolean quarantinesOnlyPresentReplicas() {
    return isAtLeast(LEVEL_6);
  }

  /** Each leadership skips a random number of block IDs. */
  public boolean skipsBlockIds() {
    return isAtLeast(LEVEL_5);
  }

  /** Every node accepts a read token that ends with its extent. */
  public boolean boundsReadTokens() {
    return isAtLeast(LEVEL_5);
  }

  /** The digest omits the text of a cached error, so that releases may word it differently. */
  public boolean hashesOnlyErrorCodes() {
    return isAtLeast(LEVEL_5);
  }

  /** An append can truncate its file, and a close can keep its lease for that. */
  public boolean truncatesUnderLease() {
    return isAtLeast(LEVEL_6);
  }

  /** An inode has a change time, and a close can store the time of the last write. */
  public boolean recordsChangeTimes() {
    return isAtLeast(LEVEL_6);
  }

  /**
   * A suspended file is neither replaced nor expired. Its close event, and that of a file with an
   * atomic append, waits for the writer's end.
   */
  public boolean protectsSuspendedFiles() {
    return isAtLeast(LEVEL_6);
  }

  /**
   * S3 deletes no file with a writer, a conditional deletion needs an object, and an upload expires
   * with its bucket.
   */
  public boolean checksObjectDeletions() {
    return isAtLeast(LEVEL_6);
  }

  /** An edit outside S3 drops the S3 headers that describe the old content. */
  public boolean dropsStaleHeaders() {
    return isAtLeast(LEVEL_6);
  }

  /** A snapshot retains no block of a file that has entered its tree after it. */
  public boolean recordsArrivalEpochs() {
    return isAtLeast(LEVEL_6);
  }

  /** A rename or a restore from the trash sets {@code Inode.move_time_millis}. */
  public boolean recordsMoveTimes() {
    return isAtLeast(LEVEL_6);
  }

  public boolean allowsSnapshots() {
    return isAtLeast(LEVEL_5);
  }

  /** A lease recovery keeps the bytes that a writer flushed beyond a block's recorded capacity. */
  public boolean recoversOverfullBlocks() {
    return isAtLeast(LEVEL_6);
  }

  /** The state holds the IDs of revoked certificates. */
  public boolean storesRevocations() {
    return isAtLeast(LEVEL_6);
  }

  /** Every node accepts a block token that names its user. */
  public boolean bindsTokensToUsers() {
    return isAtLeast(LEVEL_6);
  }

  /** A wall clock that is ahead moves no file with an explicit modification time to the trash. */
  public boolean slewsClockForTrash() {
    return isAtLeast(LEVEL_6);
  }
}
