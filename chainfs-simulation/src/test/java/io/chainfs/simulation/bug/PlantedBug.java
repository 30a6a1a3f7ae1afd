package io.chainfs.simulation.bug;

import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.transport.simulation.SimulatedFrame;

/**
 * A deliberate protocol bug, which shows that the invariants can fail. It decorates disks, stores
 * or the network, so the product contains none of it. An instance serves one run.
 */
public interface PlantedBug {
  PlantedBug NONE = new PlantedBug() {};

  default void configureCluster(ClusterOptions options) {}

  /** Runs after the invariants have seen the frame. */
  default void interceptFrame(SimulatedFrame frame) {}
}
