package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.config.Setting;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code truncate} command. */
@Command(
    name = "truncate",
    description = "Shorten closed files. This cannot be undone.",
    footer = "  chainfs truncate --size 10MiB /logs/journal")
public final class TruncateCommand extends ClientCommand {
  private static final Setting<Long> SIZE = Setting.ofSize("--size", "0", "");

  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files.")
  List<String> paths;

  @Option(
      names = {"-s", "--size"},
      required = true,
      paramLabel = "SIZE",
      description = "The new length, at most the current one.")
  String size;

  @Override
  protected void runCommand() throws IOException {
    long length = SIZE.parse(size);
    forEachPath(paths, file -> file.client().truncate(file.path(), length));
  }
}
