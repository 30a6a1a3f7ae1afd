package io.chainfs.cli.audit;

import java.util.Arrays;
import java.util.List;

/**
 * The bytes of one file: a hash of the seed and the offset, XOR the writer ID. Any bytes that are
 * read thus have an exact description as {@link Run}s, which is short if the bytes are right.
 */
record Content(long seed) {
  /** More runs than a file has writers. Decoding stops there, because the bytes are wrong. */
  private static final int MAX_RUN_COUNT = 300;

  static Content forSubject(String subject) {
    return new Content((long) subject.hashCode() << 32);
  }

  byte[] generateBytes(int writerId, long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    Arrays.fill(bytes, (byte) writerId);
    applyMask(bytes, offset, byteCount);
    return bytes;
  }

  /** Overwrites {@code bytes}, and extends {@code runs}, which must end at {@code offset}. */
  void decodeBytes(byte[] bytes, long offset, int byteCount, List<Run> runs) {
    applyMask(bytes, offset, byteCount);
    int index = 0;
    while (index < byteCount && runs.size() < MAX_RUN_COUNT) {
      long start = offset + index;
      byte value = bytes[index];
      while (index < byteCount && bytes[index] == value) {
        index++;
      }
      int writerId = Byte.toUnsignedInt(value);
      if (!runs.isEmpty() && runs.get(runs.size() - 1).writerId() == writerId) {
        start = runs.remove(runs.size() - 1).start();
      }
      runs.add(new Run(writerId, start, offset + index));
    }
  }

  private void applyMask(byte[] bytes, long offset, int byteCount) {
    long hash = 0;
    for (int index = 0; index < byteCount; index++) {
      int byteIndex = (int) ((offset + index) & 7);
      if (index == 0 || byteIndex == 0) {
        hash = (seed + ((offset + index) >>> 3)) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash ^= hash >>> 27;
      }
      bytes[index] ^= (byte) (hash >>> (8 * byteIndex));
    }
  }
}
