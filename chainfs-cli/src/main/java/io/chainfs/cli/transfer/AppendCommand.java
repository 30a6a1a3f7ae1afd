package io.chainfs.cli.transfer;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.FileModes;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code append} command. */
@Command(
    name = "append",
    description = "Append to a file, and flush as data arrives. Creates an absent file.",
    footer = {
      "  journalctl -f | chainfs append - /logs/journal",
      "  chainfs append part-1 part-2 /data/all"
    })
public final class AppendCommand extends ClientCommand {
  private static final long SIGNAL_CLOSE_TIMEOUT_SECONDS = 10;

  @Parameters(
      arity = "1..*",
      paramLabel = "[LOCAL...] PATH",
      hideParamSyntax = true,
      description = "The sources and the destination. - or no source is standard input.")
  List<String> arguments;

  @Override
  protected void runCommand() throws IOException {
    int sourceCount = arguments.size() - 1;
    List<String> sources =
        sourceCount == 0 ? List.of(Streams.STANDARD_STREAM) : arguments.subList(0, sourceCount);
    // An append cannot be undone, so a mistyped source must fail before the first byte.
    for (String source : sources) {
      LocalFiles.checkEncoding(source);
      if (!source.equals(Streams.STANDARD_STREAM)
          && (!Files.isReadable(Path.of(source)) || Files.isDirectory(Path.of(source)))) {
        throw new IOException(source + " is not a readable file");
      }
    }
    RemotePath file = parsePath(arguments.get(sourceCount));
    ChainFsOutputStream output = openOrCreate(file, sources);
    // Closing after a signal releases the lease for the next writer.
    try (Cleanup unused = Cleanup.register(() -> closeWithinTimeout(output));
        output) {
      for (String source : sources) {
        appendSource(source, output);
      }
    }
  }

  /** A stalled stream would otherwise delay the exit until {@code client.write.timeout}. */
  private static void closeWithinTimeout(ChainFsOutputStream output) throws IOException {
    try {
      output.closeAsync().get(SIGNAL_CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw ChainFsException.from(e);
    } catch (TimeoutException | InterruptedException e) {
      output.abort();
      throw new IOException(
          "the file was not closed within %d s: its unflushed bytes may be lost, and it stays open until its lease is recovered"
              .formatted(SIGNAL_CLOSE_TIMEOUT_SECONDS),
          e);
    }
  }

  private static ChainFsOutputStream openOrCreate(RemotePath file, List<String> sources)
      throws IOException {
    try {
      return file.client().append(file.path());
    } catch (PathNotFoundException e) {
      int mode = FileModes.DEFAULT_FILE_MODE;
      for (String source : sources) {
        if (!source.equals(Streams.STANDARD_STREAM) && Files.isRegularFile(Path.of(source))) {
          mode = LocalFiles.limitMode(mode, Path.of(source));
        }
      }
      return file.client().create(file.path(), CreateOptions.DEFAULT.withMode(mode));
    }
  }

  private static void appendSource(String source, ChainFsOutputStream output) throws IOException {
    // A regular file never waits for data, and available() fails for those in /proc.
    boolean mayBlock = !Streams.isRegularFile(source);
    try (InputStream input = Streams.openLocalInput(source)) {
      Streams.copy(
          input,
          output,
          byteCount -> {
            if (mayBlock && input.available() == 0) {
              // If the flush fails, so does the next write or the close.
              output.flushAsync();
            }
          });
    }
    output.flushAsync();
  }
}
