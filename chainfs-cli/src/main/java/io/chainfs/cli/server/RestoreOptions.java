package io.chainfs.cli.server;

import io.chainfs.config.Settings;
import io.chainfs.metadata.server.MetadataRestore;
import io.chainfs.metadata.server.RestoreSurvey;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options and the output of {@code metadata --restore}. */
final class RestoreOptions {
  /** A restore raises the log index by more, and no history has as many entries. */
  private static final long MIN_RESTORE_JUMP = 1L << 32;

  @Option(
      names = "--restore",
      paramLabel = "SOURCE",
      description =
          "Initialize the directory from the output of 'admin backup' or from the directory of a stopped member, then exit. The storage nodes must be running.")
  @Nullable Path sourceDirectory;

  @Option(
      names = "--storage-nodes",
      paramLabel = "FILE",
      description =
          "With --restore: the current addresses of all storage nodes, one per line. Without it, the command prints the nodes that SOURCE knows.")
  @Nullable Path nodeListFile;

  @Option(
      names = "--lost",
      paramLabel = "NODE",
      description =
          "With --restore: a node that is stopped and may hold replicas, by address, host or storage ID. Repeatable.")
  List<String> lostNames = new ArrayList<>();

  @Option(
      names = "--retired",
      paramLabel = "NODE",
      description =
          "With --restore: a node that has left the cluster since SOURCE, after its replicas were replaced. Repeatable.")
  List<String> retiredNames = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "With --restore: proceed although three or more hosts are lost.")
  boolean acceptDataLoss;

  boolean isRequested() {
    return sourceDirectory != null
        || nodeListFile != null
        || !lostNames.isEmpty()
        || !retiredNames.isEmpty()
        || acceptDataLoss;
  }

  void runRestore(Settings settings, CommandLine commandLine) throws IOException {
    if (sourceDirectory == null) {
      throw new ParameterException(
          commandLine, "--storage-nodes, --lost, --retired and --accept-data-loss need --restore");
    }
    RestoreSurvey.NodeList nodeList =
        nodeListFile == null
            ? null
            : new RestoreSurvey.NodeList(
                NodeListFile.readAddresses(nodeListFile), lostNames, retiredNames, acceptDataLoss);
    PrintWriter output = commandLine.getOut();
    try {
      printReport(MetadataRestore.restoreDirectory(settings, sourceDirectory, nodeList), output);
    } catch (MetadataRestore.MissingNodeListException e) {
      e.getAddresses().forEach(output::println);
      throw new ParameterException(
          commandLine,
          "--restore needs --storage-nodes FILE, with the current address of every storage node on its own line. The source knows the nodes above; add those that have joined since",
          e);
    } finally {
      output.flush();
    }
  }

  private static void printReport(MetadataRestore.Report report, PrintWriter output) {
    output.printf(
        """
        Restored cluster %s (%s) at %slog index %d: %d files, %d directories, %d blocks, %d storage nodes, %d lost hosts
        %s
        The most recent member's directory lacks no change. With any other source, every later change is undone: names, modes, owners, quotas and retention policies return to those of the source, and deleted files reappear, possibly without their blocks.
        Later blocks stay in the quarantine until you purge it, and fsck does not report them. 'admin quarantine --export' saves them as block-ID, without their paths.
        The %d open files will be closed, and with such a source can end before bytes that were flushed after it.
        The restored cluster needs servers of this release.
        """,
        report.clusterId(),
        report.clusterUuid(),
        report.logTerm() == 0 ? "" : "term " + report.logTerm() + ", ",
        report.logIndex(),
        report.fileCount(),
        report.directoryCount(),
        report.blockCount(),
        report.storageNodeCount(),
        report.lostHostCount(),
        describeMissingEntries(report),
        report.openFileCount());
    report.possiblyShortenedPaths().forEach(path -> output.println("May be shortened: " + path));
    output.println("All multipart uploads are aborted.");
    if (!report.accessKeyUsers().isEmpty()) {
      output.println(
          "All access keys are deleted. Run 'chainfs access-key create' for those of these users who still need one: "
              + String.join(", ", report.accessKeyUsers()));
    }
  }

  private static String describeMissingEntries(MetadataRestore.Report report) {
    if (!report.sourceOutdated()) {
      return "No storage node has seen a later log entry than the source.";
    }
    long entryCount = report.witnessedLogIndex() - report.logIndex();
    if (entryCount <= 0) {
      return "The source lacks an unknown number of log entries that storage nodes have seen. Its own last entries may never have been committed.";
    }
    return entryCount < MIN_RESTORE_JUMP
        ? "The source lacks at least %d log entries.".formatted(entryCount)
        : "The source predates another restore, and lacks all log entries since.";
  }
}
