package io.chainfs.protocol;

import io.chainfs.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;

/**
 * The codec of packets, whose header has the type, flags, stamp, offset and checksum. Accessors
 * read at the frame's reader index and allocate nothing.
 *
 * <p>Layout after the type byte, with sizes in bytes:
 *
 * <pre>
 * 1     flags, whose upper four bits hold the backlog
 * 8     stamp, which identifies the stream
 * 8     offset in the block
 * 4     CRC32C of the payload, XOR a hash of flags, stamp and offset
 * rest  payload, up to 1 MiB
 * </pre>
 *
 * <p>A corrupt packet, or one beyond its credit, ends its stream. A frame that cannot be attributed
 * to a stream closes the connection.
 */
public final class ChainFrames {
  public static final int HEADER_BYTES = 22;

  /** Packet flag: the writer waits for the bytes up to the end of this packet. */
  public static final int FLUSH = 1;

  /** Packet flag: the stream ends, and its offset is the block's final length. */
  public static final int SEAL = 2;

  /** Packet flag: the stream ends, and the replica stays open. */
  public static final int ABORT = 4;

  /** Flag of an empty packet between members: the head has acked the bytes below its offset. */
  public static final int REPLICATED = 8;

  private static final int BACKLOG_SHIFT = 4;

  /** The bytes that each value of the upper four flag bits stands for. */
  private static final int[] BACKLOG_KIBIBYTES = {
    0, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1024, 1536, 2048
  };

  private static final int FLAGS_INDEX = 1;
  private static final int STAMP_INDEX = 2;
  private static final int OFFSET_INDEX = 10;
  private static final int CHECKSUM_INDEX = 18;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ChainFrames() {}

  /** Writes a packet header. The checksum of an empty payload is 0. */
  public static void writePacketHeader(
      ByteBuf output, int flags, long stamp, long offset, int payloadChecksum) {
    output.writeShort(FrameType.PACKET << 8 | flags).writeLong(stamp).writeLong(offset);
    output.writeInt(payloadChecksum ^ hashHeader(flags, stamp, offset));
  }

  /** Must pass before any accessor is called. */
  public static void checkHeaderLength(ByteBuf frame) throws ChainFsException {
    int payloadBytes = getPayloadBytes(frame);
    if (payloadBytes < 0 || payloadBytes > Limits.MAX_PACKET_PAYLOAD_BYTES) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT,
          "payloadBytes=%d is outside [0, %d]"
              .formatted(payloadBytes, Limits.MAX_PACKET_PAYLOAD_BYTES));
    }
  }

  /** Returns whether the checksum matches the header and the payload. */
  public static boolean isIntact(ByteBuf frame) {
    int payloadBytes = getPayloadBytes(frame);
    int payloadChecksum =
        payloadBytes == 0 ? 0 : Checksums.compute(frame, getPayloadIndex(frame), payloadBytes);
    return frame.getInt(frame.readerIndex() + CHECKSUM_INDEX)
        == (payloadChecksum ^ hashHeader(getFlags(frame), getStamp(frame), getOffset(frame)));
  }

  public static int getFlags(ByteBuf frame) {
    return frame.getUnsignedByte(frame.readerIndex() + FLAGS_INDEX);
  }

  /** Returns the flags with which a log reports {@code unsentBytes} after the packet. */
  public static int encodeBacklog(long unsentBytes) {
    int index = 0;
    while (index + 1 < BACKLOG_KIBIBYTES.length
        && BACKLOG_KIBIBYTES[index + 1] <= unsentBytes >> 10) {
      index++;
    }
    return index << BACKLOG_SHIFT;
  }

  /** Returns the reported backlog, rounded down. Writers before 0.6.0 always report 0. */
  public static int decodeBacklogBytes(int flags) {
    return BACKLOG_KIBIBYTES[flags >> BACKLOG_SHIFT] << 10;
  }

  public static long getStamp(ByteBuf frame) {
    return frame.getLong(frame.readerIndex() + STAMP_INDEX);
  }

  /** Returns the packet's offset in the block. */
  public static long getOffset(ByteBuf frame) {
    return frame.getLong(frame.readerIndex() + OFFSET_INDEX);
  }

  public static int getPayloadIndex(ByteBuf frame) {
    return frame.readerIndex() + HEADER_BYTES;
  }

  public static int getPayloadBytes(ByteBuf frame) {
    return frame.readableBytes() - HEADER_BYTES;
  }

  private static int hashHeader(int flags, long stamp, long offset) {
    return (int) mixHash(mixHash(mixHash(flags + 1L) ^ stamp) ^ offset);
  }

  private static long mixHash(long value) {
    long product = value * HASH_MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
