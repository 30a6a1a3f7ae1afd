package io.chainfs.metadata.service;

import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.context.LeaderServices;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A leader that registers three nodes, always places on them, and lets a test finish fencing. */
final class FixedPlacementServices implements LeaderServices {
  private static final List<Long> STORAGE_IDS = List.of(1L, 2L, 3L);

  final LeaderContext context;
  final List<CompletableFuture<Void>> fences = new ArrayList<>();

  FixedPlacementServices(LeaderContext context) {
    this.context = context;
    for (long storageId : STORAGE_IDS) {
      RegisterNodeRequest.Builder request =
          RegisterNodeRequest.newBuilder()
              .setStorageId(storageId)
              .setAddress("storage-" + storageId + ":1")
              .setHost("storage-" + storageId);
      context.propose(
          Command.newBuilder().setRegisterNode(request).build(), RequestClass.MEMBERSHIP);
    }
  }

  @Override
  public List<Long> choosePipeline(
      BlockRecord block, long blockSize, AllocatePipelineRequest request) {
    return STORAGE_IDS;
  }

  @Override
  public CompletableFuture<Long> queryFlushedLength(BlockRecord block) {
    return CompletableFuture.completedFuture(block.getLength());
  }

  @Override
  public CompletableFuture<OptionalLong> queryReplicatedLength(BlockRecord block) {
    return CompletableFuture.completedFuture(OptionalLong.of(block.getLength()));
  }

  @Override
  public List<ReplicaLocation> chooseSpares(Pipeline pipeline, boolean bulk) {
    return List.of();
  }

  @Override
  public CompletableFuture<Boolean> confirmLength(
      BlockRecord block, ReplicaRecord member, long length) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> confirmDurableLength(
      BlockRecord block, ReplicaRecord member, long length) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public boolean isDegraded(long storageId) {
    return storageId == 1;
  }

  @Override
  public CompletableFuture<Void> fenceDeletedBlocks(List<BlockRecord> blocks) {
    CompletableFuture<Void> fence = new CompletableFuture<>();
    fences.add(fence);
    return fence;
  }

  @Override
  public CompletableFuture<Void> awaitFences(List<OpenFile> files) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Duration getLeaseTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  public void close() {}
}
