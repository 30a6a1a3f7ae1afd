package io.chainfs.storage.log;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** The records of one log write, and the callers that wait for it. Instances are reused. */
final class Batch {
  private final ByteBuffer memory;
  private final ByteBuf content;
  private final CRC32C checksum = new CRC32C();
  private final List<SegmentedLog.Observer> observers = new ArrayList<>();
  private final List<CompletableFuture<Void>> futures = new ArrayList<>();
  private int[] observerValues = new int[16];
  private int[] dataRecordIndexes = new int[16];
  private int dataRecordCount;
  private int capacity;
  private int outlinesEndIndex;
  private int paddedBytes;
  private long address;
  private long sequence;

  Batch(ByteBuffer memory) {
    this.memory = memory;
    content = Unpooled.wrappedBuffer(memory);
  }

  void open(long newAddress, int maxBytes) {
    address = newAddress;
    capacity = Math.min(maxBytes, memory.capacity());
    content.writerIndex(BatchHeader.BYTES);
    outlinesEndIndex = BatchHeader.BYTES;
  }

  /** Consumes {@code outlines}, which precede all other records. */
  void addOutlines(ByteBuf outlines) {
    outlinesEndIndex = content.writeBytes(outlines).writerIndex();
  }

  int getOutlinesEndIndex() {
    return outlinesEndIndex;
  }

  int getMemoryBytes() {
    return memory.capacity();
  }

  ByteBuf getContent() {
    return content;
  }

  int getWritableBytes() {
    return capacity - content.writerIndex();
  }

  long getAddress() {
    return address;
  }

  /** Returns the address of the data record that the caller writes next. */
  long startDataRecord() {
    if (dataRecordCount == dataRecordIndexes.length) {
      dataRecordIndexes = Arrays.copyOf(dataRecordIndexes, 2 * dataRecordCount);
    }
    dataRecordIndexes[dataRecordCount++] = content.writerIndex();
    return address + content.writerIndex();
  }

  int getDataRecordCount() {
    return dataRecordCount;
  }

  int getDataRecordIndex(int recordNumber) {
    return dataRecordIndexes[recordNumber];
  }

  void addObserver(SegmentedLog.Observer observer, int value) {
    if (observers.size() == observerValues.length) {
      observerValues = Arrays.copyOf(observerValues, 2 * observerValues.length);
    }
    observerValues[observers.size()] = value;
    observers.add(observer);
  }

  /** Returns the bytes that could be added to a batch of one page without prolonging its write. */
  int getFirstPageFreeBytes() {
    return Disk.PAGE_BYTES - content.writerIndex();
  }

  /** Lets the observers use the padding, for as long as half of the page is free. */
  void fillPadding() {
    for (int index = 0;
        index < observers.size() && getFirstPageFreeBytes() > Disk.PAGE_BYTES / 2;
        index++) {
      observers.get(index).fillPadding();
    }
  }

  CompletableFuture<Void> addFuture() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    futures.add(future);
    return future;
  }

  void close(long newSequence) {
    sequence = newSequence;
    paddedBytes = BatchHeader.getPaddedBytes(content.writerIndex() - BatchHeader.BYTES);
  }

  int getPaddedBytes() {
    return paddedBytes;
  }

  long getSequence() {
    return sequence;
  }

  /** Adds the checksums, header and padding, and writes the batch. Runs on the log's thread. */
  void writeTo(DiskFile segment, long salt) throws IOException {
    for (int index = 0; index < dataRecordCount; index++) {
      int start = dataRecordIndexes[index];
      content.setInt(
          start + DataRecord.CHECKSUM_INDEX, DataRecord.computeChecksum(checksum, memory, start));
    }
    BatchHeader.write(content, salt, address, sequence);
    content.setZero(content.writerIndex(), paddedBytes - content.writerIndex());
    segment.write(LogLayout.getOffset(address), memory.clear().limit(paddedBytes));
  }

  /** Notifies the callers and empties the batch. */
  void complete() {
    for (int index = 0; index < observers.size(); index++) {
      observers.get(index).onDurable(observerValues[index]);
    }
    futures.forEach(future -> future.complete(null));
    observers.clear();
    futures.clear();
    dataRecordCount = 0;
  }

  void fail(ChainFsException cause) {
    futures.forEach(future -> future.completeExceptionally(cause));
  }
}
