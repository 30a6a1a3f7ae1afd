package io.chainfs.simulation;

import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.fault.NodeOperations;
import io.chainfs.simulation.invariant.Redundancy;
import io.chainfs.transport.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * One run in which a closed file outlives minutes of disk replacements, outages and moves. Unlike a
 * {@link SeededRun}, it has racks, shared hosts, and the default intervals of repair and inventory.
 */
final class RepairRun {
  private static final String PATH = "/file";
  private static final int BLOCK_BYTES = 4096;
  private static final int BLOCK_COUNT = 12;
  private static final int NODE_COUNT = 7;

  private final Simulation simulation;
  private final Sampler sampler;
  private final int featureLevel;

  RepairRun(long seed, int featureLevel) {
    this.featureLevel = featureLevel;
    simulation = new Simulation(seed);
    sampler = new Sampler(simulation.getRandom());
  }

  void run() throws IOException {
    Duration repairDelay = Duration.ofSeconds(sampler.choose(List.of(10, 30, 30, 600)));
    SimulatedCluster cluster =
        SimulatedCluster.start(
            simulation,
            new ClusterOptions()
                .setFeatureLevel(featureLevel)
                .setStorageNodeCount(NODE_COUNT)
                .setSeparateDataDiskCount(1)
                .set("repair.delay", repairDelay.toSeconds() + "s")
                .set("inventory.interval", "1h")
                .set("storage.rewrite.delay", "10ms"));
    int rackCount = sampler.chooseInt(1, 3);
    for (int index = 0; index < NODE_COUNT; index++) {
      StorageHost host = cluster.getStorageHosts().get(index);
      host.moveTo(host.getName(), "rack-" + index % rackCount);
    }
    simulation.runFor(Duration.ofSeconds(3));
    writeFile(cluster.getDefaultClient());

    Redundancy redundancy = new Redundancy(cluster, PATH);
    NodeOperations operations = new NodeOperations(cluster, sampler, redundancy);
    for (int stepCount = sampler.chooseInt(10, 40); stepCount > 0; stepCount--) {
      operations.runOperation();
      simulation.runFor(sampler.chooseMillis(500, 20_000));
    }
    operations.endOutages();
    redundancy.awaitRepair(repairDelay.multipliedBy(2).plusMinutes(3));
  }

  private void writeFile(ClientHost client) throws IOException {
    var writer = simulation.await(client.create(PATH, BLOCK_BYTES)).writer();
    writer.write(ByteBuffer.allocate(BLOCK_BYTES * BLOCK_COUNT));
    simulation.await(writer.close());
    simulation.runFor(Duration.ofSeconds(3));
  }
}
