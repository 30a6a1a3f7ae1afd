package io.chainfs.cli.cluster;

import static io.chainfs.cli.cluster.ClusterSpec.PORTS_PER_METADATA_NODE;
import static io.chainfs.cli.cluster.ClusterSpec.PORTS_PER_STORAGE_NODE;
import static io.chainfs.cli.cluster.PortRanges.formatAddress;
import static java.util.stream.Collectors.joining;

import io.chainfs.cli.server.ServerRole;
import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.storage.control.NodeSettings;
import io.chainfs.storage.store.StoreSettings;
import io.chainfs.transport.TransportSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Derives each node's name, directories, ports and settings from a cluster's manifest. */
final class ClusterLayout {
  private static final String NODE_SEPARATOR = ":";

  /** Differences from the production defaults, which suit larger disks and longer restarts. */
  private static final Map<String, String> LOCAL_METADATA_DEFAULTS =
      Map.of("block.size", "8MiB", "repair.delay", "30s");

  /** Keys for which two nodes cannot have the same value. */
  private static final List<String> PER_NODE_KEYS =
      List.of(
          TransportSettings.LISTEN_ADDRESS.key(),
          TransportSettings.ADVERTISED_ADDRESS.key(),
          TransportSettings.HTTP_ADDRESS.key(),
          StoreSettings.DATA_DIRECTORIES.key(),
          StoreSettings.JOURNAL_DIRECTORY.key(),
          GroupSettings.DIRECTORY.key());

  private final Path directory;
  private final ClusterManifest manifest;
  private final ClusterSpec spec;

  ClusterLayout(Path directory, ClusterManifest manifest) {
    this.directory = directory;
    this.manifest = manifest;
    this.spec = manifest.spec();
  }

  /**
   * Returns all nodes, metadata members first.
   *
   * @throws ConfigurationException for an unknown node, an unknown key or an invalid value
   */
  List<LocalNode> createNodes() {
    if (directory.toString().contains(",")) {
      throw new ConfigurationException(
          "the cluster directory %s contains a comma, which is the separator in %s"
              .formatted(directory, StoreSettings.DATA_DIRECTORIES));
    }
    List<LocalNode> nodes = new ArrayList<>();
    for (int index = 0; index < spec.metadataNodeCount(); index++) {
      nodes.add(createNode(ServerRole.METADATA, index, getMetadataPort(index)));
    }
    int firstStoragePort = getMetadataPort(spec.metadataNodeCount());
    for (int index = 0; index < spec.storageNodeCount(); index++) {
      nodes.add(
          createNode(ServerRole.STORAGE, index, firstStoragePort + index * PORTS_PER_STORAGE_NODE));
    }
    validateSettings(nodes);
    return List.copyOf(nodes);
  }

  private LocalNode createNode(ServerRole role, int index, int port) {
    String name = role.getCommandName() + "-" + index;
    Path nodeDirectory = directory.resolve(name);
    String dataDirectory = nodeDirectory.resolve(LocalNode.DATA_DIRECTORY_NAME).toString();
    boolean metadata = role == ServerRole.METADATA;
    NodeSizing sizing = metadata ? manifest.sizing().metadata() : manifest.sizing().storage();
    int httpPort = port + (metadata ? PORTS_PER_METADATA_NODE : PORTS_PER_STORAGE_NODE) - 1;

    Map<String, String> values = new TreeMap<>(sizing.settings());
    values.put(TransportSettings.LISTEN_ADDRESS.key(), formatAddress(port));
    values.put(TransportSettings.HTTP_ADDRESS.key(), formatAddress(httpPort));
    values.put(TransportSettings.METADATA_ADDRESSES.key(), formatMetadataAddresses());
    if (spec.tls()) {
      values.put(
          TransportSettings.TLS_DIRECTORY.key(),
          new ClusterCertificates(directory).getNodeDirectory(name).toString());
    }
    if (metadata) {
      values.putAll(LOCAL_METADATA_DEFAULTS);
      values.put(GroupSettings.CLUSTER_ID.key(), manifest.clusterId());
      values.put(GroupSettings.DIRECTORY.key(), dataDirectory);
    } else {
      values.put(StoreSettings.DATA_DIRECTORIES.key(), dataDirectory);
      // Placement requires three distinct hosts.
      values.put(NodeSettings.HOST.key(), name);
    }
    // A value for one node takes precedence over a value for all nodes.
    for (String prefix : List.of("", name + NODE_SEPARATOR)) {
      for (Setting<?> setting : role.getSettings()) {
        String value = spec.settings().get(prefix + setting.key());
        if (value != null) {
          values.put(setting.key(), value);
        }
      }
    }
    return new LocalNode(name, role, nodeDirectory, Settings.of(values), sizing.jvmOptions());
  }

  private void validateSettings(List<LocalNode> nodes) {
    List<Setting<?>> allSettings = new ArrayList<>(ServerRole.METADATA.getSettings());
    allSettings.addAll(ServerRole.STORAGE.getSettings());
    for (Map.Entry<String, String> entry : spec.settings().entrySet()) {
      String[] nodeAndKey = entry.getKey().split(NODE_SEPARATOR, 2);
      if (nodeAndKey.length == 2) {
        Settings.of(Map.of(nodeAndKey[1], entry.getValue()))
            .validate(findNode(nodes, nodeAndKey[0]).getRole().getSettings());
      } else if (PER_NODE_KEYS.contains(entry.getKey()) && !entry.getValue().isEmpty()) {
        throw new ConfigurationException(
            "%1$s cannot be the same on all nodes; set NODE:%1$s".formatted(entry.getKey()));
      } else {
        Settings.of(Map.ofEntries(entry)).validate(allSettings);
      }
    }
  }

  static LocalNode findNode(List<LocalNode> nodes, String name) {
    for (LocalNode node : nodes) {
      if (node.getName().equals(name)) {
        return node;
      }
    }
    throw new ConfigurationException(
        "unknown node '%s': the nodes are %s to %s"
            .formatted(name, nodes.get(0), nodes.get(nodes.size() - 1)));
  }

  private int getMetadataPort(int index) {
    return spec.basePort() + index * PORTS_PER_METADATA_NODE;
  }

  private String formatMetadataAddresses() {
    return IntStream.range(0, spec.metadataNodeCount())
        .mapToObj(index -> formatAddress(getMetadataPort(index)))
        .collect(joining(","));
  }
}
