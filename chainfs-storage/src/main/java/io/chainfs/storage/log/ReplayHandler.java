package io.chainfs.storage.log;

import io.netty.buffer.ByteBuf;
import java.util.Set;

/** Receives the records of a checkpoint and its log, including those with replica bytes. */
public interface ReplayHandler extends RecordHandler {
  /** The bytes are not known to be durable in a segment, so the handler must log them again. */
  long NO_ADDRESS = -1;

  /** {@code data} is valid only during the call. */
  void appendBytes(
      long instanceId, int blockOffset, ByteBuf data, long address, boolean startsExtent);

  /**
   * The next record is a data record whose checksum has failed, and only its length is certain.
   * Returns false if the arguments do not fit a replica, in which case the record is skipped.
   */
  boolean markRecordDamaged(long instanceId, int blockOffset, int length);

  /** The data record at {@code address}, which ended at {@code endOffset}, is unreadable. */
  void appendLostBytes(long instanceId, int endOffset, long address);

  /** A relocation follows, which repeats all bytes that the replica's file lacks. */
  void discardLoggedBytes(long instanceId);

  /** Returns the numbers of the segments that the extents so far reference. */
  Set<Integer> listReferencedSegments();
}
