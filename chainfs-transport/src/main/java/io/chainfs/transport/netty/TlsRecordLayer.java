package io.chainfs.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and decrypts application data with the engine of the {@link SslHandler} that follows it,
 * in the loop's reused buffers. That handler would allocate four buffers for each round trip. It
 * still performs the handshake, large writes and the closure.
 */
final class TlsRecordLayer extends ChannelInboundHandlerAdapter {
  /** Supplies the buffers for decrypted bytes. */
  interface PlaintextReceiver {
    /** Returns a retained buffer with at least {@code minBytes} writable. */
    ByteBuf acquireBuffer(int minBytes);

    void receiveBytes(ByteBuf buffer) throws IOException;
  }

  private static final int HEADER_BYTES = 5;
  private static final int LENGTH_INDEX = 3;
  private static final int MIN_CONTENT_TYPE = 20;
  private static final int MAX_CONTENT_TYPE = 23;
  private static final int MAX_PLAINTEXT_BYTES = 16 << 10;
  private static final int MAX_RECORD_BYTES = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 256;
  private static final int RECORD_ALLOWANCE_BYTES = 128;

  private final SslHandler handler;
  private final SSLEngine engine;
  private final PlaintextReceiver receiver;
  private @Nullable ByteBuf partialRecord;
  private boolean established;

  TlsRecordLayer(SslHandler handler, PlaintextReceiver receiver) {
    this.handler = handler;
    this.receiver = receiver;
    engine = handler.engine();
  }

  /**
   * Consumes some of {@code plaintext}, possibly none, and returns its records in a pool buffer.
   */
  ByteBuf encryptBytes(ByteBuf plaintext, OutputBufferPool pool) throws SSLException {
    int byteCount = plaintext.readableBytes();
    ByteBuf records =
        pool.acquire(byteCount + (byteCount / MAX_PLAINTEXT_BYTES + 1) * RECORD_ALLOWANCE_BYTES);
    try {
      SSLEngineResult result =
          engine.wrap(
              plaintext.internalNioBuffer(plaintext.readerIndex(), byteCount),
              records.internalNioBuffer(0, records.capacity()));
      plaintext.skipBytes(result.bytesConsumed());
      return records.writerIndex(result.bytesProduced());
    } catch (SSLException e) {
      records.release();
      throw e;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable()) {
        if (partialRecord == null && input.isReadable(getRequiredBytes(input))) {
          handleRecord(context, input);
        } else {
          extendPartialRecord(context, input);
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releasePartialRecord();
  }

  private void extendPartialRecord(ChannelHandlerContext context, ByteBuf input)
      throws IOException {
    if (partialRecord == null) {
      partialRecord = context.alloc().directBuffer(MAX_RECORD_BYTES);
    }
    int missingBytes = getRequiredBytes(partialRecord) - partialRecord.readableBytes();
    partialRecord.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    if (partialRecord.isReadable(getRequiredBytes(partialRecord))) {
      handleRecord(context, partialRecord);
      releasePartialRecord();
    }
  }

  /** The handler gets whole records, so it holds no input when the handshake ends. */
  private void handleRecord(ChannelHandlerContext context, ByteBuf source) throws IOException {
    int recordBytes = getRequiredBytes(source);
    if (!established) {
      context.fireChannelRead(source.readBytes(recordBytes));
      established = handler.handshakeFuture().isSuccess();
      return;
    }
    ByteBuffer record = source.internalNioBuffer(source.readerIndex(), recordBytes);
    source.skipBytes(recordBytes);
    ByteBuf plaintext = receiver.acquireBuffer(recordBytes);
    try {
      SSLEngineResult result =
          engine.unwrap(
              record,
              plaintext.internalNioBuffer(plaintext.writerIndex(), plaintext.writableBytes()));
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        context.channel().close();
      } else if (result.bytesConsumed() != recordBytes) {
        throw new SSLException("cannot decrypt recordBytes=%d: %s".formatted(recordBytes, result));
      } else {
        receiver.receiveBytes(
            plaintext.writerIndex(plaintext.writerIndex() + result.bytesProduced()));
      }
    } finally {
      plaintext.release();
    }
  }

  /** Returns the size of the next record, or of its header if that is incomplete. */
  private static int getRequiredBytes(ByteBuf buffer) throws SSLException {
    if (!buffer.isReadable(HEADER_BYTES)) {
      return HEADER_BYTES;
    }
    int contentType = buffer.getUnsignedByte(buffer.readerIndex());
    int recordBytes = HEADER_BYTES + buffer.getUnsignedShort(buffer.readerIndex() + LENGTH_INDEX);
    if (contentType < MIN_CONTENT_TYPE
        || contentType > MAX_CONTENT_TYPE
        || recordBytes > MAX_RECORD_BYTES) {
      throw new SSLException(
          "the peer sent no TLS record: contentType=%d recordBytes=%d"
              .formatted(contentType, recordBytes));
    }
    return recordBytes;
  }

  private void releasePartialRecord() {
    if (partialRecord != null) {
      partialRecord.release();
      partialRecord = null;
    }
  }
}
