package io.chainfs.metadata.state.deletion;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.RetentionRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The retention rules, by directory ID. */
public final class RetentionTable {
  private final RecordStore records;

  public RetentionTable(RecordStore records) {
    this.records = records;
  }

  public static boolean isExpired(Inode inode, RetentionRule rule, long timeMillis) {
    return !inode.getDirectory()
        && inode.getModificationTimeMillis() <= timeMillis - rule.getMaxAgeMillis();
  }

  /** The modification time of a file from below feature level 4 may be from a wrong wall clock. */
  public static boolean hasUnverifiedAge(
      Inode file, RetentionRule rule, long minUnrecordedAgeMillis) {
    return !file.hasModificationElapsedMillis()
        && !file.getExplicitModificationTime()
        && minUnrecordedAgeMillis < rule.getMaxAgeMillis();
  }

  public @Nullable RetentionRule findRule(long directoryId) {
    return records.get(Table.RETENTION_RULES, Table.RETENTION_RULES.createKey(directoryId));
  }

  /** Returns the rule of the deepest ancestor that has one. */
  public @Nullable RetentionRule findEffectiveRule(ResolvedPath file) {
    return findDeepestRule(file.entries().subList(0, file.getExistingDepth()));
  }

  /**
   * Returns whether a move could expire files that the caller may not delete: whether it gives the
   * entries below {@code source}, which must exist, a stricter rule.
   */
  public boolean needsPermissionScan(Caller caller, ResolvedPath source, ResolvedPath destination) {
    Inode inode = source.getLastEntry().inode();
    if (!caller.getRestricted()
        || inode.getChildCount() == 0
        || findRule(inode.getFileId()) != null) {
      return false;
    }
    // The rule of a replaced directory is removed with it.
    int ancestorCount = Math.min(destination.entries().size(), destination.path().getDepth());
    RetentionRule newRule = findDeepestRule(destination.entries().subList(0, ancestorCount));
    RetentionRule oldRule = findEffectiveRule(source);
    return newRule != null
        && (oldRule == null
            || newRule.getMaxAgeMillis() < oldRule.getMaxAgeMillis()
            || (newRule.getSkipTrash() && !oldRule.getSkipTrash()));
  }

  private @Nullable RetentionRule findDeepestRule(List<DirectoryEntry> ancestors) {
    RetentionRule rule = null;
    for (int depth = ancestors.size() - 1; depth >= 0 && rule == null; depth--) {
      rule = findRule(ancestors.get(depth).getFileId());
    }
    return rule;
  }

  /** Returns the next directory that has a rule, or 0. */
  public long findNextDirectoryId(long startAfterId) {
    Key prefix = Table.RETENTION_RULES.prefix();
    List<RecordStore.Row<RetentionRule>> rows =
        records.scan(
            Table.RETENTION_RULES, prefix.append(startAfterId + 1), prefix.getPrefixEnd(), 1);
    return rows.isEmpty() ? 0 : rows.get(0).key().getLongAfter(prefix);
  }

  public void storeRule(long directoryId, RetentionRule rule) {
    records.put(Table.RETENTION_RULES, Table.RETENTION_RULES.createKey(directoryId), rule);
  }

  public void removeRule(long directoryId) {
    // Needless tombstones would slow down findNextDirectoryId.
    if (findRule(directoryId) != null) {
      records.delete(Table.RETENTION_RULES.createKey(directoryId));
    }
  }
}
