package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code concat} command. */
@Command(
    name = "concat",
    description = "Move closed files to the end of another, atomically and without copying data.",
    footer = "  chainfs concat /data/part-0 /data/part-1 /data/part-2")
public final class ConcatCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TARGET", description = "The existing file that grows.")
  String targetArgument;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "SOURCE",
      description = "The files that are appended and removed.")
  List<String> sourceArguments;

  @Override
  protected void runCommand() throws IOException {
    RemotePath target = parsePath(targetArgument);
    List<String> sources = new ArrayList<>();
    for (String argument : sourceArguments) {
      RemotePath source = parsePath(argument);
      if (!source.isInSameCluster(target)) {
        throw new IOException(argument + " is not in the cluster of " + targetArgument);
      }
      sources.add(source.path());
    }
    target.client().concat(target.path(), sources);
  }
}
