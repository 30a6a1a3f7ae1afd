package io.chainfs.storage.log;

import io.chainfs.storage.disk.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Locates the bytes of one replica in the log. An <i>extent</i> is a bounded run of its data
 * records in one segment, linked backward from the last one. The extents cover a contiguous range
 * of the replica, and each holds one reference to its segment.
 */
public final class ExtentIndex {
  /** Bounds the records that a read visits in vain. An entry takes 12 bytes. */
  static final int MAX_RECORDS_PER_EXTENT = 64;

  private static final int MAX_EXTENT_BYTES = 256 << 10;

  private long[] lastAddresses = new long[1];
  private int[] endOffsets = new int[1];
  private int extentCount;

  // The last extent's entry is kept here, which saves two cache misses on each append.
  private long lastAddress;
  private int endOffset;
  private int remainingRecordCount;
  private int maxEndOffset;

  // The record of the last extent after which the next merged record would start.
  private int anchorOffset;
  private int anchorEndOffset;
  private int anchorRemainingCount;

  public int getExtentCount() {
    return extentCount;
  }

  public List<Integer> listSegmentNumbers() {
    return IntStream.range(0, extentCount).mapToObj(this::getSegmentNumber).toList();
  }

  int getSegmentNumber(int extentIndex) {
    return LogLayout.getSegmentNumber(getLastAddress(extentIndex));
  }

  long getLastAddress(int extentIndex) {
    return extentIndex == extentCount - 1 ? lastAddress : lastAddresses[extentIndex];
  }

  int getEndOffset(int extentIndex) {
    return extentIndex == extentCount - 1 ? endOffset : endOffsets[extentIndex];
  }

  /** Returns the end of the bytes in segments up to {@code segmentNumber}, or 0. */
  public int findEndOffset(int segmentNumber) {
    int end = 0;
    for (int index = 0; index < extentCount && getSegmentNumber(index) <= segmentNumber; index++) {
      end = getEndOffset(index);
    }
    return end;
  }

  /** Returns the number of extents that end at or before {@code blockOffset}. */
  public int countExtentsBefore(int blockOffset) {
    if (extentCount == 0 || endOffset <= blockOffset) {
      return extentCount;
    }
    int index = Arrays.binarySearch(endOffsets, 0, extentCount - 1, blockOffset);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /**
   * Returns the end of the bytes that the log can serve from now on, or 0. A read starts at the
   * last record of an extent, so that must be durable and stay the last.
   */
  public int closeDurableExtents(int durableLength) {
    int count = countExtentsBefore(durableLength);
    if (count == extentCount) {
      remainingRecordCount = 0;
    }
    return count == 0 ? 0 : getEndOffset(count - 1);
  }

  /** Returns the predecessor of a record at {@code address}, unless it must start an extent. */
  int getPreviousOffset(long address) {
    boolean continued =
        extentCount > 0
            && remainingRecordCount > 0
            && endOffset < maxEndOffset
            && LogLayout.getSegmentNumber(address) == LogLayout.getSegmentNumber(lastAddress);
    return continued ? LogLayout.getOffset(lastAddress) : DataRecord.NO_PREVIOUS_RECORD;
  }

  public void addRecord(long address, int newEndOffset, boolean startsExtent) {
    if (startsExtent || extentCount == 0) {
      if (extentCount > endOffsets.length) {
        lastAddresses = Arrays.copyOf(lastAddresses, 2 * extentCount);
        endOffsets = Arrays.copyOf(endOffsets, 2 * extentCount);
      }
      if (extentCount > 0) {
        lastAddresses[extentCount - 1] = lastAddress;
        endOffsets[extentCount - 1] = endOffset;
      }
      extentCount++;
      remainingRecordCount = MAX_RECORDS_PER_EXTENT;
      maxEndOffset = newEndOffset + MAX_EXTENT_BYTES;
    }
    lastAddress = address;
    endOffset = newEndOffset;
    remainingRecordCount--;
    if (startsExtent || endOffset - anchorEndOffset > Disk.PAGE_BYTES) {
      moveAnchor();
    }
  }

  /**
   * Returns the block offset from which a merged record of at most {@code maxBytes} would replace
   * enough records, or -1. The last record must be in the batch at {@code batchAddress}.
   */
  int findMergeStart(long batchAddress, int maxBytes) {
    int byteCount = endOffset - anchorEndOffset;
    return extentCount > 0
            && lastAddress > batchAddress
            && byteCount <= maxBytes
            && byteCount > maxBytes / 3 * 2
        ? anchorEndOffset
        : -1;
  }

  public int getEndOffset() {
    return endOffset;
  }

  /** Replaces the records after {@link #findMergeStart} with one, and returns its predecessor. */
  int addMergedRecord(long address) {
    int previousOffset = anchorOffset;
    lastAddress = address;
    remainingRecordCount = anchorRemainingCount - 1;
    moveAnchor();
    return previousOffset;
  }

  private void moveAnchor() {
    anchorOffset = LogLayout.getOffset(lastAddress);
    anchorEndOffset = endOffset;
    anchorRemainingCount = remainingRecordCount;
  }

  public void removeFirstExtents(int count) {
    extentCount -= count;
    if (extentCount > 1) {
      System.arraycopy(lastAddresses, count, lastAddresses, 0, extentCount - 1);
      System.arraycopy(endOffsets, count, endOffsets, 0, extentCount - 1);
    }
  }

  /** Returns a writer of the present extents, which any thread may run later. */
  public Consumer<RecordHandler> captureRecords(long instanceId) {
    long[] addresses = Arrays.copyOf(lastAddresses, extentCount);
    int[] offsets = Arrays.copyOf(endOffsets, extentCount);
    if (extentCount > 0) {
      addresses[extentCount - 1] = lastAddress;
      offsets[extentCount - 1] = endOffset;
    }
    return records -> {
      for (int index = 0; index < addresses.length; index++) {
        records.addExtent(instanceId, addresses[index], offsets[index]);
      }
    };
  }
}
