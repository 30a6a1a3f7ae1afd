package io.chainfs.transport.netty;

import io.chainfs.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The frames that a connection has queued since its last socket write, coalesced in few buffers.
 */
final class OutputQueue {
  /** Up to this size, copying a payload is cheaper than another entry in the gathering write. */
  private static final int MAX_COPIED_PAYLOAD_BYTES = 8 << 10;

  private static final int MIN_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private final Queue<ByteBuf> buffers = new ArrayDeque<>(2);
  private ByteBuf tail = Unpooled.EMPTY_BUFFER;
  private int expectedWriterIndex;
  private long queuedBytes;
  private long previousWriteBytes;

  OutputQueue(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  ByteBuf appendFrame(int frameBytes) {
    return startFrame(frameBytes, frameBytes);
  }

  void addFrame(ByteBuf header, ByteBuf payload, int payloadIndex, int payloadBytes) {
    int headerBytes = header.readableBytes();
    int frameBytes = headerBytes + payloadBytes;
    boolean copied = payloadBytes <= MAX_COPIED_PAYLOAD_BYTES;
    startFrame(frameBytes, copied ? frameBytes : headerBytes)
        .writeBytes(header, header.readerIndex(), headerBytes);
    if (copied) {
      tail.writeBytes(payload, payloadIndex, payloadBytes);
    } else {
      buffers.add(payload.retainedSlice(payloadIndex, payloadBytes));
      resetTail();
    }
  }

  void writeTo(Channel channel) {
    checkFrameComplete();
    previousWriteBytes = queuedBytes;
    queuedBytes = 0;
    resetTail();
    while (!buffers.isEmpty()) {
      channel.write(buffers.remove(), channel.voidPromise());
    }
    channel.flush();
  }

  void discard() {
    queuedBytes = 0;
    resetTail();
    while (!buffers.isEmpty()) {
      buffers.remove().release();
    }
  }

  private ByteBuf startFrame(int frameBytes, int inlineBytes) {
    checkFrameComplete();
    if (frameBytes < 1 || frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frameBytes=%d is outside the range 1 to %d"
              .formatted(frameBytes, Limits.MAX_FRAME_BYTES));
    }
    int requiredBytes = FrameDecoder.LENGTH_BYTES + inlineBytes;
    if (tail.writableBytes() < requiredBytes) {
      long expectedBytes = Math.max(MIN_BUFFER_BYTES, Math.max(queuedBytes, previousWriteBytes));
      tail =
          allocator.directBuffer(
              Math.max(requiredBytes, (int) Math.min(expectedBytes, MAX_BUFFER_BYTES)));
      buffers.add(tail);
    }
    queuedBytes += FrameDecoder.LENGTH_BYTES + frameBytes;
    expectedWriterIndex = tail.writerIndex() + requiredBytes;
    return tail.writeInt(frameBytes);
  }

  private void resetTail() {
    tail = Unpooled.EMPTY_BUFFER;
    expectedWriterIndex = 0;
  }

  private void checkFrameComplete() {
    if (tail.writerIndex() != expectedWriterIndex) {
      throw new IllegalStateException(
          "the previous frame ends at writerIndex=%d, expected %d"
              .formatted(tail.writerIndex(), expectedWriterIndex));
    }
  }
}
