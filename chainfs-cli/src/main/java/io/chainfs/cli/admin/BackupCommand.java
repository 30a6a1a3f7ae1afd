package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.config.Units;
import io.chainfs.metadata.server.MetadataBackup;
import io.chainfs.protocol.message.BackupManifest;
import io.chainfs.protocol.message.CheckpointFile;
import io.chainfs.transport.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code admin backup} command. */
@Command(
    name = "backup",
    description = "Download a consistent copy of the metadata, for 'metadata --restore'.",
    footer = "  chainfs admin backup /backups/chainfs-monday")
final class BackupCommand extends ClientCommand {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupCommand.class);

  record Report(String clusterId, long logIndex, long length) {}

  @Parameters(paramLabel = "DIRECTORY", description = "An empty or absent local directory.")
  Path outputDirectory;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    BackupManifest manifest;
    try (NettyTransport transport =
        NettyTransport.create("backup", 1, error -> LOGGER.error("Backup failed", error))) {
      manifest =
          MetadataBackup.download(
              transport.createNetwork(loadSettings()), getMemberAddresses(), outputDirectory);
    }
    long length = manifest.getFilesList().stream().mapToLong(CheckpointFile::getLength).sum();
    output.printReport(
        new Report(manifest.getClusterId(), manifest.getLogIndex(), length),
        writer ->
            writer.printf(
                "Saved %s at log index %d%n", Units.formatSize(length), manifest.getLogIndex()));
  }
}
