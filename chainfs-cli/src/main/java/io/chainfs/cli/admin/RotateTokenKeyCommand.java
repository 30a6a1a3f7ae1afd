package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.Empty;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code admin rotate-token-key} command. */
@Command(
    name = "rotate-token-key",
    description =
        "Replace the block token key. Existing tokens become invalid, and clients fetch new ones.",
    footer = "  chainfs admin rotate-token-key")
final class RotateTokenKeyCommand extends ClientCommand {
  @Override
  protected void runCommand() throws IOException {
    getClient().getAdmin().callLeader(AdminMethods.ROTATE_TOKEN_KEY, Empty.getDefaultInstance());
  }
}
