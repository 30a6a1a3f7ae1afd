package io.chainfs.cli.client;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.VisitedSet;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.TreeVersion;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Visits every entry that stays below a directory, for commands that only report. Unlike {@link
 * WholeTreeWalk}, it accepts deletions and replacements, and lists a tree without renames once.
 * After a rename it lists the tree again, and visits the missed entries under their new paths.
 */
final class ReportingWalk {
  private static final int MAX_PASS_COUNT = 8;

  private final RemotePath root;
  private final LengthMode lengthMode;
  private final int maxDepth;
  private final Consumer<IOException> errorReporter;
  private final IoConsumer<FileStatus> visitor;
  private final VisitedSet fileIds = new VisitedSet();
  private boolean failed;
  private int pageCount;
  private boolean entryVanished;

  /** The modification time of each directory before its listing in the current pass, by file ID. */
  private Map<Long, Instant> directoryTimes = new HashMap<>();

  ReportingWalk(
      RemotePath root,
      LengthMode lengthMode,
      int maxDepth,
      Consumer<IOException> errorReporter,
      IoConsumer<FileStatus> visitor) {
    this.root = root;
    this.lengthMode = lengthMode;
    this.maxDepth = maxDepth;
    this.errorReporter = errorReporter;
    this.visitor = visitor;
  }

  void visitDescendants(long rootId) throws IOException {

    TreeVersion initialVersion = TreeVersion.read(root.client(), root.path());
    TreeVersion version = initialVersion;
    for (int pass = 1; pass <= MAX_PASS_COUNT; pass++) {
      if (runPass(rootId)) {
        return;
      }
      TreeVersion previousVersion = version;
      version = TreeVersion.read(root.client(), root.path());
      root.checkFileId(rootId);
      if (!version.hasMovesSince(previousVersion)
          || (version.arrivalCount() == initialVersion.arrivalCount()
              && hasVisitedAll(initialVersion))) {
        return;
      }
    }
    errorReporter.accept(
        new ChainFsException(
            ErrorCode.FILE_NOT_FOUND,
            root + " had entries renamed during every listing, and an entry may have been missed"));
  }

  /**
   * Returns whether the pass has reported an error, or proves by itself that nothing is missing.
   */
  private boolean runPass(long rootId) throws IOException {
    FileStatus status = root.client().getStatus(root.path(), LengthMode.SEALED);
    if (status.fileId() != rootId) {
      throw RemotePath.createReplacedError(root.path());
    }
    Map<Long, Instant> previousTimes = directoryTimes;
    directoryTimes = new HashMap<>();
    pageCount = 0;
    entryVanished = false;
    visitDirectory(status, 1);
    fileIds.finishPass();
    // One page is atomic, and equal times show that no listed directory has changed.
    return failed || (!entryVanished && (pageCount == 1 || directoryTimes.equals(previousTimes)));
  }

  private boolean hasVisitedAll(TreeVersion version) {
    long descendantCount = version.entryCount() - 1;
    return fileIds.stream().filter(version::includesFile).distinct().count() == descendantCount;
  }

  private void visitDirectory(FileStatus directory, int depth) throws IOException {
    directoryTimes.putIfAbsent(directory.fileId(), directory.modificationTime());
    DirectoryPage page = new DirectoryPage(List.of(), true, "", directory.fileId());
    do {
      pageCount++;
      page = root.client().listNextPage(directory.path(), page, lengthMode);
      for (FileStatus entry : page.entries()) {
        visitEntry(entry, depth);
      }
    } while (page.hasMore());
  }

  private void visitEntry(FileStatus entry, int depth) throws IOException {
    try {
      if (!fileIds.contains(entry.fileId())) {
        visitor.accept(entry);
        fileIds.add(entry.fileId());
      }
      if (entry.directory() && depth < maxDepth) {
        visitDirectory(entry, depth + 1);
      }
    } catch (PermissionDeniedException e) {
      failed = true;
      errorReporter.accept(e);
    } catch (ChainFsException e) {
      if (!(e instanceof PathNotFoundException) && e.getCode() != ErrorCode.NOT_A_DIRECTORY) {
        throw e;
      }
      // The entry was deleted or renamed after its listing.
      entryVanished = true;
    }
  }
}
