package io.chainfs.metadata.state.command;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.ExpireFilesCommand;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.deletion.RetentionTable;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.RetentionRule;
import io.chainfs.protocol.message.SetRetentionRequest;

/**
 * Sets retention rules and deletes the files that they expire.
 *
 * <p>The deepest rule applies, and only to closed files. A file must be old enough by both the wall
 * clock and the cluster's uptime, so a wrong clock expires nothing early, and downtime delays
 * expiry. If a client has set the modification time, the second clock follows the wall clock, but
 * runs no faster than the uptime.
 */
public final class RetentionCommands {
  private static final long MIN_AGE_MILLIS = 1000;

  private final Tables tables;
  private final TrashCommands trash;
  private final Reclaimer reclaimer;

  public RetentionCommands(Tables tables, TrashCommands trash, Reclaimer reclaimer) {
    this.tables = tables;
    this.trash = trash;
    this.reclaimer = reclaimer;
  }

  public void setRetention(Caller caller, SetRetentionRequest request, long timeMillis)
      throws ChainFsException {
    long directoryId =
        tables.namespace.resolvePath(caller, request.getPath()).requireDirectory().getFileId();
    if (request.hasRetention()) {
      Arguments.checkRange(
          "maxAgeMillis", request.getRetention().getMaxAgeMillis(), MIN_AGE_MILLIS, Long.MAX_VALUE);
      if (!tables.counters.recordsFileAges()) {
        tables.counters.setSlewedTime(timeMillis);
      }
      tables.retention.storeRule(directoryId, request.getRetention());
    } else {
      tables.retention.removeRule(directoryId);
    }
  }

  /** Checks each file again, because it or its rule may have changed since the leader's scan. */
  public void expireFiles(ExpireFilesCommand command, long timeMillis) throws ChainFsException {
    // One leader's wrong wall clock must not expire anything.
    long slewedMillis = Math.min(timeMillis, tables.counters.advanceSlewedTime(timeMillis));
    for (long fileId : command.getFileIdsList()) {
      ResolvedPath resolved = tables.namespace.findPath(fileId);
      if (resolved == null || resolved.isInTrash() || tables.leases.findWriter(fileId) != null) {
        continue;
      }
      Inode file = resolved.getLastEntry().inode();
      RetentionRule rule = tables.retention.findEffectiveRule(resolved);
      boolean useTrash = rule != null && command.getUseTrash() && !rule.getSkipTrash();
      boolean trustsWallClock = useTrash && !tables.counters.getFeatureLevel().slewsClockForTrash();
      if (rule == null
          || tables.writerRecords.isProtected(file)
          || !RetentionTable.isExpired(file, rule, timeMillis)
          || !isAgeConfirmed(file, rule, trustsWallClock ? timeMillis : slewedMillis)) {
        continue;
      }
      tables.audit.recordMutation(
          Caller.getDefaultInstance(), "ExpireFile", resolved.path().toString());
      if (useTrash) {
        trash.moveToTrash(resolved, file.getOwner(), /* expired= */ true, timeMillis);
      } else {
        reclaimer.releaseInode(file, tables.unlinkDeletedEntry(resolved, timeMillis));
      }
    }
  }

  /** A leader's wall clock may have been behind when it set the modification time. */
  private boolean isAgeConfirmed(Inode file, RetentionRule rule, long trustedTimeMillis) {
    if (tables.counters.recordsFileAges()
        && RetentionTable.hasUnverifiedAge(
            file, rule, Counters.getMinUnrecordedAgeMillis(tables.counters.getSummary()))) {
      return false;
    }
    boolean expiredByTime = RetentionTable.isExpired(file, rule, trustedTimeMillis);
    // The age of the content does not apply to a time that a client has set.
    if (!file.hasModificationElapsedMillis() || file.getExplicitModificationTime()) {
      return expiredByTime;
    }
    long ageMillis = tables.counters.getElapsedMillis() - file.getModificationElapsedMillis();
    return ageMillis >= rule.getMaxAgeMillis();
  }
}
