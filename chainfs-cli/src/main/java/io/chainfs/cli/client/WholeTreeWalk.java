package io.chainfs.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One walk of a tree, parents first. An entry that moves from the unlisted to the listed part is in
 * no listing, so the tree is listed again until no directory has changed. If it keeps changing, the
 * walk must have visited as many entries as the tree had at the start.
 */
final class WholeTreeWalk {
  private static final int MAX_PASS_COUNT = 8;

  private final ChainFsClient client;
  private final Consumer<IOException> errorReporter;
  private final IoConsumer<FileStatus> visitor;
  private boolean failed;
  private long initialEntryCount;
  private long initialLastFileId;

  // The entries that earlier passes have visited, and those of the current pass.
  private long[] sortedFileIds = {};
  private long[] sortedPathHashes = {};
  private LongStream.Builder newFileIds = LongStream.builder();
  private LongStream.Builder newPathHashes = LongStream.builder();

  /** The modification time of each directory before its listing in the current pass, by file ID. */
  private Map<Long, Instant> directoryTimes = new HashMap<>();

  WholeTreeWalk(
      ChainFsClient client, Consumer<IOException> errorReporter, IoConsumer<FileStatus> visitor) {
    this.client = client;
    this.errorReporter = errorReporter;
    this.visitor = visitor;
  }

  void visitTree(String rootPath) throws IOException {
    FileStatus root = client.getStatus(rootPath, LengthMode.SEALED);
    visitSubtree(
        root,
        status -> {
          visitEntry(status);
          // The visitor may grant the access that the count needs.
          if (status.directory() && status.fileId() == root.fileId()) {
            countInitialEntries(rootPath);
          }
        });
    if (root.directory()) {
      repeatListings(root);
    }
  }

  private void countInitialEntries(String rootPath) throws IOException {
    DirectoryUsage usage = client.getUsage(rootPath);
    initialEntryCount = usage.fileCount() + usage.directoryCount();
    initialLastFileId = client.listDirectory(rootPath, "", 1, LengthMode.SEALED).lastFileId();
  }

  private void repeatListings(FileStatus root) throws IOException {
    mergeVisitedEntries();
    for (int pass = 2; pass <= MAX_PASS_COUNT && !failed; pass++) {
      Map<Long, Instant> previousTimes = directoryTimes;
      directoryTimes = new HashMap<>();
      recordDirectory(client.getStatus(root.path(), LengthMode.SEALED));
      // Later passes skip new entries, which may appear faster than the visitor processes them.
      visitMissedEntries(
          root, /* pathVisited= */ true, pass == 2 ? Long.MAX_VALUE : initialLastFileId);
      if (directoryTimes.equals(previousTimes)) {
        return;
      }
      mergeVisitedEntries();
    }
    long missingCount =
        initialEntryCount
            - Arrays.stream(sortedFileIds).filter(id -> id <= initialLastFileId).distinct().count();
    if (missingCount > 0 && !failed) {
      reportError(
          new ChainFsException(
              ErrorCode.FILE_NOT_FOUND,
              "%s changed during every listing, and %d of its entries were moved or deleted"
                  .formatted(root.path(), missingCount)));
    }
  }

  /** If {@code pathVisited} is false, {@code directory} was renamed or skipped. */
  private void visitMissedEntries(FileStatus directory, boolean pathVisited, long maxFileId)
      throws IOException {
    new RemotePath(client, directory.path())
        .visitEntries(
            directory.fileId(),
            LengthMode.SEALED,
            entry -> {
              recordDirectory(entry);
              boolean entryPathVisited =
                  Arrays.binarySearch(sortedPathHashes, hashPath(entry)) >= 0;
              if (entry.fileId() > maxFileId
                  || Arrays.binarySearch(sortedFileIds, entry.fileId()) >= 0) {
                if (entry.directory()) {
                  visitMissedEntries(
                      entry, entryPathVisited, entryPathVisited ? maxFileId : initialLastFileId);
                }
              } else if (entryPathVisited || !pathVisited) {
                reportError(RemotePath.createReplacedError(entry.path()));
              } else {
                visitSubtree(entry, this::visitEntry);
              }
            });
  }

  private void visitSubtree(FileStatus status, IoConsumer<FileStatus> action) throws IOException {
    try {
      recordDirectory(status);
      action.accept(status);
      if (status.directory()) {
        new RemotePath(client, status.path())
            .visitEntries(status.fileId(), LengthMode.SEALED, entry -> visitSubtree(entry, action));
      }
    } catch (PathNotFoundException e) {
      reportError(e);
    }
  }

  private void visitEntry(FileStatus status) throws IOException {
    newFileIds.add(status.fileId());
    newPathHashes.add(hashPath(status));
    visitor.accept(status);
  }

  private void recordDirectory(FileStatus status) {
    if (status.directory()) {
      directoryTimes.putIfAbsent(status.fileId(), status.modificationTime());
    }
  }

  private void mergeVisitedEntries() {
    sortedFileIds = mergeSorted(sortedFileIds, newFileIds);
    sortedPathHashes = mergeSorted(sortedPathHashes, newPathHashes);
    newFileIds = LongStream.builder();
    newPathHashes = LongStream.builder();
  }

  private void reportError(IOException error) {
    failed = true;
    errorReporter.accept(error);
  }

  private static long[] mergeSorted(long[] values, LongStream.Builder newValues) {
    return LongStream.concat(Arrays.stream(values), newValues.build()).sorted().toArray();
  }

  private static long hashPath(FileStatus status) {
    return UUID.nameUUIDFromBytes(status.path().getBytes(UTF_8)).getLeastSignificantBits();
  }
}
