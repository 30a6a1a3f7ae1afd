package io.chainfs.metadata.state.namespace;

import static io.chainfs.protocol.message.ErrorCode.LIMIT_EXCEEDED;

import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.message.UsageRecord;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import java.util.Locale;

/**
 * Checks that a directory can move without taking an entry beyond the path limits. The bounds in
 * the usage records usually prove it, and only the directories for which they do not are listed.
 */
public final class PathLimitValidator {
  private static final int MAX_LISTED_ENTRIES = 65_536;

  private final Namespace namespace;
  private final UsageTable usageTable;
  private final FilePath destination;
  private int remainingEntryCount = MAX_LISTED_ENTRIES;

  public PathLimitValidator(Namespace namespace, UsageTable usageTable, FilePath destination) {
    this.namespace = namespace;
    this.usageTable = usageTable;
    this.destination = destination;
  }

  /** A move that lengthens no path is accepted, also for a subtree that is already too deep. */
  public void checkMove(Inode inode, FilePath source) throws ChainFsException {
    if (destination.getDepth() > source.getDepth()
        || destination.getByteCount() > source.getByteCount()) {
      checkSubtree(
          inode,
          Limits.MAX_PATH_DEPTH - destination.getDepth(),
          Limits.MAX_PATH_BYTES - destination.getByteCount());
    }
  }

  private void checkSubtree(Inode inode, int remainingDepth, int remainingBytes)
      throws ChainFsException {
    if (remainingDepth < 0 || remainingBytes < 0) {
      throw createError("would exceed");
    }
    if (inode.getChildCount() == 0) {
      return;
    }
    UsageRecord usage = usageTable.getUsageBelow(inode.getFileId());
    if (usage.getMaxDepth() <= remainingDepth && usage.getMaxPathBytes() <= remainingBytes) {
      return;
    }
    if (inode.getChildCount() > remainingEntryCount) {
      throw createError("may exceed");
    }
    remainingEntryCount -= (int) inode.getChildCount();
    for (DirectoryEntry child : namespace.listChildren(inode, "", MAX_LISTED_ENTRIES)) {
      checkSubtree(
          child.inode(),
          remainingDepth - 1,
          remainingBytes - FilePath.getComponentBytes(child.name()));
    }
  }

  private ChainFsException createError(String predicate) {
    return new ChainFsException(
        LIMIT_EXCEEDED,
        String.format(
            Locale.ROOT,
            "a moved path %s the limit of %d bytes or %d components below %s",
            predicate,
            Limits.MAX_PATH_BYTES,
            Limits.MAX_PATH_DEPTH,
            destination));
  }
}
