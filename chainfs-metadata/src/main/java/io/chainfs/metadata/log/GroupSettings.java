package io.chainfs.metadata.log;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.transport.TransportSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Configuration keys of a metadata group member. */
public final class GroupSettings {
  public static final Setting<String> CLUSTER_ID =
      Setting.ofString(
          "cluster.id",
          "",
          "Unique name of the cluster, recorded by format. Must be equal on all members.");
  public static final Setting<String> DIRECTORY =
      Setting.ofPath("metadata.directory", "", "Directory of the Raft log and the metadata state.");
  public static final Setting<Long> CACHE_SIZE =
      Setting.ofSize(
              "metadata.cache.size", "1GiB", "Limit of the RocksDB block cache, outside the heap.")
          .withRange("8MiB", "1024GiB");
  public static final Setting<Duration> ELECTION_TIMEOUT =
      Setting.ofDuration(
              "metadata.election.timeout",
              "500ms",
              "Minimum time without a message from the leader before an election.")
          .withRange("100ms", "60s");
  public static final Setting<Long> SNAPSHOT_LOG_SIZE =
      Setting.ofSize(
              "metadata.snapshot.log.size",
              "32MiB",
              "Log growth that triggers a snapshot and a purge. Bounds the replay after a restart.")
          .withRange("4KiB", "4GiB");

  public static final List<Setting<?>> ALL =
      List.of(CLUSTER_ID, DIRECTORY, CACHE_SIZE, ELECTION_TIMEOUT, SNAPSHOT_LOG_SIZE);

  private GroupSettings() {}

  public static Path getDirectory(Settings settings) {
    if (settings.get(DIRECTORY).isEmpty()) {
      throw new ConfigurationException(DIRECTORY.key() + " is required");
    }
    return Path.of(settings.get(DIRECTORY)).toAbsolutePath();
  }

  /** Returns the configured addresses of the other members. */
  public static List<String> getPeerAddresses(Settings settings) {
    String ownAddress = TransportSettings.getAdvertisedAddress(settings);
    return settings.get(TransportSettings.METADATA_ADDRESSES).stream()
        .filter(address -> !address.equals(ownAddress))
        .distinct()
        .toList();
  }
}
