package io.chainfs.hadoop;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.zookeeper.MiniZooKeeperCluster;

/** HBase servers as child processes on loopback, with ZooKeeper in this process. */
final class HBaseCluster implements Closeable {
  private final Configuration configuration = HBaseConfiguration.create();
  private final MiniZooKeeperCluster zooKeeper = new MiniZooKeeperCluster();
  private final List<Process> servers = new ArrayList<>();
  private final Path directory =
      Files.createTempDirectory(Path.of("target").toAbsolutePath(), "hbase-");

  HBaseCluster(String chainFsUri) throws IOException, InterruptedException {
    configuration.set("hbase.rootdir", chainFsUri + "/" + directory.getFileName());
    configuration.set("hbase.wal.provider", "filesystem");

    configuration.setBoolean("hbase.cluster.distributed", true);
    configuration.set("hbase.tmp.dir", directory.toString());
    configuration.set("hbase.master.hostname", "localhost");
    configuration.set("hbase.unsafe.regionserver.hostname", "localhost");
    for (String role : List.of("master", "regionserver")) {
      configuration.set("hbase." + role + ".ipc.address", "127.0.0.1");
      configuration.setInt("hbase." + role + ".port", 0);
      configuration.setInt("hbase." + role + ".info.port", -1);
    }
    configuration.set("hbase.zookeeper.quorum", "127.0.0.1");
    configuration.setInt("zookeeper.session.timeout", 6000);
    configuration.setInt(
        "hbase.zookeeper.property.clientPort", zooKeeper.startup(directory.toFile()));
    try (OutputStream output = Files.newOutputStream(directory.resolve("hbase-site.xml"))) {
      configuration.writeXml(output);
    }
  }

  Configuration getConfiguration() {
    return configuration;
  }

  Process startServer(Class<?> mainClass) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xmx1g",
            "-Dchainfs.log.level=INFO",
            "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
            "-cp",
            directory + File.pathSeparator + System.getProperty("java.class.path"),
            mainClass.getName(),
            "start"));
    File logFile =
        directory.resolve(mainClass.getSimpleName() + "-" + servers.size() + ".log").toFile();
    Process server =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile).start();
    servers.add(server);
    return server;
  }

  @Override
  public void close() throws IOException {
    servers.forEach(server -> server.destroyForcibly().onExit().join());
    zooKeeper.shutdown();
  }
}
