package io.chainfs.storage.server;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.chain.ChainLinkPool;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One block of the {@link WarmUp}, whose tail is replaced again and again: first by a whole copy,
 * and then by the previous tail, which is demoted and promoted.
 */
final class WarmUpBlock {
  private static final int MAX_CHANGE_COUNT = 16;
  private static final int PACKETS_PER_CHANGE = 4;
  private static final int TAIL_INDEX = Limits.REPLICA_COUNT - 1;

  /** Separates the replica IDs and stamps of different blocks. */
  private static final int IDS_PER_BLOCK = Limits.REPLICA_COUNT + MAX_CHANGE_COUNT;

  private final ChainLinkPool links;
  private final RpcClient rpc;
  private final Duration callTimeout;
  private Pipeline pipeline;
  private WarmUpWriter writer;

  WarmUpBlock(
      ChainLinkPool links,
      RpcClient rpc,
      Duration callTimeout,
      List<ReplicaLocation> nodes,
      long blockId,
      int firstPacketCount) {
    this.links = links;
    this.rpc = rpc;
    this.callTimeout = callTimeout;
    long replicaId = getHeadReplicaId(blockId);
    Pipeline.Builder first =
        Pipeline.newBuilder()
            .setBlockId(blockId)
            .setStamp(replicaId)
            .setCapacity(Limits.MAX_BLOCK_BYTES);
    for (ReplicaLocation node : nodes) {
      first.addMembers(node.toBuilder().setReplicaId(replicaId++));
    }
    pipeline = first.build();
    writer = new WarmUpWriter(links, pipeline, 0, firstPacketCount);
  }

  static long getHeadReplicaId(long blockId) {
    return IDS_PER_BLOCK * blockId;
  }

  /** Completes with the length of the sealed block. {@code changeCount} is from 1 to 16. */
  CompletableFuture<Long> writeBlock(int changeCount) {
    CompletableFuture<Long> written = writer.getResult().thenCompose(length -> replaceTail());
    for (int change = 1; change < changeCount; change++) {
      written =
          written.thenCompose(length -> demotePreviousTail().thenCompose(ready -> replaceTail()));
    }
    return written.thenApply(
        length -> {
          writer.endStream(ChainFrames.SEAL);
          return length;
        });
  }

  private ReplicaLocation getNextTail() {
    ReplicaLocation tail = pipeline.getMembers(TAIL_INDEX);
    return tail.toBuilder().setReplicaId(tail.getReplicaId() + 1).build();
  }

  private CompletableFuture<?> demotePreviousTail() {
    ReplicaLocation standby = getNextTail();
    FollowReplicaRequest request =
        FollowReplicaRequest.newBuilder()
            .setAuthority(Authority.newBuilder().setStorageId(standby.getStorageId()))
            .setBlockId(pipeline.getBlockId())
            .setReplica(standby)
            .setStamp(pipeline.getStamp())
            .addAllSources(pipeline.getMembersList())
            .setDemotedReplicaId(standby.getReplicaId() - 2)
            .setWaitMillis((int) callTimeout.toMillis())
            .setCopyBytesPerSecond(Limits.MAX_BLOCK_BYTES)
            .build();
    return rpc.call(standby.getAddress(), StorageMethods.FOLLOW_REPLICA, request, callTimeout);
  }

  /**
   * The standby always lacks the last packet. The old stream ends with an error, as after a fault.
   */
  private CompletableFuture<Long> replaceTail() {
    return writer
        .writePacket()
        .thenCompose(
            ackedLength -> {
              pipeline =
                  pipeline.toBuilder()
                      .setStamp(pipeline.getStamp() + 1)
                      .setCommittedStamp(pipeline.getStamp())
                      .clearSources()
                      .addAllSources(pipeline.getMembersList())
                      .setMembers(TAIL_INDEX, getNextTail())
                      .build();
              writer = new WarmUpWriter(links, pipeline, ackedLength, PACKETS_PER_CHANGE);
              return writer.getResult();
            });
  }
}
