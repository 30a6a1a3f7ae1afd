package io.chainfs.cli.cluster;

import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.cli.server.ServerRole;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives the load generators and the fault test control over {@link LocalCluster}s. */
public final class LocalClusterLauncher implements ClusterLauncher {
  @Override
  public ClusterControl startTemporary(
      Path parentDirectory,
      int storageNodeCount,
      int metadataNodeCount,
      Map<String, String> settings)
      throws IOException {
    TemporaryCluster temporaryCluster =
        TemporaryCluster.start(
            parentDirectory,
            new ClusterSpec(storageNodeCount, metadataNodeCount, ClusterSpec.ANY_PORT, settings));
    return new Control(temporaryCluster.getCluster(), temporaryCluster);
  }

  @Override
  public ClusterControl attach(Path directory) throws IOException {
    return createControl(LocalCluster.open(directory));
  }

  /** Returns a control whose {@code close} leaves {@code cluster} running. */
  public static ClusterControl createControl(LocalCluster cluster) {
    return new Control(cluster, () -> {});
  }

  private record Control(LocalCluster cluster, Closeable closeAction) implements ClusterControl {
    @Override
    public URI getUri() {
      return cluster.getUri();
    }

    @Override
    public List<Node> listNodes() throws IOException {
      List<Node> snapshots = new ArrayList<>();
      for (LocalNode node : cluster.getNodes()) {
        Optional<Long> pid = node.findPid();
        snapshots.add(
            new Node(
                node.getName(),
                node.getRole() == ServerRole.METADATA ? NodeRole.METADATA : NodeRole.STORAGE,
                node.getAddress(),
                node.getDataDirectory(),
                pid.orElse(0L),
                pid.isPresent()));
      }
      return snapshots;
    }

    @Override
    public boolean isRunning(String name) throws IOException {
      return getNode(name).isRunning();
    }

    @Override
    public Optional<String> findLeader() throws IOException {
      return cluster.findLeader().map(LocalNode::getName);
    }

    @Override
    public void killNode(String name) throws IOException {
      getNode(name).kill();
    }

    @Override
    public void terminateNode(String name) throws IOException {
      getNode(name).terminate();
    }

    @Override
    public void pauseNode(String name) throws IOException {
      getNode(name).pause();
    }

    @Override
    public void resumeNode(String name) throws IOException {
      getNode(name).resume();
    }

    @Override
    public void startNode(String name) throws IOException {
      cluster.startNode(getNode(name));
    }

    @Override
    public void awaitNodeReady(String name) throws IOException {
      cluster.awaitReady(getNode(name));
    }

    @Override
    public void acceptDirectories(String name) throws IOException {
      cluster.acceptDirectories(getNode(name));
    }

    @Override
    public void close() throws IOException {
      closeAction.close();
    }

    private LocalNode getNode(String name) throws IOException {
      try {
        return cluster.getNode(name);
      } catch (IllegalArgumentException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }
}
