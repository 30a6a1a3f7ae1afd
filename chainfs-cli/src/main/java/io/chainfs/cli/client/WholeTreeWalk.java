package io.chainfs.cli.client;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.VisitedSet;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.UsageInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One walk of a tree, parents first. An entry that moves from the unlisted to the listed part is in
 * no listing, so the tree is listed again until no directory has changed. If it keeps changing, the
 * walk must have visited as many entries as the tree had at the start. Entries from outside the
 * tree falsify that count, so after an arrival one pass must be free of renames within the tree.
 */
final class WholeTreeWalk {
  private static final int MAX_PASS_COUNT = 8;

  private final ChainFsClient client;
  private final Consumer<IOException> errorReporter;
  private final IoConsumer<FileStatus> visitor;
  private boolean failed;
  private UsageInfo initialUsage = UsageInfo.getDefaultInstance();
  private long initialLastFileId;

  private final VisitedSet fileIds = new VisitedSet();
  private final VisitedSet pathHashes = new VisitedSet();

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
    initialUsage = getUsage(rootPath, /* listOpenFiles= */ true);
    initialLastFileId =
        initialUsage.hasLastFileId() ? initialUsage.getLastFileId() : Long.MAX_VALUE;
  }

  private UsageInfo getUsage(String path, boolean listOpenFiles) throws IOException {
    return client
        .getAdmin()
        .callLeader(
            NamespaceMethods.GET_USAGE,
            GetUsageRequest.newBuilder().setPath(path).setListOpenFiles(listOpenFiles).build());
  }

  private void repeatListings(FileStatus root) throws IOException {
    mergeVisitedEntries();
    UsageInfo usage = initialUsage;
    boolean movedDuringEveryPass = true;
    boolean unchanged = false;
    for (int pass = 2; pass <= MAX_PASS_COUNT && !failed && !unchanged; pass++) {
      Map<Long, Instant> previousTimes = directoryTimes;
      directoryTimes = new HashMap<>();
      recordDirectory(client.getStatus(root.path(), LengthMode.SEALED));
      // Later passes skip new entries, which may appear faster than the visitor processes them.
      visitMissedEntries(
          root, /* pathVisited= */ true, pass == 2 ? Long.MAX_VALUE : initialLastFileId);
      unchanged = directoryTimes.equals(previousTimes);
      mergeVisitedEntries();
      long previousMoveCount = usage.getInternalMoveCount();
      usage = getUsage(root.path(), /* listOpenFiles= */ false);
      movedDuringEveryPass &= usage.getInternalMoveCount() != previousMoveCount;
    }
    if (failed) {
      return;
    }
    // Without the list of open files, a published file is indistinguishable from an initial one.
    boolean countExact =
        usage.getArrivalCount() == initialUsage.getArrivalCount() && initialUsage.hasOpenFiles();
    if (usage.getInternalConcatCount() != initialUsage.getInternalConcatCount()) {
      // The bytes of an unlisted source may have moved into a visited file.
      checkEntryCount(root.path() + " had files concatenated during its listing", countExact);
    } else if (!unchanged) {
      checkEntryCount(
          root.path() + " changed during every listing", countExact || !movedDuringEveryPass);
    }
  }

  private void checkEntryCount(String cause, boolean countSufficient) {
    long missingCount = countMissingEntries();
    if (missingCount > 0 || !countSufficient) {
      String effect =
          missingCount > 0
              ? missingCount + " of its entries were moved or deleted"
              : "an entry may have been missed";
      reportError(new ChainFsException(ErrorCode.FILE_NOT_FOUND, cause + ", and " + effect));
    }
  }

  private long countMissingEntries() {
    Set<Long> stagedFileIds = Set.copyOf(initialUsage.getOpenFiles().getStagedFileIdsList());
    return initialUsage.getFileCount()
        + initialUsage.getDirectoryCount()
        - fileIds.stream()
            .filter(id -> id <= initialLastFileId && !stagedFileIds.contains(id))
            .distinct()
            .count();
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
              boolean entryPathVisited = pathHashes.contains(VisitedSet.hashText(entry.path()));
              if (entry.fileId() > maxFileId || fileIds.contains(entry.fileId())) {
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
    fileIds.add(status.fileId());
    pathHashes.add(VisitedSet.hashText(status.path()));
    visitor.accept(status);
  }

  private void recordDirectory(FileStatus status) {
    if (status.directory()) {
      directoryTimes.putIfAbsent(status.fileId(), status.modificationTime());
    }
  }

  private void mergeVisitedEntries() {
    fileIds.finishPass();
    pathHashes.finishPass();
  }

  private void reportError(IOException error) {
    failed = true;
    errorReporter.accept(error);
  }
}
