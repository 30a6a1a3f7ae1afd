package io.chainfs.bench.compare;

import io.chainfs.bench.support.ShutdownAction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A peer cluster on loopback. Closing kills it and deletes its data; the logs remain. */
final class LocalPeerCluster implements AutoCloseable {
  private final Peer peer;
  private final Path directory;
  private final List<Path> serverDirectories = new CopyOnWriteArrayList<>();
  private final ShutdownAction destroyAction;

  LocalPeerCluster(Peer peer, Path directory) {
    this.peer = peer;
    this.directory = directory.toAbsolutePath();
    destroyAction = new ShutdownAction(this::destroyCluster);
  }

  /** Returns the cluster's URI when it accepts writes. */
  URI start(int nodeCount, int basePort) throws IOException, InterruptedException {
    InetSocketAddress coordinatorAddress = createAddress(basePort);
    PeerServer coordinator =
        peer.startCoordinator(createDirectory("coordinator"), coordinatorAddress);
    List<PeerServer> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      InetSocketAddress address = createAddress(basePort + (index + 1) * Peer.PORTS_PER_SERVER);
      nodes.add(peer.startNode(createDirectory("node-" + index), address, coordinatorAddress));
    }
    peer.awaitNodes(coordinator, nodes);
    return peer.getUri(coordinatorAddress);
  }

  @Override
  public void close() {
    destroyAction.close();
  }

  private static InetSocketAddress createAddress(int port) {
    return InetSocketAddress.createUnresolved("127.0.0.1", port);
  }

  private Path createDirectory(String name) throws IOException {
    Path serverDirectory = Files.createDirectory(directory.resolve(name));
    serverDirectories.add(serverDirectory);
    return serverDirectory;
  }

  private synchronized void destroyCluster() {
    try {
      peer.close();
      for (Path serverDirectory : serverDirectories) {
        deleteTree(serverDirectory.resolve(Peer.DATA_DIRECTORY));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
