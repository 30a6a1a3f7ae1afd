package io.chainfs.bench.support;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Provides the benchmark and fault test commands with local ChainFS clusters. */
public interface ClusterLauncher {
  /** The parent command of the load generators. */
  interface Provider {
    ClusterLauncher getLauncher();
  }

  /**
   * Starts a cluster on free ports in a new subdirectory of {@code parentDirectory} and returns
   * when it accepts writes. Closing the result, or JVM shutdown, stops and deletes the cluster.
   */
  ClusterControl startTemporary(
      Path parentDirectory,
      int storageNodeCount,
      int metadataNodeCount,
      Map<String, String> settings)
      throws IOException;

  /** Attaches to the cluster that {@code cluster start} created in {@code directory}. */
  ClusterControl attach(Path directory) throws IOException;
}
