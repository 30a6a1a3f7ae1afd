package io.chainfs.transport.netty;

import io.chainfs.protocol.Limits;
import io.chainfs.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The frames that a connection has queued since its last socket write, coalesced in few buffers.
 */
final class OutputQueue {
  private static final int MAX_BUFFER_BYTES = 32 << 10;

  private final OutputBufferPool pool;

  /** The buffers before {@code tail}. */
  private final Queue<ByteBuf> buffers = new ArrayDeque<>(2);

  private ByteBuf tail = Unpooled.EMPTY_BUFFER;
  private int expectedWriterIndex;
  private long queuedBytes;
  private long previousWriteBytes;

  OutputQueue(OutputBufferPool pool) {
    this.pool = pool;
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
    boolean copied = payloadBytes <= Connection.MAX_COPIED_PAYLOAD_BYTES;
    startFrame(frameBytes, copied ? frameBytes : headerBytes)
        .writeBytes(header, header.readerIndex(), headerBytes);
    if (copied) {
      tail.writeBytes(payload, payloadIndex, payloadBytes);
    } else {
      closeTail();
      buffers.add(payload.retainedSlice(payloadIndex, payloadBytes));
    }
  }

  /** Sends what the socket accepts, if all frames are in one buffer. The rest stays queued. */
  void sendTo(SocketHandler socket) throws IOException {
    checkFrameComplete();
    int byteCount = tail.readableBytes();
    if (byteCount != queuedBytes) {
      return;
    }
    socket.sendDirectly(tail);
    queuedBytes = tail.readableBytes();
    if (queuedBytes == 0) {
      previousWriteBytes = byteCount;
      pool.recycle(tail);
      resetTail();
    }
  }

  /** Passes up to {@code maxBytes} to the channel. The last of them completes {@code promise}. */
  void writeTo(Channel channel, long maxBytes, ChannelPromise promise) {
    checkFrameComplete();
    long remainingBytes = Math.min(maxBytes, queuedBytes);
    previousWriteBytes = remainingBytes;
    queuedBytes -= remainingBytes;
    closeTail();
    while (remainingBytes > 0) {
      ByteBuf buffer =
          buffers.element().readableBytes() <= remainingBytes
              ? buffers.remove()
              : buffers.element().readRetainedSlice((int) remainingBytes);
      remainingBytes -= buffer.readableBytes();
      channel.write(buffer, remainingBytes == 0 ? promise : channel.voidPromise());
    }
    channel.flush();
  }

  void discard() {
    queuedBytes = 0;
    closeTail();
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
      closeTail();
      long expectedBytes = Math.max(queuedBytes, previousWriteBytes * 3 / 2);
      tail = pool.acquire(Math.max(requiredBytes, (int) Math.min(expectedBytes, MAX_BUFFER_BYTES)));
    }
    queuedBytes += FrameDecoder.LENGTH_BYTES + frameBytes;
    expectedWriterIndex = tail.writerIndex() + requiredBytes;
    return tail.writeInt(frameBytes);
  }

  private void closeTail() {
    if (tail.isReadable()) {
      buffers.add(tail);
    }
    resetTail();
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
