package io.chainfs.protocol;

import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** CRC32C over buffers. No method changes a buffer's indexes. */
public final class Checksums {
  /** Stored and read data has one checksum per chunk of this size. */
  public static final int CHUNK_BYTES = 4096;

  private Checksums() {}

  public static int compute(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    update(checksum, buffer, index, length);
    return (int) checksum.getValue();
  }

  /** Two threads must not pass the same {@code buffer} object at the same time. */
  public static void update(Checksum checksum, ByteBuf buffer, int index, int length) {
    if (buffer.nioBufferCount() == 1) {
      checksum.update(buffer.internalNioBuffer(index, length));
      return;
    }
    for (ByteBuffer component : buffer.nioBuffers(index, length)) {
      checksum.update(component);
    }
  }

  /** Returns the checksum of the concatenation of two byte sequences, given their checksums. */
  public static int concatenate(int firstChecksum, int secondChecksum, long secondLength) {
    return CrcPolynomial.CRC32C.concatenate(firstChecksum, secondChecksum, secondLength);
  }

  /** Verifies a read and returns the requested range as an unretained slice of attachment. */
  public static ByteBuf verifyRead(
      ReadReplicaRequest request, ReadReplicaResponse response, ByteBuf attachment)
      throws ChainFsException {
    int length = attachment.readableBytes();
    long skippedBytes = request.getOffset() - response.getOffset();
    if (skippedBytes < 0
        || skippedBytes > length - request.getLength()
        || response.getChecksumsCount() != (length + CHUNK_BYTES - 1) / CHUNK_BYTES) {
      throw new ChainFsException(
          ErrorCode.CHECKSUM_MISMATCH,
          "response with offset=%d length=%d does not cover offset=%d length=%d of replicaId=%d"
              .formatted(
                  response.getOffset(),
                  length,
                  request.getOffset(),
                  request.getLength(),
                  request.getReplicaId()));
    }
    int start = attachment.readerIndex();
    for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
      int actual = compute(attachment, start + offset, Math.min(CHUNK_BYTES, length - offset));
      if (actual != response.getChecksums(offset / CHUNK_BYTES)) {
        throw new ChainFsException(
            ErrorCode.CHECKSUM_MISMATCH,
            "checksum mismatch at offset=%d of blockId=%d replicaId=%d"
                .formatted(
                    response.getOffset() + offset, request.getBlockId(), request.getReplicaId()));
      }
    }
    return attachment.slice(start + (int) skippedBytes, request.getLength());
  }
}
