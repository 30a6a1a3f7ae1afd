package io.chainfs.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes the checkpoint and the circular journal of format version 1. */
public final class Version1Image {
  public static final long STORAGE_ID = 77;
  public static final long SEQUENCE = 500;

  private static final long SALT = 78;
  private static final int JOURNAL_BYTES = 64 << 10;

  /** The batches wrap around the end of the file. */
  private static final long START_POSITION = 3L * JOURNAL_BYTES - 3 * Disk.PAGE_BYTES;

  private final ByteBuf checkpointRecords = createBatch();
  private final List<ByteBuf> journalBatches = new ArrayList<>();
  private ByteBuf output = checkpointRecords;

  /** Adds records to the checkpoint, and after {@link #startBatch} to the journal. */
  public RecordHandler getEncoder() {
    return new RecordCodec(byteCount -> output);
  }

  public void startBatch() {
    output = createBatch();
    journalBatches.add(output);
  }

  public void appendBytes(long instanceId, int offset, ByteBuf data) {
    output
        .writeByte(3)
        .writeLong(instanceId)
        .writeInt(offset)
        .writeInt(data.readableBytes())
        .writeBytes(data);
  }

  public void setNodeState(String clusterId, long witnessedLogIndex) {
    output
        .writeByte(9)
        .writeLong(witnessedLogIndex)
        .writeBoolean(false)
        .writeShort(clusterId.length())
        .writeBytes(clusterId.getBytes(UTF_8));
  }

  public Version1Image writeFiles(Directory directory) throws IOException {
    ByteBuf header =
        createBatch().writeInt(1).writeLong(STORAGE_ID).writeLong(SALT).writeLong(JOURNAL_BYTES);
    header.writeLong(START_POSITION).writeLong(START_POSITION).writeLong(1);
    try (DiskFile file = directory.open("checkpoint", Directory.Mode.WRITE)) {
      for (ByteBuf batch : List.of(header, checkpointRecords, createBatch())) {
        BatchHeader.write(batch, 0, file.getSize(), 0);
        file.write(file.getSize(), batch.nioBuffer());
      }
      file.sync();
    }
    byte[] journal = new byte[JOURNAL_BYTES];
    long position = START_POSITION;
    for (ByteBuf batch : journalBatches) {
      BatchHeader.write(batch, SALT, position, SEQUENCE);
      for (int index = 0; index < batch.writerIndex(); index++) {
        journal[(int) ((position + index) % JOURNAL_BYTES)] = batch.getByte(index);
      }
      position += BatchHeader.getPaddedBytes(batch.writerIndex() - BatchHeader.BYTES);
    }
    try (DiskFile file = directory.open("journal", Directory.Mode.WRITE)) {
      file.write(0, ByteBuffer.wrap(journal));
      file.sync();
    }
    directory.sync();
    return this;
  }

  private static ByteBuf createBatch() {
    return Unpooled.buffer().writeZero(BatchHeader.BYTES);
  }
}
