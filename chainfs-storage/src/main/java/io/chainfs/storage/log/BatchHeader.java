package io.chainfs.storage.log;

import io.chainfs.protocol.Checksums;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Frames a batch of records in the log or in a checkpoint.
 *
 * @param salt is random for each process start, so that neither an older batch nor user data can
 *     pass for a current header
 * @param position is the log address of this batch, or its offset in a checkpoint
 */
record BatchHeader(long salt, long position, long sequence, int payloadBytes, int payloadChecksum) {
  static final int BYTES = 40;
  static final int MAX_BATCH_BYTES = 4 << 20;

  /** Releases up to 0.5.0 take a larger batch for a torn write. */
  static final int MAX_SMALL_BATCH_BYTES = 512 << 10;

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

  /** Returns the space that a batch occupies in the log. */
  static int getPaddedBytes(int payloadBytes) {
    return (BYTES + payloadBytes + Disk.PAGE_BYTES - 1) & -Disk.PAGE_BYTES;
  }

  /** Returns the position of the first batch after {@code position} in a range. Blocks. */
  static OptionalLong findLaterBatch(DiskFile file, long start, long end, long salt, long position)
      throws IOException {
    long limit = Math.min(end, file.getSize() & -Disk.PAGE_BYTES);
    ByteBuf pages = Unpooled.wrappedBuffer(new byte[(int) Math.min(MAX_SMALL_BATCH_BYTES, end)]);
    for (long offset = start; offset < limit; offset += pages.capacity()) {
      int length = (int) Math.min(pages.capacity(), limit - offset);
      file.read(offset, pages.nioBuffer(0, length));
      for (int index = 0; index < length; index += Disk.PAGE_BYTES) {
        BatchHeader header = parse(pages, index);
        if (header != null && header.salt == salt && header.position > position) {
          return OptionalLong.of(header.position);
        }
      }
    }
    return OptionalLong.empty();
  }

  boolean matchesPayload(ByteBuf payload) {
    return payloadChecksum == Checksums.compute(payload, 0, payloadBytes);
  }
}
