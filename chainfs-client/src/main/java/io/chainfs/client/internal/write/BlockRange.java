package io.chainfs.client.internal.write;

/** The part of a file that belongs to one block. */
final class BlockRange {
  private final int blockIndex;
  private final long fileOffset;
  private final long previousCapacity;
  private long capacity;

  /** {@code previousCapacity} is 0 for a writer's first block. */
  BlockRange(int blockIndex, long fileOffset, long capacity, long previousCapacity) {
    this.blockIndex = blockIndex;
    this.fileOffset = fileOffset;
    this.capacity = capacity;
    this.previousCapacity = previousCapacity;
  }

  /** This range must not be limited afterward. */
  BlockRange createNextRange(long nextCapacity) {
    return new BlockRange(blockIndex + 1, getEndOffset(), nextCapacity, capacity);
  }

  void limitCapacity(long maxCapacity) {
    capacity = Math.min(capacity, maxCapacity);
  }

  /** Returns how many of a file's first {@code fileLength} bytes are in this block. */
  long toBlockLength(long fileLength) {
    return Math.max(0, Math.min(capacity, fileLength - fileOffset));
  }

  int getBlockIndex() {
    return blockIndex;
  }

  long getFileOffset() {
    return fileOffset;
  }

  long getEndOffset() {
    return fileOffset + capacity;
  }

  long getCapacity() {
    return capacity;
  }

  long getPreviousCapacity() {
    return previousCapacity;
  }
}
