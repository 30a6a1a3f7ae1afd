package io.chainfs.metadata.state.block;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import org.jspecify.annotations.Nullable;

/** Pure functions on the standby of an open block. See journal/standby-replica.md. */
public final class Standbys {
  private Standbys() {}

  /**
   * Returns the replica that trails the committed pipeline. A promoted one still does, because the
   * writer may never open its pipeline.
   */
  public static @Nullable ReplicaRecord findStandby(BlockRecord block) {
    return block.hasStandby() ? block.getStandby() : findPromoted(block);
  }

  public static @Nullable ReplicaRecord findPromoted(BlockRecord block) {
    for (ReplicaRecord replica : block.getReplicasList()) {
      if (replica.getPromoted() && replica.getState() == ReplicaState.REPLICA_PENDING) {
        return replica;
      }
    }
    return null;
  }

  /**
   * Returns whether the writer has opened a pipeline with the promoted standby, and blames it. An
   * earlier suspect is only remembered, as a demoted member is. A silent one is left to the probes.
   */
  public static boolean hasFailedPromotion(BlockRecord block, AllocatePipelineRequest request) {
    ReplicaRecord promoted = findPromoted(block);
    return promoted != null
        && request.getEarly().getStorageIdsCount() == 0
        && !request.getPlanned()
        && request.getSuspectStorageIdsCount() > 0
        && request.getSuspectStorageIds(request.getSuspectStorageIdsCount() - 1)
            == promoted.getStorageId();
  }

  public static BlockRecord dropStandby(BlockRecord block) {
    return block.toBuilder().clearStandby().clearDemoted().clearSuccessor().build();
  }

  /** Returns whether the block references the replica as a standby, successor or demoted member. */
  public static boolean isOutsidePipeline(BlockRecord block, long replicaId) {
    return replicaId == block.getStandby().getReplicaId()
        || replicaId == block.getSuccessor().getReplicaId()
        || replicaId == block.getDemoted().getReplicaId();
  }
}
