package io.chainfs.client.internal.write;

/** The part of a file that belongs to one block. */
final class BlockRange {
  private final int blockIndex;
  private final long fileOffset;
  private long capacity;

  BlockRange(int blockIndex, long fileOffset, long capacity) {
    this.blockIndex = blockIndex;
    this.fileOffset = fileOffset;
    this.capacity = capacity;
  }

  /** This range must not be limited afterward. */
  BlockRange createNextRange(long nextCapacity) {
    return new BlockRange(blockIndex + 1, getEndOffset(), nextCapacity);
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
}
