package io.chainfs.metadata.state;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.replica.ReplicaIndex.DeletionBatch;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.protocol.message.ReplicaLocation;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Read access to the nodes, blocks and replicas of one state. */
public interface ReplicaView {

  /** Returns the counts, the token key and the last issued identifiers. */
  StateSummary getSummary();

  @Nullable NodeRecord getNode(long storageId);

  /** Returns the nodes from memory, ordered by storage ID. */
  Collection<NodeRecord> getNodes();

  @Nullable BlockRecord getBlock(long blockId);

  /** Reads the blocks from the disk on other threads. The result completes on any thread. */
  CompletableFuture<Void> loadBlocks(List<Long> blockIds);

  ReplicaLocation getLocation(ReplicaRecord replica);

  /** Returns the number of replicas, in any state, that blocks reference on the node. */
  long getReplicaCount(long storageId);

  /** Returns the block that references the replica, in any state. */
  @Nullable BlockRecord findBlockOfReplica(long storageId, long replicaId);

  /** Lists a node's referenced replicas in ascending order of replica ID. */
  List<IndexedReplica> listReplicas(long storageId, long startAfterReplicaId, int limit);

  /** Returns the number of blocks in the repair index. */
  long getRepairBacklog();

  /** Returns the number of those blocks that have {@code priority} (0 to 2) counted replicas. */
  long getRepairCount(int priority);

  /** Lists the IDs of the blocks with {@code priority} (0 to 2) counted replicas, ascending. */
  List<Long> listRepairs(int priority, long startAfterBlockId, int limit);

  long getDeletionBacklog(long storageId);

  DeletionBatch listDeletions(long storageId, int limit);

  /** Returns whether the writer of some deleted file may still get acks. */
  boolean hasUnfencedDeletions();

  /** Lists a node's quarantined replicas in ascending order of replica ID. */
  List<QuarantineRecord> listQuarantine(long storageId, long startAfterReplicaId, int limit);
}
