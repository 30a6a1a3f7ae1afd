package io.chainfs.storage.log;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The records of a batch without their replica bytes. The next batch starts with it, so damage to
 * one batch loses no state record, and replay knows whose bytes were in it. See
 * journal/bugs/journal-damage-found-late.md.
 */
final class BatchOutline {
  static final int TYPE = 17;

  // The entry of a data record starts with these flags and its length. No type has the first one.
  private static final int DATA_FLAG = 1 << 23;
  private static final int RELOCATION_FLAG = 1 << 22;

  private final long batchAddress;

  /** The index in the batch of the first record that is no outline. */
  private final int startIndex;

  private final int endIndex;
  private final ByteBuf entries;

  private BatchOutline(long batchAddress, ByteBuf body) {
    this.batchAddress = batchAddress;
    startIndex = body.readInt();
    endIndex = body.readInt();
    entries = body;
  }

  /** Appends the outline of a batch whose records are complete. */
  static void writeRecord(Batch batch, ByteBuf output) {
    ByteBuf content = batch.getContent();
    int index = batch.getOutlinesEndIndex();
    int lengthIndex = output.writeByte(TYPE).writeLong(batch.getAddress()).writerIndex();
    output.writeInt(0).writeInt(index).writeInt(content.writerIndex());
    for (int recordNumber = 0; recordNumber < batch.getDataRecordCount(); recordNumber++) {
      int dataIndex = batch.getDataRecordIndex(recordNumber);
      if (dataIndex > index) {
        output.writeBytes(content, index, dataIndex - index);
      }
      int length = content.getInt(dataIndex + DataRecord.LENGTH_INDEX);
      boolean relocation = content.getByte(dataIndex) == DataRecord.RELOCATION_TYPE;
      output
          .writeMedium(DATA_FLAG | (relocation ? RELOCATION_FLAG : 0) | length)
          .writeLong(content.getLong(dataIndex + DataRecord.INSTANCE_ID_INDEX))
          .writeInt(content.getInt(dataIndex + DataRecord.BLOCK_OFFSET_INDEX));
      index = dataIndex + DataRecord.HEADER_BYTES + length;
    }
    output.writeBytes(content, index, content.writerIndex() - index);
    output.setInt(lengthIndex, output.writerIndex() - lengthIndex - Integer.BYTES);
  }

  /**
   * Returns null unless the verified {@code payload} has the outline of that batch. The result
   * shares its memory.
   */
  static @Nullable BatchOutline findOutline(ByteBuf payload, long batchAddress) {
    ByteBuf records = payload.duplicate();
    while (records.isReadable() && records.readByte() == TYPE) {
      long address = records.readLong();
      ByteBuf body = records.readSlice(records.readInt());
      if (address == batchAddress) {
        return new BatchOutline(address, body);
      }
    }
    return null;
  }

  /** Returns the size of the batch, including its header and padding. */
  int getPaddedBytes() {
    return BatchHeader.getPaddedBytes(endIndex - BatchHeader.BYTES);
  }

  /**
   * Passes every record to the handler, and takes from {@code batch} only the data records that
   * their own checksums confirm.
   *
   * @param batch the unverified bytes of the batch, with its header at index 0
   */
  void replayRecords(ByteBuf batch, ReplayHandler handler) throws ChainFsException {
    int index = startIndex;
    while (entries.isReadable()) {
      int entryIndex = entries.readerIndex();
      if ((entries.getUnsignedMedium(entryIndex) & DATA_FLAG) == 0) {
        RecordCodec.decodeRecord(entries.readByte(), entries.readLong(), entries).accept(handler);
        index += entries.readerIndex() - entryIndex;
        continue;
      }
      int flagsAndLength = entries.readUnsignedMedium();
      int length = flagsAndLength & (RELOCATION_FLAG - 1);
      long instanceId = entries.readLong();
      int blockOffset = entries.readInt();
      ByteBuf record = batch.slice(index, DataRecord.HEADER_BYTES + length);
      if ((flagsAndLength & RELOCATION_FLAG) != 0) {
        handler.discardLoggedBytes(instanceId);
      }
      if (isIntact(record, instanceId, blockOffset, length)) {
        handler.appendBytes(
            instanceId,
            blockOffset,
            record.slice(DataRecord.HEADER_BYTES, length),
            batchAddress + index,
            record.getInt(DataRecord.PREVIOUS_INDEX) == DataRecord.NO_PREVIOUS_RECORD);
      } else {
        handler.appendLostBytes(instanceId, blockOffset + length, batchAddress + index);
      }
      index += record.capacity();
    }
  }

  private static boolean isIntact(ByteBuf record, long instanceId, int blockOffset, int length) {
    int contentIndex = DataRecord.INSTANCE_ID_INDEX;
    return record.getLong(contentIndex) == instanceId
        && record.getInt(DataRecord.BLOCK_OFFSET_INDEX) == blockOffset
        && record.getInt(DataRecord.LENGTH_INDEX) == length
        && record.getInt(DataRecord.CHECKSUM_INDEX)
            == Checksums.compute(record, contentIndex, record.capacity() - contentIndex);
  }
}
