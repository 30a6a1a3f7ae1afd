package io.chainfs.storage.log;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads the circular journal of format version 1, for its migration. The components are those of
 * its checkpoint's header.
 *
 * @param journalBytes the size of the file, or 0 while it was being allocated
 * @param startPosition where replay starts. Before {@code snapshotPosition}, only appends apply.
 */
public record Version1Journal(
    long storageId,
    long salt,
    long journalBytes,
    long startPosition,
    long snapshotPosition,
    long sequence) {
  public static final String NAME = "journal";

  /**
   * Returns the sequence number of the last intact batch.
   *
   * @throws CorruptDataException if a batch is provably lost; the handler has received a prefix
   */
  long replayRecords(Directory directory, ReplayHandler handler) throws IOException {
    if (journalBytes == 0) {
      return sequence;
    }
    try (DiskFile file = directory.open(NAME, Directory.Mode.READ)) {
      if (file.getSize() != journalBytes) {
        throw new CorruptDataException(
            "journal has size=%d, expected %d".formatted(file.getSize(), journalBytes));
      }
      long position = startPosition;
      long lastSequence = sequence;
      while (true) {
        BatchHeader header = BatchHeader.parse(readRange(file, position, BatchHeader.BYTES), 0);
        if (header == null || header.salt() != salt || header.position() != position) {
          break;
        }
        ByteBuf payload = readRange(file, position + BatchHeader.BYTES, header.payloadBytes());
        if (!header.matchesPayload(payload)) {
          break;
        }
        RecordCodec.decodeRecords(
            payload, ReplayHandler.NO_ADDRESS, handler, position < snapshotPosition);
        lastSequence = Math.max(lastSequence, header.sequence());
        position += BatchHeader.getPaddedBytes(header.payloadBytes());
      }
      if (position < snapshotPosition
          || BatchHeader.findLaterBatch(file, 0, journalBytes, salt, position).isPresent()) {
        throw new CorruptDataException(
            "journal is corrupt before its tail, at position=" + position);
      }
      return lastSequence;
    }
  }

  private ByteBuf readRange(DiskFile file, long start, int length) throws IOException {
    byte[] bytes = new byte[length];
    long offset = start % journalBytes;
    int bytesBeforeWrap = (int) Math.min(length, journalBytes - offset);
    file.read(offset, ByteBuffer.wrap(bytes, 0, bytesBeforeWrap));
    file.read(0, ByteBuffer.wrap(bytes, bytesBeforeWrap, length - bytesBeforeWrap));
    return Unpooled.wrappedBuffer(bytes);
  }
}
