package io.chainfs.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.CorruptDataException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Encodes the records that it handles, and decodes batches of them. */
final class RecordCodec implements RecordHandler {
  /** Provides the batch that receives the next record. */
  interface Output {
    /** Returns a buffer with at least {@code byteCount} writable bytes. */
    ByteBuf reserveBytes(int byteCount);
  }

  private static final int CREATE = 1;
  private static final int STAMP = 2;
  private static final int VERSION_1_APPEND = 3;
  private static final int FILE_LENGTH = 4;
  private static final int SEAL = 5;
  private static final int FINALIZE = 6;
  private static final int DAMAGE = 7;
  private static final int DELETE = 8;
  private static final int VERSION_1_NODE = 9;
  private static final int VOLUME = 10;
  private static final int EXTENT = 13;
  private static final int NODE = 14;
  private static final int SHARD = 15;
  private static final int DEMOTE = 16;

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

  @Override
  public void demoteReplica(long instanceId, long replicaId) {
    startRecord(DEMOTE, instanceId, 8).writeLong(replicaId);
  }

  @Override
  public void addExtent(long instanceId, long lastAddress, int endOffset) {
    startRecord(EXTENT, instanceId, 12).writeLong(lastAddress).writeInt(endOffset);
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
  public void setNodeState(
      String clusterId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost) {
    byte[] text = clusterId.getBytes(UTF_8);
    ByteBuf batch =
        startRecord(NODE, witnessedLogIndex, 11 + text.length).writeLong(witnessedLogTerm);
    batch.writeBoolean(journalLost).writeShort(text.length).writeBytes(text);
  }

  @Override
  public void setVolumeSequence(long volumeId, long sequence) {
    startRecord(VOLUME, volumeId, 8).writeLong(sequence);
  }

  @Override
  public void setShardSequence(int shardIndex, long sequence) {
    startRecord(SHARD, shardIndex, 8).writeLong(sequence);
  }

  private ByteBuf startRecord(int type, long key, int bodyBytes) {
    return output.reserveBytes(1 + Long.BYTES + bodyBytes).writeByte(type).writeLong(key);
  }

  /**
   * Passes the records in {@code payload} to the handler.
   *
   * @param address the log address of index 0, or {@link ReplayHandler#NO_ADDRESS}
   * @param appendsOnly skips the state records, as parts of a version 1 journal require
   */
  static void decodeRecords(
      ByteBuf payload, long address, ReplayHandler handler, boolean appendsOnly)
      throws CorruptDataException, ChainFsException {
    try {
      while (payload.isReadable()) {
        int type = payload.readByte();
        if (type == DataRecord.APPEND_TYPE || type == DataRecord.RELOCATION_TYPE) {
          decodeDataRecord(payload, payload.readerIndex() - 1, address, handler);
          continue;
        }
        Consumer<ReplayHandler> application = decodeRecord(type, payload.readLong(), payload);
        if (type == VERSION_1_APPEND || !appendsOnly) {
          application.accept(handler);
        }
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException error) {
      throw new CorruptDataException("malformed record at index=" + payload.readerIndex(), error);
    }
  }

  /** Returns the index of each data record, or none if {@code payload} is malformed. */
  static List<Integer> locateDataRecords(ByteBuf payload) {
    List<Integer> indexes = new ArrayList<>();
    try {
      while (payload.isReadable()) {
        int index = payload.readerIndex();
        int type = payload.readByte();
        if (type == DataRecord.APPEND_TYPE || type == DataRecord.RELOCATION_TYPE) {
          indexes.add(index);
          payload
              .readerIndex(index + DataRecord.HEADER_BYTES)
              .skipBytes(payload.getInt(index + DataRecord.LENGTH_INDEX));
        } else {
          decodeRecord(type, payload.readLong(), payload);
        }
      }
      return indexes;
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ChainFsException malformed) {
      return List.of();
    }
  }

  private static void decodeDataRecord(
      ByteBuf payload, int start, long address, ReplayHandler handler) {
    long instanceId = payload.getLong(start + DataRecord.INSTANCE_ID_INDEX);
    ByteBuf data =
        payload
            .readerIndex(start + DataRecord.HEADER_BYTES)
            .readSlice(payload.getInt(start + DataRecord.LENGTH_INDEX));
    if (payload.getByte(start) == DataRecord.RELOCATION_TYPE) {
      handler.discardLoggedBytes(instanceId);
    }
    handler.appendBytes(
        instanceId,
        payload.getInt(start + DataRecord.BLOCK_OFFSET_INDEX),
        data,
        address == ReplayHandler.NO_ADDRESS ? address : address + start,
        payload.getInt(start + DataRecord.PREVIOUS_INDEX) == DataRecord.NO_PREVIOUS_RECORD);
  }

  /** Reads the body of a record that is no data record. */
  static Consumer<ReplayHandler> decodeRecord(int type, long key, ByteBuf input)
      throws ChainFsException {
    return switch (type) {
      case CREATE -> {
        ByteBuf body = input.readSlice(24);
        yield handler ->
            handler.createReplica(key, body.readLong(), body.readLong(), body.readLong());
      }
      case STAMP -> {
        long stamp = input.readLong();
        yield handler -> handler.setStamp(key, stamp);
      }
      case DEMOTE -> {
        long replicaId = input.readLong();
        yield handler -> handler.demoteReplica(key, replicaId);
      }
      case VERSION_1_APPEND -> {
        int offset = input.readInt();
        ByteBuf data = input.readSlice(input.readInt());
        yield handler -> handler.appendBytes(key, offset, data, ReplayHandler.NO_ADDRESS, false);
      }
      case FILE_LENGTH -> {
        int fileLength = input.readInt();
        int[] checksums = new int[input.readUnsignedShort()];
        input.readSlice(Integer.BYTES * checksums.length).nioBuffer().asIntBuffer().get(checksums);
        yield handler -> handler.setFileLength(key, fileLength, checksums);
      }
      case SEAL -> {
        ByteBuf body = input.readSlice(8);
        yield handler -> handler.sealReplica(key, body.readInt(), body.readInt());
      }
      case FINALIZE -> handler -> handler.finalizeReplica(key);
      case DAMAGE -> handler -> handler.markDamaged(key);
      case DELETE -> handler -> handler.deleteReplica(key);
      case EXTENT -> {
        ByteBuf body = input.readSlice(12);
        yield handler -> handler.addExtent(key, body.readLong(), body.readInt());
      }
      case SHARD -> {
        long sequence = input.readLong();
        yield handler -> handler.setShardSequence((int) key, sequence);
      }
      case NODE, VERSION_1_NODE -> {
        long term = type == NODE ? input.readLong() : 0;
        boolean journalLost = input.readBoolean();
        String clusterId = input.readSlice(input.readUnsignedShort()).toString(UTF_8);
        yield handler -> handler.setNodeState(clusterId, key, term, journalLost);
      }
      case VOLUME -> {
        long sequence = input.readLong();
        yield handler -> handler.setVolumeSequence(key, sequence);
      }
      case BatchOutline.TYPE -> {
        input.skipBytes(input.readInt());
        yield handler -> {};
      }
      // The batch's checksum is valid, so this is no damage.
      default ->
          throw new ChainFsException(
              ErrorCode.UNSUPPORTED_VERSION,
              "the journal has a record of the unknown type=%d; start the release that wrote it"
                  .formatted(type));
    };
  }
}
