package io.chainfs.cli;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Logging;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.config.Settings;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.protocol.Limits;
import io.chainfs.storage.server.StorageServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/**
 * Loads the classes that servers and commands use, by running them all in one JVM. {@code
 * bin/chainfs} records those classes in a class data sharing archive.
 */
public final class ClassArchiveTraining {
  private static final ClusterSpec SPEC =
      new ClusterSpec(
          Limits.REPLICA_COUNT + 1,
          1,
          ClusterSpec.ANY_PORT,
          Map.of(
              "block.size",
              "1MiB",
              "storage.journal.size",
              "4MiB",
              "storage.reserved.size",
              "0",
              "metadata.election.timeout",
              "100ms"),
          /* tls= */ true);

  private ClassArchiveTraining() {}

  /** The argument is an empty directory, which the caller deletes. */
  public static void main(String[] arguments) {
    int exitCode = ExitCode.OK;
    try {
      runWorkload(Path.of(arguments[0]));
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(ClassArchiveTraining.class).error("The training run failed", e);
      exitCode = ExitCode.SOFTWARE;
    }
    // This also stops the servers.
    System.exit(exitCode);
  }

  private static void runWorkload(Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.prepare(directory, SPEC, /* temporary= */ true);
    Logging.configureServer(directory.resolve("training.log"));
    MetadataServer.start(cluster.getNodes(ServerRole.METADATA).get(0).getSettings());
    List<LocalNode> storageNodes = cluster.getNodes(ServerRole.STORAGE);
    Map<String, StorageServer> serversByAddress = new HashMap<>();
    for (LocalNode node : storageNodes.subList(0, Limits.REPLICA_COUNT)) {
      serversByAddress.put(node.getAddress(), StorageServer.start(node.getSettings()));
    }
    Path localFile = Files.write(directory.resolve("source"), new byte[(1 << 20) + 1]);
    String remoteFile = cluster.getUri() + "/file";
    Path configurationFile = cluster.getClientConfigurationFile().orElseThrow();
    String configuration = "--config=" + configurationFile;
    runCommand("append", configuration, localFile.toString(), remoteFile);
    runCommand("get", configuration, "--force", remoteFile, localFile.toString());
    runCommand("ls", configuration, cluster.getUri().toString());
    runCommand("stat", configuration, "--json", remoteFile);
    runCommand("storage", "--print-config");
    runCommand("--help");
    Map<String, String> settings = Settings.load(configurationFile, Map.of()).asMap();
    try (ChainFsClient client = ChainFsClient.connect(cluster.getUri().toString(), settings)) {
      rebuildPipeline(client, serversByAddress, storageNodes.get(Limits.REPLICA_COUNT));
    }
  }

  /** Writers would otherwise wait for these classes to load in a process's first recovery. */
  private static void rebuildPipeline(
      ChainFsClient client, Map<String, StorageServer> serversByAddress, LocalNode spareNode)
      throws IOException {

    ChainFsOutputStream output = client.create("/log");
    output.write(new byte[256 << 10]);
    output.flush();
    String address = client.getBlockLocations("/log").get(0).addresses().get(1);
    // Without a spare node the member cannot drain, so the chain fails.
    requireNonNull(serversByAddress.get(address)).close();
    StorageServer.start(spareNode.getSettings());
    output.write(0);
    output.flush();
    client.recoverLease("/log");
  }

  private static void runCommand(String... arguments) throws IOException {
    int exitCode =
        Main.createCommandLine(arguments[0])
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute(arguments);
    if (exitCode != ExitCode.OK) {
      throw new IOException(arguments[0] + " exited with status " + exitCode);
    }
  }
}
