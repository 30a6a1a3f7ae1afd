package io.chainfs.cli.file;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code chmod} command. */
@Command(
    name = "chmod",
    description = "Change permission bits.",
    footer = "  chainfs chmod -R 750 /data")
public final class ChangeModeCommand extends AttributeCommand {
  @Parameters(index = "0", paramLabel = "OCTAL", description = "The mode, from 000 to 1777.")
  String mode;

  @Override
  protected void runCommand() throws IOException {
    if (!mode.matches("0?1?[0-7]{3}")) {
      throw createUsageError(
          "invalid mode '" + mode + "': expected an octal number from 000 to 1777");
    }
    applyChange(path -> path.client().setMode(path.path(), Integer.parseInt(mode, 8)));
  }
}
