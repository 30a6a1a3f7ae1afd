package io.chainfs.bench.compare;

import io.chainfs.bench.support.JavaProcess;
import io.chainfs.bench.support.Tasks;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Starts the servers of a peer system: one coordinator and any number of storage nodes. Each has a
 * directory with its configuration, its log and a {@code data} subdirectory. Closing kills them.
 */
abstract class Peer implements Closeable {
  /** A server may listen on this many consecutive ports from the port of its address. */
  static final int PORTS_PER_SERVER = 3;

  static final String DATA_DIRECTORY = "data";

  private final PeerOptions options;
  private final String classPath;
  private final List<String> jvmOptions;
  private final List<PeerServer> servers = new CopyOnWriteArrayList<>();

  Peer(PeerOptions options, String module, List<String> requiredJvmOptions) throws IOException {
    this.options = options;
    classPath = options.getClassPath(module);
    jvmOptions = new ArrayList<>(requiredJvmOptions);
    jvmOptions.addAll(options.serverJvmOptions);
  }

  static Peer create(Product product, PeerOptions options) throws IOException {
    return product == Product.HDFS ? new HdfsPeer(options) : new BookKeeperPeer(options);
  }

  abstract URI getUri(InetSocketAddress coordinator);

  /** Formats and starts the coordinator, and returns when nodes can register with it. */
  abstract PeerServer startCoordinator(Path directory, InetSocketAddress address)
      throws IOException, InterruptedException;

  /** Starts a storage node without waiting for it. */
  abstract PeerServer startNode(
      Path directory, InetSocketAddress address, InetSocketAddress coordinator) throws IOException;

  /** Waits until all {@code nodes} accept writes. */
  abstract void awaitNodes(PeerServer coordinator, List<PeerServer> nodes)
      throws IOException, InterruptedException;

  @Override
  public final void close() throws IOException {
    Tasks.closeAll(servers);
  }

  final PeerServer startServer(Path directory, String mainClass, String... arguments)
      throws IOException {
    PeerServer server =
        new PeerServer(
            buildCommand(directory, mainClass, arguments), directory.resolve("server.log"));
    servers.add(server);
    return server;
  }

  final void runFormatter(Path directory, String mainClass, String... arguments)
      throws IOException, InterruptedException {
    try (PeerServer formatter =
        new PeerServer(
            buildCommand(directory, mainClass, arguments), directory.resolve("format.log"))) {
      formatter.awaitSuccess();
    }
  }

  /** Returns the tuned settings in {@code resource}, overridden by the user's. */
  final Properties loadSettings(String resource) throws IOException {
    Properties settings = new Properties();
    try (InputStream input = Peer.class.getResourceAsStream(resource)) {
      settings.load(input);
    }
    settings.putAll(options.settings);
    return settings;
  }

  /** Writes a properties file and returns its path. */
  static String writeProperties(Path file, Map<?, ?> values) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    try (OutputStream output = Files.newOutputStream(file)) {
      properties.store(output, null);
    }
    return file.toString();
  }

  static String formatAddress(InetSocketAddress address, int portOffset) {
    return address.getHostString() + ":" + (address.getPort() + portOffset);
  }

  private ProcessBuilder buildCommand(Path directory, String mainClass, String... arguments)
      throws IOException {
    List<String> allOptions = new ArrayList<>(jvmOptions);
    allOptions.add("-Djava.net.preferIPv4Stack=true");
    allOptions.add(
        "-Djava.io.tmpdir=" + Files.createDirectories(directory.resolve(DATA_DIRECTORY)));
    return JavaProcess.buildCommand(
        allOptions, directory + File.pathSeparator + classPath, mainClass, List.of(arguments));
  }
}
