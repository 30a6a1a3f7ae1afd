package io.chainfs.storage.copy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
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

/** Reads verified ranges from other nodes, and measures the responses of each connection. */
final class CopySources {
  private final Network network;
  private final EventLoop loop;
  private final RpcClient rpc;
  private final Map<Endpoint, ResponseTiming> timings = new HashMap<>();

  private record Endpoint(String address, TrafficClass trafficClass) {}

  CopySources(Network network, RpcClient rpc) {
    this.network = network;
    loop = network.getEventLoop();
    this.rpc = rpc;
  }

  /**
   * The caller releases the result. The read times out after {@code minTimeout} without a response
   * on its connection, or later if that connection is slow.
   */
  CompletableFuture<ByteBuf> readRange(
      ReplicaLocation source,
      TrafficClass trafficClass,
      ReadReplicaRequest request,
      Duration minTimeout) {
    ResponseTiming timing = getTiming(source, trafficClass, request.getBlockId());
    timing.recordRequest();
    network.getHostCache().recordHint(source);
    long timeoutNanos = Math.max(minTimeout.toNanos(), timing.getStallNanos());
    return rpc.callWithInactivityTimeout(
            Shards.getShardAddress(source, request.getBlockId()),
            trafficClass,
            StorageMethods.READ_REPLICA,
            request,
            Duration.ofNanos(timeoutNanos))
        .whenComplete(
            (reply, error) -> {
              if (error == null) {
                timing.recordResponse();
              } else if (trafficClass == TrafficClass.BULK
                  && ChainFsException.from(error).getCode() == ErrorCode.TIMEOUT) {
                timing.recordTimeout(timeoutNanos);
              }
              timing.recordCompletion();
            })
        .thenCompose(
            reply ->
                trafficClass == TrafficClass.BULK
                    ? network.runBulkTask(() -> verifyReply(request, reply))
                    : CompletableFuture.completedFuture(verifyReply(request, reply)));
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

  ResponseTiming getTiming(ReplicaLocation source, TrafficClass trafficClass, long blockId) {
    return timings.computeIfAbsent(
        new Endpoint(Shards.getShardAddress(source, blockId), trafficClass),
        unused -> new ResponseTiming(loop));
  }
}
