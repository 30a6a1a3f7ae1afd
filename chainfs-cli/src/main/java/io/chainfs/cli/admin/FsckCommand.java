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
import io.chainfs.protocol.BlockIds;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fsck} command. */
@Command(
    name = "fsck",
    description =
        "List missing, corrupt, under-replicated and unverified blocks, and exit 1 if any exist.",
    footer = "  chainfs fsck /logs --verify --json")
public final class FsckCommand extends ClientCommand {
  private static final String MISSING = "missing";
  private static final String CORRUPT = "corrupt";
  private static final String UNDER_REPLICATED = "under-replicated";
  private static final String UNVERIFIED = "unverified";

  record BadReplica(long replicaId, String address, String kind) {}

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
      int misplacedReplicaCount,
      List<BadReplica> badReplicas) {
    String formatLine() {
      return "%s: block %d (ID %d) is %s: %d live, %d corrupt, %d absent and %d unverified replicas%s%s"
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
                  : "; %d more on the same host or rack".formatted(misplacedReplicaCount),
              badReplicas.stream()
                  .map(
                      bad ->
                          "; replica %d on %s is %s"
                              .formatted(bad.replicaId(), bad.address(), bad.kind()))
                  .collect(Collectors.joining()));
    }
  }

  @Parameters(arity = "0..1", paramLabel = "PATH", description = "Default: /.")
  String path = "/";

  @Option(names = "--verify", description = "Also read every replica from its disk.")
  boolean verify;

  @Mixin OutputOptions output;

  private final Map<String, Long> blockCountsByProblem = new HashMap<>();
  private final Set<Long> checkedTrashIds = new HashSet<>();
  private final Set<Long> reportedBlockIds = new HashSet<>();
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
    long directoryId = rootStatus.filter(FileStatus::directory).map(FileStatus::fileId).orElse(0L);
    // Only the scan by block ID finds every file, so it alone reads a directory's replicas.
    boolean verifyByScan = verify && directoryId != 0;
    // A path that exists only in the trash is no error.
    if (fileCount == 0 || rootStatus.isPresent()) {
      root.visitTree(
          LengthMode.SEALED,
          status -> {
            if (status.directory()) {
              return;
            }
            if (verifyByScan) {
              blockCount += admin.checkFile(status.path()).getCheckedBlockCount();
              fileCount++;
            } else {
              checkFile(admin, status.path(), 0, printer);
            }
          });
    }
    if (verifyByScan || (directoryId != 0 && blockCountsByProblem.isEmpty())) {
      scanBlocks(admin, root.path(), directoryId, printer);
    }
    if (verify || blockCountsByProblem.isEmpty()) {
      checkNewTrashEntries(root, printer);
    }
    if (!verify) {
      output.printTextLine(
          "No content was read, so only known damage is listed. 'fsck --verify' reads every replica.");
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
        "content_verified",
        verify,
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
    var request = CheckFileRequest.newBuilder().setPath(file).setTrashId(trashId);
    CheckFileResponse page;
    do {
      page = checkPage(admin, request);
      for (BlockProblem problem : page.getProblemsList()) {
        reportProblem(file, trashId, problem, printer);
      }
      request.setStartBlockIndex(request.getStartBlockIndex() + page.getCheckedBlockCount());
    } while (page.getHasMore());
    fileCount++;
    blockCount += request.getStartBlockIndex();
  }

  /** A walk by path misses staged files, and those that are renamed or deleted meanwhile. */
  private void scanBlocks(
      ChainFsAdmin admin, String directory, long directoryId, IoConsumer<Problem> printer)
      throws IOException {
    var request =
        CheckFileRequest.newBuilder()
            .setPath(directory)
            .setDirectoryId(directoryId)
            .setStartBlockId(1);
    long endBlockId = Long.MAX_VALUE;
    Set<String> problemPaths = new HashSet<>();
    CheckFileResponse page;
    do {
      page = checkPage(admin, request);
      for (BlockProblem problem : page.getProblemsList()) {
        if (!verify) {
          // The walk has found no problem, so its totals lack this block.
          blockCount++;
          fileCount += problemPaths.add(problem.getPath()) ? 1 : 0;
        }
        reportProblem(
            problem.getPath().isEmpty() ? "(no path)" : problem.getPath(), 0, problem, printer);
      }
      endBlockId = Math.min(endBlockId, page.getLastIssuedBlockId());
      request.setStartBlockId(BlockIds.skipNewIds(page.getNextBlockId(), endBlockId));
    } while (page.getHasMore());
  }

  private CheckFileResponse checkPage(ChainFsAdmin admin, CheckFileRequest.Builder request)
      throws IOException {
    CheckFileResponse page =
        admin.callLeader(AdminMethods.CHECK_FILE, request.setVerifyContent(verify).build());
    if (verify && !page.getContentVerified()) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION, "--verify needs a metadata leader of 0.5.0 or later");
    }
    return page;
  }

  private void reportProblem(
      String file, long trashId, BlockProblem problem, IoConsumer<Problem> printer)
      throws IOException {
    if (!reportedBlockIds.add(problem.getBlockId())) {
      return;
    }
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
            problem.getMisplacedReplicaCount(),
            problem.getBadReplicasList().stream()
                .map(
                    bad ->
                        new BadReplica(
                            bad.getReplicaId(),
                            bad.getAddress(),
                            bad.getAbsent() ? "absent" : CORRUPT))
                .toList()));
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
