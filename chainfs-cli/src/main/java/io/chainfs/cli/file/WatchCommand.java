package io.chainfs.cli.file;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.Json;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.WatchEvent;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.config.TerminalText;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code watch} command. */
@Command(
    name = "watch",
    description = "Print the changes below a directory, in commit order, until interrupted.",
    footer = {"  chainfs watch /logs", "  chainfs watch --json --cursor CURSOR /logs"})
public final class WatchCommand extends ClientCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record JsonEvent(
      String type,
      String path,
      @Nullable String destination,
      long fileId,
      boolean directory,
      boolean moved,
      long length,
      Instant time,
      String cursor) {}

  @Parameters(paramLabel = "PATH", description = "The directory, or one file.")
  String path;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue after the event with this cursor. Default: start now.")
  @Nullable String cursor;

  @Option(names = "--json", description = "Print one JSON object per event and line.")
  boolean json;

  @Override
  protected void runCommand() throws IOException {
    RemotePath tree = parsePath(path);
    // Unlike System.out, this stream reports a closed pipe.
    OutputStream output = new FileOutputStream(FileDescriptor.out);
    try (ChainFsWatch watch =
        cursor == null
            ? tree.client().watch(tree.path())
            : tree.client().watch(tree.path(), cursor.strip())) {
      // A script lists the directory after this line.
      printNotice("watching from cursor " + watch.getCursor());
      while (true) {
        StringBuilder lines = new StringBuilder();
        try {
          for (WatchEvent event : watch.poll(POLL_TIMEOUT)) {
            lines.append(formatEvent(event)).append('\n');
          }
        } catch (UnavailableException e) {
          printNotice("still waiting: " + ErrorReporter.describeError(e));
        }
        output.write(lines.toString().getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private String formatEvent(WatchEvent event) throws IOException {
    String type = event.type().name().toLowerCase(Locale.ROOT);
    if (json) {
      return Json.format(
          new JsonEvent(
              type,
              event.path(),
              event.destination(),
              event.fileId(),
              event.directory(),
              event.moved(),
              event.length(),
              event.time(),
              event.cursor()));
    }
    String suffix = event.directory() ? "/" : "";
    String destination = event.destination() == null ? "" : " -> " + event.destination() + suffix;
    return TerminalText.escape(
        "%s  %-8s  %s%s%s".formatted(event.cursor(), type, event.path(), suffix, destination));
  }
}
