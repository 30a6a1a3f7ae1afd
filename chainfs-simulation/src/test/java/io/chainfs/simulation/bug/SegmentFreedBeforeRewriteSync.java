package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.disk.DecoratedDisk;

/** Compaction releases log bytes that their replica file holds only in the page cache. */
final class SegmentFreedBeforeRewriteSync implements PlantedBug {
  @Override
  public void configureCluster(ClusterOptions options) {
    options.setSeparateDataDiskCount(0).setJournalDiskDecorator(DecoratedDisk::skipRewriteSyncs);
  }
}
