package io.chainfs.cli.lifecycle;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import picocli.CommandLine.Parameters;

/** The base of the commands that read or change the policies of one directory. */
abstract class DirectoryCommand extends ClientCommand {
  @Parameters(paramLabel = "PATH", description = "The directory.")
  String pathArgument;

  abstract void runCommand(ChainFsClient client, String path) throws IOException;

  @Override
  protected final void runCommand() throws IOException {
    RemotePath directory = parsePath(pathArgument);
    runCommand(directory.client(), directory.path());
  }
}
