package io.chainfs.cli.cluster;

import io.chainfs.config.ConfigurationException;
import io.chainfs.protocol.Limits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The requested shape of a local cluster.
 *
 * @param basePort the first port of the cluster's range, or {@link #ANY_PORT}
 * @param settings values for every node that declares the key; a key of the form {@code
 *     storage-2:node.rack} applies to one node
 * @param tls whether the cluster has its own CA and requires mutual TLS
 */
public record ClusterSpec(
    int storageNodeCount,
    int metadataNodeCount,
    int basePort,
    Map<String, String> settings,
    boolean tls) {
  /** Selects a free port range. */
  public static final int ANY_PORT = 0;

  public static final ClusterSpec DEFAULT = new ClusterSpec(6, 3, ANY_PORT, Map.of());

  /** RPC, Raft and HTTP. */
  static final int PORTS_PER_METADATA_NODE = 3;

  /** RPC and HTTP. */
  static final int PORTS_PER_STORAGE_NODE = 2;

  private static final int MAX_STORAGE_NODE_COUNT = 4000;

  public ClusterSpec {
    if (storageNodeCount < Limits.REPLICA_COUNT || storageNodeCount > MAX_STORAGE_NODE_COUNT) {
      throw new ConfigurationException(
          "invalid storage node count %d: expected %d to %d"
              .formatted(storageNodeCount, Limits.REPLICA_COUNT, MAX_STORAGE_NODE_COUNT));
    }
    if (!List.of(1, 3, 5).contains(metadataNodeCount)) {
      throw new ConfigurationException(
          "invalid metadata node count %d: expected 1, 3 or 5".formatted(metadataNodeCount));
    }
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
  }

  /** Describes a cluster without TLS. */
  public ClusterSpec(
      int storageNodeCount, int metadataNodeCount, int basePort, Map<String, String> settings) {
    this(storageNodeCount, metadataNodeCount, basePort, settings, false);
  }

  /** Returns a copy in which {@code overrides} replace existing settings. */
  public ClusterSpec withSettings(Map<String, String> overrides) {
    Map<String, String> merged = new TreeMap<>(settings);
    merged.putAll(overrides);
    return new ClusterSpec(storageNodeCount, metadataNodeCount, basePort, merged, tls);
  }

  public ClusterSpec withBasePort(int port) {
    return new ClusterSpec(storageNodeCount, metadataNodeCount, port, settings, tls);
  }

  int countPorts() {
    return metadataNodeCount * PORTS_PER_METADATA_NODE + storageNodeCount * PORTS_PER_STORAGE_NODE;
  }
}
