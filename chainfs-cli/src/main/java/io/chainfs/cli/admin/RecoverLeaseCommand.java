package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LeaseRecoveryStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code recover-lease} command. */
@Command(
    name = "recover-lease",
    description = "Fence a file's writer and close the file with every flushed byte.",
    footer = "  chainfs recover-lease /logs/journal")
public final class RecoverLeaseCommand extends ClientCommand {
  private static final Setting<Duration> TIMEOUT = Setting.ofDuration("--timeout", "60s", "");

  @Parameters(paramLabel = "PATH", description = "The file.")
  String path;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait. The recovery continues afterward. Default: ${DEFAULT-VALUE}.")
  String timeout = TIMEOUT.defaultText();

  @Option(
      names = "--longest",
      description =
          "For a file that was open in a restore, and whose recovery is undecided or lacks a chunk: use the longest readable replica. It may lack flushed bytes or have those of a fenced writer.")
  boolean longest;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    RemotePath file = parsePath(path);
    if (longest) {
      file.client().getAdmin().acceptLongestReplica(file.path());
      if (file.findStatus().isEmpty()) {
        output.printReport(
            Map.of("path", file.path()),
            writer -> writer.println("Accepted; the path has no file"));
        return;
      }
    }
    LeaseRecoveryStatus recovery = file.client().recoverLease(file.path(), TIMEOUT.parse(timeout));
    if (!recovery.closed()) {
      throw new IOException(
          "the recovery of %s is still pending after %s: %s"
              .formatted(file, timeout, recovery.pendingReason()));
    }
    FileStatus status;
    try {
      status = file.client().getStatus(file.path(), LengthMode.SEALED);
    } catch (PathNotFoundException e) {
      // The lease was that of a staged file.
      output.printReport(
          Map.of("path", file.path()), writer -> writer.println("Released; the path has no file"));
      return;
    }
    output.printReport(
        status, writer -> writer.println("Closed with " + status.length() + " bytes"));
  }
}
