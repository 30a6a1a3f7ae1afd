package io.chainfs.cli.transfer;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.client.LengthMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Option;

/** The options and the execution that {@code put}, {@code get} and {@code cp} share. */
abstract class TransferCommand extends ClientCommand {
  @Option(
      names = {"-f", "--force"},
      description = "Replace existing files.")
  boolean overwrite;

  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "No effect: directories are always copied recursively.")
  boolean recursive;

  @Option(
      names = {"-q", "--quiet"},
      description = "Show no progress on a terminal.")
  boolean quiet;

  /** Adds the length of every source file to {@code progress}. */
  abstract void measureSources(ProgressBar progress) throws IOException;

  abstract void submitTransfers(TransferQueue queue) throws IOException;

  /** Runs after the last transfer has ended. */
  void finishTransfers() throws IOException {}

  boolean writesStandardOutput() {
    return false;
  }

  @Override
  protected final void runCommand() throws IOException {
    boolean showProgress = !quiet && !writesStandardOutput() && ProgressBar.isErrorOutputTerminal();
    ProgressBar progress = ProgressBar.createOnTerminal(getErrorWriter(), showProgress);
    if (showProgress) {
      try {
        measureSources(progress);
      } catch (IOException | UncheckedIOException e) {
        // The transfer encounters and reports the same error.
        progress.addFile(ProgressBar.UNKNOWN_LENGTH);
      }
    }
    try (TransferQueue queue = new TransferQueue(progress, this::reportError)) {
      submitTransfers(queue);
    }
    finishTransfers();
  }

  final void measureRemoteSources(List<String> sources, ProgressBar progress) throws IOException {
    for (String source : sources) {
      parsePath(source)
          .visitTree(
              LengthMode.SEALED,
              status ->
                  progress.addFile(status.open() ? ProgressBar.UNKNOWN_LENGTH : status.length()));
    }
  }

  /** Returns the name under which a file is written until it is complete. */
  static String createTemporaryName() {
    return ".chainfs-" + UUID.randomUUID() + ".partial";
  }

  static IOException createExistsError(Object destination) {
    return new IOException(destination + " already exists; use --force to replace it");
  }
}
