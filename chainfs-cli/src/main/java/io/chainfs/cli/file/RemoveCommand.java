package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.client.error.PathNotFoundException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rm} command. */
@Command(
    name = "rm",
    description = "Move files and directories to the trash.",
    footer = "  chainfs rm -r /staging/job-7")
public final class RemoveCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files and directories.")
  List<String> paths;

  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "Delete directories that are not empty.")
  boolean recursive;

  @Option(
      names = {"-f", "--force"},
      description = "Ignore absent paths.")
  boolean ignoreAbsent;

  @Mixin TrashOption trash;

  @Override
  protected void runCommand() throws IOException {
    forEachPath(paths, this::deletePath);
  }

  private void deletePath(RemotePath path) throws IOException {
    if (path.path().equals("/")) {
      throw new IOException("the root directory cannot be deleted");
    }
    try {
      if (trash.usesTrash()) {
        path.client().getTrash().delete(path.path(), recursive);
      } else {
        path.client().delete(path.path(), recursive);
      }
    } catch (PathNotFoundException e) {
      if (!ignoreAbsent) {
        throw e;
      }
    }
  }
}
