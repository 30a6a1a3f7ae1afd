package io.chainfs.storage.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Encodes the records that it handles, and decodes batches of them. */
final class RecordCodec implements RecordHandler {
  /** Provides the batch that receives the next record. */
  interface Output {
    /** Returns a buffer with at least {@code byteCount} writable bytes. */
    ByteBuf reserveBytes(int byteCount);
  }

  private static final int CREATE = 1;
  private static final int STAMP = 2;
  private static final int APPEND = 3;
  private static final int FILE_LENGTH = 4;
  private static final int SEAL = 5;
  private static final int FINALIZE = 6;
  private static final int DAMAGE = 7;
  private static final int DELETE = 8;
  private static final int NODE = 9;
  private static final int VOLUME = 10;

  private final Output output;

  RecordCodec(Output output) {
    this.output = output;
  }

  @Override
  public void createReplica(long instanceId, long replicaId, long blockId, long stamp) {
    startRecord(CREATE, instanceId, 24).writeLong(replicaId).writeLong(blockId).writeLong(stamp);
  }

  @Override
  public void setStamp(long instanceId, long stamp) {
    startRecord(STAMP, instanceId, 8).writeLong(stamp);
  }

  /** Writes several records if the bytes do not fit into one batch. */
  @Override
  public void appendBytes(long instanceId, int offset, ByteBuf data, int index, int length) {
    int writtenBytes = 0;
    while (writtenBytes < length) {
      ByteBuf batch = startRecord(APPEND, instanceId, 8 + 1);
      int byteCount = Math.min(length - writtenBytes, batch.writableBytes() - 8);
      batch.writeInt(offset + writtenBytes).writeInt(byteCount);
      batch.writeBytes(data, index + writtenBytes, byteCount);
      writtenBytes += byteCount;
    }
  }

  @Override
  public void setFileLength(long instanceId, int fileLength, int[] checksums) {
    ByteBuf batch = startRecord(FILE_LENGTH, instanceId, 6 + Integer.BYTES * checksums.length);
    batch.writeInt(fileLength).writeShort(checksums.length);
    for (int checksum : checksums) {
      batch.writeInt(checksum);
    }
  }

  @Override
  public void sealReplica(long instanceId, int length, int storedLength) {
    startRecord(SEAL, instanceId, 8).writeInt(length).writeInt(storedLength);
  }

  @Override
  public void finalizeReplica(long instanceId) {
    startRecord(FINALIZE, instanceId, 0);
  }

  @Override
  public void markDamaged(long instanceId) {
    startRecord(DAMAGE, instanceId, 0);
  }

  @Override
  public void deleteReplica(long instanceId) {
    startRecord(DELETE, instanceId, 0);
  }

  @Override
  public void setNodeState(String clusterId, long witnessedLogIndex, boolean journalLost) {
    byte[] text = clusterId.getBytes(UTF_8);
    ByteBuf batch = startRecord(NODE, witnessedLogIndex, 3 + text.length);
    batch.writeBoolean(journalLost).writeShort(text.length).writeBytes(text);
  }

  @Override
  public void setVolumeSequence(long volumeId, long sequence) {
    startRecord(VOLUME, volumeId, 8).writeLong(sequence);
  }

  private ByteBuf startRecord(int type, long key, int bodyBytes) {
    return output.reserveBytes(1 + Long.BYTES + bodyBytes).writeByte(type).writeLong(key);
  }

  /** Passes the records in {@code payload} to the handler, or only the appends among them. */
  static void decodeRecords(ByteBuf payload, RecordHandler handler, boolean appendsOnly)
      throws CorruptDataException {
    try {
      while (payload.isReadable()) {
        int type = payload.readByte();
        Runnable application = decodeRecord(type, payload.readLong(), payload, handler);
        if (type == APPEND || !appendsOnly) {
          application.run();
        }
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException error) {
      throw new CorruptDataException("malformed record at index=" + payload.readerIndex(), error);
    }
  }

  private static Runnable decodeRecord(int type, long key, ByteBuf input, RecordHandler handler)
      throws CorruptDataException {
    return switch (type) {
      case CREATE -> {
        ByteBuf body = input.readSlice(24);
        yield () -> handler.createReplica(key, body.readLong(), body.readLong(), body.readLong());
      }
      case STAMP -> {
        long stamp = input.readLong();
        yield () -> handler.setStamp(key, stamp);
      }
      case APPEND -> {
        int offset = input.readInt();
        ByteBuf data = input.readSlice(input.readInt());
        yield () -> handler.appendBytes(key, offset, data, 0, data.readableBytes());
      }
      case FILE_LENGTH -> {
        int fileLength = input.readInt();
        int[] checksums = new int[input.readUnsignedShort()];
        input.readSlice(Integer.BYTES * checksums.length).nioBuffer().asIntBuffer().get(checksums);
        yield () -> handler.setFileLength(key, fileLength, checksums);
      }
      case SEAL -> {
        ByteBuf body = input.readSlice(8);
        yield () -> handler.sealReplica(key, body.readInt(), body.readInt());
      }
      case FINALIZE -> () -> handler.finalizeReplica(key);
      case DAMAGE -> () -> handler.markDamaged(key);
      case DELETE -> () -> handler.deleteReplica(key);
      case NODE -> {
        boolean journalLost = input.readBoolean();
        String clusterId = input.readSlice(input.readUnsignedShort()).toString(UTF_8);
        yield () -> handler.setNodeState(clusterId, key, journalLost);
      }
      case VOLUME -> {
        long sequence = input.readLong();
        yield () -> handler.setVolumeSequence(key, sequence);
      }
      default -> throw new CorruptDataException("unknown record type=" + type);
    };
  }
}
