package io.chainfs.bench.support;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Process control over a cluster on this machine. Implementations are thread-safe. A method that
 * takes a node name throws {@link IOException} if the cluster has no such node.
 */
public interface ClusterControl extends Closeable {
  /** The kind of server that a node runs. */
  enum NodeRole {
    METADATA,
    STORAGE
  }

  /** A snapshot of one node. {@code pid} is meaningful only if {@code running} is true. */
  record Node(
      String name, NodeRole role, String address, Path dataDirectory, long pid, boolean running) {}

  /** Returns a URI that clients can connect to. */
  URI getUri();

  /** Returns all nodes, metadata members first. Makes no network calls. */
  List<Node> listNodes() throws IOException;

  default boolean isRunning(String name) throws IOException {
    return listNodes().stream().anyMatch(node -> node.name().equals(name) && node.running());
  }

  /** Returns the name of the metadata leader, or empty if there is currently none. */
  Optional<String> findLeader() throws IOException;

  /** Sends SIGKILL and waits for the process to exit. */
  void killNode(String name) throws IOException;

  /** Sends SIGTERM and waits for the process to drain and exit. */
  void terminateNode(String name) throws IOException;

  /** Sends SIGSTOP. */
  void pauseNode(String name) throws IOException;

  /** Sends SIGCONT. */
  void resumeNode(String name) throws IOException;

  /** Starts a stopped node with its data, without waiting for it to become ready. */
  void startNode(String name) throws IOException;

  /** Waits until a started node serves requests, or throws after the start-up timeout. */
  void awaitNodeReady(String name) throws IOException;

  /** Like {@link #awaitNodeReady}, and runs {@code admin accept-directories} if the node waits. */
  void acceptDirectories(String name) throws IOException;

  /** Stops and deletes a temporary cluster. Leaves an attached cluster running. */
  @Override
  void close() throws IOException;
}
