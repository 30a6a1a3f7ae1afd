package io.chainfs.client.internal.write;

/** The part of a file, and of its buffer, that belongs to one block. */
record BlockRange(int blockIndex, long fileOffset, long capacity, WriteBuffer buffer) {
  /** Returns how many of a file's first {@code fileLength} bytes are in this block. */
  long toBlockLength(long fileLength) {
    return Math.max(0, Math.min(capacity, fileLength - fileOffset));
  }
}
