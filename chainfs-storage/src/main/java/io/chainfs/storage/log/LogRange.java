package io.chainfs.storage.log;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Bytes of one replica in the log. Their segments are not recycled until {@link #release}, so an
 * I/O thread can read them while the replica changes.
 */
public final class LogRange {
  private static final int PREFETCH_READ_BYTES = 512 << 10;

  /** Transferring this many bytes takes as long as one random read on a fast device. */
  private static final int MIN_SEQUENTIAL_DISTANCE_BYTES = 32 << 10;

  /** Converts the duration of a slower read into such a distance, at a hard disk's rate. */
  private static final int SEQUENTIAL_NANOS_PER_BYTE = 4;

  private static final int MIN_PREFETCH_RECORD_COUNT = 8;

  private final LongSupplier clock;
  private final Directory directory;
  private final LogLayout layout;
  private final SegmentPool segments;
  private final long instanceId;
  private final int start;
  private final int end;
  private final long[] lastAddresses;
  private final int[] endOffsets;
  private final BitSet prefetchedExtents = new BitSet();
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer record = ByteBuffer.allocate(Disk.PAGE_BYTES);
  private int readCount;

  LogRange(
      LongSupplier clock,
      Directory directory,
      LogLayout layout,
      SegmentPool segments,
      long instanceId,
      ExtentIndex extents,
      int start,
      int end) {
    this.clock = clock;
    this.directory = directory;
    this.layout = layout;
    this.segments = segments;
    this.instanceId = instanceId;
    this.start = start;
    this.end = end;
    int firstIndex = extents.countExtentsBefore(start);
    int lastIndex =
        Objects.checkIndex(extents.countExtentsBefore(end - 1), extents.getExtentCount());
    lastAddresses = new long[lastIndex - firstIndex + 1];
    endOffsets = new int[lastAddresses.length];
    for (int index = 0; index < lastAddresses.length; index++) {
      lastAddresses[index] = extents.getLastAddress(firstIndex + index);
      endOffsets[index] = extents.getEndOffset(firstIndex + index);
      int segmentNumber = LogLayout.getSegmentNumber(lastAddresses[index]);
      segments.retainSegment(segmentNumber);
      prefetchedExtents.set(index, segments.recordExtentRead(segmentNumber));
    }
  }

  public int getStart() {
    return start;
  }

  public int getExtentCount() {
    return lastAddresses.length;
  }

  public int getLength() {
    return end - start;
  }

  /**
   * Blocks until {@code destination} has the verified bytes at index 0.
   *
   * @throws CorruptDataException if a record is damaged or is not the one that the index expects
   */
  public void readBytes(ByteBuffer destination, Directory.Mode mode) throws IOException {
    int remainingEnd = endOffsets[endOffsets.length - 1];
    for (int index = lastAddresses.length - 1; index >= 0; index--) {
      String name = layout.getSegmentName(LogLayout.getSegmentNumber(lastAddresses[index]));
      try (DiskFile file = directory.open(name, mode)) {
        if (mode == Directory.Mode.READ && prefetchedExtents.get(index)) {
          prefetchBytes(file, 0, file.getSize());
        }
        int offset = LogLayout.getOffset(lastAddresses[index]);
        int prefetchedOffset = mode == Directory.Mode.READ ? offset : 0;
        while (offset != DataRecord.NO_PREVIOUS_RECORD && remainingEnd > start) {
          long startNanos = clock.getAsLong();
          if (!readRecord(file, offset, remainingEnd)) {
            throw new CorruptDataException(
                "invalid record at offset=%d of %s".formatted(offset, name));
          }
          long maxDistance =
              Math.max(
                  MIN_SEQUENTIAL_DISTANCE_BYTES,
                  (clock.getAsLong() - startNanos) / SEQUENTIAL_NANOS_PER_BYTE);
          remainingEnd = copyPayload(destination, remainingEnd);
          int previousOffset = record.getInt(DataRecord.PREVIOUS_INDEX);
          if (previousOffset >= Math.max(0, offset - maxDistance)
              && previousOffset < Math.min(offset, prefetchedOffset)) {
            prefetchedOffset =
                prefetchPredecessors(file, offset, offset - previousOffset, remainingEnd - start);
          }
          offset = previousOffset;
        }
      }
    }
    if (remainingEnd > start) {
      throw new CorruptDataException("the log has no record before blockOffset=" + remainingEnd);
    }
  }

  /**
   * Like {@link #readBytes}, but continues after damage. Returns the indexes in {@code destination}
   * that no intact record has filled.
   */
  public BitSet readIntactBytes(ByteBuffer destination) throws IOException {
    BitSet lostIndexes = new BitSet();
    lostIndexes.set(0, getLength());
    for (int index = 0; index < lastAddresses.length; index++) {
      String name = layout.getSegmentName(LogLayout.getSegmentNumber(lastAddresses[index]));
      try (DiskFile file = directory.open(name, Directory.Mode.READ)) {
        int offset = LogLayout.getOffset(lastAddresses[index]);
        int recordEnd = endOffsets[index];
        while (offset >= 0 && recordEnd > start && readUnverifiedRecord(file, offset, recordEnd)) {
          int recordStart = record.getInt(DataRecord.BLOCK_OFFSET_INDEX);
          if (recordStart < end && hasValidChecksum()) {
            copyPayload(destination, recordEnd);
            lostIndexes.clear(
                Math.max(start, recordStart) - start, Math.min(end, recordEnd) - start);
          }
          recordEnd = recordStart;
          offset = record.getInt(DataRecord.PREVIOUS_INDEX);
        }
      } catch (EOFException beyondSegment) {
        // A damaged header has ended this extent, whose remaining bytes count as lost.
      }
    }
    return lostIndexes;
  }

  /** Runs on the event loop. */
  public void release() {
    segments.recordReads(readCount);
    for (long address : lastAddresses) {
      segments.releaseSegment(LogLayout.getSegmentNumber(address));
    }
  }

  private boolean readRecord(DiskFile file, int offset, int expectedEnd) throws IOException {
    if (!readUnverifiedRecord(file, offset, expectedEnd)) {
      return false;
    }
    if (hasValidChecksum()) {
      return true;
    }
    // A damaged record after the range only leads to its predecessor, which is verified in turn.
    int previousOffset = record.getInt(DataRecord.PREVIOUS_INDEX);
    return record.getInt(DataRecord.BLOCK_OFFSET_INDEX) >= end
        && previousOffset >= DataRecord.NO_PREVIOUS_RECORD
        && previousOffset < offset;
  }

  private boolean hasValidChecksum() {
    return record.getInt(DataRecord.CHECKSUM_INDEX)
        == DataRecord.computeChecksum(checksum, record, 0);
  }

  /** Returns false unless the header is that of the expected record. */
  private boolean readUnverifiedRecord(DiskFile file, int offset, int expectedEnd)
      throws IOException {
    int pageBytes = Disk.PAGE_BYTES - offset % Disk.PAGE_BYTES;
    int readBytes = Math.max(DataRecord.HEADER_BYTES, pageBytes);
    file.read(offset, record.clear().limit(readBytes));
    readCount++;
    int length = record.getInt(DataRecord.LENGTH_INDEX);
    if (record.getLong(DataRecord.INSTANCE_ID_INDEX) != instanceId
        || length <= 0
        || length > BatchHeader.MAX_BATCH_BYTES
        || record.getInt(DataRecord.BLOCK_OFFSET_INDEX) != expectedEnd - length) {
      return false;
    }
    int recordBytes = DataRecord.HEADER_BYTES + length;
    if (recordBytes > readBytes) {
      if (recordBytes > record.capacity()) {
        record = ByteBuffer.allocate(recordBytes).put(record.flip());
      }
      file.read((long) offset + readBytes, record.limit(recordBytes));
      readCount++;
    }
    return true;
  }

  /** Returns the block offset of the record. */
  private int copyPayload(ByteBuffer destination, int recordEnd) {
    int recordStart = record.getInt(DataRecord.BLOCK_OFFSET_INDEX);
    int from = Math.max(start, recordStart);
    int to = Math.min(end, recordEnd);
    if (from < to) {
      destination.put(
          from - start, record, DataRecord.HEADER_BYTES + from - recordStart, to - from);
    }
    return recordStart;
  }

  /**
   * Records link backward, which defeats the kernel's read-ahead. This loads the part of the
   * segment that holds the predecessors of the current record, if they have about its size and
   * distance. Returns the start of that part, or {@code offset} if few records remain.
   */
  private int prefetchPredecessors(DiskFile file, int offset, int distance, int remainingBytes)
      throws IOException {
    int recordCount =
        Math.min(
            ExtentIndex.MAX_RECORDS_PER_EXTENT,
            remainingBytes / record.getInt(DataRecord.LENGTH_INDEX));
    if (recordCount < MIN_PREFETCH_RECORD_COUNT) {
      return offset;
    }
    int startOffset = Math.max(0, offset - recordCount * distance);
    prefetchBytes(file, startOffset, offset);
    return startOffset;
  }

  /** Fills the page cache sequentially, which also serves the other replicas in the segment. */
  private static void prefetchBytes(DiskFile file, long startOffset, long endOffset)
      throws IOException {
    if (file.isCached(startOffset, endOffset - startOffset)) {
      return;
    }
    ByteBuffer discarded =
        ByteBuffer.allocate((int) Math.min(endOffset - startOffset, PREFETCH_READ_BYTES));
    for (long position = startOffset; position < endOffset; position += discarded.capacity()) {
      file.read(
          position,
          discarded.clear().limit((int) Math.min(discarded.capacity(), endOffset - position)));
    }
  }
}
