package io.chainfs.simulation.cluster;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.transport.chain.ControlFrames;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** Decodes intercepted chain frames. */
public final class Frames {
  /** One entry of an ACK frame. */
  public record Ack(long stamp, long length, long sendLimit, int flags, long timings) {}

  private Frames() {}

  /** Returns the entries of an ACK frame, and none for any other frame. */
  public static List<Ack> listAcks(SimulatedFrame frame) {
    ByteBuf bytes = wrap(frame);
    int entryCount =
        frame.getType() == FrameType.ACK ? bytes.readableBytes() / AckFrames.ENTRY_BYTES : 0;
    return IntStream.range(0, entryCount)
        .map(number -> AckFrames.getEntryIndex(bytes, number))
        .mapToObj(
            index ->
                new Ack(
                    AckFrames.getStamp(bytes, index),
                    AckFrames.getAckedLength(bytes, index),
                    AckFrames.getSendLimit(bytes, index),
                    AckFrames.getFlags(bytes, index),
                    AckFrames.getTimings(bytes, index)))
        .toList();
  }

  /** Returns a view for the accessors of {@link ChainFrames}. */
  public static ByteBuf wrap(SimulatedFrame frame) {
    return Unpooled.wrappedBuffer(frame.getBytes());
  }

  /** Parses the message of an OPEN_STREAM or STREAM_ERROR frame. */
  public static <M extends MessageLite> M parseControlMessage(
      SimulatedFrame frame, Parser<M> parser) {
    try {
      return ControlFrames.parseMessage(wrap(frame), parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether the frame requests or answers the commit of a pipeline that has acked bytes.
   */
  public static boolean isChainChangeCommit(SimulatedFrame frame) {
    if (!frame.isRequest(NamespaceMethods.COMMIT) && !frame.isResponse(NamespaceMethods.COMMIT)) {
      return false;
    }
    BlockCommit commit = frame.parseRequest(NamespaceMethods.COMMIT).getBlock();
    return !commit.getSeal() && commit.getLength() > 0;
  }

  /** Acks a packet in place of its receiver. */
  public static void forgeAck(SimulatedFrame frame) {
    ByteBuf packet = wrap(frame);
    forgeAck(
        frame,
        ChainFrames.getStamp(packet),
        ChainFrames.getOffset(packet) + ChainFrames.getPayloadBytes(packet));
  }

  /** Answers a frame with an ack, in place of its receiver. */
  public static void forgeAck(SimulatedFrame frame, long stamp, long length) {
    ByteBuf ack = Unpooled.buffer();
    int startIndex = AckFrames.startFrame(ack);
    AckFrames.writeEntry(ack, stamp, length, length + Limits.MIN_BLOCK_BYTES, 0, 0);
    AckFrames.finishFrame(ack, startIndex);
    frame.forgeReply(ByteBufUtil.getBytes(ack));
  }
}
