package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.disk.DecoratedDisk;

/** Any error of a read counts as proof of damage. */
final class UnavailableReplicaTakenForDamaged implements PlantedBug {
  @Override
  public void configureCluster(ClusterOptions options) {
    options.setJournalDiskDecorator(DecoratedDisk::reportReadErrorsAsCorruption);
  }
}
