package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.disk.DecoratedDisk;

/** A checkpoint, which holds the log's index, replaces its predecessor without a sync. */
final class IndexNotSynced implements PlantedBug {
  @Override
  public void configureCluster(ClusterOptions options) {
    options.setJournalDiskDecorator(DecoratedDisk::skipCheckpointSyncs);
  }
}
