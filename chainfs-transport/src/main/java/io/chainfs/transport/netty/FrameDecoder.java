package io.chainfs.transport.netty;

import io.chainfs.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed frames. Complete frames are delivered inside the input
 * buffer. An incomplete frame gets a buffer of its own, which later reads can fill directly.
 */
final class FrameDecoder {
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final int MIN_RESERVATION_BYTES = 4096;

  /** Above a log's largest packet, so that one read can fetch several packets of a shared link. */
  private static final int MIN_DIRECT_FRAME_BYTES = 80 << 10;

  private static final int HTTP_RESPONSE_PREFIX = 0x48545450; // "HTTP"

  interface FrameConsumer {
    void accept(ByteBuf frame) throws IOException;
  }

  private final ByteBufAllocator allocator;
  private final FrameConsumer consumer;
  private int maxFrameBytes;
  private long receivedBytes;

  /** The start of the next frame, with as much of its length prefix as has arrived. */
  private @Nullable ByteBuf partialFrame;

  FrameDecoder(ByteBufAllocator allocator, int maxFirstFrameBytes, FrameConsumer consumer) {
    this.allocator = allocator;
    this.maxFrameBytes = maxFirstFrameBytes;
    this.consumer = consumer;
  }

  /** Returns a retained buffer for the next socket read, to be passed to {@link #decode}. */
  ByteBuf acquireReadBuffer(SharedReadBuffer sharedBuffer) {
    return partialFrame != null && partialFrame.capacity() >= MIN_DIRECT_FRAME_BYTES
        ? acquireReadBuffer(sharedBuffer, MIN_RESERVATION_BYTES)
        : sharedBuffer.acquire();
  }

  ByteBuf acquireReadBuffer(SharedReadBuffer sharedBuffer, int minBytes) {
    return partialFrame != null && partialFrame.isWritable(minBytes)
        ? partialFrame.retain()
        : sharedBuffer.acquire();
  }

  /** Consumes {@code input}, which the caller still releases. */
  @SuppressWarnings("ReferenceEquality")
  void decode(ByteBuf input) throws IOException {
    if (input == partialFrame) {
      decodePartialFrame(input);
      return;
    }
    while (partialFrame != null && input.isReadable()) {
      int missingBytes = getRequiredBytes(partialFrame) - partialFrame.readableBytes();
      int copiedBytes =
          Math.min(missingBytes, Math.min(input.readableBytes(), partialFrame.writableBytes()));
      decodePartialFrame(partialFrame.writeBytes(input, copiedBytes));
    }
    deliverFrames(input);
    if (input.isReadable()) {
      partialFrame = copyRemainder(input);
    }
  }

  boolean hasPartialFrame() {
    return partialFrame != null;
  }

  void release() {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  private void decodePartialFrame(ByteBuf buffer) throws IOException {
    deliverFrames(buffer);
    if (buffer.readerIndex() > 0 || !buffer.isWritable()) {
      partialFrame = buffer.isReadable() ? copyRemainder(buffer) : null;
      buffer.release();
    }
  }

  private void deliverFrames(ByteBuf buffer) throws IOException {
    int inputEnd = buffer.writerIndex();
    for (int requiredBytes = getRequiredBytes(buffer);
        requiredBytes <= buffer.readableBytes();
        requiredBytes = getRequiredBytes(buffer)) {
      int frameEnd = buffer.readerIndex() + requiredBytes;
      receivedBytes += requiredBytes;
      maxFrameBytes = Limits.MAX_FRAME_BYTES;
      consumer.accept(buffer.setIndex(buffer.readerIndex() + LENGTH_BYTES, frameEnd));
      buffer.setIndex(frameEnd, inputEnd);
    }
  }

  /** Returns the size of the next frame with its prefix, or of the prefix if that is incomplete. */
  private int getRequiredBytes(ByteBuf buffer) throws IOException {
    if (buffer.readableBytes() < LENGTH_BYTES) {
      return LENGTH_BYTES;
    }
    int frameBytes = buffer.getInt(buffer.readerIndex());
    if (frameBytes < 1 || frameBytes > maxFrameBytes) {
      throw new IOException(
          frameBytes == HTTP_RESPONSE_PREFIX
              ? "the port serves HTTP (http.address); use the server's listen.address"
              : "frameBytes=%d is outside the range 1 to %d; the peer may use another protocol or TLS setting"
                  .formatted(frameBytes, maxFrameBytes));
    }
    return LENGTH_BYTES + frameBytes;
  }

  /**
   * A peer cannot reserve more than twice the bytes that it has sent. The buffer also has room for
   * the next length prefix, so that consecutive large frames are never copied.
   */
  private ByteBuf copyRemainder(ByteBuf source) throws IOException {
    long allowedBytes =
        Math.max(MIN_RESERVATION_BYTES, 2 * (receivedBytes + source.readableBytes()));
    int capacity = (int) Math.min(allowedBytes, getRequiredBytes(source) + LENGTH_BYTES);
    return allocator.directBuffer(capacity, capacity).writeBytes(source);
  }
}
