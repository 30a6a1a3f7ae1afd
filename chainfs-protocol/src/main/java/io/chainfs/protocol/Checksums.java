package io.chainfs.protocol;

import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** CRC32C over buffers. No method changes a buffer's indexes. */
public final class Checksums {
  /** Stored and read data has one checksum per chunk of this size. */
  public static final int CHUNK_BYTES = 4096;

  /** The CRC32C polynomial. Here the highest bit of an int is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  /** Element n is the factor by which 2^n appended bytes multiply a checksum. */
  private static final int[] SHIFT_FACTORS =
      IntStream.iterate(
              Integer.MIN_VALUE >>> Byte.SIZE, factor -> multiplyPolynomials(factor, factor))
          .limit(Long.SIZE)
          .toArray();

  private Checksums() {}

  public static int compute(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    update(checksum, buffer, index, length);
    return (int) checksum.getValue();
  }

  /** Two threads must not pass the same {@code buffer} object at the same time. */
  public static void update(CRC32C checksum, ByteBuf buffer, int index, int length) {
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
    int shifted = firstChecksum;
    for (long bits = secondLength; bits != 0; bits &= bits - 1) {
      shifted = multiplyPolynomials(shifted, SHIFT_FACTORS[Long.numberOfTrailingZeros(bits)]);
    }
    return shifted ^ secondChecksum;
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

  /** Multiplies modulo {@link #POLYNOMIAL}. */
  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
      product ^= term & (coefficients >> 31);
      term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
    }
    return product;
  }
}
