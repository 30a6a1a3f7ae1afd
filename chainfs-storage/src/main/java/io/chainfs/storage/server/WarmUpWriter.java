package io.chainfs.storage.server;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.chain.ChainLink;
import io.chainfs.transport.chain.ChainLinkPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One stream of the {@link WarmUp}: it sends a packet after each ack, as a blocking writer does.
 */
final class WarmUpWriter implements ChainLink.StreamListener {
  private static final int PACKET_COUNT = 64;
  private static final int MIN_PAYLOAD_BYTES = 300;

  private final ChainLink link;
  private final long stamp;
  private final ByteBuf payload;
  private final int finalPacketFlags;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long sentLength;
  private int sentPacketCount;

  private WarmUpWriter(
      ChainLinkPool links, Pipeline pipeline, long startLength, int finalPacketFlags) {
    this.finalPacketFlags = finalPacketFlags;
    link = links.acquireLink(pipeline, 0, /* bulk= */ false);
    stamp = pipeline.getStamp();
    sentLength = startLength;
    // The first block is long enough for a bulk copy.
    payload =
        Unpooled.wrappedBuffer(new byte[MIN_PAYLOAD_BYTES * (pipeline.getBlockId() == 1 ? 10 : 1)]);
    link.openStream(
        OpenStream.newBuilder().setPipeline(pipeline).setStartLength(startLength).build(), this);
  }

  static long getHeadReplicaId(long blockId) {
    return (Limits.REPLICA_COUNT + 1) * blockId;
  }

  /** Writes half of a block, replaces its tail, and writes the rest. Completes with its length. */
  static CompletableFuture<Long> writeBlock(
      ChainLinkPool links, List<ReplicaLocation> nodes, long blockId) {
    Pipeline.Builder pipeline =
        Pipeline.newBuilder()
            .setBlockId(blockId)
            .setStamp(2 * blockId)
            .setCapacity(Limits.MAX_BLOCK_BYTES);
    long replicaId = getHeadReplicaId(blockId);
    for (ReplicaLocation node : nodes) {
      pipeline.addMembers(node.toBuilder().setReplicaId(replicaId++));
    }
    Pipeline first = pipeline.build();
    pipeline
        .setStamp(first.getStamp() + 1)
        .setCommittedStamp(first.getStamp())
        .addAllSources(first.getMembersList());
    pipeline.getMembersBuilder(nodes.size() - 1).setReplicaId(replicaId);
    return new WarmUpWriter(links, first, 0, ChainFrames.ABORT)
        .result.thenCompose(
            length -> new WarmUpWriter(links, pipeline.build(), length, ChainFrames.SEAL).result);
  }

  @Override
  public void onAck(long ackedLength, long sendLimit, int flags, long timings) {
    if (ackedLength < sentLength || sendLimit < sentLength + payload.capacity()) {
      return;
    }
    if (sentPacketCount++ == PACKET_COUNT) {
      link.endStream(stamp, finalPacketFlags, sentLength);
      result.complete(sentLength);
    } else {
      link.sendPacket(stamp, ChainFrames.FLUSH, sentLength, payload, 0, payload.capacity());
      sentLength += payload.capacity();
    }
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
