package io.chainfs.bench.compare;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** BookKeeper: a ZooKeeper server and bookies. */
final class BookKeeperPeer extends Peer {
  static final String MODULE = "bookkeeper";

  /** The intrinsic CRC32C, posix_fadvise and direct buffer access need the opened packages. */
  static final List<String> JVM_OPTIONS =
      List.of(
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.tryReflectionSetAccessible=true",
          "--add-opens=java.base/java.io=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");

  BookKeeperPeer(PeerOptions options) throws IOException {
    super(options, MODULE, JVM_OPTIONS);
  }

  @Override
  URI getUri(InetSocketAddress coordinator) {
    return URI.create("zk+hierarchical://" + formatAddress(coordinator, 0) + "/ledgers");
  }

  @Override
  PeerServer startCoordinator(Path directory, InetSocketAddress address)
      throws IOException, InterruptedException {
    String configurationFile =
        writeProperties(
            directory.resolve("zoo.cfg"),
            Map.of(
                "dataDir", directory.resolve(DATA_DIRECTORY).toString(),
                "clientPortAddress", address.getHostString(),
                "clientPort", String.valueOf(address.getPort()),
                "tickTime", "3000",
                "admin.enableServer", "false"));
    PeerServer server =
        startServer(
            directory, "org.apache.zookeeper.server.ZooKeeperServerMain", configurationFile);
    server.awaitLogLines("Using checkIntervalMs", 1);
    runFormatter(
        directory,
        "org.apache.bookkeeper.bookie.BookieShell",
        "-conf",
        writeBookieConfiguration(directory, address, address),
        "initnewcluster");
    return server;
  }

  @Override
  PeerServer startNode(Path directory, InetSocketAddress address, InetSocketAddress coordinator)
      throws IOException {
    return startServer(
        directory,
        "org.apache.bookkeeper.server.Main",
        "--conf",
        writeBookieConfiguration(directory, address, coordinator));
  }

  @Override
  void awaitNodes(PeerServer coordinator, List<PeerServer> nodes)
      throws IOException, InterruptedException {
    for (PeerServer node : nodes) {
      node.awaitLogLines("Started component", 1);
    }
  }

  private String writeBookieConfiguration(
      Path directory, InetSocketAddress address, InetSocketAddress zooKeeper) throws IOException {
    String host = address.getHostString();
    NetworkInterface networkInterface =
        NetworkInterface.getByInetAddress(InetAddress.getByName(host));
    if (networkInterface == null) {
      throw new IOException("host=" + host + " is not the address of a local network interface");
    }
    Path dataDirectory = directory.resolve(DATA_DIRECTORY);
    Properties settings = loadSettings("bookkeeper.properties");
    settings.setProperty("metadataServiceUri", getUri(zooKeeper).toString());
    settings.setProperty("advertisedAddress", host);
    // Without this setting, a bookie listens on all interfaces.
    settings.setProperty("listeningInterface", networkInterface.getName());
    settings.setProperty("bookiePort", String.valueOf(address.getPort()));
    settings.putIfAbsent("journalDirectories", dataDirectory.resolve("journal").toString());
    settings.putIfAbsent("ledgerDirectories", dataDirectory.resolve("ledgers").toString());
    return writeProperties(directory.resolve("bookie.conf"), settings);
  }
}
