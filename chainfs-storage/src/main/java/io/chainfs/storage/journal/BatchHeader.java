package io.chainfs.storage.journal;

import io.chainfs.protocol.Checksums;
import io.chainfs.storage.disk.Disk;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Frames a batch of records in the journal or in a checkpoint.
 *
 * @param salt is random for each process start, so that neither an older batch nor user data can
 *     pass for a current header
 * @param position is the number of bytes before this batch, and does not wrap with the journal
 */
record BatchHeader(long salt, long position, long sequence, int payloadBytes, int payloadChecksum) {
  static final int BYTES = 40;
  static final int MAX_BATCH_BYTES = 512 << 10;

  private static final int MAGIC = 0x43464231; // "CFB1"
  private static final int CHECKSUM_INDEX = BYTES - Integer.BYTES;

  /** Fills the first {@link #BYTES} of {@code batch}, whose payload ends at its writer index. */
  static void write(ByteBuf batch, long salt, long position, long sequence) {
    int payloadBytes = batch.writerIndex() - BYTES;
    batch.setInt(0, MAGIC).setLong(4, salt).setLong(12, position).setLong(20, sequence);
    batch.setInt(28, payloadBytes).setInt(32, Checksums.compute(batch, BYTES, payloadBytes));
    batch.setInt(CHECKSUM_INDEX, Checksums.compute(batch, 0, CHECKSUM_INDEX));
  }

  /** Returns null unless an intact header starts at {@code index}. */
  static @Nullable BatchHeader parse(ByteBuf buffer, int index) {
    int payloadBytes = buffer.getInt(index + 28);
    if (buffer.getInt(index) != MAGIC
        || buffer.getInt(index + CHECKSUM_INDEX) != Checksums.compute(buffer, index, CHECKSUM_INDEX)
        || payloadBytes < 0
        || payloadBytes > MAX_BATCH_BYTES - BYTES) {
      return null;
    }
    return new BatchHeader(
        buffer.getLong(index + 4),
        buffer.getLong(index + 12),
        buffer.getLong(index + 20),
        payloadBytes,
        buffer.getInt(index + 32));
  }

  /** Returns the space that a batch occupies in the journal. */
  static int getPaddedBytes(int payloadBytes) {
    return (BYTES + payloadBytes + Disk.PAGE_BYTES - 1) & -Disk.PAGE_BYTES;
  }

  boolean matchesPayload(ByteBuf payload) {
    return payloadChecksum == Checksums.compute(payload, 0, payloadBytes);
  }
}
