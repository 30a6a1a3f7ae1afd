package io.chainfs.storage.server;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;

/**
 * One stream of the {@link WarmUp}: it sends a packet after each ack, as a blocking writer does.
 */
final class WarmUpWriter implements ChainLink.StreamListener {
  private static final int MIN_PAYLOAD_BYTES = 300;

  private final ChainLink link;
  private final long stamp;
  private final ByteBuf payload;
  private CompletableFuture<Long> result = new CompletableFuture<>();
  private long sentLength;
  private int remainingPacketCount;

  WarmUpWriter(ChainLinkPool links, Pipeline pipeline, long startLength, int packetCount) {
    remainingPacketCount = packetCount - 1;
    link = links.acquireLink(pipeline, 0, /* bulk= */ false);
    stamp = pipeline.getStamp();
    sentLength = startLength;
    // The first block is long enough for a bulk copy.
    payload =
        Unpooled.wrappedBuffer(new byte[MIN_PAYLOAD_BYTES * (pipeline.getBlockId() == 1 ? 10 : 1)]);
    link.openStream(
        OpenStream.newBuilder().setPipeline(pipeline).setStartLength(startLength).build(), this);
    sendPacket();
  }

  /** Completes with the length once all packets are acked. The stream stays open. */
  CompletableFuture<Long> getResult() {
    return result;
  }

  /** Requires that {@link #getResult} has completed. */
  CompletableFuture<Long> writePacket() {
    result = new CompletableFuture<>();
    sendPacket();
    return result;
  }

  void endStream(int finalPacketFlags) {
    link.endStream(stamp, finalPacketFlags, sentLength);
  }

  @Override
  public void onAck(long ackedLength, long sendLimit, int flags, long timings) {
    if (ackedLength < sentLength || sendLimit < sentLength + payload.capacity()) {
      return;
    }
    if (remainingPacketCount == 0) {
      result.complete(sentLength);
    } else {
      remainingPacketCount--;
      sendPacket();
    }
  }

  private void sendPacket() {
    link.sendPacket(stamp, ChainFrames.FLUSH, sentLength, payload, 0, payload.capacity());
    sentLength += payload.capacity();
  }

  @Override
  public boolean isAwaitingAck() {
    return true;
  }

  @Override
  public void onLivenessChanged() {}

  @Override
  public void onStreamError(int memberIndex, ChainFsException error) {
    result.completeExceptionally(error);
  }

  @Override
  public void onLinkClosed(ChainFsException cause) {
    result.completeExceptionally(cause);
  }
}
