package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.transport.rpc.RpcReply;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads and verifies one range of one block. */
final class RangeRead extends RangeCall<ByteBuf> {
  RangeRead(ReadContext context, BlockMap blocks, LocatedBlock block, long fileOffset, int length) {
    super(context, blocks, block, fileOffset, length);
  }

  @Override
  CompletableFuture<ByteBuf> sendRequest(
      String address, ReadReplicaRequest request, Duration timeout) {
    return context
        .rpc()
        .callWithAttachment(
            address, getTrafficClass(), StorageMethods.READ_REPLICA, request, timeout)
        .thenCompose(reply -> scheduleVerification(request, reply));
  }

  @Override
  public void discardResult(ByteBuf data) {
    data.release();
  }

  private CompletableFuture<ByteBuf> scheduleVerification(
      ReadReplicaRequest request, RpcReply<ReadReplicaResponse> reply) {
    if (request.getLength() <= MAX_SMALL_READ_BYTES) {
      return verifyReply(request, reply);
    }
    CompletableFuture<CompletableFuture<ByteBuf>> verification = new CompletableFuture<>();
    context
        .resources()
        .checksumExecutor()
        .execute(
            () -> {
              CompletableFuture<ByteBuf> outcome = verifyReply(request, reply);
              context.loop().execute(() -> verification.complete(outcome));
            });
    return verification.thenCompose(outcome -> outcome);
  }

  /** Returns a completed future, whose value takes over the reference to the attachment. */
  private static CompletableFuture<ByteBuf> verifyReply(
      ReadReplicaRequest request, RpcReply<ReadReplicaResponse> reply) {
    try {
      return completedFuture(Checksums.verifyRead(request, reply.message(), reply.attachment()));
    } catch (ChainFsException e) {
      reply.attachment().release();
      return failedFuture(e);
    }
  }
}
