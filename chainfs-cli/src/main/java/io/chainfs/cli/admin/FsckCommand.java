package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.BlockProblem;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code fsck} command. */
@Command(
    name = "fsck",
    description =
        "List missing, corrupt, under-replicated and unverified blocks, and exit 1 if any exist.",
    footer = "  chainfs fsck /logs --json")
public final class FsckCommand extends ClientCommand {
  private static final String MISSING = "missing";
  private static final String CORRUPT = "corrupt";
  private static final String UNDER_REPLICATED = "under-replicated";
  private static final String UNVERIFIED = "unverified";

  record Problem(
      String path,
      long trashId,
      long blockId,
      int blockIndex,
      String kind,
      int liveReplicaCount,
      int corruptReplicaCount,
      int absentReplicaCount,
      int unverifiedReplicaCount,
      int misplacedReplicaCount) {
    String formatLine() {
      return "%s: block %d (ID %d) is %s: %d live, %d corrupt, %d absent and %d unverified replicas%s"
          .formatted(
              trashId == 0 ? path : "%s (trash ID %d)".formatted(path, trashId),
              blockIndex,
              blockId,
              kind,
              liveReplicaCount,
              corruptReplicaCount,
              absentReplicaCount,
              unverifiedReplicaCount,
              misplacedReplicaCount == 0
                  ? ""
                  : "; %d more on the same host or rack".formatted(misplacedReplicaCount));
    }
  }

  @Parameters(arity = "0..1", paramLabel = "PATH", description = "Default: /.")
  String path = "/";

  @Mixin OutputOptions output;

  private final Map<String, Long> blockCountsByProblem = new HashMap<>();
  private final Set<Long> checkedTrashIds = new HashSet<>();
  private long fileCount;
  private long blockCount;

  @Override
  protected void runCommand() throws IOException {
    output.printEntries("problems", Problem::formatLine, this::checkTree);
  }

  private Map<String, Object> checkTree(IoConsumer<Problem> printer) throws IOException {
    RemotePath root = parsePath(path);
    ChainFsAdmin admin = root.client().getAdmin();
    checkNewTrashEntries(root, printer);
    Optional<FileStatus> rootStatus = root.findStatus();
    // A path that exists only in the trash is no error.
    if (fileCount == 0 || rootStatus.isPresent()) {
      root.visitTree(
          LengthMode.SEALED,
          status -> {
            if (!status.directory()) {
              checkFile(admin, status.path(), 0, printer);
            }
          });
    }
    long directoryId = rootStatus.filter(FileStatus::directory).map(FileStatus::fileId).orElse(0L);
    if (directoryId != 0 && blockCountsByProblem.isEmpty()) {
      checkAllBlocks(admin, root.path(), directoryId, printer);
    }
    if (blockCountsByProblem.isEmpty()) {
      checkNewTrashEntries(root, printer);
    }
    long missingCount = blockCountsByProblem.getOrDefault(MISSING, 0L);
    long corruptCount = blockCountsByProblem.getOrDefault(CORRUPT, 0L);
    long underReplicatedCount = blockCountsByProblem.getOrDefault(UNDER_REPLICATED, 0L);
    long unverifiedCount = blockCountsByProblem.getOrDefault(UNVERIFIED, 0L);
    output.printTextLine(
        "%d files, %d blocks: %d missing, %d corrupt, %d under-replicated, %d unverified"
            .formatted(
                fileCount,
                blockCount,
                missingCount,
                corruptCount,
                underReplicatedCount,
                unverifiedCount));
    if (unverifiedCount > 0) {
      output.printTextLine(
          "Unverified blocks may be missing. Repeat fsck after the inventory comparison.");
    }
    return Map.of(
        "healthy",
        blockCountsByProblem.isEmpty(),
        "file_count",
        fileCount,
        "block_count",
        blockCount,
        "missing_block_count",
        missingCount,
        "corrupt_block_count",
        corruptCount,
        "unverified_block_count",
        unverifiedCount,
        "under_replicated_block_count",
        underReplicatedCount);
  }

  private void checkNewTrashEntries(RemotePath root, IoConsumer<Problem> printer)
      throws IOException {
    ChainFsAdmin admin = root.client().getAdmin();
    root.client()
        .getTrash()
        .visitEntries(
            root.path(),
            entry -> {
              if (checkedTrashIds.add(entry.trashId())) {
                checkDeletedTree(admin, entry.path(), entry.trashId(), entry.directory(), printer);
              }
            });
  }

  private void checkDeletedTree(
      ChainFsAdmin admin,
      String formerPath,
      long trashId,
      boolean directory,
      IoConsumer<Problem> printer)
      throws IOException {
    try {
      if (!directory) {
        checkFile(admin, formerPath, trashId, printer);
        return;
      }
      var request = ListDirectoryRequest.newBuilder().setPath(formerPath).setTrashId(trashId);
      ListDirectoryResponse page;
      do {
        page = admin.callLeader(NamespaceMethods.LIST_DIRECTORY, request.build());
        for (FileInfo child : page.getEntriesList()) {
          checkDeletedTree(
              admin, formerPath + "/" + child.getPath(), trashId, child.getDirectory(), printer);
          request.setStartAfter(child.getPath());
        }
      } while (page.getHasMore());
    } catch (PathNotFoundException e) {
      // The entry was restored or purged after the listing.
    }
  }

  private void checkFile(ChainFsAdmin admin, String file, long trashId, IoConsumer<Problem> printer)
      throws IOException {
    CheckFileResponse response = admin.checkFile(file, trashId);
    fileCount++;
    blockCount += response.getCheckedBlockCount();
    for (BlockProblem problem : response.getProblemsList()) {
      reportProblem(file, trashId, problem, printer);
    }
  }

  /** A walk by path misses staged files, and those that are renamed or deleted meanwhile. */
  private void checkAllBlocks(
      ChainFsAdmin admin, String directory, long directoryId, IoConsumer<Problem> printer)
      throws IOException {
    var request =
        CheckFileRequest.newBuilder()
            .setPath(directory)
            .setDirectoryId(directoryId)
            .setStartBlockId(1);
    long endBlockId = Long.MAX_VALUE;
    Set<String> problemPaths = new HashSet<>();
    try {
      CheckFileResponse page;
      do {
        page = admin.callLeader(AdminMethods.CHECK_FILE, request.build());
        for (BlockProblem problem : page.getProblemsList()) {
          // The walk has found no problem, so its totals lack this block.
          blockCount++;
          fileCount += problemPaths.add(problem.getPath()) ? 1 : 0;
          reportProblem(
              problem.getPath().isEmpty() ? "(no path)" : problem.getPath(), 0, problem, printer);
        }
        endBlockId = Math.min(endBlockId, page.getLastIssuedBlockId());
        request.setStartBlockId(page.getNextBlockId());
      } while (page.getHasMore() && page.getNextBlockId() <= endBlockId);
    } catch (ChainFsException e) {
      // A leader before 0.4.0 can check only files.
      if (e.getCode() != ErrorCode.IS_A_DIRECTORY) {
        throw e;
      }
    }
  }

  private void reportProblem(
      String file, long trashId, BlockProblem problem, IoConsumer<Problem> printer)
      throws IOException {
    String kind = classifyProblem(problem);
    blockCountsByProblem.merge(kind, 1L, Long::sum);
    markFailed();
    printer.accept(
        new Problem(
            file,
            trashId,
            problem.getBlockId(),
            problem.getBlockIndex(),
            kind,
            problem.getLiveReplicaCount(),
            problem.getCorruptReplicaCount(),
            problem.getAbsentReplicaCount(),
            problem.getUnverifiedReplicaCount(),
            problem.getMisplacedReplicaCount()));
  }

  private static String classifyProblem(BlockProblem problem) {
    if (problem.getUnverifiedReplicaCount() > 0) {
      return UNVERIFIED;
    }
    if (problem.getLiveReplicaCount() == 0) {
      return MISSING;
    }
    return problem.getCorruptReplicaCount() > 0 ? CORRUPT : UNDER_REPLICATED;
  }
}
