package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.ReplaceMemberRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code admin replace-member} command. */
@Command(
    name = "replace-member",
    description = "Add, remove or replace a metadata member.",
    footer = "  chainfs admin replace-member --remove metadata-1:7400 --add metadata-3:7400")
final class ReplaceMemberCommand extends ClientCommand {
  @Option(names = "--remove", paramLabel = "ADDRESS", description = "The member to remove.")
  String oldAddress = "";

  @Option(
      names = "--add",
      paramLabel = "ADDRESS",
      description = "The member to add. It must be running on an empty, unformatted directory.")
  String newAddress = "";

  @Override
  protected void runCommand() throws IOException {
    if (oldAddress.isEmpty() && newAddress.isEmpty()) {
      throw createUsageError("specify --add, --remove or both");
    }
    getClient()
        .getAdmin()
        .callLeader(
            GroupMethods.REPLACE_MEMBER,
            ReplaceMemberRequest.newBuilder()
                .setOldAddress(oldAddress)
                .setNewAddress(newAddress)
                .build());
  }
}
