package io.chainfs.cli.file;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.FileStatus;
import io.chainfs.config.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code stat} command. */
@Command(
    name = "stat",
    description = "Print the attributes of a file or directory.",
    footer = "  chainfs stat --blocks --json /logs/journal")
public final class StatCommand extends ClientCommand {
  record Report(
      @JsonUnwrapped FileStatus status,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<BlockLocation> blocks) {
    void printText(PrintWriter writer) {
      String fileType = status.open() ? "open file" : "closed file";
      new Table()
          .addRow("Path:", status.path())
          .addRow("Type:", status.directory() ? "directory" : fileType)
          .addRow(
              "Length:",
              (status.lengthIsLowerBound() ? ">=" : "")
                  + status.length()
                  + " ("
                  + Units.formatSize(status.length())
                  + ")")
          .addRow("Block size:", Units.formatSize(status.blockSize()))
          .addRow("Owner:", status.owner() + ":" + status.group())
          .addRow("Mode:", "%04o".formatted(status.mode()))
          .addRow("Modified:", status.modificationTime())
          .addRow("File ID:", status.fileId())
          .print(writer);
      if (blocks != null) {
        Table table = new Table("BLOCK", "STAMP", "OFFSET", "LENGTH", "STATE", "REPLICAS");
        for (BlockLocation block : blocks) {
          table.addRow(
              block.blockId(),
              block.stamp(),
              block.offset(),
              block.length(),
              block.sealed() ? "sealed" : "open",
              String.join(" ", block.addresses()));
        }
        writer.println();
        table.print(writer);
      }
    }
  }

  @Parameters(paramLabel = "PATH", description = "The file or directory.")
  String path;

  @Option(names = "--blocks", description = "List the blocks and their replicas.")
  boolean listBlocks;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    RemotePath file = parsePath(path);
    FileStatus status = file.client().getStatus(file.path());
    Report report =
        new Report(status, listBlocks ? file.client().getBlockLocations(file.path()) : null);
    output.printReport(report, report::printText);
  }
}
