package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.SourceNames;
import io.chainfs.client.error.PathExistsException;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code mv} command. */
@Command(
    name = "mv",
    description = "Rename files and directories atomically.",
    footer = "  chainfs mv /staging/job-7 /data/")
public final class MoveCommand extends ClientCommand {
  @Parameters(
      arity = "2..*",
      paramLabel = "SOURCE... DESTINATION",
      hideParamSyntax = true,
      description = "The destination is the new path or an existing directory.")
  List<String> arguments;

  @Option(
      names = {"-f", "--force"},
      description = "Replace a closed file or an empty directory.")
  boolean overwrite;

  @Mixin TrashOption trash;

  @Override
  protected void runCommand() throws IOException {
    List<String> sources = arguments.subList(0, arguments.size() - 1);
    String destinationArgument = arguments.get(sources.size());
    RemotePath destination = parsePath(destinationArgument);
    boolean intoDirectory = destination.isDirectory();
    if (!intoDirectory && (sources.size() > 1 || destinationArgument.endsWith("/"))) {
      throw new NotDirectoryException(destination.path());
    }
    SourceNames names = new SourceNames();
    forEachPath(
        sources,
        source ->
            movePath(
                source,
                intoDirectory
                    ? destination.resolve(names.requireUnique(source.getName()))
                    : destination));
  }

  private void movePath(RemotePath source, RemotePath destination) throws IOException {
    if (!source.isInSameCluster(destination)) {
      throw new IOException("cannot move " + source + " to another cluster");
    }
    if (!overwrite || !trash.usesTrash()) {
      source.client().rename(source.path(), destination.path(), overwrite);
      return;
    }
    try {
      source.client().getTrash().rename(source.path(), destination.path());
    } catch (PathExistsException e) {
      throw TrashOption.createFeatureLevelError(destination, e);
    }
  }
}
