package io.chainfs.cli.transfer;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code cat} command. */
@Command(name = "cat", description = "Print files.", footer = "  chainfs cat /logs/a /logs/b")
public final class CatCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files.")
  List<String> paths;

  @Override
  protected void runCommand() throws IOException {
    forEachPath(paths, CatCommand::printFile);
  }

  static void printFile(RemotePath file) throws IOException {
    try (InputStream input = file.client().open(file.path())) {
      Streams.copy(input, Streams.getStandardOutput());
    }
  }
}
