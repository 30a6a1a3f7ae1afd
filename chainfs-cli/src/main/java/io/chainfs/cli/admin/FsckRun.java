package io.chainfs.cli.admin;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.BlockIds;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.GetUsageRequest;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.UsageInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One run of {@code fsck}. A walk by path makes a call per file, and misses staged files and those
 * that move meanwhile. A scan by block ID misses nothing, but reads the records of all blocks.
 */
final class FsckRun {
  /** The scan reads about this many block records in the time of one call. */
  private static final int SCANNED_BLOCKS_PER_CALL = 100;

  private final RemotePath root;
  private final ChainFsAdmin admin;
  private final boolean verify;
  private final FsckReport report;
  private final Set<Long> checkedTrashIds = new HashSet<>();

  /** The problems that the scan has found in deleted files. */
  private final List<BlockProblem> pathlessProblems = new ArrayList<>();

  FsckRun(RemotePath root, boolean verify, FsckReport report) {
    this.root = root;
    this.verify = verify;
    this.report = report;
    admin = root.client().getAdmin();
  }

  void checkTree() throws IOException {
    Optional<FileStatus> status = root.findStatus();
    if (status.isEmpty() || !status.get().directory()) {
      checkNewTrashEntries();
      // A path that exists only in the trash is no error.
      if (checkedTrashIds.isEmpty() || status.isPresent()) {
        checkFile(root.path(), 0);
      }
      return;
    }
    long directoryId = status.get().fileId();
    if (verify && root.path().equals("/") && isUnrestricted(directoryId)) {
      report.addJournalProblems(JournalCheck.listProblems(admin));
    }
    UsageInfo usage = getUsage();
    boolean scansAll = prefersScan(directoryId, usage);
    if (scansAll && root.path().equals("/")) {
      scanTree(directoryId, usage);
      scanTrash();
    } else {
      // An entry can move in either direction between the tree and the trash.
      checkNewTrashEntries();
      if (scansAll) {
        scanTree(directoryId, usage);
      } else {
        walkTree(directoryId, usage);
      }
      checkNewTrashEntries();
    }
    reportPathlessProblems();
    if (!usage.getInSnapshot()) {
      checkSnapshots(directoryId);
    }
  }

  /** A leader of 0.5.0 ignores the cursor, and answers with an empty range of blocks. */
  private void checkSnapshots(long directoryId) throws IOException {
    CheckFileRequest.Builder request =
        createScanRequest(directoryId).setStartBlockId(Long.MAX_VALUE);
    CheckFileResponse page = CheckFileResponse.getDefaultInstance();
    do {
      page =
          admin.callLeader(
              AdminMethods.CHECK_FILE, request.setSnapshotCursor(page.getSnapshotCursor()).build());
      for (BlockProblem problem : page.getProblemsList()) {
        report.reportProblem(problem.getPath(), 0, problem);
      }
    } while (page.getHasMore());
  }

  private void reportPathlessProblems() throws IOException {
    for (BlockProblem problem : pathlessProblems) {
      report.reportProblem("(no path)", 0, problem);
    }
  }

  /**
   * Only the walk reports the entries that the caller cannot read, and only the scan finds the
   * blocks that snapshots keep.
   */
  private boolean prefersScan(long directoryId, UsageInfo usage) throws IOException {
    return !usage.getInSnapshot()
        && (usage.getSnapshotBytes() > 0
            || usage.getHasSnapshots()
            || usage.getFileCount()
                >= admin.getClusterSummary().getBlockCount() / SCANNED_BLOCKS_PER_CALL)
        && isUnrestricted(directoryId);
  }

  private boolean isUnrestricted(long directoryId) throws IOException {
    return checkPage(createScanRequest(directoryId).setStartBlockId(Long.MAX_VALUE))
        .getUnrestricted();
  }

  private void scanTree(long directoryId, UsageInfo usage) throws IOException {
    report.addTotals(
        usage.getFileCount() + usage.getOpenFiles().getStagedFileIdsCount(),
        scanBlocks(directoryId));
  }

  /** The scan of the root has checked the trash, so only the paths of its problems are missing. */
  private void scanTrash() throws IOException {
    visitNewTrashFiles(
        (path, trashId) -> {
          if (!pathlessProblems.isEmpty()) {
            checkBlocks(path, trashId);
          }
          report.addTotals(1, 0);
        });
  }

  private void walkTree(long directoryId, UsageInfo initialUsage) throws IOException {
    root.visitTree(
        LengthMode.SEALED,
        status -> {
          if (!status.directory()) {
            checkFile(status.path(), 0);
          }
        });
    root.checkFileId(directoryId);
    UsageInfo usage = getUsage();
    if (!initialUsage.hasOpenFiles()
        || initialUsage.getOpenFiles().getStagedFileIdsCount() > 0
        || usage.getInternalMoveCount() != initialUsage.getInternalMoveCount()
        || usage.getInternalConcatCount() != initialUsage.getInternalConcatCount()
        || usage.getArrivalCount() != initialUsage.getArrivalCount()) {
      long knownCount = report.getProblemCount();
      scanBlocks(directoryId);
      reportPathlessProblems();
      // The walk's totals lack the blocks that only the scan has found.
      report.addTotals(
          initialUsage.getOpenFiles().getStagedFileIdsCount(),
          report.getProblemCount() - knownCount);
    }
  }

  private UsageInfo getUsage() throws IOException {
    return admin.callLeader(
        NamespaceMethods.GET_USAGE,
        GetUsageRequest.newBuilder().setPath(root.path()).setListOpenFiles(true).build());
  }

  private interface TrashVisitor {
    void visitFile(String formerPath, long trashId) throws IOException;
  }

  private void checkNewTrashEntries() throws IOException {
    try {
      visitNewTrashFiles((path, trashId) -> checkFile(path, trashId));
    } catch (ChainFsException e) {
      // A path in a snapshot can exceed the limits of a live path, and so of every trash entry.
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || !checkedTrashIds.isEmpty()) {
        throw e;
      }
    }
  }

  private void visitNewTrashFiles(TrashVisitor visitor) throws IOException {
    root.client()
        .getTrash()
        .visitEntries(
            root.path(),
            entry -> {
              if (checkedTrashIds.add(entry.trashId())) {
                visitDeletedTree(entry.path(), entry.trashId(), entry.directory(), visitor);
              }
            });
  }

  private void visitDeletedTree(
      String formerPath, long trashId, boolean directory, TrashVisitor visitor) throws IOException {
    try {
      if (!directory) {
        visitor.visitFile(formerPath, trashId);
        return;
      }
      var request = ListDirectoryRequest.newBuilder().setPath(formerPath).setTrashId(trashId);
      ListDirectoryResponse page;
      do {
        page = admin.callLeader(NamespaceMethods.LIST_DIRECTORY, request.build());
        for (FileInfo child : page.getEntriesList()) {
          visitDeletedTree(
              formerPath + "/" + child.getPath(), trashId, child.getDirectory(), visitor);
          request.setStartAfter(child.getPath());
        }
      } while (page.getHasMore());
    } catch (PathNotFoundException e) {
      // The entry was restored or purged after the listing.
    }
  }

  private void checkFile(String path, long trashId) throws IOException {
    report.addTotals(1, checkBlocks(path, trashId));
  }

  /** Returns the number of blocks. */
  private long checkBlocks(String path, long trashId) throws IOException {
    var request = CheckFileRequest.newBuilder().setPath(path).setTrashId(trashId);
    CheckFileResponse page;
    do {
      page = checkPage(request);
      for (BlockProblem problem : page.getProblemsList()) {
        report.reportProblem(path, trashId, problem);
      }
      request.setStartBlockIndex(request.getStartBlockIndex() + page.getCheckedBlockCount());
    } while (page.getHasMore());
    return request.getStartBlockIndex();
  }

  private CheckFileRequest.Builder createScanRequest(long directoryId) {
    return CheckFileRequest.newBuilder()
        .setPath(root.path())
        .setDirectoryId(directoryId)
        .setStartBlockId(1);
  }

  /** Returns the number of blocks. */
  private long scanBlocks(long directoryId) throws IOException {
    CheckFileRequest.Builder request = createScanRequest(directoryId);
    long endBlockId = Long.MAX_VALUE;
    long blockCount = 0;
    CheckFileResponse page;
    do {
      page = checkPage(request);
      for (BlockProblem problem : page.getProblemsList()) {
        if (problem.getPath().isEmpty()) {
          pathlessProblems.add(problem);
        } else {
          report.reportProblem(problem.getPath(), 0, problem);
        }
      }
      blockCount += page.getCheckedBlockCount();
      endBlockId = Math.min(endBlockId, page.getLastIssuedBlockId());
      request.setStartBlockId(BlockIds.skipNewIds(page.getNextBlockId(), endBlockId));
    } while (page.getHasMore());
    return blockCount;
  }

  private CheckFileResponse checkPage(CheckFileRequest.Builder request) throws IOException {
    CheckFileResponse page =
        admin.callLeader(AdminMethods.CHECK_FILE, request.setVerifyContent(verify).build());
    if (verify && !page.getContentVerified()) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION, "--verify needs a metadata leader of 0.5.0 or later");
    }
    return page;
  }
}
