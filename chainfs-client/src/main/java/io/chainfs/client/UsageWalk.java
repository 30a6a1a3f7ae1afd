package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;

/** One traversal of a tree that sums the flushed lengths of its files. */
final class UsageWalk {
  private static final int MAX_PASS_COUNT = 8;

  private final ChainFsClient client;
  private long length;
  private long fileCount;
  private long directoryCount;

  UsageWalk(ChainFsClient client) {
    this.client = client;
  }

  DirectoryUsage readUsage(String path) throws IOException {
    DirectoryUsage policies = client.getUsage(path);
    sumTree(path);
    return new DirectoryUsage(
        length,
        fileCount,
        directoryCount,
        policies.quota(),
        policies.retention(),
        policies.reservedBytes(),
        policies.trashBytes());
  }

  /** A rename during the traversal can hide a subtree, or count it twice. */
  private void sumTree(String path) throws IOException {
    TreeVersion version = TreeVersion.read(client, path);
    for (int pass = 1; pass <= MAX_PASS_COUNT; pass++) {
      length = 0;
      fileCount = 0;
      directoryCount = 0;
      addTree(client.getStatus(path));
      TreeVersion previousVersion = version;
      version = TreeVersion.read(client, path);
      if (!version.hasMovesSince(previousVersion)) {
        return;
      }
    }
    throw Errors.createTypedException(
        new ChainFsException(
            ErrorCode.TIMEOUT,
            path + " had entries renamed during every listing, so its usage is unknown"));
  }

  private void addTree(FileStatus root) throws IOException {
    if (!root.directory()) {
      length += client.resolveLength(root).length();
      fileCount++;
      return;
    }
    DirectoryPage page = DirectoryPage.createCursor("");
    do {
      page = client.listNextPage(root.path(), page, LengthMode.FLUSHED);
      for (FileStatus entry : page.entries()) {
        try {
          addTree(entry);
        } catch (PathNotFoundException e) {
          // The entry was deleted or renamed after the listing, unless its directory was.
          if (client.getStatus(root.path(), LengthMode.SEALED).fileId() != root.fileId()) {
            throw e;
          }
        }
      }
    } while (page.hasMore());
    directoryCount++;
  }
}
