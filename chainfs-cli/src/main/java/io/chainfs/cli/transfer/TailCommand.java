package io.chainfs.cli.transfer;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.config.Setting;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code tail} command. */
@Command(
    name = "tail",
    description = "Print the end of a file.",
    footer = {
      "  chainfs tail -f /logs/journal",
      "  chainfs tail -F /logs/app.log",
      "  chainfs tail -c 4KiB /data/all"
    })
public final class TailCommand extends ClientCommand {
  private static final Setting<Long> BYTE_COUNT = Setting.ofSize("--bytes", "0", "");
  private static final int SCAN_BUFFER_BYTES = 64 << 10;
  private static final Duration FOLLOW_TIMEOUT = Duration.ofMinutes(1);

  @Parameters(paramLabel = "PATH", description = "The file.")
  String path;

  @Option(
      names = {"-n", "--lines"},
      paramLabel = "COUNT",
      description = "The number of lines. Default: 10.")
  String lineCount = "10";

  @Option(
      names = {"-c", "--bytes"},
      paramLabel = "SIZE",
      description = "Count bytes instead of lines.")
  @Nullable String byteCount;

  @Option(
      names = {"-f", "--follow"},
      description = "Print new bytes as they are flushed, until interrupted.")
  boolean follow;

  @Option(
      names = "-F",
      description =
          "Like -f, but follow the path across rotations and truncates, and wait if it is absent.")
  boolean followPath;

  @Override
  protected void runCommand() throws IOException {
    // Long.parseLong would accept +5, which means "from line 5" in coreutils.
    if (!lineCount.matches("\\d{1,18}")) {
      throw createUsageError(
          "invalid value '" + lineCount + "' for --lines: expected an unsigned integer");
    }
    RemotePath file = parsePath(path);
    if ((follow || followPath) && file.client().getSnapshots().containsPath(file.path())) {
      // A snapshot never changes, so there is nothing to wait for.
      follow = false;
      followPath = false;
    }
    if (followPath) {
      followRotations(file);
      return;
    }
    try (ChainFsInputStream input = openTail(file)) {
      OutputStream output = Streams.getStandardOutput();
      if (!follow) {
        Streams.copy(input, output);
      }
      while (follow) {
        if (input.awaitData(FOLLOW_TIMEOUT)) {
          Streams.copy(input, output);
        }
      }
    }
  }

  private void followRotations(RemotePath file) throws IOException {
    try (RotatingFileFollower follower =
        new RotatingFileFollower(
            file.client(), file.path(), Streams.getStandardOutput(), this::printNotice)) {
      ChainFsInputStream first = null;
      try {
        first = openTail(file);
      } catch (PathNotFoundException e) {
        printNotice("waiting for " + file.path() + ", which does not exist");
      }
      follower.followPath(first);
    }
  }

  private ChainFsInputStream openTail(RemotePath file) throws IOException {
    ChainFsInputStream input = file.client().open(file.path());
    input.seek(
        byteCount == null
            ? findLineOffset(input, Long.parseLong(lineCount))
            : Math.max(0, input.getLength() - BYTE_COUNT.parse(byteCount)));
    return input;
  }

  /** Scans backward for the start of the last {@code lineCount} lines. */
  private static long findLineOffset(ChainFsInputStream input, long lineCount) throws IOException {
    if (lineCount == 0) {
      return input.getLength();
    }
    ByteBuffer buffer = ByteBuffer.allocate(SCAN_BUFFER_BYTES);
    long newlineCount = 0;
    // The last byte belongs to the last line, whether or not it is a newline.
    for (long end = input.getLength() - 1; end > 0; end -= SCAN_BUFFER_BYTES) {
      long start = Math.max(0, end - SCAN_BUFFER_BYTES);
      input.readFully(start, buffer.clear().limit((int) (end - start)));
      for (int index = buffer.limit() - 1; index >= 0; index--) {
        if (buffer.get(index) == '\n' && ++newlineCount == lineCount) {
          return start + index + 1;
        }
      }
    }
    return 0;
  }
}
