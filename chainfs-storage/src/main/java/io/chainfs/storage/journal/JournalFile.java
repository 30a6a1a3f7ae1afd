package io.chainfs.storage.journal;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/** Blocking allocation and replay of the journal, which is a circular file of batches. */
public final class JournalFile {
  public static final String NAME = "journal";

  private static final int MIN_BATCH_BYTES = 2 * Disk.PAGE_BYTES;

  private final DiskFile file;
  private final CheckpointHeader checkpoint;
  private final ByteBuf buffer;
  private long position;
  private long sequence;

  private JournalFile(DiskFile file, CheckpointHeader checkpoint) {
    this.file = file;
    this.checkpoint = checkpoint;
    buffer = Unpooled.wrappedBuffer(new byte[getBatchCapacity(checkpoint.journalBytes())]);
    position = checkpoint.startPosition();
    sequence = checkpoint.sequence();
  }

  /** Returns the size of the largest batch, including its header. */
  static int getBatchCapacity(long journalBytes) {
    long capacity = Math.min(BatchHeader.MAX_BATCH_BYTES, journalBytes / 32) & -Disk.PAGE_BYTES;
    return Math.max(MIN_BATCH_BYTES, (int) capacity);
  }

  /** Replaces the file with zeros, so that later writes change no file system metadata. */
  public static void allocate(Disk disk, Directory directory, long journalBytes)
      throws IOException {
    directory.delete(NAME);
    directory.open(NAME, Directory.Mode.WRITE).close();
    ByteBuffer zeros = disk.allocateAlignedBuffer(4 * getBatchCapacity(journalBytes));
    try (DiskFile file = directory.open(NAME, Directory.Mode.SYNCHRONOUS)) {
      for (long position = 0; position < journalBytes; position += zeros.capacity()) {
        int length = (int) Math.min(zeros.capacity(), journalBytes - position);
        file.write(position, zeros.clear().limit(length));
      }
    }
    directory.sync();
  }

  /**
   * Passes the records that follow a checkpoint to the handler, ignoring a torn last batch.
   *
   * @return the sequence number of the last intact batch
   * @throws CorruptDataException if a batch is provably lost; the handler has received a prefix
   */
  public static long replay(Directory directory, CheckpointHeader checkpoint, RecordHandler handler)
      throws IOException {
    if (checkpoint.journalBytes() == 0) {
      return checkpoint.sequence();
    }
    try (DiskFile file = directory.open(NAME, Directory.Mode.READ)) {
      if (file.getSize() != checkpoint.journalBytes()) {
        throw new CorruptDataException(
            "journal has size=%d, expected %d"
                .formatted(file.getSize(), checkpoint.journalBytes()));
      }
      return new JournalFile(file, checkpoint).replayBatches(handler);
    } catch (NoSuchFileException error) {
      throw new CorruptDataException("journal file is missing", error);
    }
  }

  private long replayBatches(RecordHandler handler) throws IOException {
    while (true) {
      BatchHeader header = BatchHeader.parse(readRange(position, BatchHeader.BYTES), 0);
      if (header == null
          || header.salt() != checkpoint.salt()
          || header.position() != position
          || header.payloadBytes() > buffer.capacity()
          || !header.matchesPayload(
              readRange(position + BatchHeader.BYTES, header.payloadBytes()))) {
        break;
      }
      RecordCodec.decodeRecords(buffer, handler, position < checkpoint.snapshotPosition());
      sequence = Math.max(sequence, header.sequence());
      position += BatchHeader.getPaddedBytes(header.payloadBytes());
    }
    if (position < checkpoint.snapshotPosition() || hasLaterBatch()) {
      throw new CorruptDataException("journal is corrupt before its tail, at position=" + position);
    }
    return sequence;
  }

  /** A batch is written only after its predecessor is durable, so no batch follows a torn one. */
  private boolean hasLaterBatch() throws IOException {
    long end = position + checkpoint.journalBytes();
    for (long start = position; start < end; start += buffer.capacity()) {
      readRange(start, buffer.capacity());
      for (int index = 0; index < buffer.capacity(); index += Disk.PAGE_BYTES) {
        BatchHeader header = BatchHeader.parse(buffer, index);
        if (header != null && header.salt() == checkpoint.salt() && header.position() > position) {
          return true;
        }
      }
    }
    return false;
  }

  private ByteBuf readRange(long start, int length) throws IOException {
    long offset = start % checkpoint.journalBytes();
    int bytesBeforeWrap = (int) Math.min(length, checkpoint.journalBytes() - offset);
    file.read(offset, ByteBuffer.wrap(buffer.array(), 0, bytesBeforeWrap));
    file.read(0, ByteBuffer.wrap(buffer.array(), bytesBeforeWrap, length - bytesBeforeWrap));
    return buffer.setIndex(0, length);
  }
}
