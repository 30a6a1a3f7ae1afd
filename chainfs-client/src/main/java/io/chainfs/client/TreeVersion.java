package io.chainfs.client;

import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.UsageInfo;
import java.io.IOException;
import java.util.Set;

/**
 * The counters by which a traversal of a directory notices that it may have missed an entry. Not
 * part of the API.
 *
 * @param moveCount the renames and concats within the tree
 * @param arrivalCount the renames and restores into the tree
 * @param entryCount includes the directory itself
 * @param lastFileId 0 if {@code stagedFileIds} is unknown
 */
public record TreeVersion(
    long moveCount, long arrivalCount, long entryCount, long lastFileId, Set<Long> stagedFileIds) {
  public static TreeVersion read(ChainFsClient client, String path) throws IOException {
    GetUsageRequest.Builder request = GetUsageRequest.newBuilder().setPath(path);
    UsageInfo usage;
    try {
      usage =
          client
              .getAdmin()
              .callLeader(NamespaceMethods.GET_USAGE, request.setListOpenFiles(true).build());
    } catch (UnavailableException e) {
      if (e.getCode() != ErrorCode.BLOCK_UNAVAILABLE) {
        throw e;
      }
      // The list needs the lengths of the open files that this user cannot reach.
      usage =
          client
              .getAdmin()
              .callLeader(NamespaceMethods.GET_USAGE, request.clearListOpenFiles().build());
    }
    return new TreeVersion(
        usage.getInternalMoveCount() + usage.getInternalConcatCount(),
        usage.getArrivalCount(),
        usage.getFileCount() + usage.getDirectoryCount(),
        usage.hasOpenFiles() ? usage.getLastFileId() : 0,
        Set.copyOf(usage.getOpenFiles().getStagedFileIdsList()));
  }

  public boolean hasMovesSince(TreeVersion earlier) {
    return moveCount != earlier.moveCount || arrivalCount != earlier.arrivalCount;
  }

  /**
   * Returns whether an entry of the tree is known to count in {@link #entryCount}, unless it has
   * arrived since.
   */
  public boolean includesFile(long fileId) {
    return fileId <= lastFileId && !stagedFileIds.contains(fileId);
  }
}
