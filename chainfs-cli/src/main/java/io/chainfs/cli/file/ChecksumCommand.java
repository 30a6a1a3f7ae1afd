package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.FileChecksum;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code checksum} command. */
@Command(
    name = "checksum",
    description = "Print the CRC32C and the length of files. It equals HDFS's COMPOSITE_CRC.",
    footer = "  chainfs checksum /logs/a /logs/b")
public final class ChecksumCommand extends ClientCommand {
  record Entry(String path, long length, String crc32c) {
    String formatLine() {
      return crc32c + " " + length + " " + path;
    }
  }

  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files.")
  List<String> paths;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    output.printEntries(
        "entries",
        Entry::formatLine,
        printer -> {
          forEachPath(paths, file -> printer.accept(createEntry(file)));
          return Map.of();
        });
  }

  private static Entry createEntry(RemotePath file) throws IOException {
    FileChecksum checksum = file.client().getChecksum(file.path());
    return new Entry(file.path(), checksum.length(), HexFormat.of().toHexDigits(checksum.crc32c()));
  }
}
