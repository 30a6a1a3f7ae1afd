package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.Settings;
import io.chainfs.metadata.server.MetadataBackup;
import io.chainfs.metadata.server.MetadataRestore;
import io.chainfs.metadata.server.MetadataServer;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The {@code metadata} command. */
@Command(
    name = "metadata",
    description = "Run one metadata member in the foreground.",
    footer = {
      "  chainfs metadata --config metadata.properties --format",
      "  chainfs metadata --config metadata.properties"
    })
public final class MetadataCommand extends ServerCommand {
  @Option(
      names = "--format",
      description =
          "Initialize the directory as a member of a new cluster, then exit. Never use it for"
              + " a member of an existing cluster.")
  boolean format;

  @Option(
      names = "--restore",
      paramLabel = "DIRECTORY",
      description =
          "Initialize the directory from the output of 'admin backup' or from the directory of a stopped member, then exit.")
  @Nullable Path backupDirectory;

  public MetadataCommand() {
    super(ServerRole.METADATA);
  }

  @Override
  void runServer(Settings settings) throws IOException, InterruptedException {
    if (backupDirectory != null) {
      if (format) {
        throw new ParameterException(
            spec.commandLine(), "--format and --restore are mutually exclusive");
      }
      Logging.disableAuditLog();
      MetadataRestore.Report report = MetadataBackup.restore(settings, backupDirectory);
      spec.commandLine()
          .getOut()
          .printf(
              "Restored cluster %s (%s) at log index %d: %d files, %d directories, %d blocks, %d storage nodes%n",
              report.clusterId(),
              report.clusterUuid(),
              report.logIndex(),
              report.fileCount(),
              report.directoryCount(),
              report.blockCount(),
              report.storageNodeCount())
          .flush();
      return;
    }
    if (format) {
      MetadataServer.format(settings);
      return;
    }
    MetadataServer server = MetadataServer.start(settings);
    try (Cleanup unused = Cleanup.register(server::close)) {
      server.awaitTermination();
    }
  }
}
