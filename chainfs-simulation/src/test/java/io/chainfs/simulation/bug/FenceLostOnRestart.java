package io.chainfs.simulation.bug;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A node keeps the stamp of a fence only in memory. */
final class FenceLostOnRestart implements PlantedBug {
  private final Set<Long> recoveryStamps = new HashSet<>();

  @Override
  public void configureCluster(ClusterOptions options) {
    options.setStoreDecorator(
        store -> {
          Map<Long, Long> volatileStamps = new HashMap<>();
          return Decorators.overrideMethod(
              ReplicaStore.class,
              store,
              "getReplica",
              arguments -> {
                Replica replica = store.getReplica((Long) arguments[0]);
                return replica == null ? null : decorateReplica(replica, volatileStamps);
              });
        });
  }

  @Override
  public void interceptFrame(SimulatedFrame frame) {
    if (frame.isRequest(StorageMethods.FENCE_REPLICA)) {
      recoveryStamps.add(frame.parseRequest(StorageMethods.FENCE_REPLICA).getRecoveryStamp());
    }
  }

  private Replica decorateReplica(Replica replica, Map<Long, Long> volatileStamps) {
    Replica decorated =
        Decorators.overrideMethod(
            Replica.class,
            replica,
            "getStamp",
            arguments ->
                Math.max(
                    replica.getStamp(), volatileStamps.getOrDefault(replica.getReplicaId(), 0L)));
    return Decorators.overrideMethod(
        Replica.class,
        decorated,
        "adoptStamp",
        arguments -> {
          long stamp = (Long) arguments[0];
          if (recoveryStamps.contains(stamp)) {
            volatileStamps.put(replica.getReplicaId(), stamp);
          } else {
            replica.adoptStamp(stamp);
          }
          return null;
        });
  }
}
