package io.chainfs.metadata.state.query;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.deletion.RetentionTable;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.SubtreeWalk;
import io.chainfs.protocol.message.RetentionRule;
import java.util.ArrayList;
import java.util.List;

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
  public List<Long> findExpiredFileIds(long timeMillis, long minUnrecordedAgeMillis) {
    List<Long> fileIds = new ArrayList<>();
    RetentionRule rule = tables.retention.findRule(directoryId);
    walk.visitEntries(
        PAGE_SIZE,
        (directory, child) -> {
          if (rule == null) {
            return false;
          }
          if (exceedsMaxAge(child.inode(), rule, timeMillis, minUnrecordedAgeMillis)
              && tables.leases.findWriter(child.getFileId()) == null
              && !tables.counters.isSuspended(child.inode())) {
            fileIds.add(child.getFileId());
          }
          return child.isDirectory() && tables.retention.findRule(child.getFileId()) == null;
        });
    if (walk.isFinished()) {
      startNextDirectory();
    }
    return fileIds;
  }

  private static boolean exceedsMaxAge(
      Inode inode, RetentionRule rule, long timeMillis, long minUnrecordedAgeMillis) {
    return RetentionTable.isExpired(inode, rule, timeMillis)
        && !RetentionTable.hasUnverifiedAge(inode, rule, minUnrecordedAgeMillis);
  }

  private void startNextDirectory() {
    directoryId = tables.retention.findNextDirectoryId(directoryId);
    ResolvedPath resolved = isFinished() ? null : tables.namespace.findPath(directoryId);
    if (resolved != null && !resolved.isInTrash()) {
      walk.addDirectory(resolved.getLastEntry().inode());
    }
  }
}
