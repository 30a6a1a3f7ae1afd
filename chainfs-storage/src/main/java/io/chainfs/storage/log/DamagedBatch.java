package io.chainfs.storage.log;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.storage.disk.CorruptDataException;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Replays a batch whose checksum has failed, if the damage is confined to replica bytes. */
final class DamagedBatch {
  private DamagedBatch() {}

  /**
   * Returns false unless the handler has received every record.
   *
   * @param address the log address of the payload
   */
  static boolean replayRecords(
      BatchHeader header, ByteBuf payload, long address, ReplayHandler handler)
      throws CorruptDataException, ChainFsException {
    List<Integer> indexes = RecordCodec.locateDataRecords(payload.duplicate());
    if (computeOriginalChecksum(payload, indexes) != header.payloadChecksum()) {
      return false;
    }
    int start = 0;
    boolean complete = true;
    for (int index : indexes) {
      int contentIndex = index + DataRecord.INSTANCE_ID_INDEX;
      int end = getRecordEnd(payload, index);
      if (Checksums.compute(payload, contentIndex, end - contentIndex)
          != payload.getInt(index + DataRecord.CHECKSUM_INDEX)) {
        RecordCodec.decodeRecords(
            payload.slice(0, index).skipBytes(start), address, handler, false);
        boolean recognized =
            handler.markRecordDamaged(
                payload.getLong(contentIndex),
                payload.getInt(index + DataRecord.BLOCK_OFFSET_INDEX),
                payload.getInt(index + DataRecord.LENGTH_INDEX));
        complete &= recognized;
        start = recognized ? index : end;
      }
    }
    RecordCodec.decodeRecords(payload.duplicate().skipBytes(start), address, handler, false);
    return complete;
  }

  /**
   * Uses the stored checksum of each data record in place of its content. If the result is the
   * batch's checksum, all other bytes are intact, and so are the records' lengths.
   */
  private static int computeOriginalChecksum(ByteBuf payload, List<Integer> dataRecordIndexes) {
    int checksum = 0;
    int start = 0;
    for (int index : dataRecordIndexes) {
      int contentIndex = index + DataRecord.INSTANCE_ID_INDEX;
      checksum = appendRange(checksum, payload, start, contentIndex);
      start = getRecordEnd(payload, index);
      checksum =
          Checksums.concatenate(
              checksum, payload.getInt(index + DataRecord.CHECKSUM_INDEX), start - contentIndex);
    }
    return appendRange(checksum, payload, start, payload.writerIndex());
  }

  private static int appendRange(int checksum, ByteBuf payload, int start, int end) {
    return Checksums.concatenate(
        checksum, Checksums.compute(payload, start, end - start), end - start);
  }

  private static int getRecordEnd(ByteBuf payload, int index) {
    return index + DataRecord.HEADER_BYTES + payload.getInt(index + DataRecord.LENGTH_INDEX);
  }
}
