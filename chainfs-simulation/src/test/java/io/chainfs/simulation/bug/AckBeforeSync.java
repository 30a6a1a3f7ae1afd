package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.disk.DecoratedDisk;

/** A log write completes in the page cache. It is synced just before the next write. */
final class AckBeforeSync implements PlantedBug {
  @Override
  public void configureCluster(ClusterOptions options) {
    options.setJournalDiskDecorator(DecoratedDisk::delayLogSyncs);
  }
}
