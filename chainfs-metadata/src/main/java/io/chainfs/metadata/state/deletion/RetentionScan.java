package io.chainfs.metadata.state.deletion;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.Tables;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.SubtreeWalk;
import io.chainfs.protocol.message.RetentionRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** One pass of the leader over the directories that have retention rules. */
public final class RetentionScan {
  private static final int PAGE_SIZE = 256;

  private final Tables tables;
  private final SubtreeWalk walk;
  private long directoryId;

  public RetentionScan(Tables tables) {
    this.tables = tables;
    this.walk = new SubtreeWalk(tables.namespace);
    startNextDirectory();
  }

  public boolean isFinished() {
    return directoryId == 0;
  }

  /**
   * Returns the IDs of the closed and expired files in the next page of entries. A file without a
   * recorded age counts as at most {@code minUnrecordedAgeMillis} old.
   */
  public List<Long> findExpiredFileIds(
      LongUnaryOperator timeByMaxAge, long minUnrecordedAgeMillis) {
    List<Long> fileIds = new ArrayList<>();
    RetentionRule rule = tables.retention.findRule(directoryId);
    walk.visitEntries(
        PAGE_SIZE,
        (directory, child) -> {
          if (rule == null) {
            return false;
          }
          if (isOldEnough(child.inode(), rule, timeByMaxAge, minUnrecordedAgeMillis)
              && tables.leases.findWriter(child.getFileId()) == null) {
            fileIds.add(child.getFileId());
          }
          return child.isDirectory() && tables.retention.findRule(child.getFileId()) == null;
        });
    if (walk.isFinished()) {
      startNextDirectory();
    }
    return fileIds;
  }

  /** Returns those of {@code fileIds} that are still old enough under their current rule. */
  public List<Long> filterExpiredFileIds(
      List<Long> fileIds, LongUnaryOperator timeByMaxAge, long minUnrecordedAgeMillis) {
    List<Long> expiredFileIds = new ArrayList<>();
    for (long fileId : fileIds) {
      ResolvedPath resolved = tables.namespace.findPath(fileId);
      if (resolved == null || resolved.isInTrash()) {
        continue;
      }
      RetentionRule rule = tables.retention.findEffectiveRule(resolved);
      if (rule != null
          && isOldEnough(
              resolved.getLastEntry().inode(), rule, timeByMaxAge, minUnrecordedAgeMillis)) {
        expiredFileIds.add(fileId);
      }
    }
    return expiredFileIds;
  }

  private static boolean isOldEnough(
      Inode inode,
      RetentionRule rule,
      LongUnaryOperator timeByMaxAge,
      long minUnrecordedAgeMillis) {
    return RetentionTable.isExpired(inode, rule, timeByMaxAge.applyAsLong(rule.getMaxAgeMillis()))
        && !RetentionTable.mayBeTooYoung(inode, rule, minUnrecordedAgeMillis);
  }

  private void startNextDirectory() {
    directoryId = tables.retention.findNextDirectoryId(directoryId);
    ResolvedPath resolved = isFinished() ? null : tables.namespace.findPath(directoryId);
    if (resolved != null && !resolved.isInTrash()) {
      walk.addDirectory(resolved.getLastEntry().inode());
    }
  }
}
