package io.chainfs.metadata.scale;

import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.CreateRequest;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.ListDirectoryResponse;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.PathRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.transport.rpc.MetadataChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The metadata calls of clients, with each answer checked against the dataset. */
final class Operations {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long FILE_BYTES = 1024;

  private final Dataset dataset;
  private final MetadataChannel metadata;
  private final Map<Long, SimulatedNode> nodesByStorageId;

  Operations(Dataset dataset, MetadataChannel metadata, Map<Long, SimulatedNode> nodesByStorageId) {
    this.dataset = dataset;
    this.metadata = metadata;
    this.nodesByStorageId = nodesByStorageId;
  }

  static void checkEqual(String name, long expected, long actual) {
    if (actual != expected) {
      throw new IllegalStateException("%s=%d, expected %d".formatted(name, actual, expected));
    }
  }

  CompletableFuture<ClusterSummary> getSummary() {
    return metadata.call(AdminMethods.GET_CLUSTER_SUMMARY, Empty.getDefaultInstance(), TIMEOUT);
  }

  CompletableFuture<?> getStatus(int fileIndex) {
    long length =
        Dataset.BLOCK_BYTES + Dataset.getBlockLength(fileIndex * Dataset.BLOCKS_PER_FILE + 1);
    return metadata
        .call(
            NamespaceMethods.GET_STATUS,
            PathRequest.newBuilder().setPath(dataset.getPath(fileIndex)).build(),
            TIMEOUT)
        .thenAccept(file -> checkEqual("sealedLength", length, file.getSealedLength()));
  }

  CompletableFuture<?> locateBlocks(int fileIndex) {
    return metadata
        .call(
            NamespaceMethods.LOCATE_BLOCKS,
            LocateBlocksRequest.newBuilder()
                .setSupportsContinuations(true)
                .setPath(dataset.getPath(fileIndex))
                .build(),
            TIMEOUT)
        .thenAccept(response -> checkBlocks(fileIndex, response.getBlocksList()));
  }

  /** The three mutations of a small file: create, commit the pipeline, and seal with close. */
  CompletableFuture<?> writeFile(String path) {
    return createFile(path)
        .thenCompose(
            writer -> {
              Pipeline pipeline = writer.getPipeline();
              return commitPipeline(writer, pipeline, false)
                  .thenCompose(committed -> commitPipeline(writer, pipeline, true));
            });
  }

  CompletableFuture<OpenWriterResponse> createFile(String path) {
    return metadata.mutate(
        NamespaceMethods.CREATE,
        call -> CreateRequest.newBuilder().setCall(call).setPath(path).build(),
        TIMEOUT);
  }

  /** The two mutations of a pipeline recovery: issue a stamp and commit it. */
  CompletableFuture<?> recoverPipeline(OpenWriterResponse writer) {
    return metadata
        .mutate(
            NamespaceMethods.ALLOCATE_PIPELINE,
            call ->
                AllocatePipelineRequest.newBuilder()
                    .setCall(call)
                    .setHandle(writer.getHandle())
                    .build(),
            TIMEOUT)
        .thenCompose(pipeline -> commitPipeline(writer, pipeline, false));
  }

  CompletableFuture<?> renewLease(OpenWriterResponse writer) {
    return metadata.call(
        NamespaceMethods.RENEW_LEASES,
        RenewLeasesRequest.newBuilder().addHandles(writer.getHandle()).build(),
        TIMEOUT);
  }

  CompletableFuture<ListDirectoryResponse> listDirectory(String path, String startAfter) {
    return metadata.call(
        NamespaceMethods.LIST_DIRECTORY,
        ListDirectoryRequest.newBuilder().setPath(path).setStartAfter(startAfter).build(),
        TIMEOUT);
  }

  CompletableFuture<?> deleteRecursively(String path) {
    return metadata.mutate(
        NamespaceMethods.DELETE,
        call -> DeleteRequest.newBuilder().setCall(call).setPath(path).setRecursive(true).build(),
        TIMEOUT);
  }

  private CompletableFuture<Empty> commitPipeline(
      OpenWriterResponse writer, Pipeline pipeline, boolean close) {
    for (ReplicaLocation member : pipeline.getMembersList()) {
      nodesByStorageId
          .get(member.getStorageId())
          .addReplica(member.getReplicaId(), pipeline.getBlockId(), FILE_BYTES);
    }
    long length = close ? FILE_BYTES : 0;
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setHandle(writer.getHandle())
            .setConfirmMembers(false)
            .setBlock(
                BlockCommit.newBuilder()
                    .setStamp(pipeline.getStamp())
                    .setLength(length)
                    .setSeal(close))
            .setCloseFile(close)
            .setFileLength(length);
    return metadata.mutate(NamespaceMethods.COMMIT, call -> request.setCall(call).build(), TIMEOUT);
  }

  private static void checkBlocks(int fileIndex, List<LocatedBlock> blocks) {
    checkEqual("blockCount", Dataset.BLOCKS_PER_FILE, blocks.size());
    for (LocatedBlock block : blocks) {
      ReplicaReport expected =
          Dataset.describeReplica(
              fileIndex * Dataset.REPLICAS_PER_FILE + block.getBlockIndex() * Limits.REPLICA_COUNT);
      checkEqual("blockId", expected.getBlockId(), block.getBlockId());
      checkEqual("length", expected.getLength(), block.getLength());
      checkEqual("replicaCount", Limits.REPLICA_COUNT, block.getReplicasCount());
    }
  }
}
