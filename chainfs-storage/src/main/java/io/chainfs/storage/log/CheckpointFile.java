package io.chainfs.storage.log;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.FormatVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A checkpoint: a batch with the header, batches of records, and an empty batch. */
final class CheckpointFile {
  static final int FORMAT_VERSION = 2;

  /** Has the same layout. See {@link FormatVersion#RAISING_FEATURE_LEVEL}. */
  static final int RAISED_FORMAT_VERSION = 3;

  private static final int BATCH_BYTES = 16 << 10;
  private static final int HEADER_FIELD_COUNT = 6;

  /** Bounds the bytes that one sync puts into the device queue ahead of log writes. */
  private static final int SYNC_STEP_BYTES = 512 << 10;

  private final DiskFile file;
  private final ByteBuf batch = Unpooled.wrappedBuffer(new byte[BATCH_BYTES]);
  private long position;

  /** Starts to read {@code file}, which the caller closes. */
  CheckpointFile(DiskFile file) {
    this.file = file;
  }

  /** Encodes a part of the state now. The supplier adds the rest, once and on any thread. */
  static Supplier<List<ByteBuf>> encodeBatches(
      int formatVersion, CheckpointHeader header, Checkpointer.StateWriter source) {
    List<ByteBuf> batches = new ArrayList<>();
    ByteBuf first = addBatch(batches).writeInt(formatVersion);
    first.writeLong(header.storageId()).writeLong(header.salt()).writeLong(header.shardCount());
    first
        .writeLong(header.segmentBytes())
        .writeLong(header.startAddress())
        .writeLong(header.sequence());
    RecordHandler encoder =
        new RecordCodec(
            byteCount -> {
              ByteBuf last = batches.get(batches.size() - 1);
              return batches.size() == 1 || last.writableBytes() < byteCount
                  ? addBatch(batches)
                  : last;
            });
    List<Consumer<RecordHandler>> deferredWriters = source.writeState(encoder);
    return () -> {
      deferredWriters.forEach(writer -> writer.accept(encoder));
      addBatch(batches);
      return batches;
    };
  }

  private static ByteBuf addBatch(List<ByteBuf> batches) {
    ByteBuf batch = Unpooled.wrappedBuffer(new byte[BATCH_BYTES]).writerIndex(BatchHeader.BYTES);
    batches.add(batch);
    return batch;
  }

  /** Blocks until the file is replaced, atomically and durably. */
  static void writeBatches(Directory directory, String name, List<ByteBuf> batches)
      throws IOException {
    String temporaryName = name + ".new";
    directory.delete(temporaryName);
    try (DiskFile file = directory.open(temporaryName, Directory.Mode.WRITE)) {
      long position = 0;
      for (ByteBuf batch : batches) {
        BatchHeader.write(batch, 0, position, 0);
        file.write(position, batch.nioBuffer());
        position += batch.writerIndex();
        if (position % SYNC_STEP_BYTES < batch.writerIndex()) {
          file.sync();
        }
      }
      file.sync();
    }
    directory.rename(temporaryName, name);
    directory.sync();
  }

  int readFormatVersion(String name) throws IOException {
    int payloadBytes = readBatch();
    int version = payloadBytes >= Integer.BYTES ? batch.readInt() : FORMAT_VERSION;
    FormatVersion.requireSupported(version, RAISED_FORMAT_VERSION, name);
    if (batch.readableBytes() != HEADER_FIELD_COUNT * Long.BYTES) {
      throw new CorruptDataException("checkpoint header has length=" + payloadBytes);
    }
    return version;
  }

  /** Follows {@link #readFormatVersion}. */
  CheckpointHeader readHeader() {
    return new CheckpointHeader(
        batch.readLong(),
        batch.readLong(),
        (int) batch.readLong(),
        (int) batch.readLong(),
        batch.readLong(),
        batch.readLong());
  }

  /** Follows {@link #readFormatVersion}. */
  Version1Journal readVersion1Header() {
    return new Version1Journal(
        batch.readLong(),
        batch.readLong(),
        batch.readLong(),
        batch.readLong(),
        batch.readLong(),
        batch.readLong());
  }

  /**
   * @throws CorruptDataException if the file is damaged; the handler may have received a prefix
   */
  void readRecords(ReplayHandler handler) throws IOException {
    while (readBatch() > 0) {
      RecordCodec.decodeRecords(batch, ReplayHandler.NO_ADDRESS, handler, false);
    }
  }

  /** Checks the checksums of the whole file. */
  void verifyBatches() throws IOException {
    while (readBatch() > 0) {}
  }

  /** Reads the next payload into {@link #batch} and returns its length. */
  private int readBatch() throws IOException {
    try {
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
    } catch (EOFException error) {
      throw new CorruptDataException("checkpoint is truncated", error);
    }
    throw new CorruptDataException("checkpoint is corrupt at position=" + position);
  }
}
