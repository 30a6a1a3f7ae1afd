package io.chainfs.simulation.cluster;

import io.chainfs.config.Settings;
import io.chainfs.protocol.VersionRange;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.SimulatedDisk;
import io.chainfs.storage.store.ReplicaStore;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The shape of a {@link SimulatedCluster}. By default: six storage nodes with one disk each. */
public final class ClusterOptions {
  int storageNodeCount = 6;
  int metadataMemberCount = 3;
  int separateDataDiskCount;
  int maxShardCount = 1;
  int rackCount;
  VersionRange featureLevels = VersionRange.FEATURE_LEVELS;
  Settings settings =
      Settings.of(SimulatedDisk.SMALL_STORE_SETTINGS)
          .withOverrides(
              Map.of(
                  "block.size",
                  "64KiB",
                  "repair.delay",
                  "5s",
                  "inventory.interval",
                  "10s",
                  "quarantine.retention",
                  "20s"));
  UnaryOperator<Disk> journalDiskDecorator = UnaryOperator.identity();
  UnaryOperator<ReplicaStore> storeDecorator = UnaryOperator.identity();

  public ClusterOptions setStorageNodeCount(int count) {
    storageNodeCount = count;
    return this;
  }

  public ClusterOptions setMetadataMemberCount(int count) {
    metadataMemberCount = count;
    return this;
  }

  /** Starts the cluster at this level, as if its upgrade were not finalized. */
  public ClusterOptions setFeatureLevel(int level) {
    featureLevels = new VersionRange(level, level);
    return this;
  }

  /** With 0, each node keeps its replicas on its journal disk. */
  public ClusterOptions setSeparateDataDiskCount(int count) {
    separateDataDiskCount = count;
    return this;
  }

  /** Gives the storage nodes different numbers of shards, from 1 to {@code count}. */
  public ClusterOptions setMaxShardCount(int count) {
    maxShardCount = count;
    return this;
  }

  /** Assigns the storage nodes to racks in turn. With 0, no rack is named. */
  public ClusterOptions setRackCount(int count) {
    rackCount = count;
    return this;
  }

  /** Sets a configuration key for all servers and clients. */
  public ClusterOptions set(String key, String value) {
    settings = settings.withOverrides(Map.of(key, value));
    return this;
  }

  /** Wraps the journal disk at each start of a storage node. */
  public ClusterOptions setJournalDiskDecorator(UnaryOperator<Disk> decorator) {
    journalDiskDecorator = decorator;
    return this;
  }

  /** Wraps the store at each start of a storage node. */
  public ClusterOptions setStoreDecorator(UnaryOperator<ReplicaStore> decorator) {
    storeDecorator = decorator;
    return this;
  }
}
