package io.chainfs.bench.workload;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.backend.BackendConfiguration;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ErrorLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The system under test in one run.
 *
 * @param runDirectory a new directory for the files of the run, which makes their content unique
 * @param cluster process control, if the servers are a local ChainFS cluster
 * @param network the proxies that carry the cluster's traffic, if a fault needs them
 * @param additionalPids other server processes on this machine whose CPU time counts
 */
public record Target(
    BackendConfiguration backend,
    String runDirectory,
    @Nullable ClusterControl cluster,
    @Nullable ProxyNetwork network,
    List<Long> additionalPids) {
  public static final int REPLICA_COUNT = 3;

  /** Creates a target whose run directory is below the path of the backend's URI. */
  public static Target create(
      BackendConfiguration backend,
      @Nullable ClusterControl cluster,
      @Nullable ProxyNetwork network,
      List<Long> additionalPids) {
    String parent = backend.uri().getPath().replaceAll("/+$", "");
    return new Target(
        backend, parent + "/bench-" + UUID.randomUUID(), cluster, network, additionalPids);
  }

  public static Target forCluster(ClusterControl cluster) {
    return create(
        new BackendConfiguration(BackendConfiguration.CHAINFS, cluster.getUri(), Map.of()),
        cluster,
        null,
        List.of());
  }

  public List<Long> listServerPids() throws IOException {
    List<Long> pids = new ArrayList<>(additionalPids);
    if (cluster != null) {
      cluster.listNodes().stream()
          .filter(ClusterControl.Node::running)
          .forEach(node -> pids.add(node.pid()));
    }
    return pids;
  }

  /** Throws if the disk of a local cluster cannot hold three replicas of {@code byteCount}. */
  public void checkFreeSpace(long byteCount) throws IOException {
    if (cluster == null) {
      return;
    }
    Path directory = cluster.listNodes().get(0).dataDirectory();
    long usableBytes = Files.getFileStore(directory).getUsableSpace();
    if (REPLICA_COUNT * byteCount > usableBytes) {
      throw new IOException(
          "the run stores about %.1f GB at its peak, but the disk of %s has %.1f GB free"
              .formatted(REPLICA_COUNT * byteCount / 1e9, directory, usableBytes / 1e9));
    }
  }

  /** Deletes the run directory, unless there were errors: then it remains for diagnosis. */
  public void deleteRunDirectory(BackendClient client, ErrorLog errors) {
    if (errors.getCount() == 0) {
      errors.runTask("delete " + runDirectory, () -> client.delete(runDirectory));
    }
  }
}
