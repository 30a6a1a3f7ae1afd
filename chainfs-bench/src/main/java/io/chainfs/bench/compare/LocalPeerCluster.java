package io.chainfs.bench.compare;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.bench.support.Directories;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A peer cluster on loopback. Closing kills it and deletes its data; the logs remain. */
final class LocalPeerCluster implements AutoCloseable {
  private final Peer peer;
  private final Path directory;
  private final List<Node> servers = new ArrayList<>();
  private final List<Path> serverDirectories = new CopyOnWriteArrayList<>();
  private final Cleanup destroyAction;

  LocalPeerCluster(Peer peer, Path directory) throws IOException {
    this.peer = peer;
    this.directory = directory.toAbsolutePath();
    destroyAction = Cleanup.register(this::destroyCluster);
  }

  /** Returns the cluster's URI when it accepts writes. */
  URI start(int nodeCount, int basePort) throws IOException, InterruptedException {
    InetSocketAddress coordinatorAddress = createAddress(basePort);
    PeerServer coordinator =
        peer.startCoordinator(createDirectory("coordinator"), coordinatorAddress);
    addServer("coordinator", NodeRole.METADATA, coordinatorAddress, coordinator);
    List<PeerServer> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      InetSocketAddress address = createAddress(basePort + (index + 1) * Peer.PORTS_PER_SERVER);
      String name = "storage-" + index;
      PeerServer node = peer.startNode(createDirectory(name), address, coordinatorAddress);
      nodes.add(node);
      addServer(name, NodeRole.STORAGE, address, node);
    }
    peer.awaitNodes(coordinator, nodes);
    return peer.getUri(coordinatorAddress);
  }

  List<Node> listNodes() {
    return List.copyOf(servers);
  }

  @Override
  public void close() throws IOException {
    destroyAction.close();
  }

  private void addServer(String name, NodeRole role, InetSocketAddress address, PeerServer server) {
    servers.add(
        new Node(
            name,
            role,
            Peer.formatAddress(address, 0),
            directory.resolve(name),
            server.getPid(),
            true));
  }

  private static InetSocketAddress createAddress(int port) {
    return InetSocketAddress.createUnresolved("127.0.0.1", port);
  }

  private Path createDirectory(String name) throws IOException {
    Path serverDirectory = Files.createDirectory(directory.resolve(name));
    serverDirectories.add(serverDirectory);
    return serverDirectory;
  }

  private void destroyCluster() throws IOException {
    peer.close();
    for (Path serverDirectory : serverDirectories) {
      Directories.deleteRecursively(serverDirectory.resolve(Peer.DATA_DIRECTORY));
    }
  }
}
