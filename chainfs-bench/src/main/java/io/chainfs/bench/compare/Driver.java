package io.chainfs.bench.compare;

import io.chainfs.bench.metadata.MetadataCommand;
import io.chainfs.bench.stream.StreamCommand;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.bench.wal.WalCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the new JVM that runs each workload of a comparison. */
@Command(
    name = "bench",
    subcommands = {WalCommand.class, StreamCommand.class, MetadataCommand.class})
public final class Driver implements ClusterLauncher.Provider {
  private Driver() {}

  @Override
  public ClusterLauncher getLauncher() {
    return new ManifestLauncher();
  }

  public static void main(String[] arguments) {
    // Standard output carries only the report, although a peer's logger may write to System.out.
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.setOut(System.err);
    System.exit(createCommandLine().setOut(output).execute(arguments));
  }

  static CommandLine createCommandLine() {
    // The options of a variant, such as --mode, override those of the workload.
    return new CommandLine(new Driver()).setOverwrittenOptionsAllowed(true);
  }

  private static final class ManifestLauncher implements ClusterLauncher {

    @Override
    public ClusterControl startTemporary(
        Path parentDirectory,
        int storageNodeCount,
        int metadataNodeCount,
        Map<String, String> settings)
        throws IOException {
      throw new IOException("the driver of a comparison starts no cluster");
    }

    @Override
    public ClusterControl attach(Path directory) throws IOException {
      return SignaledCluster.readManifest(directory);
    }
  }
}
