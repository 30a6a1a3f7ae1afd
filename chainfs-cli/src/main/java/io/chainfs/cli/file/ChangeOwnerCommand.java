package io.chainfs.cli.file;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code chown} command. */
@Command(
    name = "chown",
    description = "Change the owner or group.",
    footer = "  chainfs chown -R hbase:services /hbase")
public final class ChangeOwnerCommand extends AttributeCommand {
  private static final Pattern OWNER_AND_GROUP = Pattern.compile("([^:]+)?(?::([^:]+))?");

  @Parameters(
      index = "0",
      paramLabel = "[OWNER][:GROUP]",
      description = "An omitted part stays unchanged.")
  String ownerAndGroup;

  @Override
  protected void runCommand() throws IOException {
    Matcher matcher = OWNER_AND_GROUP.matcher(ownerAndGroup);
    if (ownerAndGroup.isEmpty() || !matcher.matches()) {
      throw createUsageError(
          "invalid owner '" + ownerAndGroup + "': expected OWNER, OWNER:GROUP or :GROUP");
    }
    applyChange(path -> path.client().setOwner(path.path(), matcher.group(1), matcher.group(2)));
  }
}
