package io.chainfs.hadoop;

import io.chainfs.cli.cluster.ClusterSpec;
import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Paths;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;

/** One cluster of real processes for all tests of this JVM. A shutdown hook deletes it. */
final class SharedCluster {
  static final Map<String, String> SETTINGS = Map.of("storage.journal.size", "8MiB");
  static final LocalCluster CLUSTER = startCluster();

  private SharedCluster() {}

  static Configuration createConfiguration() {
    Configuration configuration = new Configuration();
    FileSystem.setDefaultUri(configuration, CLUSTER.getUri());
    configuration.set("fs.AbstractFileSystem.chainfs.impl", ChainFs.class.getName());
    return configuration;
  }

  private static LocalCluster startCluster() {
    try {
      return TemporaryCluster.start(
              Paths.get("target"), new ClusterSpec(3, 1, ClusterSpec.ANY_PORT, SETTINGS))
          .getCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
