package io.chainfs.metadata.warmup;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.Spares;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.EarlySuspicion;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RecoverLeaseRequest;
import io.chainfs.protocol.message.RenameRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.SuspectLink;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.rpc.MetadataChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the metadata calls of a log whose chain changes, and which rolls or is recovered. */
final class WarmUpWriter {

  private final MetadataChannel channel;
  private final String path;
  private WriterHandle handle = WriterHandle.getDefaultInstance();
  private Pipeline pipeline = Pipeline.getDefaultInstance();
  private int changeCount;

  WarmUpWriter(MetadataChannel channel, String path) {
    this.path = path;
    this.channel = channel;
  }

  int getChangeCount() {
    return changeCount;
  }

  CompletableFuture<?> runRound(int round, long failedStorageId) {
    return changeChain(round, failedStorageId)
        .thenCompose(changed -> round % 2 == 0 ? closeFile() : recoverLease())
        .thenCompose(closed -> renameFile(path + "-" + round))
        .thenCompose(renamed -> createFile());
  }

  CompletableFuture<?> createFile() {
    CreateRequest.Builder request = CreateRequest.newBuilder().setPath(path).setCreateParents(true);
    return channel
        .mutate(NamespaceMethods.CREATE, call -> request.setCall(call).build(), WarmUp.TIMEOUT)
        .thenCompose(
            response -> {
              handle = response.getHandle();
              return commitPipeline(response.getPipeline());
            });
  }

  /** Replaces the member with {@code failedStorageId}, or else the one that the round selects. */
  private CompletableFuture<?> changeChain(int round, long failedStorageId) {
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
            .setChainEnded(true)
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
        .thenCompose(this::commitPipeline)
        .thenRun(() -> changeCount++);
  }

  /** Suspects the node early, if it is a member. The leader may decline. */
  CompletableFuture<?> suspectNode(long storageId) {
    if (pipeline.getMembersList().stream()
        .noneMatch(member -> member.getStorageId() == storageId)) {
      return CompletableFuture.completedFuture(null);
    }
    AllocatePipelineRequest.Builder request =
        AllocatePipelineRequest.newBuilder()
            .setHandle(handle)
            .setAckedLength(1L + Limits.MAX_CHEAP_COPY_BYTES)
            .setFlushing(true)
            .setCause("no answer to a ping")
            .setEarly(EarlySuspicion.newBuilder().addStorageIds(storageId).setWaitMicros(15_000))
            .addSuspectStorageIds(storageId)
            .addSuspectLinks(SuspectLink.newBuilder().setDownstreamStorageId(storageId))
            .addAllSpareStorageIds(Spares.listStorageIds(pipeline));
    return channel
        .mutate(
            NamespaceMethods.ALLOCATE_PIPELINE,
            call -> request.setCall(call).build(),
            WarmUp.TIMEOUT)
        .thenCompose(
            allocated ->
                allocated.getStamp() == 0
                    ? CompletableFuture.completedFuture(null)
                    : commitPipeline(allocated).thenRun(() -> changeCount++));
  }

  private CompletableFuture<Empty> closeFile() {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setHandle(handle)
            .setBlock(
                BlockCommit.newBuilder().setStamp(pipeline.getStamp()).setLength(1).setSeal(true))
            .setConfirmMembers(false)
            .setCloseFile(true)
            .setFileLength(1);
    return channel.mutate(
        NamespaceMethods.COMMIT, call -> request.setCall(call).build(), WarmUp.TIMEOUT);
  }

  private CompletableFuture<Empty> recoverLease() {
    RecoverLeaseRequest.Builder request =
        RecoverLeaseRequest.newBuilder().setPath(path).setWaitMillis(Limits.MAX_WAIT_MILLIS);
    return channel
        .mutate(
            NamespaceMethods.RECOVER_LEASE, call -> request.setCall(call).build(), WarmUp.TIMEOUT)
        .thenApply(closed -> Empty.getDefaultInstance());
  }

  /** Also locates the file, as its reader would. */
  private CompletableFuture<?> renameFile(String destination) {
    RenameRequest.Builder request =
        RenameRequest.newBuilder().setSource(path).setDestination(destination);
    LocateBlocksRequest locate =
        LocateBlocksRequest.newBuilder()
            .setPath(destination)
            .setSupportsContinuations(true)
            .build();
    return channel
        .mutate(NamespaceMethods.RENAME, call -> request.setCall(call).build(), WarmUp.TIMEOUT)
        .thenCompose(
            renamed -> channel.call(NamespaceMethods.LOCATE_BLOCKS, locate, WarmUp.TIMEOUT));
  }

  private CompletableFuture<?> commitPipeline(Pipeline allocated) {
    pipeline = allocated;
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setHandle(handle)
            .setConfirmMembers(false)
            .setBlock(BlockCommit.newBuilder().setStamp(allocated.getStamp()).setLength(1));
    return channel.mutate(
        NamespaceMethods.COMMIT, call -> request.setCall(call).build(), WarmUp.TIMEOUT);
  }
}
