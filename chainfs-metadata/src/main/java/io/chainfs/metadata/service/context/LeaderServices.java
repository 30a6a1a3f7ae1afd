package io.chainfs.metadata.service.context;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The soft state and background jobs of one leadership, confined to the event loop. */
public interface LeaderServices extends StateListener {
  /** Lives as long as the service. */
  interface Factory {

    /** Creates a leader, registers its handlers and starts its jobs. */
    LeaderServices startServices(LeaderContext context);
  }

  /**
   * Returns the storage IDs of three nodes on distinct hosts, in chain order. A node that holds a
   * valid replica of the block becomes a survivor; any other gets a new replica. The list is empty
   * if the leader declines the request.
   *
   * @param block the open block, or null for a new one
   * @param request the default instance for the first pipeline of a create or append
   * @throws ChainFsException if no pipeline can be placed
   */
  List<Long> choosePipeline(
      @Nullable BlockRecord block, long blockSize, AllocatePipelineRequest request)
      throws ChainFsException;

  /** Returns the request with the suspects that a probe confirms, or nothing if it refutes them. */
  default CompletableFuture<Optional<AllocatePipelineRequest>> checkSuspicion(
      BlockRecord block, AllocatePipelineRequest request) {
    return CompletableFuture.completedFuture(Optional.of(request));
  }

  /** Completes with whether a member of the open block runs and stores {@code length} bytes. */
  CompletableFuture<Boolean> confirmDurableLength(
      BlockRecord block, ReplicaRecord member, long length);

  /** Like {@link #confirmDurableLength}, but also accepts a member with a hung disk. */
  CompletableFuture<Boolean> confirmLength(BlockRecord block, ReplicaRecord member, long length);

  /** Completes once the storage nodes that this leader can expect have reported to it. */
  default CompletableFuture<Void> awaitStorageNodes() {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once a storage node has confirmed this member's log since its start, or fails. */
  default CompletableFuture<Void> awaitHistoryConfirmation() {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes with a length that covers every flush of an open block, from its members. */
  CompletableFuture<Long> queryFlushedLength(BlockRecord block);

  /**
   * Like {@link #queryFlushedLength}, for a length that all members hold. Empty if they prove none.
   */
  CompletableFuture<OptionalLong> queryReplicatedLength(BlockRecord block);

  /** Returns the value of {@code Pipeline.spares}. */
  List<ReplicaLocation> chooseSpares(Pipeline pipeline, boolean bulk);

  /** Returns whether the node is slow, draining or unreachable. */
  boolean isDegraded(long storageId);

  /**
   * Stops the writers of deleted open blocks; the response to the delete waits for the result. The
   * blocks had committed pipelines, and their replicas are already in the deletion queues. A
   * retried delete passes the same blocks again, possibly to a later leader.
   */
  CompletableFuture<Void> fenceDeletedBlocks(List<BlockRecord> blocks);

  /** Completes if a deletion of these files could fence their writers now, or fails. */
  default CompletableFuture<Void> probeChains(List<OpenFile> files) {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once each file is closed, or its lease recovery has stopped its writer. */
  CompletableFuture<Void> awaitFences(List<OpenFile> files);

  /** Completes if no chain from before the latest restore can acknowledge a flush, or fails. */
  default CompletableFuture<Void> fenceDiscardedHistory() {
    return CompletableFuture.completedFuture(null);
  }

  Duration getLeaseTimeout();

  /** Cancels all timers. No other call follows. */
  void close();
}
