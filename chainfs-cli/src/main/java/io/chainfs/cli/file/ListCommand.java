package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.FileModes;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import java.io.IOException;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code ls} command. */
@Command(
    name = "ls",
    description = "List files and directories.",
    footer = "  chainfs ls -Rh /logs")
public final class ListCommand extends ClientCommand {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").withZone(ZoneId.systemDefault());

  private static final int STICKY_BIT = 01000;

  @Parameters(arity = "0..*", paramLabel = "PATH", defaultValue = "/", description = "Default: /.")
  List<String> paths;

  @Option(
      names = {"-R", "--recursive"},
      description = "List subdirectories too.")
  boolean recursive;

  @Option(
      names = {"-d", "--directory"},
      description = "List a directory itself, not its entries.")
  boolean directoryOnly;

  @Option(names = "-l", description = "No effect: the format is always long.")
  boolean longFormat;

  @Mixin SizeFormatOption sizeFormat;
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    output.printEntries(
        "entries",
        this::formatEntry,
        printer -> {
          forEachPath(paths, path -> listPath(path, printer));
          return Map.of();
        });
  }

  private void listPath(RemotePath path, IoConsumer<FileStatus> printer) throws IOException {
    FileStatus status = path.client().getStatus(path.path());
    if (directoryOnly || !status.directory()) {
      printer.accept(status);
    } else if (recursive) {
      path.visitAllDescendants(
          status, LengthMode.FLUSHED, Integer.MAX_VALUE, this::reportError, printer);
    } else {
      path.visitEntries(LengthMode.FLUSHED, printer);
    }
  }

  private String formatEntry(FileStatus entry) {
    return "%s %-8s %-8s %12s %s %s"
        .formatted(
            formatMode(entry),
            entry.owner(),
            entry.group(),
            sizeFormat.formatSize(entry.length(), entry.lengthIsLowerBound()),
            TIME_FORMAT.format(entry.modificationTime()),
            entry.path());
  }

  private static String formatMode(FileStatus entry) {
    StringBuilder text = new StringBuilder(entry.directory() ? "d" : "-");
    text.append(FileModes.formatPermissions(entry.mode()));
    if ((entry.mode() & STICKY_BIT) != 0) {
      text.setCharAt(text.length() - 1, (entry.mode() & 1) == 0 ? 'T' : 't');
    }
    return text.toString();
  }
}
