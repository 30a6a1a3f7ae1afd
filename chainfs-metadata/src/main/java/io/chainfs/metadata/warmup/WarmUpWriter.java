package io.chainfs.metadata.warmup;

import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.rpc.MetadataChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the metadata calls of a log whose chain changes repeatedly. */
final class WarmUpWriter {
  private final MetadataChannel channel;
  private WriterHandle handle = WriterHandle.getDefaultInstance();
  private Pipeline pipeline = Pipeline.getDefaultInstance();
  private int continuationCount;

  WarmUpWriter(MetadataChannel channel) {
    this.channel = channel;
  }

  int getContinuationCount() {
    return continuationCount;
  }

  CompletableFuture<?> createFile(String path) {
    CreateRequest.Builder request = CreateRequest.newBuilder().setPath(path);
    return channel
        .mutate(NamespaceMethods.CREATE, call -> request.setCall(call).build(), WarmUp.TIMEOUT)
        .thenCompose(
            response -> {
              handle = response.getHandle();
              return commitPipeline(response.getPipeline());
            });
  }

  /** Replaces the member with {@code failedStorageId}, or else the one that the round selects. */
  CompletableFuture<?> changeChain(int round, long failedStorageId) {
    List<Long> memberIds =
        pipeline.getMembersList().stream().map(ReplicaLocation::getStorageId).toList();
    int index =
        memberIds.contains(failedStorageId)
            ? memberIds.indexOf(failedStorageId)
            : round % memberIds.size();
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(handle)
            .setAckedLength(1)
            .setFlushing(true)
            .setMayContinue(true)
            .addSuspectStorageIds(memberIds.get(index))
            .addAllSpareStorageIds(Spares.listStorageIds(pipeline));
    if (memberIds.contains(failedStorageId)) {
      request
          .setCause("connection reset")
          .addSuspectLinks(
              SuspectLink.newBuilder()
                  .setUpstreamStorageId(index == 0 ? 0 : memberIds.get(index - 1))
                  .setDownstreamStorageId(failedStorageId));
    }
    return channel
        .mutate(
            NamespaceMethods.ALLOCATE_PIPELINE,
            call -> request.setCall(call).build(),
            WarmUp.TIMEOUT)
        .thenCompose(this::commitPipeline);
  }

  private CompletableFuture<?> commitPipeline(Pipeline allocated) {
    pipeline = allocated;
    boolean continuation = allocated.getContinuedBlockId() != 0;
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setHandle(handle)
            .setBlock(
                BlockCommit.newBuilder()
                    .setStamp(allocated.getStamp())
                    .setLength(1)
                    .setContinuedLength(continuation ? 1 : 0)
                    .setAfterFailure(continuation));
    return channel
        .mutate(NamespaceMethods.COMMIT, call -> request.setCall(call).build(), WarmUp.TIMEOUT)
        .thenRun(() -> continuationCount += continuation ? 1 : 0);
  }
}
