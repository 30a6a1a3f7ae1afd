package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.config.Setting;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code find} command. */
@Command(
    name = "find",
    description = "Print the paths in a tree that match all given conditions.",
    footer = {
      "  chainfs find /logs --name '*.wal' --older-than 7d",
      "  chainfs find /staging --type f --print0 | xargs -0 chainfs rm"
    })
public final class FindCommand extends ClientCommand {
  enum EntryType {
    F,
    D
  }

  @Parameters(arity = "0..*", paramLabel = "PATH", defaultValue = "/", description = "Default: /.")
  List<String> paths;

  @Option(
      names = {"--name", "-name"},
      paramLabel = "GLOB",
      description = "The last component.")
  @Nullable String nameGlob;

  @Option(
      names = {"--type", "-type"},
      paramLabel = "f|d",
      description = "Files or directories.")
  @Nullable EntryType type;

  @Option(
      names = {"--user", "-user"},
      paramLabel = "NAME",
      description = "The owner.")
  @Nullable String owner;

  @Option(names = "--open", description = "Files that have a lease.")
  boolean onlyOpen;

  @Option(names = "--min-size", paramLabel = "SIZE", description = "Files of at least this length.")
  @Nullable String minSize;

  @Option(names = "--max-size", paramLabel = "SIZE", description = "Files of at most this length.")
  @Nullable String maxSize;

  @Option(names = "--older-than", paramLabel = "DURATION", description = "By modification time.")
  @Nullable String minAge;

  @Option(names = "--newer-than", paramLabel = "DURATION", description = "By modification time.")
  @Nullable String maxAge;

  @Option(
      names = {"--max-depth", "-maxdepth"},
      paramLabel = "N",
      description = "Visit at most N levels below each PATH.")
  int maxDepth = Integer.MAX_VALUE;

  @Option(
      names = {"--print0", "-print0"},
      description = "Print unescaped paths, each ended by NUL.")
  boolean nulTerminated;

  @Mixin OutputOptions output;

  private long minLength;
  private long maxLength = Long.MAX_VALUE;

  @Override
  protected void runCommand() throws IOException {
    if (minSize != null) {
      minLength = Setting.ofSize("--min-size", "0", "").parse(minSize);
    }
    if (maxSize != null) {
      maxLength = Setting.ofSize("--max-size", "0", "").parse(maxSize);
    }
    Predicate<FileStatus> filter = createFilter();
    OutputOptions.EntrySource<FileStatus> source =
        printer -> {
          forEachPath(paths, root -> searchTree(root, filter, printer));
          return Map.of();
        };
    if (nulTerminated) {
      output.printNulTerminatedEntries("entries", FileStatus::path, source);
    } else {
      output.printEntries("entries", FileStatus::path, source);
    }
  }

  private void searchTree(
      RemotePath root, Predicate<FileStatus> filter, IoConsumer<FileStatus> printer)
      throws IOException {
    IoConsumer<FileStatus> visitor =
        entry -> {
          if (filter.test(entry) && matchesSize(root.client(), entry)) {
            printer.accept(entry);
          }
        };
    LengthMode lengthMode = hasSizeCondition() ? LengthMode.FLUSHED : LengthMode.SEALED;
    FileStatus status = root.client().getStatus(root.path(), lengthMode);
    visitor.accept(status);
    if (status.directory() && maxDepth == 1) {
      // One page is atomic. A walk would also wait for the deletions further below.
      DirectoryPage page = root.client().listDirectory(root.path(), "", 0, lengthMode);
      if (!page.hasMore()) {
        for (FileStatus entry : page.entries()) {
          visitor.accept(entry);
        }
        return;
      }
    }
    root.visitAllDescendants(status, lengthMode, maxDepth, this::reportError, visitor);
  }

  private boolean hasSizeCondition() {
    return minSize != null || maxSize != null;
  }

  /** Reports an error if the answer depends on a length that is unknown. */
  private boolean matchesSize(ChainFsClient client, FileStatus entry) throws IOException {
    if (!hasSizeCondition()) {
      return true;
    }
    if (entry.directory() || entry.length() > maxLength) {
      return false;
    }
    if (maxSize == null && entry.length() >= minLength) {
      return true;
    }
    try {
      long length = client.resolveLength(entry).length();
      return length >= minLength && length <= maxLength;
    } catch (PathNotFoundException e) {
      // The walk looks for the entry's new path.
      throw e;
    } catch (ChainFsException e) {
      reportError(e);
      return false;
    }
  }

  private Predicate<FileStatus> createFilter() {
    Instant now = Instant.now();
    Predicate<FileStatus> filter =
        entry ->
            (type == null || entry.directory() == (type == EntryType.D))
                && (owner == null || owner.equals(entry.owner()))
                && (!onlyOpen || entry.open());
    if (nameGlob != null) {
      PathMatcher matcher = compileGlob(nameGlob);
      filter = filter.and(entry -> matcher.matches(Path.of(entry.getName())));
    }
    // A flush does not change the modification time, so an open file counts as just modified.
    if (minAge != null) {
      Instant limit = now.minus(Setting.ofDuration("--older-than", "0s", "").parse(minAge));
      filter = filter.and(entry -> !entry.open() && entry.modificationTime().isBefore(limit));
    }
    if (maxAge != null) {
      Instant limit = now.minus(Setting.ofDuration("--newer-than", "0s", "").parse(maxAge));
      filter = filter.and(entry -> entry.open() || entry.modificationTime().isAfter(limit));
    }
    return filter;
  }

  private PathMatcher compileGlob(String glob) {
    try {
      return FileSystems.getDefault().getPathMatcher("glob:" + glob);
    } catch (PatternSyntaxException e) {
      throw createUsageError("invalid glob '%s': %s".formatted(glob, e.getDescription()));
    }
  }
}
