package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.TreeVersion;
import io.chainfs.client.error.PermissionDeniedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code du} command. */
@Command(
    name = "du",
    description = "Sum the file lengths under each entry of a directory, before replication.",
    footer = "  chainfs du -sh /logs /data")
public final class DiskUsageCommand extends ClientCommand {
  record Usage(String path, long length, boolean lengthIsLowerBound, long fileCount) {}

  private static final class Total {
    long length;
    long fileCount;

    void add(long addedLength, long addedFileCount) {
      length += addedLength;
      fileCount += addedFileCount;
    }

    void replaceWith(DirectoryUsage usage) {
      length = usage.length();
      fileCount = usage.fileCount();
    }

    /** {@code sealedUsage} also covers the subdirectories that the user cannot list. */
    void raiseTo(DirectoryUsage sealedUsage) {
      length = Math.max(length, sealedUsage.length());
      fileCount = Math.max(fileCount, sealedUsage.fileCount());
    }
  }

  @Parameters(arity = "0..*", paramLabel = "PATH", defaultValue = "/", description = "Default: /.")
  List<String> paths;

  @Option(
      names = {"-s", "--summarize"},
      description = "Print only the total of each argument.")
  boolean summarize;

  @Mixin SizeFormatOption sizeFormat;
  @Mixin OutputOptions output;

  /** Counts the files and directories whose length is not completely known. */
  private long incompleteCount;

  @Override
  protected void runCommand() throws IOException {
    output.printEntries(
        "entries",
        this::formatUsage,
        printer -> {
          Total total = new Total();
          forEachPath(
              paths,
              path ->
                  addLengths(
                      total,
                      path,
                      path.client().getStatus(path.path()),
                      summarize ? 0 : 1,
                      printer));
          return Map.of(
              "length",
              total.length,
              "file_count",
              total.fileCount,
              "length_is_lower_bound",
              incompleteCount > 0);
        });
  }

  /** Also prints the sums of {@code path} and of {@code printedDepth} levels below it. */
  private void addLengths(
      Total parentTotal,
      RemotePath path,
      FileStatus status,
      int printedDepth,
      IoConsumer<Usage> printer)
      throws IOException {
    Total total = new Total();
    long previousIncompleteCount = incompleteCount;
    if (status.directory()) {
      try {
        Optional<DirectoryUsage> usage =
            printedDepth > 0 ? Optional.empty() : findUsage(path, status);
        if (usage.isEmpty()) {
          usage = sumEntries(total, path, status, printedDepth, printer);
          if (printedDepth <= 0 && incompleteCount > previousIncompleteCount) {
            total.raiseTo(path.client().getUsage(path.path()));
          }
        }
        usage.ifPresent(total::replaceWith);
      } catch (PermissionDeniedException e) {
        // A total needs access only to its own directory.
        if (printedDepth >= 0) {
          reportError(e);
        }
        incompleteCount++;
      }
    } else {
      total.add(status.length(), 1);
      incompleteCount += status.lengthIsLowerBound() ? 1 : 0;
    }
    if (printedDepth >= 0) {
      printer.accept(
          new Usage(
              path.path(),
              total.length,
              incompleteCount > previousIncompleteCount,
              total.fileCount));
    }
    parentTotal.add(total.length, total.fileCount);
  }

  /**
   * Adds the entries of a directory to {@code total}. A rename between them can falsify that sum,
   * so it then returns the directory's usage, or reports an error.
   */
  private Optional<DirectoryUsage> sumEntries(
      Total total, RemotePath path, FileStatus status, int printedDepth, IoConsumer<Usage> printer)
      throws IOException {
    TreeVersion version = TreeVersion.read(path.client(), path.path());
    path.visitAllDescendants(
        status,
        LengthMode.FLUSHED,
        1,
        this::reportError,
        entry ->
            addLengths(total, path.resolve(entry.getName()), entry, printedDepth - 1, printer));
    if (!TreeVersion.read(path.client(), path.path()).hasMovesSince(version)) {
      return Optional.empty();
    }
    Optional<DirectoryUsage> usage = findUsage(path, status);
    if (usage.isEmpty()) {
      reportError(
          new IOException(
              path + " had entries renamed during its listing, so its total may be wrong"));
    }
    return usage;
  }

  private static Optional<DirectoryUsage> findUsage(RemotePath path, FileStatus status)
      throws IOException {
    Optional<DirectoryUsage> usage = path.client().findFlushedUsage(path.path());
    path.checkFileId(status.fileId());
    return usage;
  }

  private String formatUsage(Usage usage) {
    return "%-14s %s"
        .formatted(sizeFormat.formatSize(usage.length(), usage.lengthIsLowerBound()), usage.path());
  }
}
