package io.chainfs.bench.compare;

import io.chainfs.bench.BenchCommand;
import io.chainfs.bench.ClusterControl;
import io.chainfs.bench.ClusterLauncher;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine;

/** The entry point of the new JVM that runs each workload of a comparison against a URI. */
public final class Driver {
  private Driver() {}

  public static void main(String[] arguments) {
    // Standard output carries only the report, although a peer's logger may write to System.out.
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.setOut(System.err);
    System.exit(createCommandLine().setOut(output).execute(arguments));
  }

  static CommandLine createCommandLine() {
    // The options of a variant, such as --mode, override those of the workload.
    return new CommandLine(new BenchCommand(new UnavailableLauncher()))
        .setOverwrittenOptionsAllowed(true);
  }

  private static final class UnavailableLauncher implements ClusterLauncher {
    private static final String MESSAGE = "the driver of a comparison requires --uri";

    @Override
    public ClusterControl startTemporary(
        Path parentDirectory,
        int storageNodeCount,
        int metadataNodeCount,
        Map<String, String> settings)
        throws IOException {
      throw new IOException(MESSAGE);
    }

    @Override
    public ClusterControl attach(Path directory) throws IOException {
      throw new IOException(MESSAGE);
    }
  }
}
