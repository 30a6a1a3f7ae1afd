package io.chainfs.cli.cluster;

import io.chainfs.cli.support.Cleanup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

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
    Cleanup cleanup = Cleanup.register(() -> deleteCluster(directory));
    try {
      LocalCluster cluster = LocalCluster.prepare(directory, spec, /* temporary= */ true);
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
    deleteRecursively(directory);
  }

  /** Deletes {@code directory} with its content. Does not follow symbolic links. */
  public static void deleteRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
