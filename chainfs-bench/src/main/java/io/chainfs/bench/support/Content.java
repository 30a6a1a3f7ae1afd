package io.chainfs.bench.support;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Pseudo-random file content: each byte is a function of a key and its offset. Immutable. */
public final class Content {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final String name;
  private final long key;

  /** Derives the key from {@code name}, which is usually the path of the file. */
  public Content(String name) {
    this.name = name;
    long hash = name.length();
    for (int index = 0; index < name.length(); index++) {
      hash = computeHash(hash + name.charAt(index));
    }
    key = hash;
  }

  /** A bijective 64-bit mixing function. */
  public static long computeHash(long value) {
    long hash = value * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32)) * 0xBF58476D1CE4E5B9L;
    return hash ^ (hash >>> 32);
  }

  /** Fills {@code buffer[0, length)} with the content at file offset {@code offset}. */
  public void fillBuffer(long offset, byte[] buffer, int length) {
    int index = 0;
    for (int headLength = getHeadLength(offset, length); index < headLength; index++) {
      buffer[index] = getByte(offset + index);
    }
    long counter = key + ((offset + index) >>> 3);
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      LONG_VIEW.set(buffer, index, computeHash(counter++));
    }
    for (; index < length; index++) {
      buffer[index] = getByte(offset + index);
    }
  }

  /** Throws unless {@code buffer[0, length)} equals the content at file offset {@code offset}. */
  public void verifyBuffer(long offset, byte[] buffer, int length) throws IOException {
    int index = getHeadLength(offset, length);
    verifyBytes(offset, buffer, 0, index);
    long counter = key + ((offset + index) >>> 3);
    while (index <= length - Long.BYTES
        && (long) LONG_VIEW.get(buffer, index) == computeHash(counter++)) {
      index += Long.BYTES;
    }
    verifyBytes(offset, buffer, index, length);
  }

  private void verifyBytes(long offset, byte[] buffer, int start, int end) throws IOException {
    for (int index = start; index < end; index++) {
      byte expected = getByte(offset + index);
      if (buffer[index] != expected) {
        throw new IOException(
            "content mismatch in %s: offset=%d expected=%d actual=%d"
                .formatted(name, offset + index, expected, buffer[index]));
      }
    }
  }

  /** Returns the number of bytes before the first 8-byte boundary of the file. */
  private static int getHeadLength(long offset, int length) {
    return (int) Math.min(length, -offset & 7);
  }

  private byte getByte(long offset) {
    return (byte) (computeHash(key + (offset >>> 3)) >>> (8 * (offset & 7)));
  }
}
