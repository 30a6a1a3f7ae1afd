package io.chainfs.storage.journal;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Blocking access to the checkpoint: a batch with the {@link CheckpointHeader}, batches of records,
 * and an empty batch.
 */
public final class CheckpointFile {
  public static final String NAME = "checkpoint";

  private static final String TEMPORARY_NAME = NAME + ".new";
  private static final int BATCH_BYTES = 16 << 10;
  private static final int HEADER_FIELD_BYTES = 6 * Long.BYTES;

  /** Bounds the bytes that one sync puts into the device queue ahead of journal writes. */
  private static final int SYNC_STEP_BYTES = 256 << 10;

  private final DiskFile file;
  private final ByteBuf batch = Unpooled.wrappedBuffer(new byte[BATCH_BYTES]);
  private long position;

  private CheckpointFile(DiskFile file) {
    this.file = file;
  }

  /** Atomically and durably replaces the checkpoint with the records that {@code source} emits. */
  public static void write(
      Directory directory, CheckpointHeader header, Consumer<RecordHandler> source)
      throws IOException {
    directory.delete(TEMPORARY_NAME);
    try (DiskFile file = directory.open(TEMPORARY_NAME, Directory.Mode.WRITE)) {
      new CheckpointFile(file).writeContent(header, source);
      file.sync();
    } catch (UncheckedIOException error) {
      throw error.getCause();
    }
    directory.rename(TEMPORARY_NAME, NAME);
    directory.sync();
  }

  /**
   * @throws CorruptDataException if the file is damaged; the handler may have received a prefix
   */
  public static CheckpointHeader read(Directory directory, RecordHandler handler)
      throws IOException {
    try (DiskFile file = directory.open(NAME, Directory.Mode.READ)) {
      return new CheckpointFile(file).readContent(handler);
    } catch (EOFException error) {
      throw new CorruptDataException("checkpoint is truncated", error);
    }
  }

  private void writeContent(CheckpointHeader header, Consumer<RecordHandler> source) {
    batch.writerIndex(BatchHeader.BYTES).writeInt(FormatVersion.CURRENT);
    batch.writeLong(header.storageId()).writeLong(header.salt()).writeLong(header.journalBytes());
    batch.writeLong(header.startPosition()).writeLong(header.snapshotPosition());
    batch.writeLong(header.sequence());
    writeBatch();
    source.accept(new RecordCodec(this::reserveBytes));
    if (batch.writerIndex() > BatchHeader.BYTES) {
      writeBatch();
    }
    writeBatch();
  }

  private ByteBuf reserveBytes(int byteCount) {
    if (batch.writableBytes() < byteCount) {
      writeBatch();
    }
    return batch;
  }

  private void writeBatch() {
    BatchHeader.write(batch, 0, position, 0);
    long end = position + batch.writerIndex();
    try {
      file.write(position, batch.nioBuffer());
      if (end / SYNC_STEP_BYTES > position / SYNC_STEP_BYTES) {
        file.sync();
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    position = end;
    batch.writerIndex(BatchHeader.BYTES);
  }

  private CheckpointHeader readContent(RecordHandler handler) throws IOException {
    if (readBatch() >= Integer.BYTES) {
      FormatVersion.requireSupported(batch.readInt(), NAME);
    }
    if (batch.readableBytes() != HEADER_FIELD_BYTES) {
      throw new CorruptDataException("checkpoint header has length=" + batch.readableBytes());
    }
    CheckpointHeader header =
        new CheckpointHeader(
            batch.readLong(),
            batch.readLong(),
            batch.readLong(),
            batch.readLong(),
            batch.readLong(),
            batch.readLong());
    while (readBatch() > 0) {
      RecordCodec.decodeRecords(batch, handler, false);
    }
    return header;
  }

  /** Reads the next payload into {@link #batch} and returns its length. */
  private int readBatch() throws IOException {
    file.read(position, ByteBuffer.wrap(batch.array(), 0, BatchHeader.BYTES));
    BatchHeader header = BatchHeader.parse(batch, 0);
    if (header != null && header.position() == position && header.payloadBytes() <= BATCH_BYTES) {
      int payloadBytes = header.payloadBytes();
      file.read(position + BatchHeader.BYTES, ByteBuffer.wrap(batch.array(), 0, payloadBytes));
      if (header.matchesPayload(batch.setIndex(0, payloadBytes))) {
        position += BatchHeader.BYTES + payloadBytes;
        return payloadBytes;
      }
    }
    throw new CorruptDataException("checkpoint is corrupt at position=" + position);
  }
}
