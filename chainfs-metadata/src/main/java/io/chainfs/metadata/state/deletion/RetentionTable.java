package io.chainfs.metadata.state.deletion;

import io.chainfs.metadata.message.Inode;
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

  static boolean isExpired(Inode inode, RetentionRule rule, long timeMillis) {
    return !inode.getDirectory()
        && inode.getModificationTimeMillis() <= timeMillis - rule.getMaxAgeMillis();
  }

  public @Nullable RetentionRule findRule(long directoryId) {
    return records.get(Table.RETENTION_RULES, Table.RETENTION_RULES.createKey(directoryId));
  }

  /** Returns the rule of the deepest ancestor that has one. */
  @Nullable RetentionRule findEffectiveRule(ResolvedPath file) {
    RetentionRule rule = null;
    for (int depth = file.getExistingDepth() - 1; depth >= 0 && rule == null; depth--) {
      rule = findRule(file.entries().get(depth).getFileId());
    }
    return rule;
  }

  /** Returns the next directory that has a rule, or 0. */
  long findNextDirectoryId(long startAfterId) {
    Key prefix = Table.RETENTION_RULES.prefix();
    List<RecordStore.Row<RetentionRule>> rows =
        records.scan(
            Table.RETENTION_RULES, prefix.append(startAfterId + 1), prefix.getPrefixEnd(), 1);
    return rows.isEmpty() ? 0 : rows.get(0).key().getLongAfter(prefix);
  }

  void storeRule(long directoryId, RetentionRule rule) {
    records.put(Table.RETENTION_RULES, Table.RETENTION_RULES.createKey(directoryId), rule);
  }

  void removeRule(long directoryId) {
    // Needless tombstones would slow down findNextDirectoryId.
    if (findRule(directoryId) != null) {
      records.delete(Table.RETENTION_RULES.createKey(directoryId));
    }
  }
}
