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

/** The {@code admin recoveries} command. */
@Command(
    name = "recoveries",
    description = "List pending lease recoveries and what they wait for.",
    footer = "  chainfs admin recoveries")
final class RecoveriesCommand extends ClientCommand {
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    List<OpenFileInfo> files = getClient().getAdmin().listOpenFiles(/* onlyRecovering= */ true);
    Table table = new Table("PATH", "PENDING_REASON");
    files.forEach(file -> table.addRow(file.getPath(), file.getPendingReason()));
    output.printReport(Map.of("recoveries", files), table::print);
  }
}
