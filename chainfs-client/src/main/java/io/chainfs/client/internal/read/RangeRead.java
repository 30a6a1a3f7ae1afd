package io.chainfs.client.internal.read;

import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReadReplicaRequest;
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
        .transfers()
        .readRange(address, getTrafficClass(), request, timeout, this::isPending);
  }

  @Override
  public void discardResult(ByteBuf data) {
    data.release();
  }
}
