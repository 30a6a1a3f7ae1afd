package io.chainfs.bench.compare;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** HDFS: a NameNode and DataNodes. */
final class HdfsPeer extends Peer {
  static final String MODULE = "hadoop";

  private static final String SERVER_PACKAGE = "org.apache.hadoop.hdfs.server.";
  private static final String NAME_NODE_CLASS = SERVER_PACKAGE + "namenode.NameNode";
  private static final long HEARTBEAT_MILLIS = 3000;

  HdfsPeer(PeerOptions options) throws IOException {
    super(options, MODULE, List.of());
  }

  @Override
  URI getUri(InetSocketAddress coordinator) {
    return URI.create("hdfs://" + formatAddress(coordinator, 0));
  }

  @Override
  PeerServer startCoordinator(Path directory, InetSocketAddress address)
      throws IOException, InterruptedException {
    writeConfiguration(directory, address, address);
    runFormatter(directory, NAME_NODE_CLASS, "-format", "-nonInteractive");
    PeerServer server = startServer(directory, NAME_NODE_CLASS);
    server.awaitLogLines("service RPC up at", 1);
    return server;
  }

  @Override
  PeerServer startNode(Path directory, InetSocketAddress address, InetSocketAddress coordinator)
      throws IOException {
    writeConfiguration(directory, address, coordinator);
    return startServer(directory, SERVER_PACKAGE + "datanode.DataNode");
  }

  @Override
  void awaitNodes(PeerServer coordinator, List<PeerServer> nodes)
      throws IOException, InterruptedException {
    coordinator.awaitLogLines("Adding new storage ID", nodes.size());
    // Block placement needs a capacity report from each DataNode.
    Thread.sleep(HEARTBEAT_MILLIS);
  }

  private void writeConfiguration(
      Path directory, InetSocketAddress address, InetSocketAddress nameNode) throws IOException {
    Properties settings = loadSettings("hdfs.properties");
    settings.setProperty("fs.defaultFS", getUri(nameNode).toString());
    settings.setProperty("hadoop.tmp.dir", directory.resolve(DATA_DIRECTORY).toString());
    settings.setProperty("dfs.namenode.http-address", formatAddress(nameNode, 1));
    settings.setProperty("dfs.namenode.servicerpc-address", formatAddress(nameNode, 2));
    settings.setProperty("dfs.datanode.hostname", address.getHostString());
    settings.setProperty("dfs.datanode.address", formatAddress(address, 0));
    settings.setProperty("dfs.datanode.http.address", formatAddress(address, 1));
    settings.setProperty("dfs.datanode.ipc.address", formatAddress(address, 2));
    List<String> lines = new ArrayList<>(List.of("<configuration>"));
    settings.forEach(
        (key, value) ->
            lines.add(
                "<property><name><![CDATA[%s]]></name><value><![CDATA[%s]]></value></property>"
                    .formatted(key, value)));
    lines.add("</configuration>");
    Files.write(directory.resolve("hdfs-site.xml"), lines);
    // The HTTP servers require these class path directories, which the Maven artifacts omit.
    for (String application : List.of("hdfs", "datanode", "static")) {
      Files.createDirectories(directory.resolve("webapps").resolve(application));
    }
  }
}
