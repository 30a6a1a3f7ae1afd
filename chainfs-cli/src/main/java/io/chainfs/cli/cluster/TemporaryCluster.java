package io.chainfs.cli.cluster;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.bench.support.Directories;
import io.chainfs.transport.netty.PortReservations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A running local cluster that is killed and deleted on {@link #close} or JVM shutdown. */
public final class TemporaryCluster implements Closeable {
  private final LocalCluster cluster;
  private final Cleanup cleanup;

  private TemporaryCluster(LocalCluster cluster, Cleanup cleanup) {
    this.cluster = cluster;
    this.cleanup = cleanup;
  }

  /** Starts a cluster in a new subdirectory and returns when it accepts writes. */
  public static TemporaryCluster start(Path parentDirectory, ClusterSpec spec) throws IOException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "chainfs-");
    // The reservation keeps concurrent clusters off the ports of nodes that are not running.
    PortReservations ports = new PortReservations();
    Cleanup cleanup =
        Cleanup.register(
            () -> {
              try (ports) {
                deleteCluster(directory);
              }
            });
    try {
      ClusterSpec boundSpec =
          spec.basePort() == ClusterSpec.ANY_PORT
              ? spec.withBasePort(ports.reserveNonEphemeralPorts(spec.countPorts()))
              : spec;
      LocalCluster cluster = LocalCluster.prepare(directory, boundSpec, /* temporary= */ true);
      cluster.start();
      return new TemporaryCluster(cluster, cleanup);
    } catch (IOException | RuntimeException e) {
      try (cleanup) {
        throw e;
      }
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() throws IOException {
    cleanup.close();
  }

  private static void deleteCluster(Path directory) throws IOException {
    if (ClusterManifest.read(directory).isPresent()) {
      LocalCluster.open(directory).kill();
    }
    Directories.deleteRecursively(directory);
  }
}
