package io.chainfs.storage.log;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a record with replica bytes. It has its own checksum, so it can be read without its
 * batch, and the offset of its predecessor in the extent, so the index needs no entry for it.
 */
final class DataRecord {
  static final int APPEND_TYPE = 11;

  /** Replaces all earlier data records of its replica. */
  static final int RELOCATION_TYPE = 12;

  static final int CHECKSUM_INDEX = 1;
  static final int INSTANCE_ID_INDEX = 5;
  static final int BLOCK_OFFSET_INDEX = 13;
  static final int LENGTH_INDEX = 17;
  static final int PREVIOUS_INDEX = 21;
  static final int HEADER_BYTES = 25;
  static final int NO_PREVIOUS_RECORD = -1;

  private DataRecord() {}

  /** Leaves the checksum to {@link #computeChecksum}, which runs off the event loop. */
  static void writeHeader(
      ByteBuf batch, int type, long instanceId, int blockOffset, int length, int previousOffset) {
    batch.writeByte(type).writeInt(0).writeLong(instanceId);
    batch.writeInt(blockOffset).writeInt(length).writeInt(previousOffset);
  }

  /** Returns the checksum of the record at {@code index}, and clears {@code buffer}. */
  static int computeChecksum(CRC32C checksum, ByteBuffer buffer, int index) {
    int end = index + HEADER_BYTES + buffer.clear().getInt(index + LENGTH_INDEX);
    checksum.reset();
    checksum.update(buffer.limit(end).position(index + INSTANCE_ID_INDEX));
    buffer.clear();
    return (int) checksum.getValue();
  }
}
