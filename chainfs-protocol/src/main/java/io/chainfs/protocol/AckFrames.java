package io.chainfs.protocol;

import io.chainfs.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;

/**
 * The codec of acks. A frame has its type, one entry per stream, and the CRC32C of both. Accessors
 * take the buffer index of an entry and allocate nothing.
 *
 * <p>An entry is a stream's complete state, so the latest one holds. Layout, with sizes in bytes:
 *
 * <pre>
 * 8  stamp
 * 4  length that is durable on this member and downstream, or NOT_ACKED
 * 4  send limit. While a member is copying, the length that it has.
 * 8  MemberTimings
 * 1  bits 0 to 2: members that ask to be replaced; bit 3: COPYING; bits 4, 5: the middle
 *    or the tail is silent; bits 6, 7: it requests the replicated length
 * </pre>
 */
public final class AckFrames {
  public static final int ENTRY_BYTES = 25;
  public static final int MAX_ENTRY_COUNT = 1024;

  /** The acked length until every member has opened the stream. */
  public static final long NOT_ACKED = -1;

  /** Flag: a member is copying the block's prefix. */
  public static final int COPYING = 8;

  private static final int LEAVING_MEMBERS = 7;
  private static final int SILENT_MEMBER_SHIFT = 3;
  private static final int SILENT_MEMBERS = 6;
  private static final int FOLLOWED_MEMBER_SHIFT = 5;
  private static final int OVERHEAD_BYTES = 1 + Integer.BYTES;
  private static final int LENGTH_OFFSET = 8;
  private static final int LIMIT_OFFSET = 12;
  private static final int TIMINGS_OFFSET = 16;
  private static final int FLAGS_OFFSET = 24;

  private AckFrames() {}

  public static int getFrameBytes(int entryCount) {
    return OVERHEAD_BYTES + entryCount * ENTRY_BYTES;
  }

  /** Returns the index to pass to {@link #finishFrame}. */
  public static int startFrame(ByteBuf output) {
    return output.writeByte(FrameType.ACK).writerIndex() - 1;
  }

  public static void writeEntry(
      ByteBuf output, long stamp, long ackedLength, long sendLimit, int flags, long timings) {
    output
        .writeLong(stamp)
        .writeLong(ackedLength << Integer.SIZE | sendLimit)
        .writeLong(timings)
        .writeByte(flags);
  }

  public static void finishFrame(ByteBuf output, int startIndex) {
    output.writeInt(Checksums.compute(output, startIndex, output.writerIndex() - startIndex));
  }

  /** Verifies a frame and returns its number of entries. */
  public static int verifyFrame(ByteBuf frame) throws ChainFsException {
    int entryCount = (frame.readableBytes() - OVERHEAD_BYTES) / ENTRY_BYTES;
    int checkedBytes = frame.readableBytes() - Integer.BYTES;
    if (frame.readableBytes() != getFrameBytes(entryCount)
        || frame.getInt(frame.readerIndex() + checkedBytes)
            != Checksums.compute(frame, frame.readerIndex(), checkedBytes)) {
      throw new ChainFsException(
          ErrorCode.CHECKSUM_MISMATCH, "corrupt ack with frameBytes=" + frame.readableBytes());
    }
    return entryCount;
  }

  public static int getEntryIndex(ByteBuf frame, int entryNumber) {
    return frame.readerIndex() + 1 + entryNumber * ENTRY_BYTES;
  }

  public static long getStamp(ByteBuf frame, int entryIndex) {
    return frame.getLong(entryIndex);
  }

  public static long getAckedLength(ByteBuf frame, int entryIndex) {
    return frame.getInt(entryIndex + LENGTH_OFFSET);
  }

  /** Returns the block offset up to which the writer may send. */
  public static long getSendLimit(ByteBuf frame, int entryIndex) {
    return frame.getInt(entryIndex + LIMIT_OFFSET);
  }

  /** Returns a value for {@link MemberTimings}. */
  public static long getTimings(ByteBuf frame, int entryIndex) {
    return frame.getLong(entryIndex + TIMINGS_OFFSET);
  }

  public static int getFlags(ByteBuf frame, int entryIndex) {
    return frame.getUnsignedByte(entryIndex + FLAGS_OFFSET);
  }

  /** Returns a mask in which bit {@code i} is set if member {@code i} asks to be replaced. */
  public static int getLeavingMembers(int flags) {
    return flags & LEAVING_MEMBERS;
  }

  /** Returns the first member that does not answer its upstream neighbor, or -1. */
  public static int getSilentMember(int flags) {
    int mask = (flags >> SILENT_MEMBER_SHIFT) & SILENT_MEMBERS;
    return mask == 0 ? -1 : Integer.numberOfTrailingZeros(mask);
  }

  /** Returns the flag with which a member other than the head requests the replicated length. */
  public static int getFollowedMemberFlag(int memberIndex) {
    return 1 << (FOLLOWED_MEMBER_SHIFT + memberIndex);
  }

  /** Returns the flag for a member other than the head. */
  public static int getSilentMemberFlag(int memberIndex) {
    return 1 << (SILENT_MEMBER_SHIFT + memberIndex);
  }
}
