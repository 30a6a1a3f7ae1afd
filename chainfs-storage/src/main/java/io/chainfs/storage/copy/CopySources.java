package io.chainfs.storage.copy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.rpc.RpcClient;
import io.chainfs.transport.rpc.RpcReply;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads verified ranges from other nodes, and remembers when each node last answered. */
final class CopySources {
  private final Network network;
  private final EventLoop loop;
  private final RpcClient rpc;
  private final Map<Long, Long> answerNanosByStorageId = new HashMap<>();

  CopySources(Network network, RpcClient rpc) {
    this.network = network;
    loop = network.getEventLoop();
    this.rpc = rpc;
  }

  /** The caller releases the result. */
  CompletableFuture<ByteBuf> readRange(
      ReplicaLocation source,
      TrafficClass trafficClass,
      ReadReplicaRequest request,
      Duration timeout) {
    return rpc.callWithAttachment(
            Shards.getShardAddress(source, request.getBlockId()),
            trafficClass,
            StorageMethods.READ_REPLICA,
            request,
            timeout)
        .thenCompose(
            reply -> {
              answerNanosByStorageId.put(source.getStorageId(), loop.nanoTime());
              return trafficClass == TrafficClass.BULK
                  ? network.runBulkTask(() -> verifyReply(request, reply))
                  : CompletableFuture.completedFuture(verifyReply(request, reply));
            });
  }

  private static ByteBuf verifyReply(
      ReadReplicaRequest request, RpcReply<ReadReplicaResponse> reply) {
    try {
      return Checksums.verifyRead(request, reply.message(), reply.attachment());
    } catch (ChainFsException e) {
      reply.attachment().release();
      throw new CompletionException(e);
    }
  }

  boolean hasAnsweredWithin(ReplicaLocation source, Duration period) {
    Long answerNanos = answerNanosByStorageId.get(source.getStorageId());
    return answerNanos != null && loop.nanoTime() - answerNanos < period.toNanos();
  }
}
