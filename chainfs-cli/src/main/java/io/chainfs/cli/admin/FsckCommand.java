package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fsck} command. */
@Command(
    name = "fsck",
    description =
        "List missing, corrupt, under-replicated and unverified blocks, and exit 1 if any exist.",
    footer = "  chainfs fsck /logs --verify --json")
public final class FsckCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "PATH", description = "Default: /.")
  String path = "/";

  @Option(
      names = "--verify",
      description =
          "Also read every replica from its disk. For an administrator and /, also the journals.")
  boolean verify;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    output.printEntries("problems", FsckReport.Problem::formatLine, this::checkTree);
  }

  private Map<String, Object> checkTree(IoConsumer<FsckReport.Problem> printer) throws IOException {
    FsckReport report = new FsckReport(printer);
    new FsckRun(parsePath(path), verify, report).checkTree();
    if (!report.isHealthy()) {
      markFailed();
    }
    return report.summarize(output, verify);
  }
}
