package io.chainfs.cli.admin;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.protocol.message.BlockProblem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints each problem that {@code fsck} finds once, and keeps the totals. */
final class FsckReport {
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
      List<BadReplica> badReplicas,
      String undecidedLengthReason) {
    String formatLine() {
      return "%s: block %d (ID %d) is %s: %d live, %d corrupt, %d absent and %d unverified replicas%s%s%s"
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
                  .collect(Collectors.joining()),
              undecidedLengthReason.isEmpty()
                  ? ""
                  : "; its length is undecided: " + undecidedLengthReason);
    }
  }

  private final IoConsumer<Problem> printer;
  private final Map<String, Long> blockCountsByProblem = new HashMap<>();
  private final Set<Long> reportedBlockIds = new HashSet<>();
  private final List<String> journalProblems = new ArrayList<>();
  private long fileCount;
  private long blockCount;
  private long undecidedCount;

  FsckReport(IoConsumer<Problem> printer) {
    this.printer = printer;
  }

  boolean isHealthy() {
    return reportedBlockIds.isEmpty() && journalProblems.isEmpty();
  }

  long getProblemCount() {
    return reportedBlockIds.size();
  }

  void addJournalProblems(List<String> problems) {
    journalProblems.addAll(problems);
  }

  void addTotals(long files, long blocks) {
    fileCount += files;
    blockCount += blocks;
  }

  void reportProblem(String file, long trashId, BlockProblem problem) throws IOException {
    if (!reportedBlockIds.add(problem.getBlockId())) {
      return;
    }
    String kind = classifyProblem(problem);
    blockCountsByProblem.merge(kind, 1L, Long::sum);
    if (!problem.getUndecidedLengthReason().isEmpty()) {
      undecidedCount++;
    }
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
                .toList(),
            problem.getUndecidedLengthReason()));
  }

  /** Prints the totals as text, and returns them as properties of the JSON object. */
  Map<String, Object> summarize(OutputOptions output, boolean verify) {
    journalProblems.forEach(output::printTextLine);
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
    if (undecidedCount > 0) {
      output.printTextLine(
          "%d of these blocks have an undecided length, so their open files are unreadable. Erase no disk of the nodes that they wait for."
              .formatted(undecidedCount));
    }
    return Map.of(
        "healthy",
        isHealthy(),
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
        "undecided_block_count",
        undecidedCount,
        "unverified_block_count",
        unverifiedCount,
        "under_replicated_block_count",
        underReplicatedCount,
        "journal_problems",
        journalProblems);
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
