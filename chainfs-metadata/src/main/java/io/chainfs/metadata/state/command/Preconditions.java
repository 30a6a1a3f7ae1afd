package io.chainfs.metadata.state.command;

import static io.chainfs.protocol.message.ErrorCode.PRECONDITION_FAILED;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.Inode;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.PathCondition;
import java.util.List;

/** The conditions of any command. They reveal only what a status of their paths does. */
final class Preconditions {
  private Preconditions() {}

  static void checkAll(Tables tables, Caller caller, List<PathCondition> conditions)
      throws ChainFsException {
    Arguments.checkLimit("precondition count", conditions.size(), Limits.MAX_PRECONDITIONS);
    for (PathCondition condition : conditions) {
      checkCondition(tables, tables.namespace.resolvePath(caller, condition.getPath()), condition);
    }
  }

  private static void checkCondition(Tables tables, ResolvedPath resolved, PathCondition condition)
      throws ChainFsException {
    // FILE_NOT_FOUND would not tell a moved parent from its absent child.
    if (condition.hasFileId() && !resolved.exists()) {
      throw new ChainFsException(
          PRECONDITION_FAILED,
          "fileId=" + condition.getFileId() + " is no longer at " + resolved.path());
    }
    Inode inode = resolved.requireEntry().inode();
    if (condition.hasFileId()) {
      checkValue(resolved, "fileId", inode.getFileId(), condition.getFileId());
    }
    if (condition.hasDirectory()) {
      checkValue(resolved, "directory", inode.getDirectory(), condition.getDirectory());
    }
    if (condition.hasTruncationCount()) {
      long count = tables.counters.getTruncationCount(inode);
      checkValue(resolved, "truncationCount", count, condition.getTruncationCount());
    }
    if (condition.hasLength()) {
      tables.leases.checkClosed(resolved);
      checkValue(resolved, "length", inode.getSealedLength(), condition.getLength());
    }
  }

  private static <T> void checkValue(ResolvedPath resolved, String name, T actual, T expected)
      throws ChainFsException {
    if (!actual.equals(expected)) {
      throw new ChainFsException(
          PRECONDITION_FAILED,
          resolved.path() + " has " + name + "=" + actual + ", but the call expects " + expected);
    }
  }
}
