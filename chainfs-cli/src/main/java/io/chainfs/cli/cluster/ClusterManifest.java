package io.chainfs.cli.cluster;

import io.chainfs.cli.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;

/** The content of {@code cluster.json}: everything needed to start the same cluster again. */
record ClusterManifest(
    int formatVersion, String clusterId, ClusterSpec spec, ClusterSizing sizing) {
  /** Rises when the settings in {@code sizing} change their names or meanings. */
  private static final int FORMAT_VERSION = 2;

  private static final String FILE_NAME = "cluster.json";

  /** Sizes a new cluster for {@code host} and selects its ports. */
  static ClusterManifest create(ClusterSpec spec, HostResources host) throws IOException {
    ClusterSizing sizing = ClusterSizing.compute(spec, host);
    ClusterSpec boundSpec = spec.withBasePort(PortRanges.selectBasePort(spec));
    return new ClusterManifest(FORMAT_VERSION, UUID.randomUUID().toString(), boundSpec, sizing);
  }

  static Optional<ClusterManifest> read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    ClusterManifest manifest = Json.read(file, ClusterManifest.class);
    if (manifest.formatVersion() < 1 || manifest.formatVersion() > FORMAT_VERSION) {
      throw new IOException(
          "%s has format_version %d; expected 1 to %d"
              .formatted(file, manifest.formatVersion(), FORMAT_VERSION));
    }
    return Optional.of(manifest);
  }

  /**
   * Returns a copy with the settings of {@code request}, whose shape must be this cluster's. A
   * cluster of an earlier version is sized again for {@code host}.
   */
  ClusterManifest update(ClusterSpec request, HostResources host) throws IOException {
    if (request.storageNodeCount() != spec.storageNodeCount()
        || request.metadataNodeCount() != spec.metadataNodeCount()
        || (request.basePort() != ClusterSpec.ANY_PORT && request.basePort() != spec.basePort())) {
      throw new IOException(
          "the existing cluster has %d storage nodes, %d metadata nodes and base port %d, which cannot change"
              .formatted(spec.storageNodeCount(), spec.metadataNodeCount(), spec.basePort()));
    }
    if (request.tls() != spec.tls()) {
      throw new IOException("the existing cluster has tls=" + spec.tls() + ", which cannot change");
    }
    ClusterSpec updatedSpec = spec.withSettings(request.settings());
    return new ClusterManifest(
        FORMAT_VERSION,
        clusterId,
        updatedSpec,
        formatVersion == FORMAT_VERSION ? sizing : ClusterSizing.compute(updatedSpec, host));
  }

  void write(Path directory) throws IOException {
    Path temporaryFile = Files.createTempFile(directory, FILE_NAME, null);
    Files.writeString(temporaryFile, Json.format(this), StandardOpenOption.SYNC);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
