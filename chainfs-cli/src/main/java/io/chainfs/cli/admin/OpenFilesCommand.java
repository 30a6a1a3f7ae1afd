package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.protocol.message.OpenFileInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin open-files} command. */
@Command(
    name = "open-files",
    description = "List open files with their writers.",
    footer = "  chainfs admin open-files --json")
final class OpenFilesCommand extends ClientCommand {
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    List<OpenFileInfo> files = getClient().getAdmin().listOpenFiles(/* onlyRecovering= */ false);
    Table table = new Table("CLIENT", "LEASE_AGE", "STATE", "PATH");
    for (OpenFileInfo file : files) {
      table.addRow(
          file.getClientId(),
          file.getLeaseAgeMillis() / 1000 + "s",
          file.getRecovering() ? "recovering" : "writing",
          file.getPath());
    }
    output.printReport(Map.of("files", files), table::print);
  }
}
